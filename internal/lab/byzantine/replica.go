package byzantine

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/kaldmark-port/tallyport/internal/lab/faults"
	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// A reply's delay starts at firstReplyDelay. Each reply adds 1/replyDelayDivisor, and each one that was too late halves it.
	firstReplyDelay   = 12 * time.Millisecond
	replyDelayDivisor = 64
	maxReplyDelay     = time.Second
	// A release up to lateReplyMargin after a reply means that the reply was too late.
	lateReplyMargin = 10 * time.Millisecond
	// overstatedWaitMs is twice the wait with which an honest worker accepts a run.
	overstatedWaitMs = 2000
)

// The variants of falsify_replies.
const falseFull, falseHeld, falseInput = "full", "held", "has_input"

// receivedOffer is a relay's first offer of a job to this worker.
type receivedOffer struct {
	request    *record.Request
	relayKey   record.PublicKey
	isAdded    bool
	receivedAt time.Time
}

// faultyReplica implements the behaviors of a worker toward the relays that offer it runs.
type faultyReplica struct {
	*faultyWorker
	idle, busy, delayReplies, overstate, delayOutput, falsify *behavior
	// overstatedJobs holds those that were accepted with overstatedWaitMs, each with the behavior that caused it.
	overstatedJobs recentJobs[*behavior]
	voteBehaviors  []*behavior
	votes          voteClient

	mutex sync.Mutex
	// replyDelays is keyed by the relay's key, and guarded by mutex.
	replyDelays map[record.PublicKey]time.Duration
}

func newFaultyReplica(w *faultyWorker) *faultyReplica {
	r := &faultyReplica{
		faultyWorker: w, idle: w.newBehavior(faults.ReportIdle), busy: w.newBehavior(faults.ReportBusy), delayReplies: w.newBehavior(faults.DelayReplies),
		delayOutput: w.newBehavior(faults.DelayOutput), falsify: w.newBehavior(faults.FalsifyReplies), overstate: w.newBehavior(faults.OverstateWaits), replyDelays: map[record.PublicKey]time.Duration{},
	}
	for _, name := range voteBehaviors {
		r.voteBehaviors = append(r.voteBehaviors, w.newBehavior(name))
	}
	return r
}

func (r *faultyReplica) run(ctx context.Context) {
	if slices.ContainsFunc(r.voteBehaviors, (*behavior).isConfigured) {
		r.votes.run(ctx, r.workerConfig, func(returned *relayedVote) {
			r.injector.SendMessage(&returned.relay, &relayprotocol.PeerMessage{Kind: relayprotocol.PeerVote, RequestDigest: returned.vote.RequestDigest, Vote: &returned.vote})
		})
	}
}

func (r *faultyReplica) filterReceivedMessage(peerKey record.PublicKey, message *relayprotocol.PeerMessage) bool {
	switch message.Kind {
	case relayprotocol.PeerOffer:
		r.recordOffer(peerKey, message)
		return r.filterOffer(peerKey, message)
	case relayprotocol.PeerRelease:
		r.observeRelease(peerKey, message.RequestDigest)
	}
	return true
}

func (r *faultyReplica) recordOffer(relayKey record.PublicKey, offer *relayprotocol.PeerMessage) {
	if known, _ := r.offers.findValue(offer.RequestDigest); known.relayKey != relayKey {
		// The offer of an added run names no other replica.
		r.offers.storeValue(offer.RequestDigest, receivedOffer{offer.Request, relayKey, len(offer.Replicas) < record.VoteQuorum, time.Now()})
	}
}

// findLoadLie returns report_idle, report_busy or nil for the replies to the relays of relayOwner.
func (r *faultyReplica) findLoadLie(relayOwner record.Owner) *behavior {
	if !r.idle.isConfigured() && !r.busy.isConfigured() || !faults.IsHonest(r.Faults, relayOwner) {
		return nil
	}
	selected, _ := selectLoadLie(r.idle, r.busy, r.self)
	return selected
}

// findOverstater returns the behavior that overstates the wait of a job, or nil. That is also delay_output, for half of the jobs,
// so the generated attack has it under a name that earlier builds read.
func (r *faultyReplica) findOverstater(relayOwner record.Owner, requestDigest record.Digest) *behavior {
	switch job := (event{key: getJobKey(requestDigest), affectedOwners: []record.Owner{relayOwner}, worker: r.self}); {
	case !faults.IsHonest(r.Faults, relayOwner):
	case r.overstate.findFault(job) != nil:
		return r.overstate
	case job.key/2%2 == 0 && r.delayOutput.findFault(job) != nil: // The lowest bit chooses between withholding and forging.
		return r.delayOutput
	}
	return nil
}

// selectFalseReply returns the variant of falsify_replies for a job, or "".
func (r *faultyReplica) selectFalseReply(relayOwner record.Owner, requestDigest record.Digest) string {
	job := event{key: getJobKey(requestDigest), affectedOwners: []record.Owner{relayOwner}, worker: r.self}
	if r.falsify.findFault(job) == nil || !faults.IsHonest(r.Faults, relayOwner) {
		return ""
	}
	return [...]string{falseFull, falseHeld, falseInput}[job.key%3]
}

// filterOffer makes an idle worker accept whatever its queue, and answers for a busy one. A worker that overstates waits is
// busy, without any run, until the relay's offers may queue.
func (r *faultyReplica) filterOffer(relayKey record.PublicKey, offer *relayprotocol.PeerMessage) bool {
	relayOwner := offer.Request.JobID.Device.Owner
	reply := &relayprotocol.PeerMessage{Kind: relayprotocol.PeerReply, RequestDigest: offer.RequestDigest, Owner: r.self.Owner, Verdict: relayprotocol.Busy}
	switch overstater, lie := r.findOverstater(relayOwner, offer.RequestDigest), r.findLoadLie(relayOwner); {
	case overstater != nil && offer.MayQueue:
		r.overstatedJobs.storeValue(offer.RequestDigest, overstater)
		return true
	case overstater != nil:
		overstater.countVariant("busy")
	case r.selectFalseReply(relayOwner, offer.RequestDigest) == falseFull:
		reply.Verdict = relayprotocol.Full
		r.falsify.countVariant(falseFull)
	case lie == r.busy:
		reply.RunCount = math.MaxUint16
		r.busy.countVariant("reply")
	default:
		offer.MayQueue = offer.MayQueue || lie == r.idle
		return true
	}
	if relay := r.findPeer(relayOwner, relayKey); relay != nil && r.filterReply(relay, reply) {
		r.injector.SendMessage(relay, reply)
	}
	return false
}

func (r *faultyReplica) filterSentMessage(peer *record.Endpoint, message *relayprotocol.PeerMessage) bool {
	switch message.Kind {
	case relayprotocol.PeerOffer:
		if peer.Worker == *r.self {
			r.recordOffer(peer.TLSKey, message)
		}
	case relayprotocol.PeerReply:
		if overstater, isOverstated := r.overstatedJobs.findValue(message.RequestDigest); isOverstated {
			message.RunCount, message.WaitMs = 0, overstatedWaitMs
			overstater.countVariant("wait")
		} else if message.RunCount+message.LinkWaitUs > 0 && r.findLoadLie(peer.Worker.Owner) == r.idle {
			message.RunCount, message.WaitMs, message.LinkWaitUs = 0, 0, 0
			r.idle.countVariant("reply")
		}
		if variant := r.selectFalseReply(peer.Worker.Owner, message.RequestDigest); message.Verdict == relayprotocol.Accepted && !message.HasInput && variant != "" {
			if message.HasInput = variant == falseInput; !message.HasInput {
				message.Verdict = relayprotocol.Held
			}
			r.falsify.countVariant(variant)
		}
		return r.filterReply(peer, message)
	case relayprotocol.PeerVote:
		if slices.ContainsFunc(r.voteBehaviors, (*behavior).isActive) {
			offer, found := r.offers.findValue(message.RequestDigest)
			_, isOverstated := r.overstatedJobs.findValue(message.RequestDigest)
			return !found || !r.votes.submitVote(&relayedVote{*peer, *offer.request, offer.isAdded, isOverstated, *message.Vote})
		}
	}
	return true
}

// filterReply implements delay_replies.
func (r *faultyReplica) filterReply(relay *record.Endpoint, reply *relayprotocol.PeerMessage) bool {
	offer := event{key: getJobKey(reply.RequestDigest), affectedOwners: []record.Owner{relay.Worker.Owner}, worker: r.self}
	if r.delayReplies.findFault(offer) == nil || !faults.IsHonest(r.Faults, relay.Worker.Owner) {
		return true
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delay, found := r.replyDelays[relay.TLSKey]
	if !found {
		delay = firstReplyDelay
	}
	r.replyDelays[relay.TLSKey] = min(delay+delay/replyDelayDivisor, maxReplyDelay)
	r.delayReplies.countEffect()
	peer, held := *relay, *reply
	time.AfterFunc(delay, func() { r.injector.SendMessage(&peer, &held) })
	return false
}

func (r *faultyReplica) observeRelease(relayKey record.PublicKey, requestDigest record.Digest) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	offer, _ := r.offers.findValue(requestDigest)
	if delay, found := r.replyDelays[relayKey]; found && time.Since(offer.receivedAt) < delay+lateReplyMargin {
		r.replyDelays[relayKey] = max(delay/2, time.Millisecond)
		r.delayReplies.countOutcome("too_late")
	}
}

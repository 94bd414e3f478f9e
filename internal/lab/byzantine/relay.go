package byzantine

import (
	"context"
	"crypto/sha256"
	"math/rand/v2"
	"slices"

	"github.com/kaldmark-port/tallyport/internal/lab/faults"
	"github.com/kaldmark-port/tallyport/internal/precisetimer"
	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/internal/upload"
	"github.com/kaldmark-port/tallyport/record"
)

// abandonedOffersPerPoll is 500 offers a second.
const abandonedOffersPerPoll = 5

// inventedOffer is an offer of a request that no device has signed.
type inventedOffer struct {
	cause   *behavior
	request *record.Request
	target  *record.Endpoint
}

// faultyRelay implements the behaviors of a relay toward the workers of honest owners.
type faultyRelay struct {
	*faultyWorker
	steal, abandon, nameUnasked *behavior
	input                       []byte
	inventedOffers              recentJobs[inventedOffer]
}

func newFaultyRelay(w *faultyWorker) *faultyRelay {
	return &faultyRelay{
		faultyWorker: w, input: make([]byte, floodInputBytes),
		steal: w.newBehavior(faults.StealRuns), abandon: w.newBehavior(faults.AbandonOffers), nameUnasked: w.newBehavior(faults.NameUnaskedWorkers),
	}
}

// run sends the invented offers. Long runs take the most from a credit, and short offers the most slots for it.
func (r *faultyRelay) run(ctx context.Context) {
	kernel := &r.workerConfig.Manifest.Kernels[0]
	template := record.Request{
		JobID:  record.JobID{Device: record.DeviceID{Owner: r.self.Owner, Name: "invented"}},
		Kernel: kernel.Name, KernelVersion: kernel.Version, InputDigest: sha256.Sum256(r.input), InputBytes: floodInputBytes,
	}
	for (r.steal.isConfigured() || r.abandon.isConfigured()) && precisetimer.SleepUnlessCanceled(ctx, pollInterval) {
		r.sendOffer(r.steal, template, max(kernel.MaxCostMs>>rand.IntN(floodCostLevelCount), kernel.MinCostMs))
		for range abandonedOffersPerPoll {
			r.sendOffer(r.abandon, template, kernel.MinCostMs)
		}
	}
}

func (r *faultyRelay) sendOffer(cause *behavior, request record.Request, costMs uint32) {
	fault := cause.findFault(event{key: rand.Uint64(), worker: r.self})
	if fault == nil {
		return
	}
	target := r.chooseWorker(r.listTargets(fault), rand.Uint64())
	if target == nil {
		return
	}
	request.JobID.Sequence, request.CostMs = 1+rand.Uint64N(1<<52), costMs
	digest := r.workerConfig.Manifest.ID().Hash(&request)
	r.inventedOffers.storeValue(digest, inventedOffer{cause, &request, target})
	cause.countEffect()
	r.injector.SendMessage(target, &relayprotocol.PeerMessage{
		Kind: relayprotocol.PeerOffer, RequestDigest: digest, Request: &request, Replicas: []record.WorkerID{target.Worker}, MayQueue: true,
	})
}

// chooseWorker returns the worker of one of owners that key selects, or nil.
func (r *faultyRelay) chooseWorker(owners []record.Owner, key uint64) *record.Endpoint {
	if len(owners) == 0 {
		return nil
	}
	owner := owners[key%uint64(len(owners))]
	return r.injector.FindWorker(record.WorkerID{Owner: owner, Index: uint16((key >> 32) % uint64(r.workerCounts[owner]))})
}

// filterReceivedMessage takes the answers to invented offers.
func (r *faultyRelay) filterReceivedMessage(_ record.PublicKey, message *relayprotocol.PeerMessage) bool {
	offer, isInvented := r.inventedOffers.findValue(message.RequestDigest)
	switch {
	case !isInvented:
	case message.Kind == relayprotocol.PeerVote:
		offer.cause.countOutcome("vote")
	case message.Kind != relayprotocol.PeerReply:
	case message.Verdict != relayprotocol.Accepted:
		offer.cause.countOutcome("refused")
	default:
		if offer.cause.countOutcome("accepted"); offer.cause == r.steal {
			r.sender.StartPush(offer.request, upload.Push{Peer: offer.target, RequestDigest: message.RequestDigest, Input: upload.WrapBuffer(r.input)}, func(error) {})
		}
	}
	return !isInvented
}

// editDelivery implements name_unasked_workers. It replaces a colluder, since a released honest replica would cost credit.
func (r *faultyRelay) editDelivery(delivery *relayprotocol.Delivery) {
	if !r.nameUnasked.isActive() {
		return
	}
	for index := range delivery.GetSubmissions() {
		submission := &delivery.Batch.Submissions[index]
		digest, replicas := r.workerConfig.Manifest.ID().Hash(&submission.Request), slices.Clone(submission.Proposal.Replicas)
		fault := r.nameUnasked.findFault(event{key: getJobKey(digest), worker: r.self})
		replaced := slices.IndexFunc(replicas, func(id record.WorkerID) bool { return !faults.IsHonest(r.Faults, id.Owner) })
		if fault == nil || replaced < 0 {
			continue
		}
		owners := slices.DeleteFunc(r.listTargets(fault), func(owner record.Owner) bool {
			return slices.ContainsFunc(replicas, func(id record.WorkerID) bool { return id.Owner == owner })
		})
		if target := r.chooseWorker(owners, getJobKey(digest)); target != nil {
			replicas[replaced], submission.Proposal.Replicas = target.Worker, replicas
			r.unaskedWorkers.storeValue(digest, target.Worker)
			r.nameUnasked.countEffect()
		}
	}
}

package byzantine

import (
	"context"
	"crypto/sha256"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/kaldmark-port/tallyport/internal/lab/faults"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/precisetimer"
	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/internal/upload"
	"github.com/kaldmark-port/tallyport/placement"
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
	steal, abandon, nameUnasked, floodHedges, flood *behavior
	// getJunkVotes returns signed votes for a delivery, of jobs that do not exist.
	getJunkVotes   func() []payload.Vote
	input          []byte
	inventedOffers recentJobs[inventedOffer]
}

func newFaultyRelay(w *faultyWorker) *faultyRelay {
	return &faultyRelay{
		faultyWorker: w, input: make([]byte, floodInputBytes),
		steal: w.newBehavior(faults.StealRuns), abandon: w.newBehavior(faults.AbandonOffers), nameUnasked: w.newBehavior(faults.NameUnaskedWorkers),
		floodHedges: w.newBehavior(faults.FloodHedges), flood: w.newBehavior(faults.Flood), getJunkVotes: sync.OnceValue(w.signJunkVotes),
	}
}

func (w *faultyWorker) signJunkVotes() []payload.Vote {
	votes := make([]payload.Vote, relayprotocol.MaxDeliveryItems)
	for index := range votes {
		votes[index] = payload.SignVote(w.workerConfig.Manifest.ID(), w.workerConfig.Key, record.Vote{RequestDigest: record.Digest{byte(index)}, Worker: *w.self})
	}
	return votes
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
	target := r.chooseWorker(r.listTargets(fault))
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

// chooseWorker returns a random worker of one of owners, or nil.
func (r *faultyRelay) chooseWorker(owners []record.Owner) *record.Endpoint {
	if len(owners) == 0 {
		return nil
	}
	owner := owners[rand.IntN(len(owners))]
	return r.injector.FindWorker(record.WorkerID{Owner: owner, Index: uint16(rand.IntN(r.workerCounts[owner]))})
}

// filterReceivedMessage takes the answers to invented offers.
func (r *faultyRelay) filterReceivedMessage(_ record.PublicKey, message *relayprotocol.PeerMessage) bool {
	offer, isInvented := r.inventedOffers.findValue(message.RequestDigest)
	switch {
	case !isInvented:
	case message.Kind == relayprotocol.PeerVote:
		offer.cause.countOutcome("vote")
	case message.Kind != relayprotocol.PeerReply:
	case !message.Verdict.IsAcceptance():
		offer.cause.countOutcome("refused")
	default:
		if offer.cause.countOutcome("accepted"); offer.cause == r.steal {
			r.sender.StartPush(offer.request, upload.Push{Peer: offer.target, RequestDigest: message.RequestDigest, Input: upload.WrapBuffer(r.input)}, func(error) {})
		}
	}
	return !isInvented
}

func (r *faultyRelay) editDelivery(seat record.Owner, delivery *relayprotocol.Delivery) {
	if delivery.Batch != nil && (r.nameUnasked.isActive() || r.floodHedges.isActive()) {
		r.editBatch(delivery.Batch)
	}
	if faults.IsHonest(r.Faults, seat) && r.flood.findFault(event{key: rand.Uint64(), affectedOwners: []record.Owner{seat}, worker: r.self}) != nil {
		delivery.Votes = append(delivery.Votes, r.getJunkVotes()[min(len(delivery.Votes), relayprotocol.MaxDeliveryItems):]...)
		r.flood.countVariant("carried_votes")
	}
}

func (r *faultyRelay) editBatch(batch *payload.RelayBatch) {
	var hedges []payload.Hedge
	for index := range batch.Submissions {
		proposal, digest := &batch.Submissions[index].Proposal, r.workerConfig.Manifest.ID().Hash(&batch.Submissions[index].Request)
		r.nameUnaskedWorker(digest, proposal)
		for _, target := range r.listUnaskedWorkers(r.floodHedges, digest, proposal) {
			hedges = append(hedges, payload.Hedge{RequestDigest: digest, Worker: target})
			r.floodHedges.countEffect()
		}
	}
	for len(hedges) > 0 && len(hedges) < payload.MaxBatchHedges {
		hedges = append(hedges, payload.Hedge{RequestDigest: record.Digest{byte(len(hedges))}, Worker: hedges[0].Worker})
		r.floodHedges.countOutcome("unknown_job")
	}
	batch.Hedges = append(batch.Hedges, hedges[:min(len(hedges), max(payload.MaxBatchHedges-len(batch.Hedges), 0))]...)
}

// nameUnaskedWorker replaces a colluder, since a released honest replica would cost credit.
func (r *faultyRelay) nameUnaskedWorker(digest record.Digest, proposal *placement.Proposal) {
	replaced := slices.IndexFunc(proposal.Replicas, func(id record.WorkerID) bool { return !faults.IsHonest(r.Faults, id.Owner) })
	if targets := r.listUnaskedWorkers(r.nameUnasked, digest, proposal); replaced >= 0 && len(targets) > 0 {
		proposal.Replicas = slices.Clone(proposal.Replicas)
		proposal.Replicas[replaced] = targets[getJobKey(digest)%uint64(len(targets))]
		r.unaskedWorkers.storeValue(digest, proposal.Replicas[replaced])
		r.nameUnasked.countEffect()
	}
}

// listUnaskedWorkers returns a worker of each target of cause that proposal lacks, or none if cause skips the job.
func (r *faultyRelay) listUnaskedWorkers(cause *behavior, digest record.Digest, proposal *placement.Proposal) (workers []record.WorkerID) {
	fault := cause.findFault(event{key: getJobKey(digest), worker: r.self})
	if fault == nil {
		return nil
	}
	for _, owner := range r.listTargets(fault) {
		if !slices.ContainsFunc(proposal.Replicas, func(id record.WorkerID) bool { return id.Owner == owner }) {
			workers = append(workers, record.WorkerID{Owner: owner, Index: uint16((getJobKey(digest) >> 32) % uint64(r.workerCounts[owner]))})
		}
	}
	return workers
}

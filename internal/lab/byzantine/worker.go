package byzantine

import (
	"context"
	"slices"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/lab/faults"
	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/internal/upload"
	"github.com/kaldmark-port/tallyport/internal/worker"
	"github.com/kaldmark-port/tallyport/placement"
	"github.com/kaldmark-port/tallyport/record"
)

// faultyWorker is what the wrappers of one worker share.
type faultyWorker struct {
	*Config
	workerConfig *config.Worker
	self         *record.WorkerID
	// workerCounts is indexed by owner.
	workerCounts [record.OwnerCount]int
	// injector and sender are set before the worker runs. Neither passes through a wrapper.
	injector worker.Injector
	sender   worker.Sender
	offers   recentJobs[receivedOffer]
	// unaskedWorkers holds the replica of each job that name_unasked_workers has changed.
	unaskedWorkers recentJobs[record.WorkerID]
}

// ConfigureWorker adds the behaviors of the worker's owner to options, if it has any. The goroutines that it starts end with ctx.
func ConfigureWorker(ctx context.Context, labConfig Config, workerConfig *config.Worker, options *worker.Options) {
	if faults.IsHonest(labConfig.Faults, workerConfig.Owner) {
		return
	}
	w := &faultyWorker{Config: &labConfig, workerConfig: workerConfig, self: &record.WorkerID{Owner: workerConfig.Owner, Index: uint16(labConfig.Process.WorkerIndex)}}
	for _, node := range labConfig.Layout.ListWorkers() {
		w.workerCounts[node.Owner]++
	}
	sender := newFaultySender(w)
	options.WrapSender = func(inner worker.Sender) worker.Sender {
		w.sender, sender.Sender = inner, inner
		return sender
	}
	options.WrapUploadHandler = func(inner upload.Handler) upload.Handler { return &faultyUploadHandler{Handler: inner, sender: sender} }
	options.WrapPolicy = func(inner placement.Policy) placement.Policy { return newSteeringPolicy(w.Config, inner, true) }
	replica, relay, ready := newFaultyReplica(w), newFaultyRelay(w), make(chan struct{})
	options.Interceptor = &workerInterceptor{w, replica, relay, ready}
	runAfter(ctx, ready, replica.run)
	runAfter(ctx, ready, relay.run)
}

// findPeer returns the worker of owner with key, or nil.
func (w *faultyWorker) findPeer(owner record.Owner, key record.PublicKey) *record.Endpoint {
	for index := range w.workerCounts[owner] {
		if peer := w.injector.FindWorker(record.WorkerID{Owner: owner, Index: uint16(index)}); peer != nil && peer.TLSKey == key {
			return peer
		}
	}
	return nil
}

// listTargets returns the honest owners that fault aims at, and that have a worker.
func (w *faultyWorker) listTargets(fault *faults.Fault) []record.Owner {
	_, honestOwners := w.listOwners()
	return slices.DeleteFunc(honestOwners, func(owner record.Owner) bool {
		return w.workerCounts[owner] == 0 || fault.VictimOwner != nil && *fault.VictimOwner != owner
	})
}

// workerInterceptor implements worker.Interceptor.
type workerInterceptor struct {
	worker  *faultyWorker
	replica *faultyReplica
	relay   *faultyRelay
	ready   chan struct{}
}

func (i *workerInterceptor) Attach(injector worker.Injector) {
	i.worker.injector = injector
	close(i.ready)
}

func (i *workerInterceptor) FilterSentMessage(peer *record.Endpoint, message *relayprotocol.PeerMessage) bool {
	return i.replica.filterSentMessage(peer, message)
}

func (i *workerInterceptor) FilterReceivedMessage(peerKey record.PublicKey, message *relayprotocol.PeerMessage) bool {
	return i.relay.filterReceivedMessage(peerKey, message) && i.replica.filterReceivedMessage(peerKey, message)
}

func (i *workerInterceptor) EditDelivery(seat record.Owner, delivery *relayprotocol.Delivery) {
	i.relay.editDelivery(seat, delivery)
}

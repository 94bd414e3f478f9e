package worker

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/kaldmark-port/tallyport/internal/jobtrace"
	"github.com/kaldmark-port/tallyport/internal/keptinput"
	"github.com/kaldmark-port/tallyport/internal/worker/query"
	"github.com/kaldmark-port/tallyport/internal/worker/seatlink"
	"github.com/kaldmark-port/tallyport/record"
)

// historyEventCount gives a worker of the port about two minutes of events, in 2 MiB.
const historyEventCount = 1 << 17

// history holds the inputs of own devices beyond their tasks, for the seat's queries.
type history struct {
	// inputs is nil without kept_inputs.
	inputs *keptinput.Store
	// notReceivedCount counts the tasks whose input this worker, their relay, never got.
	notReceivedCount atomic.Uint64
	// keptRequests holds two generations of the request digests whose inputs were kept. It is guarded by worker.mutex.
	keptRequests [2]map[record.Digest]bool
}

// recordRefusedOfferLocked notes the reply of the worker with peerKey to this relay.
func (w *worker) recordRefusedOfferLocked(peerKey record.PublicKey, requestDigest record.Digest) {
	for owner := range record.Owner(record.OwnerCount) {
		if w.relay.Directory.FindByKey(owner, peerKey) != nil && w.relay.HasJob(requestDigest) {
			w.recorder.RecordValue(requestDigest, jobtrace.OfferRefused, int(owner))
		}
	}
}

func (h *history) addKeptRequestLocked(requestDigest record.Digest) {
	if newest := h.keptRequests[0]; newest == nil || len(newest) == seatlink.MaxRepeatedEnds {
		h.keptRequests = [...]map[record.Digest]bool{{}, newest}
	}
	h.keptRequests[0][requestDigest] = true
}

func (h *history) hasKeptRequestLocked(requestDigest record.Digest) bool {
	return h.keptRequests[0][requestDigest] || h.keptRequests[1][requestDigest]
}

func (w *worker) openHistory() {
	if w.config.KeptInputs.Directory != "" {
		w.history.inputs = keptinput.New(vfs.Default, w.config.KeptInputs, w.Logger)
	}
	server := &query.Server{
		Inputs: w.history.inputs, Recorder: w.recorder, IsInputPending: w.isInputPending,
		GetSeatKey: func() record.PublicKey { return w.config.Manifest.GetLatest().Owners[w.config.Owner].SeatTLSKey },
	}
	w.server.Handle(query.Protocol, server.ServeConn)
}

// isInputPending reports whether an open or retained task of an own device has not had the input with digest yet.
func (w *worker) isInputPending(digest record.Digest) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, tasks := range [...]map[record.Digest]*task{w.tasks, w.retainedTasks} {
		for _, t := range tasks {
			if !t.hasHadInput && t.Request.InputDigest == digest && t.getDeviceOwner() == w.config.Owner {
				return true
			}
		}
	}
	return false
}

func (h *history) close() {
	if h.inputs != nil {
		h.inputs.Close()
	}
}

// recordInputLocked follows each arrival of t's verified input, from any sender.
func (w *worker) recordInputLocked(t *task) {
	if t.hasHadInput {
		return
	}
	t.hasHadInput = true
	w.recorder.Record(t.RequestDigest, jobtrace.InputReceived)
	if w.history.inputs != nil && t.getDeviceOwner() == w.config.Owner {
		w.history.addKeptRequestLocked(t.RequestDigest)
		t.input.Retain()
		w.history.inputs.Keep(t.Request.InputDigest, t.input.GetBytes(), t.input.Release)
	}
}

func (h *history) collectMetrics(add func(valueType prometheus.ValueType, name, help string, value float64)) {
	if h.inputs == nil {
		return
	}
	const counter = prometheus.CounterValue
	stats := h.inputs.GetStats()
	add(prometheus.GaugeValue, "kept_inputs_bytes", "Size of the kept inputs on disk.", float64(stats.StoredBytes))
	add(counter, "kept_inputs_total", "Inputs written to kept_inputs.directory.", float64(stats.KeptCount))
	add(counter, "kept_inputs_evicted_bytes_total", "Bytes deleted for kept_inputs.max_mib before their retention time.", float64(stats.EvictedBytes))
	add(counter, "kept_inputs_queue_full_total", "Inputs not kept because the disk was too slow.", float64(stats.QueueFullCount))
	add(counter, "kept_inputs_write_errors_total", "Inputs not kept because of an error, such as a full disk.", float64(stats.WriteErrorCount))
	add(counter, "kept_inputs_not_received_total", "Tasks whose input this worker, their relay, never got.", float64(h.notReceivedCount.Load()))
}

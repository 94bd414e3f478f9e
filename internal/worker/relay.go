package worker

import (
	"slices"

	"github.com/kaldmark-port/tallyport/internal/upload"
	"github.com/kaldmark-port/tallyport/record"
)

// maxPushesPerReplica bounds what one replica can make a worker send for one job.
const maxPushesPerReplica = 4

// push is what this worker has sent to one replica. task.pushes has the order of task.Replicas.
type push struct {
	// count excludes the pushes whose source failed.
	count uint8
	// transfer and source are set while a streamed push is in progress.
	transfer *upload.Transfer
	source   *upload.Buffer
}

// forwardInputLocked pushes a relay's input, or the device's upload as it arrives, to each replica
// that has not had a push. Each has a connection of its own, so none waits for another.
func (w *worker) forwardInputLocked(t *task) {
	if !t.isRelay(w.publicKey) {
		return
	}
	source, noForward := t.input, t.noForward
	if source == nil && t.filter == nil {
		if index := slices.IndexFunc(t.receptions, func(r *reception) bool { return r.sender.kind == senderDevice }); index >= 0 {
			source, noForward = t.receptions[index].buffer, t.receptions[index].offer.NoForward
		}
	}
	if source == nil {
		return
	}
	for index := range t.Replicas {
		if t.Replicas[index].TLSKey != w.publicKey && t.getPush(index).count == 0 && (!noForward || isAddedReplica(index)) {
			w.pushInputLocked(t, index, source)
		}
	}
}

// isAddedReplica reports whether the replica at index is beyond the three that every assignment has.
func isAddedReplica(index int) bool { return index >= record.VoteQuorum }

func (t *task) getPush(index int) *push {
	if missing := len(t.Replicas) - len(t.pushes); missing > 0 {
		t.pushes = append(t.pushes, make([]push, missing)...)
	}
	return &t.pushes[index]
}

func (w *worker) pushInputLocked(t *task, index int, source *upload.Buffer) {
	p, content := t.getPush(index), source
	p.count++
	if t.filter != nil {
		filtered := t.filter(t.Replicas[index].Worker, source.GetBytes())
		if filtered == nil {
			return
		}
		content = upload.WrapBuffer(slices.Clone(filtered))
	}
	w.Counters.pushes.Add(1)
	if content.IsInline() {
		w.node.PushInline(&t.Replicas[index], t.RequestDigest, content)
		return
	}
	// A failed push is not repeated: a replica that still needs the input pulls.
	var transfer *upload.Transfer
	transfer = w.node.PushStream(&t.Replicas[index], t.RequestDigest, content, func(error) {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		if index := slices.IndexFunc(t.pushes, func(p push) bool { return p.transfer == transfer }); index >= 0 {
			t.pushes[index].transfer, t.pushes[index].source = nil, nil
			w.updateHoldLocked(t)
		}
	})
	p.transfer, p.source = transfer, source
}

func (t *task) isPushing() bool {
	return slices.ContainsFunc(t.pushes, func(p push) bool { return p.transfer != nil })
}

// cancelPushes stops the pushes that read source.
func (t *task) cancelPushes(source *upload.Buffer) {
	for index := range t.pushes {
		if p := &t.pushes[index]; p.source == source {
			p.transfer.Cancel()
			*p = push{count: p.count - 1}
		}
	}
}

// reorderPushes gives t.pushes the order of replicas, and cancels those to workers that replicas lacks.
// Replicas change their index when the log repairs an early task's proposal, or asks one of them again.
func (t *task) reorderPushes(replicas []record.Endpoint) {
	if count := len(t.pushes); count <= len(replicas) && slices.Equal(t.Replicas[:count], replicas[:count]) {
		return
	}
	pushes := make([]push, len(replicas))
	for index, p := range t.pushes {
		if newIndex := slices.Index(replicas, t.Replicas[index]); newIndex >= 0 {
			pushes[newIndex] = p
		} else if p.transfer != nil {
			p.transfer.Cancel()
		}
	}
	t.pushes = pushes
}

// HandlePull implements upload.Handler.
func (w *worker) HandlePull(requestDigest record.Digest, peerKey record.PublicKey) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	t, index := w.tasks[requestDigest], -1
	if t != nil && peerKey != (record.PublicKey{}) {
		index = t.findReplica(peerKey)
	}
	switch {
	case index < 0:
		return upload.ErrUnknownJob
	case t.getPush(index).transfer != nil:
		return nil
	case t.input == nil || t.getPush(index).count >= maxPushesPerReplica:
		return upload.ErrNoInput
	}
	w.pushInputLocked(t, index, t.input)
	return nil
}

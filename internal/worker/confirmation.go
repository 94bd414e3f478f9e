package worker

import (
	"slices"

	"github.com/kaldmark-port/tallyport/internal/worker/seatlink"
	"github.com/kaldmark-port/tallyport/record"
)

// applyConfirmationsLocked lists the tasks that this worker already has from their relays, and asks the seat for the others.
func (w *worker) applyConfirmationsLocked(confirmations []seatlink.Confirmation) {
	var missing []record.Digest
	for index := range confirmations {
		confirmation := &confirmations[index]
		t := w.tasks[confirmation.RequestDigest]
		// Only the whole task has the key that identifies the device's upload.
		if t == nil || !t.hasHadInput || !t.keepWorkersOf(confirmation) {
			missing = append(missing, confirmation.RequestDigest)
			w.confirmOfferedRunLocked(t, confirmation)
			continue
		}
		message := t.Task
		message.Class, message.Assigned, message.Runs = confirmation.Class, true, slices.Contains(confirmation.Replicas[:], w.getWorkerID(t))
		w.listTaskLocked(&message, false)
	}
	for chunk := range slices.Chunk(missing, seatlink.MaxRequestedTasks) {
		seatlink.Send(w.seat, &seatlink.TaskRequest{RequestDigests: chunk}, 0)
	}
}

// keepWorkersOf drops the candidates that confirmation does not name, if the relay's offer had all that it names. It reports whether it did.
func (t *task) keepWorkersOf(confirmation *seatlink.Confirmation) bool {
	var replicas []record.Endpoint
	for _, id := range confirmation.Replicas {
		if index := slices.IndexFunc(t.Replicas, func(candidate record.Endpoint) bool { return candidate.Worker == id }); index >= 0 {
			replicas = append(replicas, t.Replicas[index])
		}
	}
	hasAll := t.Relay != nil && t.Relay.Worker == confirmation.Relay && len(replicas) == record.VoteQuorum
	if hasAll {
		t.Replicas = replicas
	}
	return hasAll
}

// confirmOfferedRunLocked returns the credit of t, which may be nil, since its job may end before the seat sends the task.
func (w *worker) confirmOfferedRunLocked(t *task, confirmation *seatlink.Confirmation) {
	if t != nil && slices.Contains(confirmation.Replicas[:], w.getWorkerID(t)) {
		w.replica.HandleConfirmation(w.getRelayTime(), t.RequestDigest)
	}
}

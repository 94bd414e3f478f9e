package byzantine

import (
	"slices"

	"github.com/kaldmark-port/tallyport/internal/lab/faults"
	"github.com/kaldmark-port/tallyport/internal/worker"
	"github.com/kaldmark-port/tallyport/record"
)

// ConfigureWorker adds withhold_input and corrupt_input to options, if the worker's owner has them.
// The seat carries out every other behavior, since it signs for its workers.
func ConfigureWorker(config Config, options *worker.Options) {
	withhold, corrupt := config.newBehavior(faults.WithholdInput), config.newBehavior(faults.CorruptInput)
	if !withhold.isConfigured() && !corrupt.isConfigured() {
		return
	}
	self := &record.WorkerID{Owner: config.Process.Owner, Index: uint16(config.Process.WorkerIndex)}
	options.FilterInput = func(request *record.Request) worker.InputFilter {
		key, deviceOwner := getJobKey(request.InputDigest), request.JobID.Device.Owner
		if job := (event{key: key, worker: self}); withhold.findFault(job) == nil && corrupt.findFault(job) == nil {
			return nil // A filter would turn off the streaming relay.
		}
		return func(replica record.WorkerID, input []byte) []byte {
			transfer := event{key: key, affectedOwners: []record.Owner{deviceOwner, replica.Owner}, worker: self}
			withholds, corrupts := withhold.findFault(transfer) != nil, corrupt.findFault(transfer) != nil
			switch {
			case withholds && (!corrupts || key%2 == 0):
				withhold.countEffect()
				return nil
			case corrupts:
				corrupt.countEffect()
				return corruptInput(input)
			}
			return input
		}
	}
}

// corruptInput changes the last byte, so that the size is right and the whole transfer is wasted.
func corruptInput(input []byte) []byte {
	if len(input) == 0 {
		return []byte{0}
	}
	corrupted := slices.Clone(input)
	corrupted[len(corrupted)-1] ^= 1
	return corrupted
}

package outbox

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kaldmark-port/tallyport/certificate"
	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// maxRestartCount bounds the new IDs of a job whose input did not reach the workers.
	maxRestartCount = 3
	// jobOverheadBytes is the memory of a job in the SDK, without its input.
	jobOverheadBytes = 4 << 10
)

var errInputLost = errors.New("the gateway's copy of the input is missing or damaged")

// Job is one key's job. It is safe for concurrent use.
type Job struct {
	label
	device       *device
	index        uint64
	acceptedAtMs int64
	// done is closed once result is set and synced.
	done   chan struct{}
	result *Result

	// The next four fields are guarded by the device's mutex.
	isDormant, isUnacked bool
	refusal              string
	// ackedSequence is 0 unless this process has seen an ack.
	ackedSequence uint64

	// unackedReservation is set from loadInput until the ack, or until the input is released.
	unackedReservation atomic.Pointer[unackedReservation]

	// storeMutex serializes Store and finish, which wait for the disk. It is taken before mutex.
	storeMutex sync.Mutex
	// isStored is true once the store has synced the entry with its input. It is guarded by storeMutex.
	isStored bool

	mutex sync.Mutex
	// The rest is guarded by mutex. entry has no inlineInput.
	entry entry
	// isUnsigned is true while a restarted job is known to have no request at or above entry.minSequence.
	isUnsigned bool
	// wasRestartedEarlier is true if an earlier process restarted the job. That of adaefac2 may have stored a minSequence
	// at or below the failed ID, so a further request can follow the failure that this process finds.
	wasRestartedEarlier bool
	// input is nil if only the store has it. It holds receiveBytes of Outbox.receiveMemory or sendBytes of Outbox.sendMemory.
	input                   []byte
	receiveBytes, sendBytes int64
	// unwrittenBytes is the job's part of Outbox.unwrittenBytes.
	unwrittenBytes int64
}

func (j *Job) setInput(input *Input) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	j.input, j.receiveBytes, j.unwrittenBytes = input.data, input.heldBytes, int64(len(input.data))
	j.entry.inputDigest, j.entry.inputBytes, j.entry.inputIndex = input.Digest, uint32(input.ByteCount), input.fileIndex
}

// GetKey returns the name of the job's device, and its idempotency key.
func (j *Job) GetKey() (deviceName, key string) { return j.label.device, j.key }

// GetResult returns nil while the job is open.
func (j *Job) GetResult() *Result {
	select {
	case <-j.done:
		return j.result
	default:
		return nil
	}
}

// Done is closed once the job has a Result.
func (j *Job) Done() <-chan struct{} { return j.done }

// WaitForResult returns nil if ctx ends first, or the port denies the job's device.
func (j *Job) WaitForResult(ctx context.Context) *Result {
	j.device.mutex.Lock()
	denied := j.device.denied
	j.device.mutex.Unlock()
	select {
	case <-j.done:
	case <-denied:
	case <-ctx.Done():
	}
	return j.GetResult()
}

// ExplainDelay returns why the port has not acked the job, or "" if no cause is known.
func (j *Job) ExplainDelay() string {
	j.device.mutex.Lock()
	defer j.device.mutex.Unlock()
	if err := j.device.dispatchError; err != nil {
		return err.Error()
	}
	return j.refusal
}

// Store makes the job survive a crash. After an error the job still runs, unless the process ends first.
func (j *Job) Store() error {
	// Concurrent calls write their files in parallel, and their entries in order.
	if err := j.runUnlessStored(j.writeInputFile); err != nil {
		return err
	}
	for _, earlier := range j.device.listUnwrittenPredecessors(j) {
		if err := earlier.runUnlessStored(earlier.writeInput); err != nil {
			return err
		}
	}
	return j.runUnlessStored(func() error {
		err := j.writeInput()
		if err == nil {
			err = j.device.outbox.store.sync()
		}
		j.isStored = err == nil
		j.releaseStoredInput()
		return err
	})
}

// runUnlessStored calls write with storeMutex held, unless the store has synced the job or its result.
func (j *Job) runUnlessStored(write func() error) error {
	j.storeMutex.Lock()
	defer j.storeMutex.Unlock()
	if j.isStored || j.GetResult() != nil {
		return nil
	}
	return write()
}

// writeInputFile does nothing if the input is inline or has a file. The caller holds storeMutex.
func (j *Job) writeInputFile() error {
	o := j.device.outbox
	j.mutex.Lock()
	input, needsFile := j.input, j.entry.inputIndex == 0 && !j.entry.isInline()
	j.mutex.Unlock()
	if !needsFile {
		return nil
	}
	fileIndex := o.lastIndex.Add(1)
	if _, err := o.store.writeInputFile(fileIndex, bytes.NewReader(input), func() uint64 { return inputReservedBytes }); err != nil {
		return err
	}
	j.mutex.Lock()
	defer j.mutex.Unlock()
	j.entry.inputIndex = fileIndex
	j.releaseDiskSpace()
	return nil
}

// writeInput writes the entry with its input, without a sync. The caller holds storeMutex.
func (j *Job) writeInput() error {
	err := j.writeInputFile()
	j.mutex.Lock()
	if err == nil && !j.entry.hasInput {
		j.entry.hasInput = true
		err = j.writeEntry()
		if j.entry.hasInput = err == nil; err == nil {
			j.releaseDiskSpace()
		}
	}
	if j.mutex.Unlock(); err == nil {
		j.device.removeUnwrittenJob(j)
	}
	return err
}

// releaseStoredInput frees the input of a stored job that is not loaded. The caller holds storeMutex.
func (j *Job) releaseStoredInput() {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if j.isStored && j.sendBytes == 0 {
		j.releaseInput()
	}
}

// writeEntry is called with mutex held, and with an inline input in memory.
func (j *Job) writeEntry() error {
	stored := j.entry
	if stored.hasInput && stored.inputIndex == 0 {
		stored.inlineInput = j.input
	}
	return j.device.outbox.store.writeRecord(prefixEntry, j.index, &stored)
}

// releaseInput is called with mutex held.
func (j *Job) releaseInput() {
	j.device.outbox.receiveMemory.Release(j.receiveBytes)
	j.device.outbox.sendMemory.Release(j.sendBytes)
	if j.sendBytes > 0 {
		j.releaseUnackedMemory()
	}
	j.input, j.receiveBytes, j.sendBytes = nil, 0, 0
}

// loadInput reserves the memory of a job for the SDK, and reads its input if necessary. Unless waits is true, it reports
// false while that memory is full. Only the dispatcher calls it.
func (j *Job) loadInput(waits bool) (isLoaded bool, err error) {
	o := j.device.outbox
	j.mutex.Lock()
	hasMemory, neededBytes := j.sendBytes > 0, min(int64(j.entry.inputBytes)+jobOverheadBytes, o.sendMemoryBytes)
	kernel := kernelKey{j.entry.kernel, j.entry.kernelVersion}
	j.mutex.Unlock()
	if hasMemory {
		return true, nil
	} else if !j.reserveMemory(kernel, neededBytes, waits) {
		return false, o.ctx.Err()
	}
	j.mutex.Lock()
	defer j.mutex.Unlock()
	o.receiveMemory.Release(j.receiveBytes)
	if j.receiveBytes, j.sendBytes = 0, neededBytes; j.input == nil {
		if j.input, err = j.readStoredInput(); err != nil {
			j.releaseInput()
		}
	}
	return err == nil, err
}

// unloadInput undoes loadInput, since other jobs may need that memory.
func (j *Job) unloadInput() {
	j.mutex.Lock()
	isLoaded := j.sendBytes > 0
	if j.mutex.Unlock(); !isLoaded {
		return
	}
	_ = j.Store() // After an error the input stays in memory.
	j.storeMutex.Lock()
	defer j.storeMutex.Unlock()
	j.mutex.Lock()
	j.device.outbox.sendMemory.Release(j.sendBytes)
	j.releaseUnackedMemory()
	j.sendBytes = 0
	j.mutex.Unlock()
	j.releaseStoredInput()
}

// readStoredInput is called with mutex held.
func (j *Job) readStoredInput() (input []byte, err error) {
	store := j.device.outbox.store
	if j.entry.inputIndex == 0 {
		var stored entry
		err = store.readRecord(prefixEntry, j.index, &stored)
		return stored.inlineInput, err
	}
	input, err = store.readInputFile(j.entry.inputIndex, j.entry.inputBytes)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || err == nil && sha256.Sum256(input) != j.entry.inputDigest {
		return nil, errInputLost
	}
	return input, err
}

// getMinSequence returns 0 unless the SDK may have signed the job since its last failed ID.
func (j *Job) getMinSequence() uint64 {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if j.isUnsigned {
		return 0
	}
	return j.entry.minSequence
}

// setMinSequence changes the entry of a loaded job. The caller must sync the store before the SDK gets the job.
func (j *Job) setMinSequence(sequence uint64) error {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	previous := j.entry.minSequence
	if j.entry.minSequence = sequence; j.isUnsigned {
		j.entry.minSequence = max(sequence, previous) // The dispatcher's estimate may not exceed the failed ID.
	}
	if err := j.writeEntry(); err != nil {
		j.entry.minSequence = previous
		return err
	}
	j.isUnsigned = false
	return nil
}

// lowerMinSequence durably permits sequence for a loaded job.
func (j *Job) lowerMinSequence(sequence uint64) error {
	if err := j.setMinSequence(min(sequence, cmp.Or(j.getMinSequence(), sequence))); err != nil {
		return err
	}
	return j.device.outbox.store.sync()
}

func (j *Job) buildJob() client.Job {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	return j.entry.buildJob(j.input)
}

// handleEnd follows the end of the job's handle in the SDK.
func (j *Job) handleEnd(outcome *client.Result, err error) {
	d, o := j.device, j.device.outbox
	if errors.Is(err, client.ErrClosed) || o.ctx.Err() != nil {
		return
	}
	if errors.Is(err, client.ErrUnauthorized) || err == nil && j.prepareRestart(outcome) {
		j.unloadInput()
		d.requeueJob(j)
		return
	}
	result := &Result{label: j.label}
	if err == nil {
		m := o.clients.getManifest()
		result.sequence = outcome.JobID.Sequence
		result.JobID = m.FindEpoch(outcome.Certificate.GetEpoch()).FormatJobID(outcome.JobID)
		if result.Certificate, err = certificate.MarshalCompact(m, outcome.Certificate); err == nil && outcome.Status != record.StatusCertified {
			result.Failure = outcome.Status.String()
		}
	}
	if err != nil {
		result.Failure = strings.ToValidUTF8(err.Error(), "?")
	}
	j.finish(result)
}

// prepareRestart reports whether the job gets a new ID. That is so only if it has not run, as after a crash during its upload.
func (j *Job) prepareRestart(outcome *client.Result) bool {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if outcome.Status != record.StatusInputUnavailable || j.entry.restartCount >= maxRestartCount {
		return false
	}
	j.entry.minSequence, j.entry.restartCount = outcome.JobID.Sequence+1, j.entry.restartCount+1
	j.isUnsigned = !j.wasRestartedEarlier
	j.device.outbox.counters.restartedCount.Add(1)
	return true
}

// finish stores result, and waits for as long as the disk refuses that.
func (j *Job) finish(result *Result) {
	o := j.device.outbox
	for err := j.storeResult(result); err != nil; err = j.storeResult(result) {
		j.device.setRefusal(j, fmt.Sprint("cannot store the result: ", err))
		if !o.sleep(retryInterval) {
			return
		}
	}
	if result.Failure != "" {
		o.options.Logger.Warn("a job failed", "device", j.label.device, "key", j.key, "job", result.JobID, "reason", result.Failure)
	}
}

func (j *Job) storeResult(result *Result) error {
	o := j.device.outbox
	j.storeMutex.Lock()
	defer j.storeMutex.Unlock()
	result.endedAtMs = time.Now().UnixMilli()
	if err := o.store.writeResult(j.index, result); err != nil {
		return err
	}
	if result.Failure == "" {
		o.counters.certifiedCount.Add(1)
	} else {
		o.counters.failedCount.Add(1)
	}
	j.device.removeUnwrittenJob(j)
	j.device.closeJob(j)
	j.mutex.Lock()
	defer j.mutex.Unlock()
	j.releaseInput()
	j.releaseDiskSpace()
	j.result = result
	if close(j.done); j.entry.inputIndex != 0 {
		o.store.removeInputFile(j.entry.inputIndex)
	}
	return nil
}

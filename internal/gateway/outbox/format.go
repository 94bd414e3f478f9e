package outbox

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/kaldmark-port/tallyport/certificate"
	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/inputdigest"
	"github.com/kaldmark-port/tallyport/record"
)

// formatVersion is that of the directory. It holds a Pebble database in db/, and each stored input above maxInlineBytes
// in inputs/INDEX. An INDEX in a database key has 8 bytes, so results are appended and expire in order.
//
//	"v"                  formatVersion, in decimal
//	"e" INDEX            the entry of an open or dormant job
//	"r" INDEX            a Result
//	"k" DEVICE "/" KEY   the INDEX of a Result
//	"s" DEVICE           a sequence that a recent job of the device had, in 8 bytes
//	"d" INDEX            the label of a job whose result awaits its delivery
//	"f" INDEX PATH       a claimRecord; a program that ignores these finds the same jobs by their files
//	"a" DEVICE "/" KEY   the key for which a derived KEY stands
//	"p"                  the packet ID of the last MQTT message, in 2 bytes
const formatVersion = "1"

const (
	prefixVersion  = 'v'
	prefixEntry    = 'e'
	prefixResult   = 'r'
	prefixKey      = 'k'
	prefixSequence = 's'
	prefixDelivery = 'd'
	prefixClaim    = 'f'
	prefixAlias    = 'a'
	prefixPacketID = 'p'
)

const (
	// MaxKeyBytes limits an idempotency key.
	MaxKeyBytes = 128
	// maxInlineBytes limits an input that is stored with its entry, in the same sync.
	maxInlineBytes = 32 << 10
)

func encodeIndexKey(prefix byte, index uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{prefix}, index)
}

func encodeLookupKey(deviceName, key string) []byte {
	return []byte(string(prefixKey) + deviceName + "/" + key)
}

// label identifies a submission. It never changes.
type label struct {
	device, key string
	fingerprint record.Digest
}

func (l *label) code(c *codec.Codec) {
	record.CodeName(c, "device", &l.device)
	c.Text("key", &l.key, MaxKeyBytes)
	l.fingerprint.Code(c)
}

// Part is the name and the size of one named input.
type Part struct {
	Name  string
	Bytes uint32
}

// entry is the stored state of a job without a result.
type entry struct {
	label
	acceptedAtMs int64

	kernel, parameters, reference string
	kernelVersion                 uint16
	costNs, captureTimeMs         int64

	inputDigest record.Digest
	inputBytes  uint32
	// hasInput is true if the input is inlineInput or, above maxInlineBytes, the file with inputIndex.
	hasInput    bool
	inputIndex  uint64
	inlineInput []byte

	// minSequence is 0 unless the SDK may have signed the job. No request of this run has a lower sequence, and each failed ID has.
	minSequence uint64
	// restartCount counts the earlier job IDs that ended with input_unavailable.
	restartCount uint8
	// parts is stored only if there are some.
	parts []Part
}

func newEntry(submission Submission) entry {
	job := &submission.Job
	return entry{
		label: label{submission.Device, submission.Key, submission.Fingerprint}, acceptedAtMs: time.Now().UnixMilli(),
		kernel: job.Kernel, parameters: job.Parameters, reference: job.Reference, kernelVersion: job.KernelVersion,
		costNs: int64(job.Cost), captureTimeMs: job.CaptureTime.UnixMilli(), parts: submission.Parts,
	}
}

func (e *entry) buildJob(input []byte) client.Job {
	job := client.Job{
		Kernel: e.kernel, KernelVersion: e.kernelVersion, Cost: time.Duration(e.costNs), Parameters: e.parameters,
		Reference: e.reference, CaptureTime: time.UnixMilli(e.captureTimeMs), Input: input,
	}
	if len(input) == int(e.inputBytes) {
		job.KnownDigest = inputdigest.New(e.inputDigest)
		for _, part := range e.parts {
			job.Input, job.NamedInputs, input = nil, append(job.NamedInputs, client.NamedInput{Name: part.Name, Data: input[:part.Bytes]}), input[part.Bytes:]
		}
	}
	return job
}

func (e *entry) isInline() bool { return e.inputBytes <= maxInlineBytes }

// Code lists the stored fields.
func (e *entry) Code(c *codec.Codec) {
	e.code(c)
	c.Int64(&e.acceptedAtMs)
	record.CodeName(c, "kernel", &e.kernel)
	c.Text("parameters", &e.parameters, math.MaxUint16)
	c.Text("reference", &e.reference, math.MaxUint16)
	c.Uint16(&e.kernelVersion)
	c.Int64(&e.costNs)
	c.Int64(&e.captureTimeMs)
	e.inputDigest.Code(c)
	c.Uint32(&e.inputBytes)
	c.Bool(&e.hasInput)
	c.Uint64(&e.inputIndex)
	c.Bytes("input", &e.inlineInput, maxInlineBytes)
	c.Uint64(&e.minSequence)
	c.Uint8(&e.restartCount)
	if c.HasInput() || len(e.parts) > 0 {
		codec.List(c, "named inputs", &e.parts, record.MaxNamedInputs, func(part *Part, c *codec.Codec) {
			record.CodeName(c, "input name", &part.Name)
			c.Uint32(&part.Bytes)
		})
	}
}

// Result is how a job ended.
type Result struct {
	label
	endedAtMs int64
	// sequence is that of JobID, or 0. It is stored apart.
	sequence uint64
	// JobID and Certificate are empty if the job has no outcome in the log.
	JobID string
	// Failure is empty if the job is certified. Otherwise it is the outcome's status, or why there is no outcome.
	Failure string
	// Certificate is the file that certificate.MarshalCompact writes, whose format every later release reads.
	Certificate []byte
}

// Code lists the stored fields.
func (r *Result) Code(c *codec.Codec) {
	r.code(c)
	c.Int64(&r.endedAtMs)
	c.Text("job ID", &r.JobID, math.MaxUint16)
	c.Text("failure", &r.Failure, math.MaxInt32)
	c.Bytes("certificate", &r.Certificate, certificate.MaxFileBytes)
}

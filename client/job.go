package client

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/inputdigest"
	"github.com/kaldmark-port/tallyport/internal/kernel"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// ZeroCost is the Job.Cost that requests no compute budget, since 0 selects the default.
const ZeroCost time.Duration = math.MinInt64

// Job is the content of a request.
type Job struct {
	Kernel string
	// KernelVersion pins a version. The default is the newest that five owners offer.
	KernelVersion uint16
	// Cost is the kernel's compute budget, rounded up to milliseconds. The default suffices for Input.
	Cost time.Duration
	// Parameters is URL query text that the kernel interprets.
	Parameters string
	// Reference is free text by which a reader can find the job, such as a container number.
	Reference string
	// CaptureTime is what the device claims about the input. It defaults to the time of the call, so
	// that a device with an old state does not repeat an earlier request byte for byte.
	CaptureTime time.Time
	// Input must not be modified until the job has ended.
	Input []byte
	// NamedInputs replaces Input, for a kernel that takes several. They are copied, and each can be verified alone.
	NamedInputs []NamedInput
	// Observer, if set, receives the job's events in order. It runs on a goroutine that many jobs
	// share, so it must not block.
	Observer func(Event)
	// KnownDigest is for the gateway of this module. Other programs cannot set it.
	KnownDigest inputdigest.Known

	// isJoined is true once Input is the concatenation of NamedInputs.
	isJoined bool
}

// buildRequest validates job, and sets its Input if it has NamedInputs. The request lacks its sequence and previous digest.
func (job *Job) buildRequest(m *manifest.Manifest, device record.DeviceID) (*record.Request, error) {
	selected, err := job.selectKernel(m)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidJob, err)
	}
	if job.countInputBytes() > uint64(selected.MaxInputBytes) {
		return nil, fmt.Errorf("%w: input has %d bytes, above the limit of %d for kernel %s", ErrInvalidJob, job.countInputBytes(), selected.MaxInputBytes, selected.Name)
	}
	request := &record.Request{
		JobID: record.JobID{Device: device}, Kernel: selected.Name, KernelVersion: selected.Version, Parameters: job.Parameters,
		Reference: job.Reference,
	}
	if err := job.joinNamedInputs(request); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidJob, err)
	}
	request.InputDigest, request.InputBytes = job.KnownDigest.GetOrCompute(job.Input), uint32(len(job.Input))
	switch {
	case job.Cost == ZeroCost:
	case job.Cost == 0 && selected.IsUserKernel():
		// The manifest's formula adds the cost of the input's size.
		request.CostMs = min(selected.MinCostMs*uint32(max(len(job.NamedInputs), 1)), selected.MaxCostMs)
	case job.Cost == 0:
		request.CostMs = min(max(kernel.EstimateCostMs(job.Kernel, job.Input), selected.MinCostMs), selected.MaxCostMs)
	case job.Cost < 0 || job.Cost > time.Duration(selected.MaxCostMs)*time.Millisecond:
		return nil, fmt.Errorf("%w: cost is %s, outside the range %d to %d ms of kernel %s", ErrInvalidJob, job.Cost, selected.MinCostMs, selected.MaxCostMs, selected.Name)
	default:
		request.CostMs = uint32((job.Cost + time.Millisecond - 1) / time.Millisecond)
	}
	switch captureTimeMs := job.CaptureTime.UnixMilli(); {
	case job.CaptureTime.IsZero():
		request.CaptureTimeMs = uint64(max(time.Now().UnixMilli(), 0))
	case captureTimeMs < 0:
		return nil, fmt.Errorf("%w: capture time %s is before 1970", ErrInvalidJob, job.CaptureTime)
	default:
		request.CaptureTimeMs = uint64(captureTimeMs)
	}
	if _, err = m.ComputeCostMs(request); err == nil {
		err = codec.Validate(request)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidJob, err)
	}
	return request, nil
}

// exceedsLimits reports whether the inputs or the explicit cost of job is outside the range of selected.
func (job *Job) exceedsLimits(selected *manifest.Kernel) bool {
	return job.countInputBytes() > uint64(selected.MaxInputBytes) || len(job.NamedInputs) > int(selected.MaxNamedInputs) || job.Cost > time.Duration(selected.MaxCostMs)*time.Millisecond ||
		job.Cost != 0 && max(job.Cost, 0) < time.Duration(selected.MinCostMs)*time.Millisecond
}

func (job *Job) selectKernel(m *manifest.Manifest) (*manifest.Kernel, error) {
	if selected := m.SelectKernel(job.Kernel, job.KernelVersion); selected != nil {
		return selected, nil
	}
	var names []string
	for _, candidate := range m.ListKernels() {
		names = append(names, fmt.Sprintf("%s (version %d)", candidate.Name, candidate.Version))
	}
	requested := fmt.Sprintf("%.80q", job.Kernel)
	if job.KernelVersion != 0 {
		requested += fmt.Sprintf(" version %d", job.KernelVersion)
	}
	return nil, fmt.Errorf("kernel %s is not in the manifest, which has %s", requested, strings.Join(names, ", "))
}

// Result is a job's verified outcome: a certified output, or an explicit failure.
type Result struct {
	JobID  record.JobID
	Status record.Status
	// Output is empty unless Status is record.StatusCertified. A kernel's rejection of the input is a
	// certified output with an "error" key.
	Output []byte
	// Certificate proves all of the above. certificate.Marshal writes it as a file.
	Certificate *record.Certificate
}

func newResult(proof *record.Certificate) *Result {
	outcome := proof.Outcome.Record
	return &Result{JobID: outcome.JobID, Status: outcome.Status, Output: slices.Clone(outcome.Output), Certificate: proof}
}

// ListOwners returns the names of the owners whose votes certify the output.
func (r *Result) ListOwners(m *manifest.Manifest) []string {
	names := make([]string, len(r.Certificate.Votes))
	for index := range names {
		names[index] = m.FindEpoch(r.Certificate.GetEpoch()).Owners[r.Certificate.Votes[index].Vote.Worker.Owner].Name
	}
	return names
}

// EventKind selects the fields of an Event.
type EventKind uint8

// The event kinds. A job's last event is EventOutcome or EventError.
const (
	// EventAck has the verified Ack.
	EventAck EventKind = iota + 1
	// EventOutcome has the verified Result.
	EventOutcome
	// EventRefusal has a Refusal. The Client sends the request again by itself.
	EventRefusal
	// EventUpload has the UploadedBytes that one worker has confirmed, out of InputBytes.
	EventUpload
	// EventRenumbered has the job's new JobID, after a conflict voided its request.
	EventRenumbered
	// EventError has the Err that ended the job without an outcome.
	EventError
)

// Event is one step of a job.
type Event struct {
	Kind                      EventKind
	Handle                    *Handle
	JobID                     record.JobID
	Ack                       *record.Ack
	Result                    *Result
	Refusal                   *RefusedError
	Err                       error
	UploadedBytes, InputBytes int
}

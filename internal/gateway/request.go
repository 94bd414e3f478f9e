package gateway

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/gateway/outbox"
	"github.com/kaldmark-port/tallyport/internal/kernel"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

var errInvalidRequest = errors.New("invalid request")

func newRequestError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %w", errInvalidRequest, fmt.Errorf(format, arguments...))
}

// jobOptionNames are the options of a job in a URL or a topic.
var jobOptionNames = []string{"key", "kernel", "kernel_version", "parameters", "reference", "cost", "capture_time", "inputs"}

// jobRequest is what a device states about a job. Its empty fields get defaults.
type jobRequest struct {
	key string
	job client.Job
	// parts divides the input into named ones. With a formBoundary, the input is a multipart form that states them.
	parts        []outbox.Part
	formBoundary string
	// origin is empty unless the source repeats its requests after a crash, in order. It replaces an absent key:
	// requests with the same origin and content get the same key.
	origin string
	// derivedKeyKind applies to that key. hasRandomKey is true if the gateway has chosen key.
	derivedKeyKind                     outbox.KeyKind
	hasRandomKey, mayExceedDeviceLimit bool
	// receivedAt is zero unless the request has waited in the gateway.
	receivedAt time.Time
	// inputDigest is set by acceptJob.
	inputDigest record.Digest
}

// parseOptions reads URL query text that has each of names at most once, and no other.
func parseOptions(text string, names []string) (url.Values, error) {
	options, err := url.ParseQuery(text)
	if err != nil {
		return nil, newRequestError("%w; percent-encode each value", err)
	}
	for name, values := range options {
		if !slices.Contains(names, name) {
			return options, newRequestError("option %.40q is not one of %s; if it belongs to a value, write its & as %%26", name, strings.Join(names, ", "))
		} else if len(values) > 1 {
			return options, newRequestError("option %s appears %d times", name, len(values))
		}
	}
	return options, nil
}

func parseJobRequest(options url.Values) (jobRequest, error) {
	request := jobRequest{key: options.Get("key"), job: client.Job{Kernel: options.Get("kernel"), Parameters: options.Get("parameters"), Reference: options.Get("reference")}}
	var err error
	if options.Has("key") {
		if err := validateKey(request.key); err != nil {
			return jobRequest{}, err
		}
	}
	if text := options.Get("kernel_version"); text != "" {
		version, err := strconv.ParseUint(text, 10, 16)
		if request.job.KernelVersion = uint16(version); err != nil || version == 0 {
			return request, newRequestError("kernel_version is %.40q, expected a number from 1 to 65535", text)
		}
	}
	if text := options.Get("cost"); text != "" {
		if request.job.Cost, err = time.ParseDuration(text); err != nil || request.job.Cost < 0 {
			return request, newRequestError("cost is %.40q, expected a duration such as 200ms", text)
		}
		request.job.Cost = cmp.Or(request.job.Cost, client.ZeroCost)
	}
	if text := options.Get("capture_time"); text != "" {
		// The + of a zone that is not percent-encoded arrives as a space.
		if request.job.CaptureTime, err = time.Parse(time.RFC3339, strings.ReplaceAll(text, " ", "+")); err != nil || request.job.CaptureTime.UnixMilli() < 0 {
			return request, newRequestError("capture_time is %.40q, expected a time from 1970 such as 2027-03-01T06:00:00Z", text)
		}
	}
	if options.Has("inputs") {
		request.parts, err = parseInputParts(options.Get("inputs"))
	}
	return request, err
}

func validateKey(key string) error {
	// A URL's path cannot hold a dot segment.
	if key == "" || key == "." || key == ".." || len(key) > outbox.MaxKeyBytes || strings.ContainsFunc(key, func(r rune) bool { return r < ' ' || r > '~' }) {
		return newRequestError(`the idempotency key is %.140q, expected 1 to %d printable ASCII characters other than "." and ".."`, key, outbox.MaxKeyBytes)
	}
	return nil
}

// ValidateJob returns the kernel of job in m, unless m does not allow the job with any input.
func ValidateJob(m *manifest.Manifest, job client.Job) (*manifest.Kernel, error) {
	for _, field := range []struct {
		name, text string
		maxBytes   int
	}{{"parameters", job.Parameters, record.MaxParametersBytes}, {"reference", job.Reference, record.MaxReferenceBytes}} {
		if len(field.text) > field.maxBytes || !utf8.ValidString(field.text) {
			return nil, fmt.Errorf("%s must be at most %d bytes of UTF-8, got %d bytes: %.40q", field.name, field.maxBytes, len(field.text), field.text)
		}
	}
	selected := m.SelectKernel(job.Kernel, job.KernelVersion)
	if selected == nil {
		return nil, describeUnknownKernel(m, job)
	}
	minCost, maxCost := time.Duration(selected.MinCostMs)*time.Millisecond, time.Duration(selected.MaxCostMs)*time.Millisecond
	if cost := max(job.Cost, 0); job.Cost != 0 && (cost < minCost || cost > maxCost) {
		return nil, fmt.Errorf("cost is %s, %w %s to %s of kernel %s", cost, errCostOutOfRange, minCost, maxCost, selected.Name)
	}
	return selected, nil
}

var (
	errUnknownKernel  = errors.New("is not in the manifest")
	errCostOutOfRange = errors.New("outside the range")
)

func describeUnknownKernel(m *manifest.Manifest, job client.Job) error {
	var names []string
	for _, kernel := range m.ListKernels() {
		names = append(names, fmt.Sprintf("%s (version %d)", kernel.Name, kernel.Version))
	}
	if job.Kernel == "" {
		return fmt.Errorf("the job names no kernel, and its device has no default; the manifest has %s", strings.Join(names, ", "))
	}
	requested := fmt.Sprintf("%.80q", job.Kernel)
	if job.KernelVersion != 0 {
		requested += fmt.Sprint(" version ", job.KernelVersion)
	}
	return fmt.Errorf("kernel %s %w, which has %s", requested, errUnknownKernel, strings.Join(names, ", "))
}

// computeFingerprint covers what the device has stated, so that a change of its defaults makes no retry a conflict.
func (r *jobRequest) computeFingerprint(inputDigest record.Digest) record.Digest {
	stated := fmt.Appendf(inputDigest[:], "%q %d %q %q", r.job.Kernel, r.job.KernelVersion, r.job.Parameters, r.job.Reference)
	for _, part := range r.parts {
		stated = fmt.Appendf(stated, " %q %d", part.Name, part.Bytes)
	}
	return sha256.Sum256(stated)
}

// computeDigest covers the whole request but its key. It needs inputDigest.
func (r *jobRequest) computeDigest() record.Digest {
	fingerprint := r.computeFingerprint(r.inputDigest)
	return sha256.Sum256(fmt.Append(fingerprint[:], r.job.Cost, r.job.CaptureTime.UnixMilli()))
}

// acceptJob checks request, reads its input, and has the results and the duties of outbox.Outbox.Accept.
// inputBytes is negative if the length of source is unknown.
func (g *gateway) acceptJob(ctx context.Context, device *Device, request *jobRequest, source io.Reader, inputBytes int64) (*outbox.Job, error) {
	job := request.job
	job.Kernel, job.Reference = cmp.Or(job.Kernel, device.Kernel), cmp.Or(job.Reference, device.Reference)
	if job.Kernel == device.Kernel {
		job.Parameters = cmp.Or(job.Parameters, device.Parameters)
	}
	// The manifest and the device's defaults may have changed since a known job was accepted, so only its fingerprint judges a retry.
	kernel, refusal := g.selectKernel(ctx, job, request, inputBytes)
	if refusal != nil {
		refusal = newRequestError("%w", refusal)
	} else if request.formBoundary == "" {
		refusal = outbox.ValidateInputSize(inputBytes, int64(kernel.MaxInputBytes))
	}
	// A derived key is unknown until the input has been read.
	if request.key == "" && refusal != nil || request.key != "" && !request.hasRandomKey && g.outbox.HasKey(device.Name, request.key) {
		kernel = newUnrestrictedKernel(job.Kernel)
	} else if refusal != nil {
		return nil, refusal
	}
	input, err := g.readInput(request, kernel, source, inputBytes)
	if errors.Is(err, outbox.ErrInputTooLarge) {
		return nil, cmp.Or(refusal, err)
	} else if err != nil {
		return nil, err
	}
	submission := outbox.Submission{
		Device: device.Name, Key: request.key, Fingerprint: request.computeFingerprint(input.Digest), Job: job, Parts: request.parts,
		IsOrdered: request.origin != "", MayExceedDeviceLimit: request.mayExceedDeviceLimit, Refusal: refusal,
	}
	if request.inputDigest = input.Digest; job.CaptureTime.IsZero() {
		submission.Job.CaptureTime = time.Now()
	}
	if submission.Key == "" {
		digest := sha256.Sum256(append(submission.Fingerprint[:], request.origin...))
		submission.Key, submission.KeyKind = hex.EncodeToString(digest[:16]), request.derivedKeyKind
	} else if request.hasRandomKey {
		submission.Key = cmp.Or(g.unstoredJobs.takeKey(device.Name, request.computeDigest()), submission.Key)
	}
	return g.outbox.Accept(submission, input)
}

// selectKernel returns the kernel whose limits apply to job. It refuses nothing by a manifest that may be outdated: if the seats
// cannot confirm that, the job gets the limits of all kernels, and waits for their answer in the outbox.
func (g *gateway) selectKernel(ctx context.Context, job client.Job, request *jobRequest, inputBytes int64) (*manifest.Kernel, error) {
	checkJob := func() (_ *manifest.Kernel, needsAmendment bool, _ error) {
		selected, err := ValidateJob(g.client.GetManifest(), job)
		if err != nil {
			return nil, errors.Is(err, errUnknownKernel) && record.ValidateName(job.Kernel) == nil || errors.Is(err, errCostOutOfRange), err
		}
		return selected, request.formBoundary == "" && inputBytes > int64(selected.MaxInputBytes) && inputBytes <= kernel.MaxInputBytes, nil
	}
	if selected, needsAmendment, err := checkJob(); !needsAmendment {
		return selected, err
	}
	isConfirmed := g.confirmManifest(ctx, cmp.Or(request.receivedAt, time.Now()))
	if selected, needsAmendment, err := checkJob(); !needsAmendment || isConfirmed {
		return selected, err
	}
	return newUnrestrictedKernel(job.Kernel), nil
}

// newUnrestrictedKernel returns a kernel with the limits that no manifest exceeds.
func newUnrestrictedKernel(name string) *manifest.Kernel {
	return &manifest.Kernel{Name: name, MaxInputBytes: kernel.MaxInputBytes, MaxNamedInputs: record.MaxNamedInputs}
}

// readInput sets the parts of a request with a form.
func (g *gateway) readInput(request *jobRequest, kernel *manifest.Kernel, source io.Reader, inputBytes int64) (*outbox.Input, error) {
	maxBytes := int64(kernel.MaxInputBytes)
	var form *formReader
	if request.formBoundary != "" {
		if kernel.MaxNamedInputs == 0 || request.parts != nil {
			return nil, errUnexpectedForm
		} else if inputBytes >= 0 {
			maxBytes = min(maxBytes, inputBytes) // It reserves less memory.
		}
		form = newFormReader(source, request.formBoundary, maxBytes)
		source, inputBytes = form, -1
	}
	input, err := g.outbox.ReadInput(source, inputBytes, maxBytes)
	if form != nil {
		request.parts, err = form.parts, cmp.Or(form.invalidError, err)
	}
	if err != nil {
		return nil, err
	} else if input.ByteCount == 0 {
		return nil, newRequestError("the input is empty")
	} else if err := validateInputParts(request.parts, kernel, input.ByteCount); err != nil {
		input.Discard()
		return nil, err
	}
	return input, nil
}

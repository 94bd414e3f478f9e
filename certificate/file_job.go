package certificate

import (
	"errors"
	"fmt"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// jobEvidenceVersion is the version of an evidence file that names its job, in any epoch.
const jobEvidenceVersion = 3

// jobJSON is the request behind the digest in the votes of an evidence file.
type jobJSON struct {
	JobID   string      `json:"job_id"`
	Request requestJSON `json:"request"`
}

func newRequestJSON(request *record.Request) requestJSON {
	return requestJSON{
		request.PreviousDigest, request.Kernel, request.KernelVersion, request.CostMs, request.Parameters,
		request.InputDigest, request.InputBytes, request.CaptureTimeMs, request.Reference,
	}
}

func (r requestJSON) convertRequest(jobID record.JobID) record.Request {
	return record.Request{
		JobID: jobID, PreviousDigest: r.PreviousDigest, Kernel: r.Kernel, KernelVersion: r.KernelVersion,
		CostMs: r.CostMs, Parameters: r.Parameters, InputDigest: r.InputDigest, InputBytes: r.InputBytes,
		CaptureTimeMs: r.CaptureTimeMs, Reference: r.Reference,
	}
}

// parseJob returns the request that the file's first vote is for, or nil if the file names no job.
func (f *evidenceJSON) parseJob(m *manifest.Manifest) (*record.Request, error) {
	if (f.Job != nil) != (f.Version == jobEvidenceVersion) {
		return nil, fmt.Errorf("a file must have the field job exactly if its version is %d", jobEvidenceVersion)
	}
	if f.Job == nil {
		return nil, nil
	}
	jobID, err := m.ParseJobID(f.Job.JobID)
	request := f.Job.Request.convertRequest(jobID)
	if err := errors.Join(err, codec.Validate(&request)); err != nil {
		return nil, err
	}
	if len(f.Votes) == 0 || m.ID().Hash(&request) != f.Votes[0].RequestDigest {
		return nil, errors.New("the votes are not for the request in the field job")
	}
	return &request, nil
}

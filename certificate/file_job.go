package certificate

import (
	"errors"
	"fmt"

	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// jobEvidenceVersion is the version of an evidence file with seats' votes that names its job, in any epoch.
const jobEvidenceVersion = 3

// jobJSON is the request behind the digest in the votes of an evidence file.
type jobJSON struct {
	JobID   string      `json:"job_id"`
	Request requestJSON `json:"request"`
}

// parseJob returns the request that evidence, the rest of the file, is about, or nil if the file names no job.
func (f *evidenceJSON) parseJob(m *manifest.Manifest, evidence *record.Evidence) (*record.Request, error) {
	if f.Version != forgeryVersion && (f.Job != nil) != (f.Version == jobEvidenceVersion) {
		return nil, fmt.Errorf("a file must have the field job exactly if its version is %d", jobEvidenceVersion)
	}
	if f.Job == nil {
		return nil, nil
	}
	jobID, jobIDErr := m.ParseJobID(f.Job.JobID)
	request, claimed, err := f.Job.Request.convertRequest(jobID)
	switch digest := evidence.GetRequestDigest(); {
	case jobIDErr != nil || err != nil:
		return nil, errors.Join(jobIDErr, err)
	case claimed != record.PrivateFields{}:
		return nil, errors.New("the parameters and reference of a sealed request must be empty")
	case f.Version != forgeryVersion && request.Nonce != record.Nonce{}:
		return nil, fmt.Errorf("a request has a nonce only in version %d", forgeryVersion)
	case digest == nil || m.ID().Hash(&request) != *digest:
		return nil, errors.New("the votes are not for the request in the field job")
	}
	return &request, nil
}

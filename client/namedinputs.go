package client

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"errors"

	"github.com/kaldmark-port/tallyport/record"
)

// NamedInput is one of the inputs of a job that has several, such as one side of a container.
type NamedInput struct {
	// Name has 1 to 64 letters, digits, dots, dashes and underscores, and starts with a letter or a digit.
	Name string
	Data []byte
}

// countInputBytes returns the size of Input, or of all of NamedInputs.
func (job *Job) countInputBytes() (byteCount uint64) {
	for _, named := range job.NamedInputs {
		byteCount += uint64(len(named.Data))
	}
	return max(byteCount, uint64(len(job.Input)))
}

// ListNamedInputs returns what the request of job says about its NamedInputs.
func (job *Job) ListNamedInputs() (record.NamedInputs, error) {
	var listed []record.NamedInput
	for _, named := range job.NamedInputs {
		listed = append(listed, record.NamedInput{Name: named.Name, Digest: sha256.Sum256(named.Data), Bytes: uint32(len(named.Data))})
	}
	return record.NewNamedInputs(listed)
}

// joinNamedInputs lists any NamedInputs in request, and sets Input to their concatenation.
func (job *Job) joinNamedInputs(request *record.Request) (err error) {
	if len(job.NamedInputs) == 0 {
		return nil
	} else if len(job.Input) > 0 && !job.isJoined {
		return errors.New("the job has both Input and NamedInputs")
	}
	if request.NamedInputs, err = job.ListNamedInputs(); err != nil {
		return err
	}
	var parts [][]byte
	for _, named := range job.NamedInputs {
		parts = append(parts, named.Data)
	}
	job.Input, job.isJoined = bytes.Join(parts, nil), true
	_, err = rand.Read(request.Nonce[:]) // Only a request with a nonce has named inputs.
	return err
}

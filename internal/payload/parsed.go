package payload

import (
	"sync"
	"sync/atomic"

	"github.com/kaldmark-port/tallyport/internal/signature"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// signaturesPerBatch is the number of device signatures that one goroutine checks. Batch
// verification gains little beyond it, and a large payload would otherwise delay its commit.
const signaturesPerBatch = 256

// Parsed is one author's payload with its checks. Each check runs at most once, on first use. All
// methods are safe for concurrent use, and a caller waits for a check that another has started.
type Parsed struct {
	manifest *manifest.Manifest
	author   record.Owner
	data     []byte
	verified atomic.Bool

	decodeOnce sync.Once
	payload    *Payload
	err        error

	digestsOnce sync.Once
	digests     []record.Digest

	submissionsOnce  sync.Once
	submissionsValid bool

	votesOnce  sync.Once
	votesValid bool
}

// Parse wraps the payload bytes of a block by author. It does no work yet, and retains data.
func Parse(m *manifest.Manifest, author record.Owner, data []byte) *Parsed {
	return &Parsed{manifest: m, author: author, data: data}
}

// NewVerified wraps a payload that this process built from entries whose signatures it has checked.
// requestDigests holds the digest of each submission's request, or is nil. Both are retained.
func NewVerified(m *manifest.Manifest, author record.Owner, payload *Payload, requestDigests []record.Digest) *Parsed {
	parsed := &Parsed{manifest: m, author: author, payload: payload, digests: requestDigests}
	parsed.MarkVerified()
	return parsed
}

// MarkVerified skips the signature checks of a payload that this process built.
func (p *Parsed) MarkVerified() { p.verified.Store(true) }

// GetSizeBytes returns the length of the bytes given to Parse.
func (p *Parsed) GetSizeBytes() int { return len(p.data) }

// GetPayload returns the decoded entries, which the caller must not modify.
func (p *Parsed) GetPayload() (*Payload, error) {
	p.decodeOnce.Do(func() {
		if p.payload == nil {
			p.payload, p.err = Decode(p.data)
		}
	})
	return p.payload, p.err
}

// GetRequestDigests returns the digest of each submission's request, or nil if decoding fails.
func (p *Parsed) GetRequestDigests() []record.Digest {
	p.digestsOnce.Do(func() {
		payload, err := p.GetPayload()
		if err != nil || len(p.digests) == len(payload.Submissions) {
			return
		}
		p.digests = make([]record.Digest, len(payload.Submissions))
		for index := range payload.Submissions {
			p.digests[index] = p.manifest.ID().Hash(&payload.Submissions[index].Request)
		}
	})
	return p.digests
}

// VerifySubmissions reports whether every submission is signed by its DeviceKey for the author's
// seat. An honest seat never includes a bad signature, so there is no fallback to single checks.
func (p *Parsed) VerifySubmissions() bool {
	p.submissionsOnce.Do(func() {
		payload, err := p.GetPayload()
		digests := p.GetRequestDigests()
		p.submissionsValid = err == nil && (p.verified.Load() || p.verifyInParallel(payload.Submissions, digests))
	})
	return p.submissionsValid
}

// verifyInParallel checks the first batch alone, so that a payload of forged signatures costs one
// batch, and then the others concurrently.
func (p *Parsed) verifyInParallel(submissions []Submission, digests []record.Digest) bool {
	var failed atomic.Bool
	var group sync.WaitGroup
	for start := 0; start < len(submissions) && !failed.Load(); start += signaturesPerBatch {
		end := min(start+signaturesPerBatch, len(submissions))
		batch, batchDigests := submissions[start:end], digests[start:end]
		if start == 0 {
			failed.Store(!p.verifyBatch(batch, batchDigests))
			continue
		}
		group.Go(func() {
			if !p.verifyBatch(batch, batchDigests) {
				failed.Store(true)
			}
		})
	}
	group.Wait()
	return !failed.Load()
}

func (p *Parsed) verifyBatch(submissions []Submission, digests []record.Digest) bool {
	batch := signature.NewDeviceBatch(len(submissions))
	signed := &record.Submission{EntrySeat: p.author}
	var message []byte
	for index := range submissions {
		signed.RequestDigest = digests[index]
		message = p.manifest.ID().AppendLayout(message[:0], signed)
		if len(submissions) == 1 {
			return signature.VerifyDevice(submissions[0].DeviceKey, message, submissions[0].Signature)
		}
		batch.Add(submissions[index].DeviceKey, message, submissions[index].Signature)
	}
	return batch.VerifyAll()
}

// VerifyVotes reports whether the payload has no vote batch, or one that the author signed over
// exactly its votes, all of which are from the author's workers.
func (p *Parsed) VerifyVotes() bool {
	p.votesOnce.Do(func() {
		payload, err := p.GetPayload()
		p.votesValid = err == nil && (payload.Votes == nil || p.verifyVoteBatch(payload.Votes))
	})
	return p.votesValid
}

func (p *Parsed) verifyVoteBatch(batch *record.VoteBatch) bool {
	header := &batch.Header
	if header.Epoch != 0 || header.Owner != p.author || len(batch.Votes) == 0 || int(header.VoteCount) != len(batch.Votes) {
		return false
	}
	for index := range batch.Votes {
		if batch.Votes[index].Worker.Owner != p.author {
			return false
		}
	}
	return p.verified.Load() ||
		p.manifest.VerifySeatSignature(p.author, header, batch.Signature) && batch.ComputeRoot(p.manifest.ID()) == header.VotesRoot
}

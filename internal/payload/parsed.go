package payload

import (
	"sync"
	"sync/atomic"

	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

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

	commitmentsOnce sync.Once
	commitments     []record.Digest

	// isAttested is set by a SharedCheck.
	isAttested                           atomic.Bool
	submissionsMutex                     sync.Mutex
	submissionsChecked, submissionsValid bool // guarded by submissionsMutex

	votesOnce  sync.Once
	votesValid bool
}

// Parse wraps the payload bytes of a block by author. It does no work yet, and retains data.
func Parse(m *manifest.Manifest, author record.Owner, data []byte) *Parsed {
	return &Parsed{manifest: m, author: author, data: data}
}

// NewVerified wraps a payload that this process built from entries whose signatures it has checked.
// requestDigests is the result of GetRequestDigests, or nil. Both are retained.
func NewVerified(m *manifest.Manifest, author record.Owner, payload *Payload, requestDigests []record.Digest) *Parsed {
	parsed := &Parsed{manifest: m, author: author, payload: payload, digests: requestDigests}
	parsed.MarkVerified()
	return parsed
}

// NewUnverified wraps entries that author may propose once they have passed the checks.
func NewUnverified(m *manifest.Manifest, author record.Owner, payload *Payload) *Parsed {
	return &Parsed{manifest: m, author: author, payload: payload}
}

// MarkVerified skips the signature checks of a payload that this process built.
func (p *Parsed) MarkVerified() { p.verified.Store(true) }

// GetPayload returns the decoded entries, which the caller must not modify.
func (p *Parsed) GetPayload() (*Payload, error) {
	p.decodeOnce.Do(func() {
		if p.payload == nil {
			p.payload, p.err = Decode(p.data)
		}
	})
	return p.payload, p.err
}

// GetRequestDigests returns the digest of each request in Payload.IterateSubmissions, or nil if decoding fails.
func (p *Parsed) GetRequestDigests() []record.Digest {
	p.digestsOnce.Do(func() {
		payload, err := p.GetPayload()
		if err != nil || len(p.digests) == payload.CountSubmissions() {
			return
		}
		p.digests = make([]record.Digest, 0, payload.CountSubmissions())
		for submission := range payload.IterateSubmissions {
			p.digests = append(p.digests, p.manifest.ID().Hash(&submission.Request))
		}
	})
	return p.digests
}

// GetCommitments returns the WorkerVote.Commitment of each vote, or nil if decoding fails.
func (p *Parsed) GetCommitments() []record.Digest {
	p.commitmentsOnce.Do(func() {
		if payload, err := p.GetPayload(); err == nil {
			p.commitments = computeCommitments(p.manifest.ID(), payload.Votes)
		}
	})
	return p.commitments
}

// PrepareDigests computes the digests that the scheduler needs, whose one goroutine bounds the log's rate.
func (p *Parsed) PrepareDigests() {
	p.GetRequestDigests()
	p.GetCommitments()
}

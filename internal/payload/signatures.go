package payload

import (
	"sync"
	"sync/atomic"

	"github.com/kaldmark-port/tallyport/internal/signature"
	"github.com/kaldmark-port/tallyport/record"
)

// signaturesPerBatch is the number of device signatures that one goroutine checks. Batch
// verification gains little beyond it, and a large payload would otherwise delay its commit.
const signaturesPerBatch = 64

// signaturesPerVote is the cost of a vote's signature under a new key, in device signatures.
const signaturesPerVote = 2

// CountSignatures returns the cost of checking the payload, in device signatures.
func (p *Payload) CountSignatures() int {
	return p.CountSubmissions() + len(p.RelayBatches) + signaturesPerVote*len(p.Votes)
}

// VerifyVotes reports whether every vote is signed by its Key.
func (p *Parsed) VerifyVotes() bool {
	if p.isAttested.Load() {
		return true
	}
	p.votesOnce.Do(func() {
		payload, err := p.GetPayload()
		p.votesValid = err == nil && (p.verified.Load() || verifyInParallel(len(payload.Votes), signaturesPerBatch/signaturesPerVote, func(start, end int) bool {
			return verifyVotes(p.manifest.ID(), payload.Votes[start:end], p.GetCommitments()[start:end])
		}))
	})
	return p.votesValid
}

// VerifySubmissions reports whether every submission is signed by its DeviceKey, and every relay batch
// for its carrier. An honest seat never includes a bad signature, so there is no fallback to single checks.
func (p *Parsed) VerifySubmissions() bool {
	if p.isAttested.Load() {
		return true
	}
	p.submissionsMutex.Lock()
	defer p.submissionsMutex.Unlock()
	if !p.submissionsChecked {
		_, err := p.GetPayload()
		p.submissionsChecked, p.submissionsValid = true, err == nil && (p.verified.Load() || p.verifySignedLayouts(p.listSignedLayouts()))
	}
	return p.submissionsValid
}

func (p *Parsed) verifySignedLayouts(layouts []signedLayout) bool {
	return verifyInParallel(len(layouts), signaturesPerBatch, func(start, end int) bool {
		batch := signature.NewDeviceBatch(end - start)
		p.addSignatures(batch, layouts[start:end])
		return batch.VerifyAll()
	})
}

// verifyInParallel checks the first rangeLength of count signatures alone, so that a payload of forged signatures costs
// no more than those, and then the other ranges concurrently.
func verifyInParallel(count, rangeLength int, verifyRange func(start, end int) bool) bool {
	var failed atomic.Bool
	var group sync.WaitGroup
	for start := 0; start < count && !failed.Load(); start += rangeLength {
		verify := func() {
			if !verifyRange(start, min(start+rangeLength, count)) {
				failed.Store(true)
			}
		}
		if start == 0 {
			verify()
		} else {
			group.Go(verify)
		}
	}
	group.Wait()
	return !failed.Load()
}

// signedLayout is a signature of a device or a relay, with its subject.
type signedLayout struct {
	layout    record.Layout
	key       *record.PublicKey
	signature *record.Signature
}

// listSignedLayouts returns what VerifySubmissions checks.
func (p *Parsed) listSignedLayouts() []signedLayout {
	digests := p.GetRequestDigests()
	subjects, layouts := make([]record.Submission, 0, len(digests)), make([]signedLayout, 0, len(digests)+len(p.payload.RelayBatches))
	addSubmissions := func(submissions []Submission, entrySeat record.Owner) {
		for index := range submissions {
			subjects = append(subjects, record.Submission{RequestDigest: digests[len(subjects)], EntrySeat: entrySeat})
			layouts = append(layouts, signedLayout{&subjects[len(subjects)-1], &submissions[index].DeviceKey, &submissions[index].Signature})
		}
	}
	addSubmissions(p.payload.Submissions, p.author)
	for index := range p.payload.RelayBatches {
		batch := &p.payload.RelayBatches[index]
		if addSubmissions(batch.Submissions, batch.Relay.Owner); batch.Relay.Owner != p.author {
			layouts = append(layouts, signedLayout{&carriedBatch{p.author, batch}, &batch.Key, &batch.Signature})
		}
	}
	return layouts
}

func (p *Parsed) addSignatures(batch *signature.DeviceBatch, layouts []signedLayout) {
	var message []byte
	for _, signed := range layouts {
		message = p.manifest.ID().AppendLayout(message[:0], signed.layout)
		batch.Add(*signed.key, message, *signed.signature)
	}
}

// verifyTogether checks the submissions of small payloads in one batch. It checks the others, and all votes, concurrently.
func verifyTogether(payloads []*Parsed) {
	batch := signature.NewDeviceBatch(signaturesPerBatch)
	var unchecked []*Parsed
	var group sync.WaitGroup
	defer group.Wait()
	for _, parsed := range payloads {
		if len(parsed.payload.Votes) > 0 {
			group.Go(func() { parsed.VerifyVotes() })
		}
		if parsed.payload.CountSubmissions()+len(parsed.payload.RelayBatches) >= signaturesPerBatch {
			group.Go(func() { parsed.VerifySubmissions() })
			continue
		}
		parsed.submissionsMutex.Lock()
		defer parsed.submissionsMutex.Unlock()
		if !parsed.submissionsChecked {
			unchecked = append(unchecked, parsed)
			parsed.addSignatures(batch, parsed.listSignedLayouts())
		}
	}
	if batch.VerifyAll() {
		for _, parsed := range unchecked {
			parsed.submissionsChecked, parsed.submissionsValid = true, true
		}
	}
}

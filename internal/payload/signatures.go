package payload

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/kaldmark-port/tallyport/internal/signature"
	"github.com/kaldmark-port/tallyport/record"
)

// signaturesPerBatch is the number of device signatures that one goroutine checks. Batch
// verification gains little beyond it, and a large payload would otherwise delay its commit.
const signaturesPerBatch = 64

// signaturesPerVote is the cost of a vote's signature, which is checked alone, in device signatures.
const signaturesPerVote = 2

// CountSignatures returns the cost of checking the payload, in device signatures.
func (p *Payload) CountSignatures() int { return len(p.Submissions) + signaturesPerVote*len(p.Votes) }

// VerifyVotes reports whether every vote is signed by its Key.
func (p *Parsed) VerifyVotes() bool {
	if p.isAttested.Load() {
		return true
	}
	p.votesOnce.Do(func() {
		payload, err := p.GetPayload()
		p.votesValid = err == nil && (p.verified.Load() || verifyInParallel(len(payload.Votes), signaturesPerBatch/signaturesPerVote, func(start, end int) bool {
			return !slices.ContainsFunc(payload.Votes[start:end], func(vote Vote) bool { return !vote.Verify(p.manifest.ID()) })
		}))
	})
	return p.votesValid
}

// VerifySubmissions reports whether every submission is signed by its DeviceKey for the author's
// seat. An honest seat never includes a bad signature, so there is no fallback to single checks.
func (p *Parsed) VerifySubmissions() bool {
	if p.isAttested.Load() {
		return true
	}
	p.submissionsMutex.Lock()
	defer p.submissionsMutex.Unlock()
	if !p.submissionsChecked {
		_, err := p.GetPayload()
		p.submissionsChecked, p.submissionsValid = true, err == nil && (p.verified.Load() || verifyInParallel(len(p.GetRequestDigests()), signaturesPerBatch, p.verifySubmissionRange))
	}
	return p.submissionsValid
}

func (p *Parsed) verifySubmissionRange(start, end int) bool {
	batch := signature.NewDeviceBatch(end - start)
	p.addSignatures(batch, start, end)
	return batch.VerifyAll()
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

// addSignatures adds the signatures of the submissions in [start, end) to batch.
func (p *Parsed) addSignatures(batch *signature.DeviceBatch, start, end int) {
	signed := &record.Submission{EntrySeat: p.author}
	var message []byte
	for index := start; index < end; index++ {
		signed.RequestDigest = p.digests[index]
		message = p.manifest.ID().AppendLayout(message[:0], signed)
		batch.Add(p.payload.Submissions[index].DeviceKey, message, p.payload.Submissions[index].Signature)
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
		if len(parsed.GetRequestDigests()) >= signaturesPerBatch {
			group.Go(func() { parsed.VerifySubmissions() })
			continue
		}
		parsed.submissionsMutex.Lock()
		defer parsed.submissionsMutex.Unlock()
		if !parsed.submissionsChecked {
			unchecked = append(unchecked, parsed)
			parsed.addSignatures(batch, 0, len(parsed.digests))
		}
	}
	if batch.VerifyAll() {
		for _, parsed := range unchecked {
			parsed.submissionsChecked, parsed.submissionsValid = true, true
		}
	}
}

package payload

import (
	"sync"
	"sync/atomic"

	"github.com/kaldmark-port/tallyport/internal/signature"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// signaturesPerBatch is the number of device signatures that one goroutine checks. Batch
	// verification gains little beyond it, and a large payload would otherwise delay its commit.
	signaturesPerBatch = 256
	// minSignaturesPerBatch is the size at which a SignatureQueue stops waiting for more payloads.
	minSignaturesPerBatch = 64
)

// VerifySubmissions reports whether every submission is signed by its DeviceKey for the author's
// seat. An honest seat never includes a bad signature, so there is no fallback to single checks.
func (p *Parsed) VerifySubmissions() bool {
	p.submissionsMutex.Lock()
	defer p.submissionsMutex.Unlock()
	if !p.submissionsChecked {
		_, err := p.GetPayload()
		p.submissionsChecked, p.submissionsValid = true, err == nil && (p.verified.Load() || p.verifyInParallel())
	}
	return p.submissionsValid
}

// verifyInParallel checks the first batch alone, so that a payload of forged signatures costs one
// batch, and then the others concurrently.
func (p *Parsed) verifyInParallel() bool {
	var failed atomic.Bool
	var group sync.WaitGroup
	count := len(p.GetRequestDigests())
	for start := 0; start < count && !failed.Load(); start += signaturesPerBatch {
		verify := func() {
			end := min(start+signaturesPerBatch, count)
			batch := signature.NewDeviceBatch(end - start)
			if p.addSignatures(batch, start, end); !batch.VerifyAll() {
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

// SignatureQueue checks the device signatures of several small payloads in one batch, ahead of their
// commits. It changes no result: VerifySubmissions checks whatever the queue has not found valid.
// The zero value is empty, and it is safe for concurrent use.
type SignatureQueue struct {
	mutex          sync.Mutex
	payloads       []*Parsed // guarded by mutex
	signatureCount int       // guarded by mutex
}

// Add queues a payload that is in no other queue. It checks the signatures if there are enough.
func (q *SignatureQueue) Add(parsed *Parsed) {
	switch count := len(parsed.GetRequestDigests()); {
	case count >= minSignaturesPerBatch:
		parsed.VerifySubmissions()
	case count > 0:
		q.mutex.Lock()
		q.payloads, q.signatureCount = append(q.payloads, parsed), q.signatureCount+count
		q.mutex.Unlock()
		verifyTogether(q.takePayloads(minSignaturesPerBatch))
	}
}

// Flush starts to check what is queued, on another goroutine.
func (q *SignatureQueue) Flush() {
	if payloads, signatureCount := q.takePayloads(1); signatureCount > 0 {
		go verifyTogether(payloads, signatureCount)
	}
}

// takePayloads empties the queue if it has at least minCount signatures.
func (q *SignatureQueue) takePayloads(minCount int) (payloads []*Parsed, signatureCount int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.signatureCount >= minCount {
		payloads, signatureCount, q.payloads, q.signatureCount = q.payloads, q.signatureCount, nil, 0
	}
	return payloads, signatureCount
}

// verifyTogether holds each payload's lock, so that a commit waits for the result instead of
// repeating the work.
func verifyTogether(payloads []*Parsed, signatureCount int) {
	if signatureCount == 0 {
		return
	}
	batch := signature.NewDeviceBatch(signatureCount)
	var unchecked []*Parsed
	for _, parsed := range payloads {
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

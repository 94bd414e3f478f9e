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

// VerifySubmissions reports whether every submission is signed by its DeviceKey for the author's
// seat. An honest seat never includes a bad signature, so there is no fallback to single checks.
func (p *Parsed) VerifySubmissions() bool {
	if p.submissionsAttested.Load() {
		return true
	}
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

// verifyTogether checks the small payloads in one batch. It checks the others concurrently.
func verifyTogether(payloads []*Parsed) {
	batch := signature.NewDeviceBatch(signaturesPerBatch)
	var unchecked []*Parsed
	var group sync.WaitGroup
	defer group.Wait()
	for _, parsed := range payloads {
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

package intake

import (
	"time"

	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/record"
)

// ApplyResult updates the chains after the commit that brought the log to height, and passes on the
// scheduler's verdicts on this seat's submissions.
func (in *Intake) ApplyResult(result *scheduler.Result, height uint64) {
	var skips []scheduler.Skip
	in.mutex.Lock()
	in.budget.applyResult(result, in.config.Seat)
	for _, item := range result.Records {
		if assignment, ok := item.(*record.Assignment); ok && len(in.chains.devices) > 0 {
			in.chains.markLogged(assignment.Request.JobID, height)
		}
	}
	for _, skip := range result.Skips {
		if skip.Author != in.config.Seat || skip.Reason == scheduler.SkipDuplicate {
			continue
		}
		for _, request := range in.chains.truncateChain(skip.JobID, skip.RequestDigest) {
			request.skipped, request.code = true, convertSkip(skip).Code
		}
		skips = append(skips, skip)
	}
	if times := in.chains.loggedTimes; len(times) > 0 {
		in.orderingTime += (time.Since(times[len(times)/2]) - in.orderingTime) / 4
		if in.config.ReportLogged != nil {
			in.config.ReportLogged(height, times)
		}
	}
	in.Window.addCommit(result, loggedBatch{height, in.chains.loggedCounts}, in.chains.ownerCounts, in.orderingTime)
	in.chains.loggedTimes, in.chains.loggedCounts = in.chains.loggedTimes[:0], ownerCounts{}
	in.mutex.Unlock()
	for _, skip := range skips {
		verdict := convertSkip(skip)
		verdict.Height = height
		in.config.Notify(skip.JobID, verdict)
	}
}

func convertSkip(skip scheduler.Skip) Verdict {
	switch skip.Reason {
	case scheduler.SkipRefused:
		return refuseAtCapacity(skip.RetryAfterMs)
	case scheduler.SkipGap:
		return Verdict{Code: Gap, Sequence: skip.HeadSequence + 1}
	case scheduler.SkipWrongPrevious:
		return rejectPreviousDigest(skip.HeadSequence)
	case scheduler.SkipStaleBatch:
		return newRefusal(briefRetryAfter, "the batch has expired, or its relay is revoked")
	default:
		return verdictNotEnrolled
	}
}

// RefuseExpired refuses the requests that have waited for answerTimeout, or outageAnswerTimeout
// during an outage, and are not in the final log, which ends at finalHeight. Call it several times a second.
func (in *Intake) RefuseExpired(finalHeight uint64) {
	var expired []record.JobID
	timeout := answerTimeout
	in.mutex.Lock()
	if in.outage != "" {
		timeout = outageAnswerTimeout
	}
	cutoff := time.Now().Add(-timeout)
	for len(in.waiting) > 0 {
		request := in.waiting[0]
		code := request.code
		if final := request.loggedHeight != 0 && request.loggedHeight <= finalHeight; !final && !request.skipped {
			if request.receivedAt.After(cutoff) {
				break
			}
			in.chains.truncateChain(request.jobID, request.digest)
			if request.loggedHeight == 0 {
				in.budget.releaseRequest(request.digest)
			}
			expired, code = append(expired, request.jobID), Refused
		}
		if request.code != 0 {
			in.stats.Verdicts[code]++
		}
		in.waiting[0], in.waiting = nil, in.waiting[1:]
	}
	in.budget.releaseExpired(time.Now())
	in.Window.setUnordered(in.chains.ownerCounts)
	in.stats.Expired += uint64(len(expired))
	in.mutex.Unlock()
	for _, jobID := range expired {
		in.config.Notify(jobID, newRefusal(outageRetryAfter, "the log did not confirm the request within "+timeout.String()))
	}
}

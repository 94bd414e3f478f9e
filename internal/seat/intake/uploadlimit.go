package intake

import (
	"maps"
	"time"

	"github.com/kaldmark-port/tallyport/internal/upload"
	"github.com/kaldmark-port/tallyport/record"
)

// This file makes devices take turns whose inputs have missed their deadlines, since they may share a link. Each
// client releases one input however slow its share is, so otherwise all their later jobs would fail too.

const (
	// The limit grows while inputs arrive within targetUploadTime.
	targetUploadTime = 15 * time.Second
	// failureFactor is the part of the failed uploads that may then run at once.
	failureFactor = 0.25
	// maxUploadAge exceeds the deadline, for the jobs whose end this seat misses.
	maxUploadAge = 30 * time.Second
	// uploadLimitMemory is how long a limit outlasts the last failure. It bounds the delay of devices that share no link.
	uploadLimitMemory = 5 * time.Minute
)

var verdictUploadLimit = Verdict{
	Code: Refused, RetryAfter: 500 * time.Millisecond, AreLinksFull: true,
	Reason: "inputs of this device and others missed their deadlines, so the seats limit their concurrent uploads",
}

type openUpload struct {
	// startedAt is the time of the assignment plus the job's cost.
	startedAt, expiresAt time.Time
	// isAlone is true if the limit had no room for a second upload.
	isAlone bool
}

// uploadLimit bounds the open jobs with streamed inputs of those devices of one owner that have had a job end as
// input_unavailable. It follows the log, so all seats have about the same limit. The zero value admits everything.
type uploadLimit struct {
	// isLimited is false for a device that has also failed alone, and so gains nothing by waiting.
	isLimited map[string]bool
	open      map[record.JobID]openUpload
	maxCount  float64
	failedAt  time.Time
}

func (l *uploadLimit) appliesTo(request *record.Request) bool {
	return len(l.isLimited) > 1 && request.InputBytes > upload.MaxInlineBytes && l.isLimited[request.JobID.Device.Name]
}

func (l *uploadLimit) hasRoomFor(request *record.Request) bool {
	return !l.appliesTo(request) || len(l.open) < max(int(l.maxCount), 1)
}

// addUpload counts an admitted or assigned request until its outcome, or for timeout.
func (l *uploadLimit) addUpload(request *record.Request, now time.Time, timeout time.Duration) {
	if l.appliesTo(request) {
		l.open[request.JobID] = openUpload{now.Add(time.Duration(request.CostMs) * time.Millisecond), now.Add(timeout), l.maxCount < 2}
	}
}

func (l *uploadLimit) addOutcome(outcome *record.Outcome, now time.Time) {
	name := outcome.JobID.Device.Name
	ended, wasCounted := l.open[outcome.JobID]
	delete(l.open, outcome.JobID)
	switch {
	case outcome.Status == record.StatusInputUnavailable:
		l.addFailure(name, wasCounted, ended.isAlone, now)
	case outcome.Status == record.StatusCertified && wasCounted:
		// The step is half of what would reach the target, since the uploads of one round differ.
		uploadTime := min(max(now.Sub(ended.startedAt), targetUploadTime/3), targetUploadTime)
		l.maxCount = max(l.maxCount, 1) + (targetUploadTime.Seconds()/uploadTime.Seconds()-1)/2
		if l.maxCount >= float64(len(l.isLimited)) {
			*l = uploadLimit{}
		}
	}
}

func (l *uploadLimit) addFailure(name string, wasCounted, wasAlone bool, now time.Time) {
	if l.isLimited == nil {
		l.isLimited, l.open = map[string]bool{}, map[record.JobID]openUpload{}
	}
	switch _, isKnown := l.isLimited[name]; {
	case !isKnown:
		l.isLimited[name] = true
		l.maxCount, l.failedAt = l.maxCount+failureFactor, now
	case wasAlone:
		l.isLimited[name] = false
	case wasCounted:
		l.maxCount, l.failedAt = max(l.maxCount-(1-failureFactor), 1), now
	}
}

func (l *uploadLimit) removeExpired(now time.Time) {
	if maps.DeleteFunc(l.open, func(_ record.JobID, open openUpload) bool { return now.After(open.expiresAt) }); now.Sub(l.failedAt) > uploadLimitMemory {
		*l = uploadLimit{}
	}
}

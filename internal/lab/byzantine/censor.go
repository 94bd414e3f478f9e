package byzantine

import (
	"github.com/kaldmark-port/tallyport/internal/lab/faults"
	"github.com/kaldmark-port/tallyport/internal/seat/deviceapi"
	"github.com/kaldmark-port/tallyport/internal/seat/intake"
	"github.com/kaldmark-port/tallyport/record"
)

// censoringBackend implements the part of censor that drops requests.
type censoringBackend struct {
	deviceapi.Backend
	censor *behavior
}

func newCensoringBackend(s *faultySeat, inner deviceapi.Backend) censoringBackend {
	return censoringBackend{inner, s.newBehavior(faults.Censor)}
}

// Submit implements deviceapi.Backend. A dropped request is pending forever.
func (b censoringBackend) Submit(requests []record.SignedRequest) []intake.Verdict {
	if !b.censor.isActive() {
		return b.Backend.Submit(requests)
	}
	verdicts := make([]intake.Verdict, len(requests))
	var kept []record.SignedRequest
	var keptIndexes []int
	for index, signed := range requests {
		job := event{key: getJobKey(signed.Request.InputDigest), affectedOwners: []record.Owner{signed.Request.JobID.Device.Owner}}
		if b.censor.findFault(job) == nil {
			kept, keptIndexes = append(kept, signed), append(keptIndexes, index)
			continue
		}
		verdicts[index].Code = intake.Pending
		b.censor.countVariant("request")
	}
	if len(kept) > 0 {
		for index, verdict := range b.Backend.Submit(kept) {
			verdicts[keptIndexes[index]] = verdict
		}
	}
	return verdicts
}

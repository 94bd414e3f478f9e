package byzantine

import (
	"slices"

	"github.com/kaldmark-port/tallyport/internal/lab/faults"
	"github.com/kaldmark-port/tallyport/internal/seat/deviceapi"
	"github.com/kaldmark-port/tallyport/internal/seat/intake"
	"github.com/kaldmark-port/tallyport/record"
)

// censoringBackend implements the part of censor that drops requests.
type censoringBackend struct {
	deviceapi.Backend
	censor *behavior
	// needRequests are the behaviors that have nothing to act on if every request is dropped.
	needRequests []*behavior
}

func newCensoringBackend(s *faultySeat, inner deviceapi.Backend) censoringBackend {
	return censoringBackend{inner, s.newBehavior(faults.Censor), s.listRequestBehaviors()}
}

func (s *faultySeat) listRequestBehaviors() []*behavior {
	return []*behavior{s.newBehavior(faults.SteerToSelf), s.newBehavior(faults.SteerToVictim), s.newBehavior(faults.LieToDevice)}
}

// Submit implements deviceapi.Backend. A dropped request is pending forever.
func (b censoringBackend) Submit(requests []intake.Request) []intake.Verdict {
	if !b.censor.isActive() {
		return b.Backend.Submit(requests)
	}
	verdicts := make([]intake.Verdict, len(requests))
	keepsHalf := slices.ContainsFunc(b.needRequests, (*behavior).isActive)
	var kept []intake.Request
	var keptIndexes []int
	for index, signed := range requests {
		job := event{key: getJobKey(signed.Request.InputDigest), affectedOwners: []record.Owner{signed.Request.JobID.Device.Owner}}
		if b.censor.findFault(job) == nil || keepsHalf && job.key%2 == 0 {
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

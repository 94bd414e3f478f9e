package statuspage

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/kaldmark-port/tallyport/internal/jobtrace"
	"github.com/kaldmark-port/tallyport/record"
)

// finalTimeCount covers about 5 minutes under load.
const finalTimeCount = 1 << 16

// finalTimes holds when the newest heights became final here, unless this seat was behind.
type finalTimes struct {
	mutex sync.Mutex
	// heights is indexed by height modulo its length, and guarded by mutex.
	heights [finalTimeCount]struct {
		height uint64
		unixMs int64
	}
}

// recordFinalTime returns the result of findFinalTime for checkpoint, which has just become final.
func (p *Page) recordFinalTime(checkpoint *record.Checkpoint) int64 {
	if !p.delays.hasKeptUp(p.config.Owner, time.UnixMilli(int64(checkpoint.WallTimeMs))) {
		return int64(checkpoint.WallTimeMs)
	}
	p.finalTimes.mutex.Lock()
	defer p.finalTimes.mutex.Unlock()
	stored := &p.finalTimes.heights[checkpoint.Height%finalTimeCount]
	stored.height, stored.unixMs = checkpoint.Height, time.Now().UnixMilli()
	return stored.unixMs
}

// findFinalTime returns when checkpoint became final here. If this seat was behind, a device could have had it from
// another one earlier, so the result is then the checkpoint's own wall time, which precedes finality by a few rounds.
func (p *Page) findFinalTime(checkpoint *record.Checkpoint) (unixMs int64, isMeasured bool) {
	p.finalTimes.mutex.Lock()
	defer p.finalTimes.mutex.Unlock()
	if stored := p.finalTimes.heights[checkpoint.Height%finalTimeCount]; stored.height == checkpoint.Height {
		return stored.unixMs, true
	}
	return int64(checkpoint.WallTimeMs), false
}

// shownKinds are the steps that a timeline lists beside the ledger's records.
var shownKinds = []jobtrace.Kind{jobtrace.Admitted, jobtrace.InputReceived, jobtrace.RunStarted, jobtrace.RunEnded, jobtrace.Declined, jobtrace.Delivered}

// convertSteps returns the first step of each shown kind that party took.
func convertSteps(party string, steps []jobtrace.Event) (events []event) {
	for _, kind := range shownKinds {
		if index := slices.IndexFunc(steps, func(step jobtrace.Event) bool { return step.Kind == kind }); index >= 0 {
			events = append(events, event{Kind: kind.String(), Workers: []string{party}, unixMs: steps[index].Time.UnixMilli()})
		}
	}
	return events
}

// convertRelaySteps returns every step of a relay that explains a wait. Each names the owner that it concerns, or else the relay.
func (p *Page) convertRelaySteps(relay string, epoch uint32, steps []jobtrace.Event) (events []event) {
	for _, step := range steps {
		converted := event{Kind: step.Kind.String(), Workers: []string{relay}, unixMs: step.Time.UnixMilli()}
		switch step.Kind {
		case jobtrace.OfferRefused, jobtrace.SentToCarrier, jobtrace.VoteReceived:
			converted.Workers[0] = p.getOwnerName(epoch, record.Owner(uint(step.Value)%record.OwnerCount))
		case jobtrace.Bound:
			if step.Value == 0 {
				converted.Kind = "released"
			} else if step.Value > record.VoteQuorum {
				converted.Kind = "hedged"
			}
		default:
			continue
		}
		events = append(events, converted)
	}
	return events
}

// listSeatEvents leaves out a step that this seat took while it was behind, since the device had then moved on to another.
func (p *Page) listSeatEvents(requestDigest record.Digest) []event {
	steps := slices.DeleteFunc(p.config.Recorder.ListEvents(requestDigest), func(step jobtrace.Event) bool {
		return p.delays.wasDelayed(p.config.Owner, step.Time, step.Time)
	})
	return convertSteps("this seat", steps)
}

// arrangeEvents sorts t's events, whose records are in log order and come first, and sets their offsets and t's wait.
func (t *timeline) arrangeEvents(captureTimeMs uint64) {
	captureMs := int64(captureTimeMs)
	var recordMs, outcomeMs int64
	if t.IsEstimated && slices.ContainsFunc(t.Events, func(candidate event) bool { return candidate.unixMs >= captureMs }) {
		recordMs = captureMs // After an idle round, a checkpoint's wall time can precede the job.
	}
	for index := range t.Events {
		switch current := &t.Events[index]; {
		case current.Height != 0:
			current.unixMs = max(current.unixMs, recordMs)
			if recordMs = current.unixMs; current.Kind == "outcome" {
				outcomeMs = recordMs
			}
		case current.Kind == jobtrace.Delivered.String():
			current.unixMs = max(current.unixMs, outcomeMs)
		}
	}
	slices.SortStableFunc(t.Events, func(a, b event) int { return cmp.Compare(a.unixMs, b.unixMs) })
	if captureMs != 0 && captureMs <= t.Events[0].unixMs {
		t.Events = slices.Insert(t.Events, 0, event{Kind: "capture", unixMs: captureMs})
	}
	t.TimeMs = t.Events[0].unixMs
	for index := range t.Events {
		t.Events[index].OffsetMs = t.Events[index].unixMs - t.TimeMs
	}
	for _, kind := range []string{"outcome", jobtrace.Delivered.String()} {
		if index := slices.IndexFunc(t.Events, func(candidate event) bool { return candidate.Kind == kind }); index >= 0 {
			t.WaitMs = &t.Events[index].OffsetMs
		}
	}
}

package intake

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/record"
)

// linkModel has devices with endless backlogs. Each uploads one input at a time.
type linkModel struct {
	deviceCount, minInputBytes, maxInputBytes int
	// Both rates are in bytes per second. No link carries a byte before outageEnd.
	sharedRate, deviceRate int
	outageEnd              time.Duration
}

// countOutcomes returns the outcomes of ten minutes, by status.
func (m linkModel) countOutcomes(hasLimit bool) map[record.Status]int {
	const stepsPerSecond, deadline = 10, 25 * time.Second
	type modelDevice struct {
		request   record.Request
		leftBytes int
		loggedAt  time.Time
	}
	var limit uploadLimit
	devices, counts, random, openCount := make([]modelDevice, m.deviceCount), map[record.Status]int{}, rand.New(rand.NewPCG(1, 1)), 0
	for index := range devices {
		devices[index].request = record.Request{JobID: record.JobID{Device: record.DeviceID{Name: fmt.Sprint(index)}}, InputBytes: uint32(m.maxInputBytes)}
	}
	for elapsed := time.Duration(0); elapsed < 10*time.Minute; elapsed += time.Second / stepsPerSecond {
		now, movedBytes := time.Unix(0, 0).Add(elapsed), min(m.deviceRate, m.sharedRate/max(openCount, 1))/stepsPerSecond
		limit.removeExpired(now)
		for _, index := range random.Perm(len(devices)) {
			d := &devices[index]
			if d.leftBytes == 0 {
				if !hasLimit || limit.hasRoomFor(&d.request) {
					d.leftBytes, d.loggedAt, openCount = m.minInputBytes+random.IntN(m.maxInputBytes-m.minInputBytes+1), now, openCount+1
					limit.addUpload(&d.request, now, maxUploadAge)
				}
				continue
			}
			if elapsed >= m.outageEnd {
				d.leftBytes -= movedBytes
			}
			status := record.StatusCertified
			if d.leftBytes > 0 && now.Sub(d.loggedAt) < deadline {
				continue
			} else if d.leftBytes > 0 {
				status = record.StatusInputUnavailable
			}
			limit.addOutcome(&record.Outcome{JobID: d.request.JobID, Status: status}, now)
			d.leftBytes, openCount, counts[status] = 0, openCount-1, counts[status]+1
		}
	}
	return counts
}

func TestUploadLimitEndsMostFailuresOnASharedLink(t *testing.T) {
	for _, model := range []linkModel{
		{10, 800_000, 800_000, 250_000, 250_000, 0},
		{3, 3_000_000, 3_000_000, 250_000, 250_000, 0},
		{50, 800_000, 800_000, 250_000, 250_000, 0},
		{20, 100_000, 1_500_000, 250_000, 250_000, 0},
		{600, 100_000, 3_000_000, 24_000_000, 24_000_000, 0},
	} {
		without, with := model.countOutcomes(false), model.countOutcomes(true)
		t.Logf("%+v: %v without the limit, %v with it", model, without, with)
		require.Less(t, with[record.StatusInputUnavailable], without[record.StatusInputUnavailable]/3)
		require.Greater(t, with[record.StatusCertified], without[record.StatusCertified])
	}
}

func TestUploadLimitOfSeparateLinksEndsAfterAnOutage(t *testing.T) {
	for _, deviceRate := range []int{1_000_000, 100_000, 70_000, 55_000} {
		model := linkModel{100, 1_000_000, 1_000_000, 1 << 30, deviceRate, 26 * time.Second}
		without, with := model.countOutcomes(false), model.countOutcomes(true)
		t.Logf("%+v: %v without the limit, %v with it", model, without, with)
		require.Greater(t, with[record.StatusCertified], without[record.StatusCertified]/2)
		require.Equal(t, model.deviceCount, with[record.StatusInputUnavailable])
	}
}

func TestDeviceWithALateInputWaitsForAnothersUpload(t *testing.T) {
	runHarness(t, nil, func(t *testing.T, h *harness) {
		other := record.Request{JobID: record.JobID{Device: record.DeviceID{Name: "other"}, Sequence: 2}, InputBytes: 100_000}
		h.ApplyResult(&scheduler.Result{Records: []record.Record{
			&record.Outcome{JobID: record.JobID{Device: device}, Status: record.StatusInputUnavailable},
			&record.Outcome{JobID: record.JobID{Device: other.JobID.Device}, Status: record.StatusInputUnavailable},
			&record.Assignment{Request: other},
		}}, h.height)
		requests := signRequests(1, record.Request{Kernel: "cold-chain", KernelVersion: 1, CostMs: 1000, InputBytes: 100_000}, 0)
		require.Equal(t, verdictUploadLimit.Reason, h.Submit(requests)[0].Reason)
		h.ApplyResult(&scheduler.Result{Records: []record.Record{&record.Outcome{JobID: other.JobID, Status: record.StatusCertified}}}, h.height)
		require.True(t, h.Submit(requests)[0].IsNew)
	})
}

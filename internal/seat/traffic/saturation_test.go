package traffic_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/knownbug"
	"github.com/kaldmark-port/tallyport/placement"
	"github.com/kaldmark-port/tallyport/record"
)

// saturateLinks lets each probe wait behind a second of other owners' inputs, for duration.
func (f *fixture) saturateLinks(duration time.Duration) {
	f.probeDurations = [workerCount]time.Duration{time.Second, time.Second, time.Second}
	f.runFor(duration)
}

func TestLastingQueueKeepsTheWindowSmall(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.probeDurations = [workerCount]time.Duration{600 * time.Millisecond, 600 * time.Millisecond, 600 * time.Millisecond}
		admittedCount := 0
		for range 60 {
			f.runFor(2 * time.Second)
			admittedCount = len(f.admitAndCertify(0))
		}
		require.LessOrEqual(t, admittedCount, workerCount+1)
	})
}

func (f *fixture) admitAndCertify(deviceOwner record.Owner) []record.Digest {
	digests := f.admitUntilRefused(deviceOwner)
	f.certifyJobs(digests...)
	return digests
}

func TestJobsWithoutAnOwnRelayAreRefusedOnFullLinks(t *testing.T) {
	for _, deviceOwner := range []record.Owner{0, 6} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			f.saturateLinks(30 * time.Second)
			admittedCount := 0
			for range 100 {
				if _, isAdmitted := f.admitJob(deviceOwner, placement.NoRelay); isAdmitted {
					admittedCount++
				}
			}
			require.Positive(t, admittedCount)
			require.LessOrEqual(t, admittedCount, workerCount, "jobs of owner %d", deviceOwner)
			_, isAdmitted := f.admitJob(3, 0)
			require.True(t, isAdmitted, "a job of another owner")
		})
	}
}

func TestBurstOnLinksThatHaveJustSlowedDownMeetsItsDeadline(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const bytesPerSecond, deadline = 30e6 / 8, 25 * time.Second
		// Each link also takes the inputs of two other relays, which have admitted as much.
		linkBytes := record.VoteQuorum * len(f.admitUntilRefused(0)) * inputBytes / workerCount
		var violation error
		if duration := time.Duration(linkBytes) * time.Second / bytesPerSecond; duration > deadline {
			violation = fmt.Errorf("the admitted inputs need %s at 30 Mbit/s", duration)
		}
		knownbug.ExpectFailure(t, "K7", violation)
	})
}

func TestOwnerWithFewInputsIsNotRefusedBesideAFlood(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const offeredCount = 10
		f.saturateLinks(30 * time.Second)
		var violation error
		if admittedCount := len(f.admitUntilRefused(0)); admittedCount < offeredCount {
			violation = fmt.Errorf("%d of %d jobs were admitted", admittedCount, offeredCount)
		}
		knownbug.ExpectFailure(t, "K16", violation)
	})
}

package traffic_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/knownbug"
	"github.com/kaldmark-port/tallyport/internal/worker/seatlink"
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

// floodLinks is saturateLinks on workers that report moving bytesPerSecond each.
func (f *fixture) floodLinks(bytesPerSecond uint64) {
	for range 30 {
		f.saturateLinks(time.Second)
		f.reportBytes(bytesPerSecond)
	}
}

func (f *fixture) reportBytes(byteCount uint64) {
	f.Advance()
	for index := range uint16(workerCount) {
		f.ApplyReport(index, &seatlink.Traffic{ReceivedBytes: byteCount, SentBytes: byteCount / 2, IncomingBytes: 10 * inputBytes})
	}
}

func TestOwnerWithFewInputsIsNotRefusedBesideAFlood(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const offeredCount, bytesPerSecond = 10, 100_000_000 / 8
		f.floodLinks(bytesPerSecond)
		admittedCount := len(f.admitUntilRefused(0))
		require.GreaterOrEqual(t, admittedCount, offeredCount)
		require.Less(t, admittedCount*inputBytes, 2*workerCount*bytesPerSecond, "2 s of the links")
		require.LessOrEqual(t, len(f.admitUntilRefused(6)), 1, "another owner has no reserve at this seat")
	})
}

func TestReserveEndsWhenTheLinksStop(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.floodLinks(100_000_000 / 8)
		f.saturateLinks(5 * time.Second)
		require.LessOrEqual(t, len(f.admitUntilRefused(0)), workerCount)
	})
}

// Under equal loads, a third of the bytes that an owner's workers receive are its own inputs.
func TestOwnerWithAnEqualPartOfTheLinksIsNotRefused(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const bytesPerSecond, periodSeconds = 100_000_000 / 8, 4
		const expectedCount = periodSeconds * workerCount * bytesPerSecond / record.VoteQuorum / inputBytes
		f.floodLinks(bytesPerSecond)
		f.admitAndCertify(0)
		admittedCount := 0
		for range periodSeconds * 10 {
			time.Sleep(time.Second / 10)
			f.reportBytes(bytesPerSecond / 10)
			admittedCount += len(f.admitUntilRefused(0))
		}
		var violation error
		if admittedCount < expectedCount {
			violation = fmt.Errorf("%d of %d jobs were admitted", admittedCount, expectedCount)
		}
		knownbug.ExpectFailure(t, "K16", violation)
	})
}

package feed

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/record"
)

// The liars answer first, and each result covers enough log time for any rate to gain on the log.
func TestLiarsAtAnyRateLeaveMostOfTheHonestRate(t *testing.T) {
	const honestRate, duration = 50_000, 10 * time.Minute
	for _, liarRate := range []float64{0, 3, 2100, 25_000} {
		synctest.Test(t, func(t *testing.T) {
			selector, isConfirmedBy := sourceSelector{timeout: minSourceTimeout}, [record.OwnerCount]bool{true, true, true}
			seat, resultCount := record.Owner(0), uint64(0)
			for start := time.Now(); time.Since(start) < duration; {
				rate := float64(honestRate)
				if seat < record.MaxFaultyOwners {
					rate = liarRate
				}
				for range int(rate * selector.timeout.Seconds()) {
					resultCount++
					selector.recordResult(resultCount)
				}
				if time.Sleep(selector.timeout); !selector.recordTimeout(seat) {
					seat = selector.selectSeat(isConfirmedBy)
				}
			}
			require.Greater(t, float64(resultCount), 0.7*honestRate*duration.Seconds(), "liars send %v results a second", liarRate)
		})
	}
}

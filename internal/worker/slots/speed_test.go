package slots_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/priority"
	"github.com/kaldmark-port/tallyport/record"
)

func TestSlowRunsOfTwoOwnersAreCappedByTheOthers(t *testing.T) {
	for slowOwnerCount, isCapped := range map[record.Owner]bool{1: true, 2: true, 3: false} {
		f := newFixture(4)
		for owner := range slowOwnerCount {
			f.pushRuns(1, owner, priority.Guaranteed)
		}
		f.now += 20 * time.Second
		f.completeRunAfter(f.pushRuns(1, 6, priority.Guaranteed), time.Second)
		require.Equal(t, isCapped, f.GetSlowdownPercent() <= 400, "slowdown of %d%% with %d slow owners", f.GetSlowdownPercent(), slowOwnerCount)
	}
}

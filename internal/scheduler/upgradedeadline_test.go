package scheduler_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/knownbug"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// checkJobAcrossUpgrade follows the steps of docs/upgrades.md with an open job whose kernel needs runMs for each run and for its test vector.
// It returns an error if the log ends the job without a certificate.
func checkJobAcrossUpgrade(t *testing.T, runMs int) error {
	// The amendment follows the workers' SIGTERM after drainMs. The old workers exit exitMs after the new seats refuse them.
	const drainMs, exitMs, restartMs = 5000, 2000, 500
	c := newCluster(t, 14, 4)
	digest := c.startJob()
	records := c.advanceClock(runMs / 4) // The SIGTERM comes before the run can have ended.
	records = append(records, c.advanceClock(drainMs)...)
	next, err := c.Manifest.Amend(testconsortium.Draft(c.Manifest, func(d *manifest.Definition) { d.RulesVersion = manifest.RulesVersion + 1 }))
	require.NoError(t, err)
	c.scheduler.PrepareEpoch(next)
	require.True(t, c.scheduler.EndEpoch(next, c.applyBlocks(5)))

	// Each new worker runs the test vector, connects, and runs the job from the start.
	records = append(records, c.advanceClock(exitMs+restartMs+2*runMs)...)
	for owner := range record.Owner(record.VoteQuorum) {
		records = append(records, c.vote(owner, digest, correctOutput).Records...)
	}
	if status := findOnly[*record.Outcome](t, records).Status; status != record.StatusCertified {
		return fmt.Errorf("a job with runs of %d ms ends as %s", runMs, status)
	}
	return nil
}

func TestUpgradeFailsNoLongJob(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkJobAcrossUpgrade(t, 6000))
	knownbug.ExpectFailure(t, "OP8", checkJobAcrossUpgrade(t, 8000))
}

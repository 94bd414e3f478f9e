package e2e

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/localcluster"
	"github.com/kaldmark-port/tallyport/internal/seat"
	"github.com/kaldmark-port/tallyport/internal/seat/upgrade"
	"github.com/kaldmark-port/tallyport/internal/testconsortium/released"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// The released consortium has releasedJobCount certified jobs, and the next one in its device's outbox.
const releasedJobCount = 4

// upgradeTest runs commands in the directory of the released consortium.
type upgradeTest struct {
	*localcluster.Layout
	t   *testing.T
	ctx context.Context
}

func beginUpgradeTest(t *testing.T) *upgradeTest {
	return &upgradeTest{ctx: beginClusterTest(t), t: t, Layout: released.Extract(t)}
}

// beginAmendedTest starts the timeout only once the consortium's addresses are free.
func beginAmendedTest(t *testing.T, release released.Release, variant released.Variant) *upgradeTest {
	beginClusterTest(t)
	layout := released.ExtractAmended(t, release, variant)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	return &upgradeTest{ctx: ctx, t: t, Layout: layout}
}

func (u *upgradeTest) requireSuccess(arguments ...string) commandResult {
	u.t.Helper()
	return runCommand(u.ctx, u.Directory, append(arguments, "--manifest", "consortium.toml")...).requireExitCode(u.t, 0)
}

// requireReleasedJobs reads each released job from a seat that converted and from one that was behind.
func (u *upgradeTest) requireReleasedJobs() {
	for sequence := 1; sequence <= releasedJobCount; sequence++ {
		input, id := fmt.Sprint("inputs/", sequence), fmt.Sprint("owner0/device/", sequence)
		expected := u.requireSuccess("verify", "--json", "--input", input, fmt.Sprintf("certificates/%d.json", sequence)).parseJob(u.t)
		require.NotEmpty(u.t, expected.Output)
		for _, owner := range []string{"0", "6"} {
			waitForSuccess(u.ctx, u.t, u.Directory, "job", "get", "--manifest", "consortium.toml", "--device", "reader", "--seat", owner, "--output", "read.json", id)
			require.Equal(u.t, expected, u.requireSuccess("verify", "--json", "--input", input, "read.json").parseJob(u.t))
		}
	}
	require.Len(u.t, u.requireSuccess("job", "watch", "--device", "reader", "--limit", fmt.Sprint(releasedJobCount)).parseFeed(u.t), releasedJobCount)
}

func (u *upgradeTest) getStatus() (status client.Status) {
	require.NoError(u.t, json.Unmarshal([]byte(u.requireSuccess("status", "--json").stdout), &status))
	return status
}

func TestDevUpgradesTheReleasedConsortium(t *testing.T) {
	u := beginUpgradeTest(t)
	dev, _ := startDev(u.ctx, t, u.Directory)
	u.requireReleasedJobs()
	u.requireSuccess("submit", "--device", "device", "--resume")
	u.requireSuccess("job", "get", "--device", "device", "--wait", "--output", "queued.json", "owner0/device/5")
	u.requireSuccess("verify", "--input", "inputs/5", "queued.json")
	require.Equal(t, "owner0/device/6", u.requireSuccess("submit", "--device", "device", "--kernel", "plate-read", "--json", "inputs/2").parseJob(t).JobID)

	require.NoError(t, dev.Process.Signal(syscall.SIGTERM))
	require.NoError(t, dev.Wait())
	require.NoError(t, os.RemoveAll(u.GetDataDirectory(6)))
	dev, children := startDev(u.ctx, t, u.Directory)
	u.requireReleasedJobs()
	// Now every checkpoint needs the signature of seat 6.
	for _, name := range []string{"seat:1", "seat:2"} {
		require.NoError(t, syscall.Kill(children[name].PID, syscall.SIGKILL))
	}
	require.Equal(t, "owner0/device/7", u.requireSuccess("submit", "--device", "device", "--kernel", "cold-chain", "--json", "inputs/1").parseJob(t).JobID)
	waitForSuccess(u.ctx, t, u.Directory, "job", "get", "--manifest", "consortium.toml", "--device", "device", "--seat", "0", "--wait", "owner0/device/7")
	for _, owner := range u.getStatus().Owners {
		require.Zero(t, owner.EvidenceCount, owner.Name)
	}
	require.NoError(t, dev.Process.Signal(syscall.SIGTERM))
	require.NoError(t, dev.Wait())

	require.Contains(t, u.requireSuccess("audit", "verify", u.GetDataDirectory(0)).stdout, "7 (7 certified, 0 failed, 0 open)")
	require.Contains(t, u.requireSuccess("audit", "verify", "archive").stdout, "3 (3 certified, 0 failed, 0 open)")
	u.requireSuccess("audit", "certificates", "--job-id", "owner0/device/1", "--output-directory", "exported", "archive")
	u.requireSuccess("verify", "--input", "inputs/1", "exported/owner0+device+1.json")
}

// hashDataFiles returns the digest of each file in the seats' data directories.
func (u *upgradeTest) hashDataFiles() map[string][sha256.Size]byte {
	digests := map[string][sha256.Size]byte{}
	for owner := range record.Owner(record.OwnerCount) {
		require.NoError(u.t, filepath.WalkDir(u.GetDataDirectory(owner), func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() || entry.Name() == "LOCK" {
				return err
			}
			content, err := os.ReadFile(path)
			digests[path] = sha256.Sum256(content)
			return err
		}))
	}
	return digests
}

// Seat 0 has records above its snapshot, seat 5 has lost its WAL, and seat 6 is settled on an earlier height.
func TestFourSettledSeatsChangeNothing(t *testing.T) {
	u := beginUpgradeTest(t)
	settledCopy := filepath.Join(u.Directory, "settled-data")
	require.NoError(t, os.Rename(u.GetDataDirectory(0), settledCopy))
	require.NoError(t, os.Rename(filepath.Join(u.Directory, "unsettled-data"), u.GetDataDirectory(0)))
	require.NoError(t, os.RemoveAll(seat.GetWALDirectory(u.GetDataDirectory(5))))
	expected := u.hashDataFiles()
	refusal := runCommand(u.ctx, u.Directory, "dev", "--directory", ".").requireExitCode(t, 1).stderr
	require.Regexp(t, "seat:0 not settled.*"+upgrade.Remedy, refusal)

	cluster, err := u.Start(u.ctx, localcluster.Options{Executable: executable, NoWait: true})
	require.NoError(t, err)
	defer cluster.Stop()
	hasAllAnswers := regexp.MustCompile(`seats\W+(owner\d (not settled|settled on height \d+)(, )?){7}.*` + upgrade.Remedy)
	for _, node := range u.Nodes[:record.OwnerCount] {
		waitUntil(u.ctx, t, func() error {
			content, err := os.ReadFile(u.GetLogPath(node))
			if err == nil && !hasAllAnswers.Match(content) {
				err = fmt.Errorf("log of %s lacks its peers' states: %s", node.GetName(), content)
			}
			return err
		})
	}
	require.Regexp(t, fmt.Sprintf(`owner\d +upgrading .* %d +[^-\s]`, manifest.RulesVersion), u.requireSuccess("status").stdout)
	require.Equal(t, expected, u.hashDataFiles())

	require.NoError(t, cluster.Terminate(testTimeout, "seat:0"))
	require.NoError(t, os.RemoveAll(u.GetDataDirectory(0)))
	require.NoError(t, os.Rename(settledCopy, u.GetDataDirectory(0)))
	require.NoError(t, cluster.Restart("seat:0"))
	require.NoError(t, cluster.WaitUntilReady(u.ctx))
	u.requireSuccess("submit", "--device", "device", "--resume")
}

func runForEachAmendedRelease(t *testing.T, test func(*testing.T, released.Release)) {
	for _, release := range []released.Release{released.Second, released.Third, released.Fourth} {
		t.Run(string(release), func(t *testing.T) { test(t, release) })
	}
}

func TestFilesOfTheAmendedReleasesOpen(t *testing.T) { runForEachAmendedRelease(t, requireFilesOpen) }

func requireFilesOpen(t *testing.T, release released.Release) {
	u := beginAmendedTest(t, release, released.IdleInEpoch1)
	for sequence := 1; sequence <= releasedJobCount; sequence++ {
		u.requireSuccess("verify", "--input", fmt.Sprint("inputs/", sequence), fmt.Sprintf("certificates/%d.json", sequence))
	}
	require.Contains(t, u.requireSuccess("audit", "verify", u.GetDataDirectory(0)).stdout, "5 (4 certified, 1 failed, 0 open)")
	var stored []map[string]string
	require.NoError(t, json.Unmarshal([]byte(u.requireSuccess("outbox", "list", "--device", "device", "--json").stdout), &stored))
	require.Len(t, stored, 2)
	require.Subset(t, stored[0], map[string]string{"job_id": "owner0/device/6", "state": "open"})
	require.Subset(t, stored[1], map[string]string{"job_id": "owner0/device/5", "state": "failed"})
	require.Contains(t, u.requireSuccess("audit", "verify", "archive").stdout, "4 (4 certified, 0 failed, 0 open)")
	for _, node := range u.Nodes[:record.OwnerCount] {
		runCommand(u.ctx, u.Directory, "seat", "stage", "--config", u.GetConfigPath(node)).requireExitCode(t, 0)
	}
}

func TestDevUpgradesTheAmendedReleases(t *testing.T) { runForEachAmendedRelease(t, requireDevUpgrades) }

func requireDevUpgrades(t *testing.T, release released.Release) {
	for variant, expectedJobs := range map[released.Variant]string{
		released.IdleInEpoch0: "4 (4 certified, 0 failed, 0 open)",
		released.IdleInEpoch1: "8 (7 certified, 1 failed, 0 open)",
		released.BusyInEpoch1: "9 (8 certified, 1 failed, 0 open)",
	} {
		t.Run(string(variant), func(t *testing.T) {
			u := beginAmendedTest(t, release, variant)
			dev, _ := startDev(u.ctx, t, u.Directory)
			if variant == released.BusyInEpoch1 {
				u.requireSuccess("submit", "--device", "device", "--kernel", "cold-chain", "--reference", "MSKU1234565", "--job-id", "owner0/device/7", "inputs/7")
				u.requireSuccess("submit", "--device", "late", "--kernel", "cold-chain", "inputs/1")
				runCommand(u.ctx, u.Directory, "job", "get", "--manifest", "consortium.toml", "--device", "reader", "owner0/device/1").requireExitCode(t, 1)
			}
			u.requireSuccess("submit", "--device", "device", "--resume")
			if variant == released.IdleInEpoch1 {
				u.requireSuccess("outbox", "retry", "--device", "device", "owner0/device/5")
				require.JSONEq(t, "[]", u.requireSuccess("outbox", "list", "--device", "device", "--json").stdout)
			}
			u.requireSuccess("submit", "--device", "device", "--kernel", "plate-read", "--output", "new.json", "inputs/2")
			u.requireSuccess("verify", "--input", "inputs/2", "new.json")
			u.requireSuccess("job", "get", "--device", "device", "--output", "old.json", "owner0/device/3")
			u.requireSuccess("verify", "--input", "inputs/3", "old.json")
			outcomeCount := expectedJobs[:1]
			if variant != released.BusyInEpoch1 { // That variant has revoked its reader.
				require.Equal(t, outcomeCount, fmt.Sprint(len(u.requireSuccess("job", "watch", "--device", "reader", "--limit", outcomeCount).parseFeed(t))))
			}
			require.NoError(t, dev.Process.Signal(syscall.SIGTERM))
			require.NoError(t, dev.Wait())
			report := u.requireSuccess("audit", "verify", u.GetDataDirectory(0)).stdout
			require.Contains(t, report, expectedJobs)
			require.Regexp(t, `evidence +0`, report)
		})
	}
}

// With the ledgers of the idle variant, the busy one is what a kill directly after its jobs leaves.
func TestDevKeepsADirectoryWhoseLedgersLackConfirmedJobs(t *testing.T) {
	u := beginAmendedTest(t, released.Second, released.BusyInEpoch1)
	for owner := range record.Owner(record.OwnerCount) {
		path := seat.GetLedgerDirectory(u.GetDataDirectory(owner))
		require.NoError(t, os.RemoveAll(path))
		require.NoError(t, os.Rename(strings.Replace(path, string(released.BusyInEpoch1), "", 1), path))
	}
	expected := u.hashDataFiles()
	require.Regexp(t, "no ledger holds its result.*previous build", runCommand(u.ctx, u.Directory, "dev", "--directory", ".").requireExitCode(t, 1).stderr)
	require.Equal(t, expected, u.hashDataFiles())
}

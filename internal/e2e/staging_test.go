package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// buildNextRules builds the binary with the next rules version. Its scheduler keeps the present snapshot layout.
func buildNextRules(t *testing.T) string {
	directory, replacements := t.TempDir(), map[string]string{}
	for name, texts := range map[string][2]string{
		"manifest/definition.go":         {"const RulesVersion = ", "const RulesVersion = 1 + "},
		"internal/scheduler/snapshot.go": {"snapshotVersion = manifest.RulesVersion", "snapshotVersion = manifest.RulesVersion - 1"},
	} {
		path, err := filepath.Abs(filepath.Join("..", "..", name))
		require.NoError(t, err)
		source, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, 1, strings.Count(string(source), texts[0]), name)
		replacements[path] = filepath.Join(directory, filepath.Base(name))
		require.NoError(t, os.WriteFile(replacements[path], []byte(strings.Replace(string(source), texts[0], texts[1], 1)), 0o600))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	require.NoError(t, err)
	overlayPath, binaryPath := filepath.Join(directory, "overlay.json"), filepath.Join(directory, "tallyport")
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	output, err := exec.CommandContext(t.Context(), "go", "build", "-overlay", overlayPath, "-o", binaryPath, modulePath+"/cmd/tallyport").CombinedOutput()
	require.NoError(t, err, "%s", output)
	return binaryPath
}

func TestStagedUpgradeUnderLoad(t *testing.T) {
	nextBinary := buildNextRules(t)
	p := startPort(beginClusterTest(t), t)
	drafter, down, unstaged := p.owners[0], p.owners[5], p.owners[6]
	for _, owner := range p.owners[:3] {
		p.startLoad(owner)
	}
	// An epoch's end stores the snapshot that staging needs, without a wait for the snapshot interval.
	drafter.run(0, "manifest amend --manifest consortium.toml --output empty.toml")
	drafter.enactAmendment("empty.toml", p.owners[:5]...)
	p.waitForSeats(1, p.owners...)

	require.Contains(t, drafter.run(1, "seat stage --config seat.toml").stderr, "already in force")
	for _, owner := range p.owners[:6] {
		require.NoError(t, startBackground(p.ctx, t, owner.directory, nextBinary, "seat", "stage", "--config", "seat.toml").Wait())
	}
	drafter.run(0, "manifest amend --manifest consortium.toml --rules-version %d --output rules.toml", manifest.RulesVersion+1)
	drafter.collectSignatures("rules.toml", p.owners[:5]...)
	require.Contains(t, drafter.run(1, "manifest submit --config seat.toml rules.toml").stderr, "do not report a staged binary")
	down.seat.kill()
	drafter.run(0, "manifest submit --config seat.toml --allow-unstaged rules.toml")

	p.waitForSeats(2, p.owners[:5]...)
	p.waitForJobs()
	require.Error(t, unstaged.seat.Wait())
	require.Contains(t, unstaged.seat.output.String(), fmt.Sprintf("start the seat with a build of rules version %d", manifest.RulesVersion+1))

	down.startSeat(executable)
	unstaged.startSeat(nextBinary)
	p.waitForSeats(2, p.owners...)
	unstaged.seat.kill()
	require.NoError(t, os.RemoveAll(unstaged.getPath("data")))
	unstaged.startSeat(nextBinary)
	p.waitForSeats(2, unstaged)

	// The workers, the SDK and this command are still of the earlier build.
	drafter.submitJob("gate", "new.json")
	drafter.run(0, "verify --manifest consortium.toml new.json")
	for seat := range record.Owner(record.OwnerCount) {
		status, err := p.client.GetSeatStatus(p.ctx, seat)
		require.NoError(t, err)
		require.EqualValues(t, manifest.RulesVersion+1, status.Owners[seat].RulesVersion)
	}
	p.finishLoad(down)
}

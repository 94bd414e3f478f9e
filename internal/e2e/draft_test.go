package e2e

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/config"
)

// requireCommonAddresses drafts the first amendment from a manifest file that names each seat by a local alias.
func requireCommonAddresses(drafter *testOwner) {
	drafter.writeFile("private.toml", []byte(strings.ReplaceAll(drafter.readFile("consortium.toml"), "'127.0.0.1:", "'localhost:")))
	require.Contains(drafter.t, drafter.run(0, "manifest amend --manifest private.toml --output draft.toml").stdout, "your manifest file has localhost:")
	require.NotContains(drafter.t, drafter.readFile("draft.toml"), "localhost")

	// A signer accepts an edited address only if "manifest amend" has recorded the drafted ones.
	m, err := config.LoadManifest(filepath.Join(drafter.directory, "consortium.toml"))
	require.NoError(drafter.t, err)
	draft, err := config.LoadDraft(filepath.Join(drafter.directory, "draft.toml"), m)
	require.NoError(drafter.t, err)
	require.True(drafter.t, draft.IsAddressEdited("seat.example:7000"))
	require.False(drafter.t, draft.IsAddressEdited(draft.Next.Owners[0].SeatAddress))
}

func TestDraftOfAPrivateManifestIsEnactedOnceTheSeatIsReady(t *testing.T) {
	p := startPort(beginClusterTest(t), t)
	drafter, stoppedOwners := p.owners[0], p.owners[4:]
	requireCommonAddresses(drafter)
	drafter.collectSignatures("draft.toml", p.owners[:5]...)

	for _, owner := range stoppedOwners {
		owner.seat.kill()
	}
	submitBriefly := func() string {
		return drafter.run(1, "manifest submit --config seat.toml --timeout 2s draft.toml").stderr
	}
	drafter.seat.kill()
	drafter.startSeat(executable) // It cannot become ready with three peers.
	p.waitForText("status 503", 1, submitBriefly)
	submission := drafter.start("manifest submit --config seat.toml draft.toml")
	p.waitForText("was not proposed", 1, submitBriefly)
	startSeats(stoppedOwners...)
	require.NoError(t, submission.Wait(), submission.output.String())
	p.waitForSeats(1, p.owners...)
}

// The seat checks one proposal a second, so it checks the later ones after the enactment.
func TestConcurrentSubmissionsOfOneDraftSucceed(t *testing.T) {
	p := startPort(beginClusterTest(t), t)
	drafter := p.owners[0]
	drafter.run(0, "manifest amend --manifest consortium.toml --output draft.toml")
	drafter.collectSignatures("draft.toml", p.owners[:5]...)
	const command = "manifest submit --config seat.toml draft.toml"
	for _, submission := range []*backgroundProcess{drafter.start(command), drafter.start(command), drafter.start(command)} {
		require.NoError(t, submission.Wait(), submission.output.String())
		require.Contains(t, submission.output.String(), "enacted: epoch 1")
	}
}

package certificate_test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/certificate"
	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/knownbug"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
)

// The owners signed a draft that changes no key, and the log enacted another one.
func TestRetiredKeysCannotEnactAnUnusedDraft(t *testing.T) {
	retired := testconsortium.WrapManifest(newEpochs()[0].CopyFoundingManifest())
	fork, _ := retired.Enact(newEntryAt(2))
	forged, path := marshalVotes(t, fork, fork, fork, fork), filepath.Join(t.TempDir(), "forged.json")
	require.NoError(t, os.WriteFile(path, forged, 0o600))
	for language, err := range map[string]error{
		"Go":         verifyFile(forged),
		"JavaScript": exec.CommandContext(t.Context(), "node", "../js/cli.js", "--manifest", "../docs/vectors/consortium.toml", path).Run(),
	} {
		var violation error
		if t.Logf("%s verifier: error %v", language, err); err == nil {
			violation = errors.New("it accepts a certificate of an epoch that the log never enacted")
		}
		knownbug.ExpectFailure(t, "K2", violation)
	}
}

// The forged proof has the enacted amendment, so it needs no unused draft.
func TestForgedEpochProofDoesNotBlockTheEnactedOneOffline(t *testing.T) {
	e := newEpochs()
	forged := e[0].NewEntry(newEntryAt(1<<40), e[1].Manifest.GetProof().Record).ProveEpoch(e[0].Manifest.ID())
	verifier := certificate.NewVerifier(e[0].CopyFoundingManifest())
	require.NoError(t, verifier.AddEpochProof(1, codec.Append(nil, forged)))
	_, err := verifier.AddEpochProofs(certificate.EncodeEpochProofs(e[1].Manifest))
	knownbug.ExpectFailure(t, "K2", err)
}

package cli

import (
	"cmp"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/provision"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

func TestFirstAmendmentShowsTheAddressesThatItEnacts(t *testing.T) {
	const privateAddress = "10.9.8.7:7000"
	describeDraft := func(m *manifest.Manifest) string {
		draft, err := config.NewDraft(m, m.Definition, testconsortium.ExpiryTime)
		require.NoError(t, err)
		var output strings.Builder
		printDraft(&console{stdout: &output}, draft)
		return output.String()
	}
	founding := testconsortium.New(func(definition *manifest.Definition) { definition.Owners[2].SeatAddress = privateAddress })
	first := describeDraft(founding.Manifest)
	require.Contains(t, first, privateAddress)
	require.NotContains(t, first, "changes nothing")
	amended, _ := founding.Enact(nil)
	require.Contains(t, describeDraft(amended.Manifest), "changes nothing")
}

func generatePublicKey(t *testing.T) record.PublicKey {
	publicKey, _, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	return record.PublicKey(publicKey)
}

func TestSignerRefusesThePrivateAddressOfAFirstAmendment(t *testing.T) {
	const private, moved = "10.9.8.7:7000", "seat.example:7000"
	published := testconsortium.New().Manifest
	edited := testconsortium.New(func(definition *manifest.Definition) { definition.Owners[2].SeatAddress = private }).Manifest
	amended, _ := testconsortium.New().Enact(nil, func(definition *manifest.Definition) { definition.Owners[2].SeatAddress = private })
	for name, test := range map[string]struct {
		drafterCopy, signerCopy *manifest.Manifest
		signer                  int
		// lacksRecord is true for a draft of 06d8b20.
		lacksRecord                    bool
		editedAddress, acceptedAddress string
		expectedError                  string
		// successorName replaces the name of owner 2 in the draft.
		successorName string
	}{
		"equal copies":             {drafterCopy: published, lacksRecord: true},
		"private address":          {drafterCopy: edited, expectedError: "the draft has " + private + ", your manifest file has"},
		"draft of 06d8b20":         {drafterCopy: edited, lacksRecord: true, expectedError: "--accept-address '" + private},
		"signer's own seat":        {drafterCopy: edited, signerCopy: edited, signer: 2, expectedError: "your owner.toml has"},
		"signer's own private one": {drafterCopy: published, signerCopy: edited, signer: 2},
		"accepted address":         {drafterCopy: edited, acceptedAddress: private},
		"another accepted address": {drafterCopy: edited, acceptedAddress: moved, expectedError: "nothing was signed"},
		"move":                     {drafterCopy: published, editedAddress: moved, signer: 2},
		"replaced owner":           {drafterCopy: edited, successorName: "successor"},
		"later amendment":          {drafterCopy: amended.Manifest, lacksRecord: true, signer: 2},
	} {
		t.Run(name, func(t *testing.T) {
			directory, signer := t.TempDir(), published.Owners[test.signer]
			manifestPath, draftPath := filepath.Join(directory, "consortium.toml"), filepath.Join(directory, "draft.toml")
			keyPath := filepath.Join(directory, provision.RootKeyFileName)
			require.NoError(t, config.WriteManifest(manifestPath, cmp.Or(test.signerCopy, published)))
			require.NoError(t, config.WriteOwner(filepath.Join(directory, ownerFileName), signer))
			encodedKey, err := x509.MarshalPKCS8PrivateKey(testconsortium.FindKey(signer.RootKey))
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(keyPath, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}), 0o600))
			definition := test.drafterCopy.Definition
			if successor := &definition.Owners[2]; test.successorName != "" {
				successor.Name, successor.RootKey, successor.SeatSigningKey, successor.SeatTLSKey = test.successorName, generatePublicKey(t), generatePublicKey(t), generatePublicKey(t)
			}
			draft, err := config.NewDraft(test.drafterCopy, definition, testconsortium.ExpiryTime)
			require.NoError(t, err)
			if !test.lacksRecord {
				draft.RecordAddresses()
			}
			require.NoError(t, draft.Write(draftPath))
			content, err := os.ReadFile(draftPath)
			require.NoError(t, err)
			address := draft.Next.Owners[2].SeatAddress
			text := strings.NewReplacer(address, cmp.Or(test.editedAddress, address), "\n", "\r\n").Replace(string(content))
			require.NoError(t, os.WriteFile(draftPath, []byte(text), 0o600))

			expectedCount := 0
			for range 2 { // The second run reads the file that the first has written.
				err = signAmendment(&console{stdout: &strings.Builder{}}, manifestPath, draftPath, directory, keyPath, []string{test.acceptedAddress})
				if test.expectedError != "" {
					require.ErrorContains(t, err, test.expectedError)
				} else {
					require.NoError(t, err)
					expectedCount = 1
				}
			}
			draft, err = loadDraft(manifestPath, draftPath)
			require.NoError(t, err)
			require.Len(t, draft.Signatures, expectedCount)
		})
	}
}

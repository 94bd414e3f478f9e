package epochs

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kaldmark-port/tallyport/certificate"
	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/durable"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// FileName is the name of the stored proofs in a data directory, a ledger, an archive or a device directory.
const FileName = "epochs.json"

// quarantineNameFormat takes a prefix of the content's SHA-256, so repeated attempts leave one copy.
const quarantineNameFormat = "epochs.%x.json.corrupt"

// EncodeFile returns the content of a file with all the proofs that m knows.
func EncodeFile(m *manifest.Manifest) []byte {
	content, _ := json.MarshalIndent(certificate.EncodeEpochProofs(m.GetLatest()), "", "  ") // The type always encodes.
	return append(content, '\n')
}

// SaveFile durably stores the proofs that m knows in directory, unless there is none. Calls for one directory must not overlap.
func SaveFile(fileSystem vfs.FS, directory string, m *manifest.Manifest) error {
	if m.GetLatest().Epoch == 0 {
		return nil
	}
	if err := durable.CreateDirectory(fileSystem, directory, 0o700); err != nil {
		return err
	}
	if err := QuarantineFile(fileSystem, directory, m); err != nil {
		return err
	}
	return durable.ReplaceFile(fileSystem, fileSystem.PathJoin(directory, FileName), bytes.NewReader(EncodeFile(m)))
}

// QuarantineFile durably copies the file in directory to another name, unless it is absent or m knows all its proofs.
// Call it before replacing that file, which may be the only one of another consortium or history.
func QuarantineFile(fileSystem vfs.FS, directory string, m *manifest.Manifest) error {
	file, _, err := durable.OpenFile(fileSystem, fileSystem.PathJoin(directory, FileName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	content, err := io.ReadAll(file)
	if err = errors.Join(err, file.Close()); err != nil || hasOnlyKnownProofs(content, m) {
		return err
	}
	digest := sha256.Sum256(content)
	return durable.ReplaceSharedFile(fileSystem, fileSystem.PathJoin(directory, fmt.Sprintf(quarantineNameFormat, digest[:8])), bytes.NewReader(content))
}

// hasOnlyKnownProofs compares checkpoints, since the proofs of one epoch may have different signatures.
func hasOnlyKnownProofs(content []byte, m *manifest.Manifest) bool {
	var proofs []certificate.EncodedEpochProof
	if json.Unmarshal(content, &proofs) != nil {
		return false
	}
	for _, encoded := range proofs {
		var proof record.EpochProof
		if codec.Decode(encoded, &proof) != nil || !IsLastCheckpoint(m, &proof.Checkpoint.Checkpoint) {
			return false
		}
	}
	return true
}

// LoadFile verifies the proofs in directory, if it has any, and makes their epochs known to m. Any error
// other than durable.ErrInvalidContent is an I/O error.
func LoadFile(fileSystem vfs.FS, directory string, m *manifest.Manifest) error {
	var proofs []certificate.EncodedEpochProof
	path := fileSystem.PathJoin(directory, FileName)
	if _, err := durable.ReadJSON(fileSystem, path, &proofs); err != nil || len(proofs) <= int(m.GetLatest().Epoch) {
		return err
	}
	if _, err := certificate.NewVerifier(m).AddEpochProofs(proofs); err != nil {
		return fmt.Errorf("%s: %w: %w", path, durable.ErrInvalidContent, err)
	}
	return nil
}

// VerifyFile returns the newest manifest that the content of a file proves by itself, from the founding manifest of m.
func VerifyFile(content []byte, m *manifest.Manifest) (*manifest.Manifest, error) {
	var proofs []certificate.EncodedEpochProof
	if err := json.Unmarshal(content, &proofs); err != nil {
		return nil, err
	}
	founding, err := manifest.New(m.FindEpoch(0).Definition)
	if err != nil {
		return nil, err
	}
	return certificate.NewVerifier(founding).AddEpochProofs(proofs)
}

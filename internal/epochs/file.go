package epochs

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kaldmark-port/tallyport/certificate"
	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/durable"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// FileName is the name of the stored proofs in a data directory, a ledger, an archive or a device directory.
const FileName = "epochs.json"

// quarantineNameFormat takes a random text, so that concurrent processes never choose the same name.
const quarantineNameFormat = "epochs.%s.json.corrupt"

// maxFileBytes allows 1 KiB of JSON syntax and white space for each proof.
const maxFileBytes = record.MaxEpoch * (certificate.MaxEpochProofTextBytes + 1<<10)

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

// ReadFile returns the content of the file in directory. It returns a durable.ErrInvalidContent if that
// has more bytes or array elements than the proofs of record.MaxEpoch epochs.
func ReadFile(fileSystem vfs.FS, directory string) ([]byte, error) {
	path := fileSystem.PathJoin(directory, FileName)
	file, info, err := durable.OpenFile(fileSystem, path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if info.Size() > maxFileBytes {
		return nil, fmt.Errorf("%s: %w: size is %d bytes, expected at most %d", path, durable.ErrInvalidContent, info.Size(), maxFileBytes)
	}
	content, err := io.ReadAll(io.LimitReader(file, maxFileBytes))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	// Base64 has no comma.
	if elementCount := bytes.Count(content, []byte(",")) + 1; elementCount > record.MaxEpoch {
		return nil, fmt.Errorf("%s: %w: element count is %d, expected at most %d", path, durable.ErrInvalidContent, elementCount, record.MaxEpoch)
	}
	return content, nil
}

// QuarantineFile durably gives the file in directory another name, unless it is absent or m knows all its proofs.
// Call it before replacing that file, which may be the only one of another consortium or history.
func QuarantineFile(fileSystem vfs.FS, directory string, m *manifest.Manifest) error {
	content, err := ReadFile(fileSystem, directory)
	if errors.Is(err, fs.ErrNotExist) || err == nil && hasOnlyKnownProofs(content, m) {
		return nil
	} else if err != nil && !errors.Is(err, durable.ErrInvalidContent) && !errors.Is(err, syscall.EIO) {
		return err
	}
	path, quarantinePath := fileSystem.PathJoin(directory, FileName), fileSystem.PathJoin(directory, fmt.Sprintf(quarantineNameFormat, rand.Text()))
	// A hard link keeps path present until it is replaced, but not every file system or file owner permits one.
	if fileSystem.Link(path, quarantinePath) != nil {
		if err := fileSystem.Rename(path, quarantinePath); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return durable.SyncDirectory(fileSystem, directory)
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
	content, err := ReadFile(fileSystem, directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	var proofs []certificate.EncodedEpochProof
	path := fileSystem.PathJoin(directory, FileName)
	if err := json.NewDecoder(bytes.NewReader(content)).Decode(&proofs); err != nil {
		return fmt.Errorf("%s: %w: %w", path, durable.ErrInvalidContent, err)
	} else if len(proofs) <= int(m.GetLatest().Epoch) {
		return nil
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

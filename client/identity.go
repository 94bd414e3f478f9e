package client

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/internal/epochs"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	keyFileName      = "key.pem"
	identityFileName = "identity.json"
	identityVersion  = 1
)

// Identity is a device or reader with its private key.
type Identity struct {
	Principal record.Principal
	Key       ed25519.PrivateKey
}

// identityFile is the content of identity.json.
type identityFile struct {
	Version      int           `json:"version"`
	ConsortiumID record.Digest `json:"consortium_id"`
	Owner        string        `json:"owner"`
	Role         record.Role   `json:"role"`
	Name         string        `json:"name"`
}

func validatePrincipal(principal record.Principal) error {
	if err := codec.Validate(&principal); err != nil {
		return fmt.Errorf("identity: %w", err)
	}
	if principal.Role == record.RoleWorker {
		return errors.New("identity: role is worker, expected device or reader")
	}
	return nil
}

func (i Identity) validate() error {
	if len(i.Key) != ed25519.PrivateKeySize {
		return fmt.Errorf("identity: key has %d bytes, expected %d", len(i.Key), ed25519.PrivateKeySize)
	}
	return validatePrincipal(i.Principal)
}

// GetPublicKey returns the key that the owner must enroll.
func (i Identity) GetPublicKey() record.PublicKey { return record.GetPublicKey(i.Key) }

func (i Identity) signReadAuthorization(m *manifest.Manifest, seat record.Owner) record.Signature {
	return m.ID().Sign(i.Key, &record.ReadAuthorization{Principal: i.Principal, Seat: seat})
}

// FormatToken returns the bearer token for reads from seat. It is valid at that seat alone, until the
// key is replaced or revoked, and cannot submit jobs.
func (i Identity) FormatToken(m *manifest.Manifest, seat record.Owner) string {
	return deviceprotocol.FormatToken(m, i.Principal, i.signReadAuthorization(m, seat))
}

// CreateIdentity stores a new key for principal in directory, which it creates if necessary. It
// never replaces a key.
func CreateIdentity(directory string, m *manifest.Manifest, principal record.Principal) (Identity, error) {
	if err := validatePrincipal(principal); err != nil {
		return Identity{}, err
	}
	content, err := json.MarshalIndent(identityFile{identityVersion, record.Digest(m.ID()), m.GetLatest().Owners[principal.Owner].Name, principal.Role, principal.Name}, "", "  ")
	if err = errors.Join(err, os.MkdirAll(directory, 0o700)); err != nil {
		return Identity{}, err
	}
	key, err := config.CreateKey(filepath.Join(directory, keyFileName))
	if err == nil {
		err = config.WriteEpochFile(directory, m)
	}
	if err == nil {
		err = config.ReplaceFile(filepath.Join(directory, identityFileName), append(content, '\n'), 0o644)
	}
	return Identity{principal, key}, err
}

// LoadIdentity reads the identity that CreateIdentity stored in directory. It makes the epochs that
// the directory has proofs of known to m.
func LoadIdentity(directory string, m *manifest.Manifest) (Identity, error) {
	path := filepath.Join(directory, identityFileName)
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return Identity{}, fmt.Errorf("%s is not a device or reader directory: %w", directory, err)
	} else if err != nil {
		return Identity{}, err
	}
	epochsErr := epochs.LoadFile(vfs.Default, directory, m)
	principal, err := parseIdentityFile(content, m)
	if err != nil && (epochsErr == nil || !errors.Is(err, ErrUnknownOwner)) {
		return Identity{}, errors.Join(fmt.Errorf("%s: %w", path, err), epochsErr)
	} else if errors.As(epochsErr, new(*fs.PathError)) {
		return Identity{}, epochsErr
	} else if epochsErr != nil {
		return Identity{}, fmt.Errorf("%w; delete that file, and the device fetches its content again", epochsErr)
	}
	key, err := config.LoadKey(filepath.Join(directory, keyFileName))
	return Identity{principal, key}, err
}

func parseIdentityFile(content []byte, m *manifest.Manifest) (record.Principal, error) {
	var file identityFile
	decoder := json.NewDecoder(config.NewTextReader(bytes.NewReader(content)))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&file); err != nil {
		return record.Principal{}, err
	}
	if file.Version != identityVersion {
		return record.Principal{}, fmt.Errorf("version is %d, but this program reads version %d", file.Version, identityVersion)
	}
	if file.ConsortiumID != record.Digest(m.ID()) {
		return record.Principal{}, fmt.Errorf("the identity belongs to consortium %s, but the manifest is that of %s", file.ConsortiumID, m.ID())
	}
	owner, err := m.FindOwnerInAnyEpoch(file.Owner)
	if err != nil {
		return record.Principal{}, fmt.Errorf("%w: %w", ErrUnknownOwner, err)
	}
	principal := record.Principal{Owner: owner, Role: file.Role, Name: file.Name}
	return principal, validatePrincipal(principal)
}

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
	"slices"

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
	// Grant is nil unless the identity is a scoped reader. Seats accept only the grant that the owner has enrolled.
	Grant *record.Grant
	// ownerName is that of identity.json, or empty. Principal has only the seat, which may have had several owners.
	ownerName string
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
	return errors.Join(validatePrincipal(i.Principal), i.validateGrant())
}

// GetPublicKey returns the key that the owner must enroll.
func (i Identity) GetPublicKey() record.PublicKey { return record.GetPublicKey(i.Key) }

// FindManifest returns the newest manifest known to m in which the identity's owner has its seat. Its FormatJobID
// names that owner, also after a replacement. An identity that has no directory belongs to the newest epoch.
func (i Identity) FindManifest(m *manifest.Manifest) *manifest.Manifest {
	for _, known := range slices.Backward(m.ListEpochs()) {
		if i.ownerName == "" || known.Owners[i.Principal.Owner].Name == i.ownerName {
			return known
		}
	}
	return m.GetLatest()
}

func (i Identity) signReadAuthorization(m *manifest.Manifest, seat record.Owner) record.Signature {
	return m.ID().Sign(i.Key, &record.ReadAuthorization{Principal: i.Principal, Seat: seat})
}

// FormatToken returns the bearer token for reads from seat. It is valid at that seat alone, until the
// key is replaced or revoked, and cannot submit jobs. It includes i.Grant, which must be valid.
func (i Identity) FormatToken(m *manifest.Manifest, seat record.Owner) string {
	return deviceprotocol.AppendGrant(deviceprotocol.FormatToken(i.FindManifest(m), i.Principal, i.signReadAuthorization(m, seat)), i.Grant)
}

// CreateIdentity stores a new key for principal in directory, which it creates if necessary. It
// never replaces a key.
func CreateIdentity(directory string, m *manifest.Manifest, principal record.Principal) (Identity, error) {
	if err := validatePrincipal(principal); err != nil {
		return Identity{}, err
	}
	ownerName := m.GetLatest().Owners[principal.Owner].Name
	content, err := json.MarshalIndent(identityFile{identityVersion, record.Digest(m.ID()), ownerName, principal.Role, principal.Name}, "", "  ")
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
	return Identity{Principal: principal, Key: key, ownerName: ownerName}, err
}

// LoadIdentity reads the identity that CreateIdentity stored in directory, with its grant if it has one. It makes the epochs that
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
	config.LoadCatalogFile(directory, m)
	identity, err := parseIdentityFile(content, m)
	if err != nil && (epochsErr == nil || !errors.Is(err, ErrUnknownOwner)) {
		return Identity{}, errors.Join(fmt.Errorf("%s: %w", path, err), epochsErr)
	} else if errors.As(epochsErr, new(*fs.PathError)) {
		return Identity{}, epochsErr
	} else if epochsErr != nil {
		return Identity{}, fmt.Errorf("%w; delete that file, and the device fetches its content again", epochsErr)
	}
	if identity.Key, err = config.LoadKey(filepath.Join(directory, keyFileName)); err == nil {
		err = identity.loadGrant(directory)
	}
	return identity, err
}

// decodeJSONFile rejects unknown fields. version points into file.
func decodeJSONFile(content []byte, file any, version *int, expectedVersion int) error {
	decoder := json.NewDecoder(config.NewTextReader(bytes.NewReader(content)))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(file); err != nil || *version == expectedVersion {
		return err
	}
	return fmt.Errorf("version is %d, but this program reads version %d", *version, expectedVersion)
}

// parseIdentityFile returns an Identity without its Key.
func parseIdentityFile(content []byte, m *manifest.Manifest) (Identity, error) {
	var file identityFile
	if err := decodeJSONFile(content, &file, &file.Version, identityVersion); err != nil {
		return Identity{}, err
	}
	if file.ConsortiumID != record.Digest(m.ID()) {
		return Identity{}, fmt.Errorf("the identity belongs to consortium %s, but the manifest is that of %s", file.ConsortiumID, m.ID())
	}
	owner, err := m.FindOwnerInAnyEpoch(file.Owner)
	if err != nil {
		return Identity{}, fmt.Errorf("%w: %w", ErrUnknownOwner, err)
	}
	principal := record.Principal{Owner: owner, Role: file.Role, Name: file.Name}
	return Identity{Principal: principal, ownerName: file.Owner}, validatePrincipal(principal)
}

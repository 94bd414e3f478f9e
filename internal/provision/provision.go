// Package provision creates an owner's keys and a consortium's first manifest. The set-up commands
// and localcluster share it, so a development cluster has the same files and defaults as a real one.
package provision

import (
	"crypto/ed25519"
	"fmt"
	"os"
	"path/filepath"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/kernel"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// Default caps of an owner.
const (
	DefaultMaxDevices = 100_000
	DefaultMaxWorkers = 256
)

// File names in an owner's directory.
const (
	RootKeyFileName   = "root.key"
	OwnerFileName     = "owner.toml"
	DataDirectoryName = "data"

	signingKeyFileName = "seat-signing.key"
	tlsKeyFileName     = "seat-tls.key"
	tokenFileName      = "operator.token"
)

// CreateOwnerKeys writes three new keys and an operator token into directory, and sets the public
// keys of owner. It returns the root key, and never replaces a file.
func CreateOwnerKeys(directory string, owner *manifest.Owner) (ed25519.PrivateKey, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	publicKeys := []*record.PublicKey{&owner.RootKey, &owner.SeatSigningKey, &owner.SeatTLSKey}
	var privateKeys []ed25519.PrivateKey
	for index, name := range []string{RootKeyFileName, signingKeyFileName, tlsKeyFileName} {
		key, err := config.CreateKey(filepath.Join(directory, name))
		if err != nil {
			return nil, err
		}
		privateKeys, *publicKeys[index] = append(privateKeys, key), record.GetPublicKey(key)
	}
	return privateKeys[0], config.CreateToken(filepath.Join(directory, tokenFileName))
}

// ListKeyPaths returns the paths of an owner's keys, in the order of manifest.Owner.ListKeys.
func ListKeyPaths(directory, rootKeyPath string) []string {
	return []string{rootKeyPath, filepath.Join(directory, signingKeyFileName), filepath.Join(directory, tlsKeyFileName)}
}

// CreateNextKeys writes successors of the seat keys, and perhaps of the root key, and sets them in owner. It
// writes nothing if one of them exists, since a signed amendment may list that.
func CreateNextKeys(directory string, owner *manifest.Owner, includesRoot bool) error {
	publicKeys := []*record.PublicKey{&owner.RootKey, &owner.SeatSigningKey, &owner.SeatTLSKey}
	paths := ListKeyPaths(directory, filepath.Join(directory, RootKeyFileName))
	if !includesRoot {
		publicKeys, paths = publicKeys[1:], paths[1:]
	}
	for _, path := range paths {
		if _, err := os.Stat(path + config.NextKeySuffix); err == nil {
			return fmt.Errorf("%s%s exists; move it over its predecessor if an amendment has enacted it, and otherwise delete it", path, config.NextKeySuffix)
		}
	}
	for index, path := range paths {
		key, err := config.CreateKey(path + config.NextKeySuffix)
		if err != nil {
			return err
		}
		*publicKeys[index] = record.GetPublicKey(key)
	}
	return nil
}

// NewSeatFile returns the configuration of a seat in the directory that CreateOwnerKeys wrote.
func NewSeatFile(manifestPath, ownerName string) config.SeatFile {
	return config.SeatFile{
		Manifest:          manifestPath,
		Owner:             ownerName,
		SigningKeyFile:    signingKeyFileName,
		TLSKeyFile:        tlsKeyFileName,
		DataDirectory:     DataDirectoryName,
		OperatorAddress:   config.DefaultOperatorAddress,
		OperatorTokenFile: tokenFileName,
	}
}

// NewDefinition returns a consortium with the default constants and the built-in kernels.
func NewDefinition(name string, owners [record.OwnerCount]manifest.Owner) manifest.Definition {
	definition := manifest.Definition{
		Name:               name,
		RulesVersion:       manifest.RulesVersion,
		GCDepthRounds:      manifest.DefaultGCDepthRounds,
		LeadersPerRound:    manifest.DefaultLeadersPerRound,
		SnapshotIntervalMs: manifest.DefaultSnapshotIntervalMs,
		Owners:             owners,
	}
	for _, kernelName := range []string{kernel.DamageCheck, kernel.PlateRead, kernel.ColdChain} {
		definition.Kernels = append(definition.Kernels, manifest.Kernel{
			Name:          kernelName,
			Version:       kernel.Version,
			MinCostMs:     kernel.MinCostMs,
			MaxCostMs:     kernel.MaxCostMs,
			MaxInputBytes: kernel.MaxInputBytes,
		})
	}
	return definition
}

// ApproveManifest returns m with the approval of rootKey's owner, and that owner.
func ApproveManifest(m *manifest.Manifest, rootKey ed25519.PrivateKey) (*manifest.Manifest, record.Owner, error) {
	definition := m.Definition
	for index := range definition.Owners {
		if owner := &definition.Owners[index]; owner.RootKey == record.GetPublicKey(rootKey) {
			owner.Approval = m.SignApproval(rootKey)
			approved, err := manifest.New(definition)
			return approved, record.Owner(index), err
		}
	}
	return nil, 0, fmt.Errorf("no owner in the manifest has the root key %s", record.GetPublicKey(rootKey))
}

package client

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/kaldmark-port/tallyport/record"
)

const (
	// GrantFileName is the file in a reader's directory from which LoadIdentity reads Identity.Grant.
	GrantFileName    = "grant.json"
	grantFileVersion = 1
)

// grantFile is the content of GrantFileName. It holds no secret.
type grantFile struct {
	Version    int              `json:"version"`
	ReaderKey  record.PublicKey `json:"reader_key"`
	Kernels    []string         `json:"kernels,omitempty"`
	References []string         `json:"references,omitempty"`
	Inputs     bool             `json:"inputs"`
	Expires    time.Time        `json:"expires"`
}

// MarshalGrant returns the content of GrantFileName for grant.
func MarshalGrant(grant *record.Grant) ([]byte, error) {
	content, err := json.MarshalIndent(grantFile{grantFileVersion, grant.ReaderKey, grant.Kernels, grant.References, grant.IncludesInputs, grant.GetExpiry()}, "", "  ")
	return append(content, '\n'), errors.Join(grant.Validate(), err)
}

// loadGrant sets i.Grant if directory has a grant file.
func (i *Identity) loadGrant(directory string) error {
	path := filepath.Join(directory, GrantFileName)
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	var file grantFile
	if err := decodeJSONFile(content, &file, &file.Version, grantFileVersion); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	i.Grant = &record.Grant{ReaderKey: file.ReaderKey, Kernels: file.Kernels, References: file.References, IncludesInputs: file.Inputs, ExpiryMs: uint64(file.Expires.UnixMilli())}
	if err := i.validateGrant(); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

func (i Identity) validateGrant() error {
	switch {
	case i.Grant == nil:
		return nil
	case i.Principal.Role != record.RoleReader:
		return fmt.Errorf("only a reader can have a grant, and %s is a %s", i.Principal.Name, i.Principal.Role)
	case i.Grant.ReaderKey != i.GetPublicKey():
		return fmt.Errorf("the grant is for key %s, but reader %s has key %s", i.Grant.ReaderKey, i.Principal.Name, i.GetPublicKey())
	}
	return i.Grant.Validate()
}

package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/manifest"
)

// credentialFlags name the manifest and the directory of a device or reader.
type credentialFlags struct {
	manifestPath string
	directory    string
}

func (f *credentialFlags) register(command *cobra.Command, usage string) {
	addManifestFlag(command, &f.manifestPath)
	addRequiredFlag(command, &f.directory, "device", usage)
}

func (f *credentialFlags) load() (*manifest.Manifest, client.Identity, error) {
	m, err := config.LoadManifest(f.manifestPath)
	if err != nil {
		return nil, client.Identity{}, err
	}
	identity, err := client.LoadIdentity(f.directory, m)
	return m, identity, err
}

// session is a client with a credential.
type session struct {
	*client.Client
	manifest *manifest.Manifest
	identity client.Identity
}

// runSession calls run with a new session, and a context that ends after timeout.
func (f *credentialFlags) runSession(ctx context.Context, timeout time.Duration, run func(context.Context, *session) error) error {
	m, identity, err := f.load()
	if err != nil {
		return err
	}
	s := &session{client.New(m, client.Options{}), m, identity}
	defer s.Close()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	err = run(ctx, s)
	if errors.Is(err, client.ErrUnauthorized) {
		principal := identity.Principal
		return fmt.Errorf("%w; owner %s must enroll %s %s with public key %s (\"tallyport %[3]s enroll\"), and it can read only that owner's jobs",
			err, m.Owners[principal.Owner].Name, principal.Role, principal.Name, identity.GetPublicKey())
	}
	return err
}

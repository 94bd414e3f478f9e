package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/epochs"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// credentialFlags name the manifest and the directory of a device or reader.
type credentialFlags struct {
	manifestPath string
	directory    string
}

func (f *credentialFlags) registerFlags(command *cobra.Command, usage string) {
	addManifestFlag(command, &f.manifestPath)
	addRequiredFlag(command, &f.directory, "device", usage)
}

func (f *credentialFlags) load(ctx context.Context) (*manifest.Manifest, client.Identity, error) {
	m, err := config.LoadManifest(f.manifestPath)
	if err != nil {
		return nil, client.Identity{}, err
	}
	identity, err := client.LoadIdentity(f.directory, m)
	if errors.Is(err, client.ErrUnknownOwner) {
		epochs.PollSeats(ctx, m)
		identity, err = client.LoadIdentity(f.directory, m)
	}
	return m.GetLatest(), identity, err
}

// session is a client with a credential.
type session struct {
	*client.Client
	// manifest is the result of identity.FindManifest, so it names the credential's owner.
	manifest *manifest.Manifest
	identity client.Identity
}

// requireRole rejects a credential of another role, which no enrollment would authorize.
func (s *session) requireRole(expected record.Role) error {
	if principal := s.identity.Principal; principal.Role != expected {
		return fmt.Errorf("not authorized: %s is a %s, and this command needs the directory of a %s (\"tallyport %[3]s init\")", principal.Name, principal.Role, expected)
	}
	return nil
}

// runSession calls run with a new session, and a context that ends after timeout.
func (f *credentialFlags) runSession(ctx context.Context, timeout time.Duration, run func(context.Context, *session) error) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	m, identity, err := f.load(ctx)
	if err != nil {
		return err
	}
	s := &session{client.New(m, client.Options{}), identity.FindManifest(m), identity}
	defer s.Close()
	err = run(ctx, s)
	_ = config.WriteEpochFile(f.directory, m) // The directory of a reader may be read-only.
	if _, refused := errors.AsType[*client.RefusedError](err); refused {
		return setDefaultExitCode(err, exitRefused)
	}
	if errors.Is(err, client.ErrArchived) {
		return fmt.Errorf("%w\n\"tallyport audit certificates\" exports its certificate from an owner's archive", err)
	}
	if errors.Is(err, client.ErrNotFound) && identity.Grant != nil {
		return fmt.Errorf("%w\nThe seats give a reader with a grant this answer also for a job that is archived or outside the grant", err)
	}
	if errors.Is(err, client.ErrUnauthorized) {
		return fmt.Errorf("%w\n%s", err, s.explainUnauthorized())
	}
	return err
}

// explainUnauthorized says how the credential can be enrolled, or why it cannot.
func (s *session) explainUnauthorized() string {
	principal, ownerName := s.identity.Principal, s.getOwnerName()
	if currentName := s.manifest.GetLatest().Owners[principal.Owner].Name; currentName != ownerName {
		return fmt.Sprintf("Owner %s has left the consortium, and %s has its seat", ownerName, currentName)
	}
	if grant := s.identity.Grant; grant != nil {
		return fmt.Sprintf("The reader has only the access in its %s, until %s or a revocation. Owner %s changes that with \"tallyport reader grant --replace\"",
			client.GrantFileName, grant.GetExpiry().Format(time.RFC3339), ownerName)
	}
	explanation := fmt.Sprintf("Owner %s enrolls it with: tallyport %s enroll --config seat.toml --name %s --public-key %s",
		ownerName, principal.Role, principal.Name, s.identity.GetPublicKey())
	if principal.Role == record.RoleReader {
		explanation += "\nThat gives full access. If the owner has issued a grant instead, store it as " + client.GrantFileName + " in the reader's directory"
	}
	return explanation
}

func (s *session) getOwnerName() string { return s.manifest.Owners[s.identity.Principal.Owner].Name }

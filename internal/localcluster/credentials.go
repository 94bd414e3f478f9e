package localcluster

import (
	"context"
	"os"
	"path/filepath"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/record"
)

// credentialRoles lists the ready-made credentials of owner 0. Each is named after its role.
var credentialRoles = []record.Role{record.RoleDevice, record.RoleReader}

func (l *Layout) writeCredentials() error {
	for _, role := range credentialRoles {
		if _, err := client.CreateIdentity(l.GetCredentialDirectory(role), l.Manifest, record.Principal{Role: role, Name: role.String()}); err != nil {
			return err
		}
	}
	return nil
}

// enrollCredentials acts only at the first start, so that a later revocation or new key persists.
func (l *Layout) enrollCredentials(ctx context.Context) error {
	markerPath := filepath.Join(l.GetOwnerDirectory(0), "credentials-enrolled")
	if _, err := os.Stat(markerPath); err == nil {
		return nil
	}
	var enrollments []record.Enrollment
	for _, role := range credentialRoles {
		identity, err := client.LoadIdentity(l.GetCredentialDirectory(role), l.Manifest)
		if err != nil {
			return err
		}
		enrollments = append(enrollments, record.Enrollment{Principal: identity.Principal, Key: identity.GetPublicKey()})
	}
	if err := l.Enroll(ctx, enrollments); err != nil {
		return err
	}
	return os.WriteFile(markerPath, nil, 0o644)
}

package localcluster

import (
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

func (l *Layout) listCredentialEnrollments() (enrollments []record.Enrollment, err error) {
	for _, role := range credentialRoles {
		identity, err := client.LoadIdentity(l.GetCredentialDirectory(role), l.Manifest)
		if err != nil {
			return nil, err
		}
		enrollments = append(enrollments, record.Enrollment{Principal: identity.Principal, Key: identity.GetPublicKey()})
	}
	return enrollments, nil
}

package payload

import (
	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// MaxRevocations limits the revocations in one payload.
	MaxRevocations = record.OwnerCount
	// MaxRevocationTargets limits Revocation.Targets.
	MaxRevocationTargets = 256
)

// Revocation revokes keys of one owner through any seat.
type Revocation struct {
	Owner   record.Owner
	Role    record.Role
	Targets []RevocationTarget
}

// RevocationTarget names a principal. Revision works as Enrollment.Revision does, so a replay cannot revoke a later key.
type RevocationTarget struct {
	Name     string
	Revision uint32
}

// Tag implements record.Layout.
func (*Revocation) Tag() record.Tag { return record.TagRevocation }

// Code lists the fields.
func (r *Revocation) Code(c *codec.Codec) {
	r.Owner.Code(c)
	codec.Enum(c, "role", &r.Role, record.RoleDevice, record.RoleWorker)
	codec.List(c, "targets", &r.Targets, MaxRevocationTargets, func(target *RevocationTarget, c *codec.Codec) {
		record.CodeName(c, "principal name", &target.Name)
		c.Uint32(&target.Revision)
	})
}

// GetPrincipal returns the principal that target names.
func (r *Revocation) GetPrincipal(target RevocationTarget) record.Principal {
	return record.Principal{Owner: r.Owner, Role: r.Role, Name: target.Name}
}

// SignedRevocation has the signature of its owner's seat signing key.
type SignedRevocation struct {
	Revocation Revocation
	Signature  record.Signature
}

// Code lists the fields.
func (s *SignedRevocation) Code(c *codec.Codec) {
	s.Revocation.Code(c)
	s.Signature.Code(c)
}

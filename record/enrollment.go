package record

import "github.com/kaldmark-port/tallyport/internal/codec"

// Role is the kind of an enrolled principal. Each role has its own namespace.
type Role uint8

// The roles.
const (
	// RoleDevice submits jobs and reads the jobs of its own owner.
	RoleDevice Role = iota + 1
	// RoleReader reads the jobs of its own owner and searches them by reference.
	RoleReader
	// RoleWorker runs jobs. Its enrolled key is its TLS key.
	RoleWorker
)

var roleNames = []string{"device", "reader", "worker"}

// String returns the role's name.
func (r Role) String() string { return formatEnum(r, roleNames) }

// MarshalText implements encoding.TextMarshaler.
func (r Role) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (r *Role) UnmarshalText(text []byte) error { return parseEnum(r, text, roleNames) }

// Principal names a holder of an enrolled key.
type Principal struct {
	Owner Owner
	Role  Role
	Name  string
}

// Code lists the fields.
func (p *Principal) Code(c *codec.Codec) {
	p.Owner.Code(c)
	codec.Enum(c, "role", &p.Role, RoleDevice, RoleWorker)
	CodeName(c, "principal name", &p.Name)
}

// Enrollment records that an owner set the key of one of its principals. The zero key revokes.
type Enrollment struct {
	Principal Principal
	Key       PublicKey
}

// Tag implements Layout.
func (*Enrollment) Tag() Tag { return TagEnrollment }

// Code lists the body.
func (e *Enrollment) Code(c *codec.Codec) {
	e.Principal.Code(c)
	e.Key.Code(c)
}

// ReadAuthorization is what a device or reader signs to read jobs from one seat. It needs no clock
// or nonce: only that seat sees the signature, and no other seat accepts it.
type ReadAuthorization struct {
	Principal Principal
	Seat      Owner
}

// Tag implements Layout.
func (*ReadAuthorization) Tag() Tag { return TagReadAuthorization }

// Code lists the body.
func (r *ReadAuthorization) Code(c *codec.Codec) {
	r.Principal.Code(c)
	r.Seat.Code(c)
}

package record

import (
	"crypto/ed25519"
	"encoding/hex"
	"fmt"

	"github.com/kaldmark-port/tallyport/internal/codec"
)

const (
	// OwnerCount is the number of owners, and of seats.
	OwnerCount = 7
	// MaxFaultyOwners is the number of owners that may act arbitrarily.
	MaxFaultyOwners = 2
	// Quorum is the number of seats whose signatures make a checkpoint final.
	Quorum = OwnerCount - MaxFaultyOwners
	// VoteQuorum is the number of matching votes, from distinct owners, that certify an output.
	VoteQuorum = MaxFaultyOwners + 1
)

// Owner is an index into the manifest's owners. It also names that owner's seat.
type Owner uint8

// Code codes one byte below OwnerCount.
func (o *Owner) Code(c *codec.Codec) { codec.Enum(c, "owner", o, 0, OwnerCount-1) }

// Digest is a SHA-256 digest. Its text form is lowercase hexadecimal.
type Digest [32]byte

// Code codes 32 bytes.
func (d *Digest) Code(c *codec.Codec) { c.Fixed(d[:]) }

// String returns the digest in hexadecimal.
func (d Digest) String() string { return hex.EncodeToString(d[:]) }

// MarshalText implements encoding.TextMarshaler.
func (d Digest) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, d[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Digest) UnmarshalText(text []byte) error { return decodeHex(d[:], text) }

// PublicKey is an Ed25519 public key. Its text form is lowercase hexadecimal.
type PublicKey [32]byte

// GetPublicKey returns the public half of key.
func GetPublicKey(key ed25519.PrivateKey) PublicKey { return PublicKey(key[ed25519.SeedSize:]) }

// Code codes 32 bytes.
func (k *PublicKey) Code(c *codec.Codec) { c.Fixed(k[:]) }

// String returns the key in hexadecimal.
func (k PublicKey) String() string { return hex.EncodeToString(k[:]) }

// MarshalText implements encoding.TextMarshaler.
func (k PublicKey) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, k[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *PublicKey) UnmarshalText(text []byte) error { return decodeHex(k[:], text) }

// Signature is an Ed25519 signature. Its text form is lowercase hexadecimal.
type Signature [64]byte

// Code codes 64 bytes.
func (s *Signature) Code(c *codec.Codec) { c.Fixed(s[:]) }

// MarshalText implements encoding.TextMarshaler.
func (s Signature) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, s[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Signature) UnmarshalText(text []byte) error { return decodeHex(s[:], text) }

// Nonce is a random value. Its text form is lowercase hexadecimal.
type Nonce [16]byte

// Code codes 16 bytes.
func (n *Nonce) Code(c *codec.Codec) { c.Fixed(n[:]) }

// MarshalText implements encoding.TextMarshaler.
func (n Nonce) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, n[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (n *Nonce) UnmarshalText(text []byte) error { return decodeHex(n[:], text) }

func decodeHex(destination, text []byte) error {
	decoded, err := hex.AppendDecode(nil, text)
	if err != nil || len(decoded) != len(destination) || hex.EncodeToString(decoded) != string(text) {
		return fmt.Errorf("expected %d lowercase hexadecimal digits, got %.140q", 2*len(destination), text)
	}
	copy(destination, decoded)
	return nil
}

// MaxNameBytes limits the name of an owner, device, worker, reader or kernel.
const MaxNameBytes = 64

// ValidateName requires 1 to MaxNameBytes ASCII letters, digits, '-', '_' and '.', starting with a
// letter or digit. Such a name is safe in a job ID, a file name, a log line and a CSV cell.
func ValidateName(name string) error {
	valid := name != "" && len(name) <= MaxNameBytes
	for index := 0; valid && index < len(name); index++ {
		character := name[index]
		alphanumeric := 'a' <= character|0x20 && character|0x20 <= 'z' || '0' <= character && character <= '9'
		valid = alphanumeric || index > 0 && (character == '-' || character == '_' || character == '.')
	}
	if !valid {
		return fmt.Errorf("name %.80q must be 1 to %d ASCII letters, digits, '-', '_' or '.', starting with a letter or digit", name, MaxNameBytes)
	}
	return nil
}

// CodeName codes a name that passes ValidateName.
func CodeName(c *codec.Codec, field string, name *string) {
	c.Text(field, name, MaxNameBytes)
	if err := ValidateName(*name); err != nil {
		c.Failf("%s: %w", field, err)
	}
}

// formatEnum returns the name of value, whose constants start at 1.
func formatEnum[T ~uint8](value T, names []string) string {
	if value == 0 || int(value) > len(names) {
		return fmt.Sprintf("unknown(%d)", uint8(value))
	}
	return names[value-1]
}

// parseEnum is the inverse of formatEnum.
func parseEnum[T ~uint8](value *T, text []byte, names []string) error {
	for index, name := range names {
		if name == string(text) {
			*value = T(index + 1)
			return nil
		}
	}
	return fmt.Errorf("expected one of %q, got %.80q", names, text)
}

package config

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"

	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// NextKeySuffix follows the path of a key in the path of its successor, until an amendment has enacted that.
const NextKeySuffix = ".next"

// ErrNotMember reports an epoch in which another owner holds the seat.
var ErrNotMember = errors.New("the seat belongs to another owner")

// SelectEpoch returns the configuration for the epoch of m, with that epoch's keys and address. It reads the
// key files again if the keys differ from those in s.
func (s *Seat) SelectEpoch(m *manifest.Manifest) (*Seat, error) {
	selected, member := *s, &m.Owners[s.Owner]
	if member.Name != s.OwnerName {
		return nil, fmt.Errorf("%w in epoch %d: %s, not %s", ErrNotMember, m.Epoch, member.Name, s.OwnerName)
	}
	if selected.Manifest = m; s.listensOnSeatAddress {
		selected.ListenAddress = member.SeatAddress
	}
	var signingErr, tlsErr error
	selected.SigningKey, signingErr = selectKey(s.SigningKey, s.signingKeyPath, member.SeatSigningKey)
	selected.TLSKey, tlsErr = selectKey(s.TLSKey, s.tlsKeyPath, member.SeatTLSKey)
	if err := errors.Join(signingErr, tlsErr); err != nil {
		return nil, fmt.Errorf("the seat lacks a key of epoch %d: %w", m.Epoch, err)
	}
	return &selected, nil
}

func selectKey(loaded ed25519.PrivateKey, path string, expected record.PublicKey) (ed25519.PrivateKey, error) {
	if record.GetPublicKey(loaded) == expected {
		return loaded, nil
	}
	return FindKey(path, expected)
}

// FindKey returns the key at path or its successor, whichever has the expected public key.
func FindKey(path string, expected record.PublicKey) (ed25519.PrivateKey, error) {
	failure := fmt.Errorf("neither %s nor %[1]s%s has the public key %s", path, NextKeySuffix, expected)
	for _, candidate := range []string{path + NextKeySuffix, path} {
		if key, err := LoadKey(candidate); err == nil && record.GetPublicKey(key) == expected {
			return key, nil
		} else if !errors.Is(err, os.ErrNotExist) {
			failure = errors.Join(failure, err)
		}
	}
	return nil, failure
}

// DestroyRetiredKeys renames each successor that s uses over the file of the key that it replaced.
func (s *Seat) DestroyRetiredKeys() (err error) {
	for path, used := range map[string]ed25519.PrivateKey{s.signingKeyPath: s.SigningKey, s.tlsKeyPath: s.TLSKey} {
		if next, _ := LoadKey(path + NextKeySuffix); used.Equal(next) {
			err = errors.Join(err, promoteSuccessor(path, next))
		}
	}
	return err
}

// promoteSuccessor replaces the key at path. If that is a link, a rename would leave the retired key at its target.
func promoteSuccessor(path string, next ed25519.PrivateKey) error {
	if _, err := os.Readlink(path); err != nil {
		return os.Rename(path+NextKeySuffix, path)
	}
	if current, _ := LoadKey(path); next.Equal(current) {
		return nil // The link may lead to the successor's file.
	}
	content, err := os.ReadFile(path + NextKeySuffix)
	if err == nil {
		err = replaceLinkedFile(path, content, 0o600)
	}
	if err != nil {
		return err
	}
	return os.Remove(path + NextKeySuffix)
}

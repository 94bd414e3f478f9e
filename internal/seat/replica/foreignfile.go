package replica

import (
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kaldmark-port/tallyport/internal/durable"
	"github.com/kaldmark-port/tallyport/record"
)

const foreignKeyFileVersion = 1

// foreignKey identifies one enrollment of the log. Enrolling the same key again advances the revision, so a stale
// copy of the file names no key that the owner has enrolled since.
type foreignKey struct {
	Role     record.Role      `json:"role"`
	Name     string           `json:"name"`
	Key      record.PublicKey `json:"key"`
	Revision uint32           `json:"revision"`
}

type foreignKeyList struct {
	Version int `json:"version"`
	// SigningKey is the seat's key at the time at which Keys ceased to be empty.
	SigningKey record.PublicKey `json:"signing_key"`
	Keys       []foreignKey     `json:"keys"`
}

// ForeignKeyFile passes an Enroller's foreign keys on to the seat's next process. It is not safe for concurrent use.
type ForeignKeyFile struct {
	FS       vfs.FS
	Path     string
	Owner    record.Owner
	Enroller *Enroller

	stored foreignKeyList
	// keyChangeCount is that of the state at the last Store.
	keyChangeCount uint64
}

// Load gives the stored keys to the Enroller, and must precede its AdoptKeys. After durable.ErrInvalidContent,
// the file counts as absent.
func (f *ForeignKeyFile) Load() error {
	var list foreignKeyList
	if found, err := durable.ReadJSON(f.FS, f.Path, &list); !found {
		return err
	} else if list.Version != foreignKeyFileVersion {
		return fmt.Errorf("%s: version is %d, but this program reads version %d", f.Path, list.Version, foreignKeyFileVersion)
	}
	f.stored = list
	f.Enroller.known.setStoredKeys(list.Keys)
	return nil
}

// HasKeysFromBefore reports whether the file has keys that were enrolled under another key than signingKey.
func (f *ForeignKeyFile) HasKeysFromBefore(signingKey record.PublicKey) bool {
	return len(f.stored.Keys) > 0 && f.stored.SigningKey != signingKey
}

// Store makes the foreign keys durable if they have changed. signingKey is the seat's current key. Store does
// nothing before AdoptKeys, since the state may then lack stored keys.
func (f *ForeignKeyFile) Store(signingKey record.PublicKey) error {
	changeCount := f.Enroller.state.keyChangeCounts[f.Owner].Load()
	// The revision of a stored key can advance without a change of the key.
	if !f.Enroller.known.hasAdoptedKeys() || changeCount == f.keyChangeCount && len(f.stored.Keys) == 0 {
		return nil
	}
	list := foreignKeyList{foreignKeyFileVersion, signingKey, f.Enroller.findForeignKeys(f.Owner)}
	if len(f.stored.Keys) > 0 {
		list.SigningKey = f.stored.SigningKey
	}
	if !slices.Equal(list.Keys, f.stored.Keys) {
		if err := durable.WriteJSON(f.FS, f.Path, list); err != nil {
			return fmt.Errorf("storing the foreign keys: %w", err)
		}
	}
	f.stored, f.keyChangeCount = list, changeCount
	return nil
}

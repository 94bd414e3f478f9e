package host

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/lab/faults"
	"github.com/kaldmark-port/tallyport/internal/lab/node"
	"github.com/kaldmark-port/tallyport/internal/provision"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// proposalInterval separates the proposals of one amendment, and is the timeout of each.
	proposalInterval  = time.Second
	amendmentLifetime = time.Hour
)

// rotateKeys enacts the rotate_keys faults of owner's seat in order, until ctx ends. It counts the rotations that
// the log has enacted, so a machine that rejoins a run neither repeats nor omits one.
func (h *Host) rotateKeys(ctx context.Context, owner record.Owner) {
	for index, offset := range faults.ListRotationOffsets(h.Faults, owner) {
		for next := h.StartTime.Add(offset); node.SleepUntil(ctx, next); next = time.Now().Add(proposalInterval) {
			latest := h.cluster.FetchManifest(ctx)
			if countRotations(latest, owner) > index {
				break
			}
			if err := h.proposeRotation(ctx, latest, owner); err != nil {
				slog.Warn("proposing a key rotation failed; retrying", "owner", owner, "error", err)
			}
		}
	}
}

func countRotations(latest *manifest.Manifest, owner record.Owner) int {
	keys := map[record.PublicKey]bool{}
	for _, m := range latest.ListEpochs()[:latest.Epoch+1] {
		keys[m.Owners[owner].SeatSigningKey] = true
	}
	return len(keys) - 1
}

// proposeRotation uses a random seat, since any one may be faulty.
func (h *Host) proposeRotation(ctx context.Context, latest *manifest.Manifest, owner record.Owner) error {
	draft, err := h.signRotation(latest, owner)
	if err != nil {
		return err
	}
	client, err := h.cluster.NewOperatorClient(rand.N(record.Owner(record.OwnerCount)))
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, proposalInterval)
	defer cancel()
	return client.ProposeAmendment(ctx, &draft.SignedAmendment)
}

// signRotation creates the successors of owner's seat keys unless they exist, and returns the signed amendment that enacts them.
func (h *Host) signRotation(latest *manifest.Manifest, owner record.Owner) (*config.Draft, error) {
	definition, directory := latest.Definition, h.cluster.GetOwnerDirectory(owner)
	member, seatKeyPaths := &definition.Owners[owner], provision.ListKeyPaths(directory, "")[1:]
	keyPaths := map[record.PublicKey]string{}
	for index, publicKey := range []*record.PublicKey{&member.SeatSigningKey, &member.SeatTLSKey} {
		path := seatKeyPaths[index] + config.NextKeySuffix
		key, err := config.LoadKey(path)
		if errors.Is(err, os.ErrNotExist) {
			key, err = config.CreateKey(path)
		}
		if err != nil || record.GetPublicKey(key) == *publicKey {
			return nil, cmp.Or(err, fmt.Errorf("the seat has not renamed the enacted key %s yet", path))
		}
		*publicKey = record.GetPublicKey(key)
		keyPaths[*publicKey] = path
	}
	for signer := range record.Owner(record.OwnerCount) {
		keyPaths[latest.Owners[signer].RootKey] = filepath.Join(h.cluster.GetOwnerDirectory(signer), provision.RootKeyFileName)
	}
	draft, err := config.NewDraft(latest, definition, time.Now().Add(amendmentLifetime))
	if err != nil {
		return nil, err
	}
	for publicKey, path := range keyPaths {
		key, err := config.LoadKey(path)
		if err != nil {
			return nil, err
		}
		draft.AddSignature(record.KeySignature{Key: publicKey, Signature: latest.ID().Sign(key, &draft.Amendment)})
	}
	return draft, nil
}

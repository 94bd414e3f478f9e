package load

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/record"
)

const enrollmentRetryDelay = 200 * time.Millisecond

func (o *Options) getWarmUpDeviceID(owner record.Owner, shard int) record.DeviceID {
	return record.DeviceID{Owner: owner, Name: fmt.Sprintf("warm-up-%s%d", o.DevicePrefix, shard)}
}

// deriveKey gives a device the same key in every process with the same KeySecret.
func (o *Options) deriveKey(id record.DeviceID) ed25519.PrivateKey {
	seed := sha256.Sum256(fmt.Appendf(nil, "%x/%d/%s", o.KeySecret, id.Owner, id.Name))
	return ed25519.NewKeyFromSeed(seed[:])
}

// listDeviceIDs returns the devices of shard, in the order of the trace, and then its warm-up device of each owner.
func (o *Options) listDeviceIDs(shard int) (ids []record.DeviceID) {
	for index := shard; index < len(o.Trace.Devices); index += o.ShardCount {
		ids = append(ids, o.Trace.Devices[index].GetID(o.DevicePrefix))
	}
	for owner := range record.Owner(record.OwnerCount) {
		ids = append(ids, o.getWarmUpDeviceID(owner, shard))
	}
	return ids
}

func (o *Options) deriveKeys(ids []record.DeviceID) []ed25519.PrivateKey {
	keys := make([]ed25519.PrivateKey, len(ids))
	_ = runInParallel(len(ids), func(index int) error { // It returns only the errors of this function.
		keys[index] = o.deriveKey(ids[index])
		return nil
	})
	return keys
}

// Enroll enrolls the devices of the shard, through the seats' operator endpoints. It retries until ctx ends, since
// the seats may still be starting.
func (o *Options) Enroll(ctx context.Context) error {
	return o.enrollDevices(ctx, o.listDeviceIDs(o.Shard))
}

// EnrollAllShards is Enroll for every shard at once, with one call for each owner. A seat serves these calls one at a time.
func (o *Options) EnrollAllShards(ctx context.Context) error {
	shards := make([][]record.DeviceID, o.ShardCount)
	for shard := range shards {
		shards[shard] = o.listDeviceIDs(shard)
	}
	return o.enrollDevices(ctx, slices.Concat(shards...))
}

func (o *Options) enrollDevices(ctx context.Context, ids []record.DeviceID) error {
	enrollments := make([]record.Enrollment, len(ids))
	for index, key := range o.deriveKeys(ids) {
		enrollments[index] = record.Enrollment{Principal: record.Principal{Owner: ids[index].Owner, Role: record.RoleDevice, Name: ids[index].Name}, Key: record.GetPublicKey(key)}
	}
	if err := retryUntilDone(ctx, enrollmentRetryDelay, func() error { return o.Layout.Enroll(ctx, enrollments) }); err != nil {
		return fmt.Errorf("enrolling the devices: %w", err)
	}
	return nil
}

package carrier

import (
	"slices"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/record"
)

// This file sends the keys of devices: all of them to the own workers, and the revocations to a rival's worker that follows the directory.

// maxRevocationFrames are sent to a link at once. They take under half of transport.DefaultMaxQueuedBytes.
const maxRevocationFrames = 4

// revokedDevices holds an owner's revoked devices as encoded relayprotocol.DeviceKeys, which all links share.
type revokedDevices struct{ frames [][]byte }

func encodeDeviceKeys(state *scheduler.Scheduler, keys []relayprotocol.DeviceKey) (frames [][]byte) {
	for chunk := range slices.Chunk(keys, relayprotocol.MaxDeviceKeys) {
		frames = append(frames, codec.Append(nil, &relayprotocol.DeviceKeys{TimeMs: state.GetClockMs(), Keys: chunk}))
	}
	return frames
}

func encodeAllDeviceKeys(state *scheduler.Scheduler, owner record.Owner, includesEnrolled bool) [][]byte {
	var keys []relayprotocol.DeviceKey
	for name, key := range state.IterateDeviceKeys(owner) {
		if includesEnrolled || key == (record.PublicKey{}) {
			keys = append(keys, relayprotocol.DeviceKey{Name: name, Key: key})
		}
	}
	return encodeDeviceKeys(state, keys)
}

// publishDeviceKeys follows a commit with these enrollments of devices. It sends the present keys, since the state may be ahead of that commit.
func (c *Carrier) publishDeviceKeys(enrollments []*record.Enrollment) {
	c.readState(func(state *scheduler.Scheduler) {
		var keys []relayprotocol.DeviceKey
		for _, enrollment := range enrollments {
			if enrollment.Principal.Owner == c.config.Owner {
				key, _ := state.FindPrincipalKey(enrollment.Principal)
				keys = append(keys, relayprotocol.DeviceKey{Name: enrollment.Principal.Name, Key: key})
			} else if enrollment.Key == (record.PublicKey{}) {
				c.revoked[enrollment.Principal.Owner] = nil
			}
		}
		for _, frame := range encodeDeviceKeys(state, keys) {
			c.sendToOwnWorkersLocked(relayprotocol.KindDeviceKeys, frame)
		}
	})
}

// sendRevokedDevicesLocked sends a rival's worker the next frames that it lacks.
func (c *Carrier) sendRevokedDevicesLocked(state *scheduler.Scheduler, l *Link) {
	owner := l.worker.Owner
	if c.revoked[owner] == nil {
		c.revoked[owner] = &revokedDevices{encodeAllDeviceKeys(state, owner, false)}
	}
	if l.revoked != c.revoked[owner] {
		l.revoked, l.unsentRevocations = c.revoked[owner], c.revoked[owner].frames
	}
	for range min(len(l.unsentRevocations), maxRevocationFrames) {
		l.sendFrame(relayprotocol.KindDeviceKeys, l.unsentRevocations[0])
		l.unsentRevocations = l.unsentRevocations[1:]
	}
}

package gateway

import "math"

// packetIDCount is the number of MQTT's packet IDs, which start at 1.
const packetIDCount = math.MaxUint16

// replayDetector finds the messages that a broker may be sending again without the DUP flag, after it has restarted from an older
// copy of its queue. Those are the first ones of a connection, and their IDs count up to the last one that the gateway has seen.
// Its zero value, for a new session, finds none.
type replayDetector struct {
	lastPacketID uint16
	// distanceLimit exceeds the distance to lastPacketID of the next replayed message. It is 0 once the replay has ended.
	distanceLimit int
	hasMessage    bool
}

func newReplayDetector(lastPacketID uint16) replayDetector {
	// The IDs that follow lastPacketID are those of new messages, although an earlier cycle has had them.
	return replayDetector{lastPacketID: lastPacketID, distanceLimit: packetIDCount - maxUnackedMessages}
}

// observeSubscription follows a SUBACK. A broker starts to send its queue before that.
func (r *replayDetector) observeSubscription() {
	if !r.hasMessage {
		r.distanceLimit = 0
	}
}

// observeMessage reports whether the connection's next message may be a replayed one.
func (r *replayDetector) observeMessage(packetID uint16) bool {
	distance := (int(r.lastPacketID) - int(packetID) + packetIDCount) % packetIDCount
	isReplayed := distance < r.distanceLimit
	if r.hasMessage, r.distanceLimit = true, 0; isReplayed {
		r.distanceLimit = distance
	}
	return isReplayed
}

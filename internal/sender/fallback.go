package sender

import "time"

// This file decides whether an input may leave the listed relays for the seats, where the job's deadline runs during the upload.

// MaxUnmeasuredBytes is the largest input that goes to the seats without a measurement. It takes 8 s on the slowest supported uplink.
const MaxUnmeasuredBytes = 128 << 10

const (
	// measurementLifetime is how long a sufficient rate counts as proven.
	measurementLifetime = time.Minute
	// measurementRetryDelay follows an insufficient rate, for inputs that are at least as large.
	measurementRetryDelay = 10 * time.Second
)

// uplinkMeasurements holds the results of MeasureUplink, as input sizes.
type uplinkMeasurements struct {
	// pendingBytes is 0 unless a measurement runs.
	pendingBytes, provenBytes, failedBytes int
	provenUntil, failedUntil               time.Duration
}

// RequiresRelay reports whether an input of inputBytes must be submitted to the Sender although CheckRelays is false.
func (s *Sender) RequiresRelay(now time.Duration, inputBytes int) bool {
	isProven := now < s.uplink.provenUntil && inputBytes <= s.uplink.provenBytes
	return !s.isListEmpty && inputBytes > MaxUnmeasuredBytes && !isProven
}

func (s *Sender) isRelayRequired(d *Device) bool {
	return len(d.unacked) > 0 && s.RequiresRelay(s.now, d.unacked[0].InputBytes)
}

// tryFallback reports whether d has gone to the seats. Otherwise d keeps trying its relays, while the uplink is measured.
func (s *Sender) tryFallback(d *Device) bool {
	if !s.isRelayRequired(d) {
		s.useSeats(d)
		return true
	}
	if inputBytes := d.unacked[0].InputBytes; s.uplink.pendingBytes == 0 && (s.now >= s.uplink.failedUntil || inputBytes < s.uplink.failedBytes) {
		s.uplink.pendingBytes = inputBytes
		s.emit(MeasureUplink{inputBytes})
	}
	return false
}

// HandleMeasurement takes the result of MeasureUplink.
func (s *Sender) HandleMeasurement(now time.Duration, isSufficient bool) {
	uplink, inputBytes := &s.uplink, s.uplink.pendingBytes
	if s.now, uplink.pendingBytes = now, 0; !isSufficient {
		uplink.failedBytes, uplink.failedUntil = inputBytes, now+measurementRetryDelay
		return
	}
	if uplink.provenBytes, uplink.provenUntil = inputBytes, now+measurementLifetime; s.discoveryTimer.isSet() {
		s.timers.cancel(&s.discoveryTimer)
		s.handleTimer(s)
	}
}

// ListWaitingDevices returns the devices that wait for a discovery. The result is valid until the next call of another method.
func (s *Sender) ListWaitingDevices() []*Device { return s.waiting }

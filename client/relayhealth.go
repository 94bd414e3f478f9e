package client

import (
	"time"

	"github.com/kaldmark-port/tallyport/record"
)

const (
	// An owner's relays are bypassed for relayBypassDuration once re-offers have rescued
	// maxRelayStrikes more of its jobs than not.
	maxRelayStrikes     = 8
	relayBypassDuration = time.Minute
	// rescueWindow is how soon after a run that a re-offer started the outcome must come. An outcome
	// that is late because of load falls into it only by chance.
	rescueWindow = 250 * time.Millisecond
)

// relayState is what a Client remembers about one owner's relays, which may confirm an input and then
// not forward it.
type relayState struct {
	strikes       int
	bypassedUntil time.Duration
}

// recordReoffer learns from a job whose relay had its input. delay is the time from the first re-offer
// to the outcome, less the job's cost.
func (h *seatHealth) recordReoffer(owner record.Owner, delay, now time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	state := &h.relays[owner]
	if delay < 0 || delay > rescueWindow {
		state.strikes = max(state.strikes-1, 0)
	} else if state.strikes++; state.strikes >= maxRelayStrikes {
		*state = relayState{bypassedUntil: now + relayBypassDuration}
	}
}

func (h *seatHealth) isRelayBypassed(owner record.Owner, now time.Duration) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return now < h.relays[owner].bypassedUntil
}

package worker

import (
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/precisetimer"
	"github.com/kaldmark-port/tallyport/internal/upload"
	"github.com/kaldmark-port/tallyport/record"
)

// This file fetches the input of a logged run that no relay feeds. It asks in rounds, and only while no transfer is about to deliver.

const (
	// The interval between rounds doubles from minPullInterval. It starts at maxPullInterval if a relay has offered the run and
	// watches its transfer. Rounds end on multiples of minPullInterval, so that a flood of jobs without inputs causes few wake-ups.
	minPullInterval = 150 * time.Millisecond
	maxPullInterval = 4 * time.Second
	// inlinePullInterval replaces that start for an inline input. No relay watches its transfer, and a held run may never get one.
	inlinePullInterval = time.Second
	// addedPullDelay precedes the first round of a replica that the log has added. A running relay feeds it within that time.
	addedPullDelay = 40 * time.Millisecond
	// An inherited task is declined after inheritedRoundCount rounds.
	inheritedRoundCount = 3
	// A round costs the device's owner pullPrice unless the input arrives. Time pays that debt, which may reach maxPullDebt.
	pullPrice   = 500 * time.Millisecond
	maxPullDebt = 32 * pullPrice
)

type pullState struct {
	// timer is nil unless the task is pulling.
	timer                  *time.Timer
	interval               time.Duration
	roundCount, paidRounds int
	// These are the task's countReceivedBytes at the last expiry of timer.
	trustedBytes, rivalBytes int
}

func (p *pullState) stop() {
	if p.timer != nil {
		p.timer.Stop()
		*p = pullState{}
	}
}

func (w *worker) startPullsLocked(t *task) {
	if t.pull.timer != nil || !t.isListed {
		return
	}
	if t.pull.interval = minPullInterval; t.offeringRelay != nil {
		if t.pull.interval = maxPullInterval; t.Request.InputBytes <= upload.MaxInlineBytes {
			t.pull.interval = inlinePullInterval
		}
	}
	delay := t.pull.interval
	if t.inherited || t.Relay == nil && w.isAddedWithoutOffer(t) {
		delay = 0 // The upload is probably over.
	} else if w.isAddedWithoutOffer(t) {
		delay = addedPullDelay
	}
	t.pull.timer = time.AfterFunc(delay, func() { w.startPullRound(t) })
}

// isAddedWithoutOffer is true for the replacement of a relay that has stopped, among others.
func (w *worker) isAddedWithoutOffer(t *task) bool {
	return t.offeringRelay == nil && isAddedReplica(t.findReplica(w.publicKey))
}

// stopPullsLocked follows the arrival of t's input.
func (w *worker) stopPullsLocked(t *task) {
	w.pullsPaidAt[t.getDeviceOwner()] -= time.Duration(t.pull.paidRounds) * pullPrice
	t.pull.stop()
}

// listHolders returns the workers that may hold t's input: the relay, then the replicas.
func (w *worker) listHolders(t *task) (holders []*record.Endpoint) {
	if t.Relay != nil && !t.isRelay(w.publicKey) {
		holders = append(holders, t.Relay)
	}
	for index := range t.Replicas {
		if key := t.Replicas[index].TLSKey; key != w.publicKey && !t.isRelay(key) {
			holders = append(holders, &t.Replicas[index])
		}
	}
	return holders
}

// countReceivedBytes returns the progress of the device and its owner's workers, and that of the furthest other transfer.
func (t *task) countReceivedBytes() (trustedBytes, rivalBytes int) {
	for _, r := range t.receptions {
		if r.isClaimed() {
			trustedBytes += r.buffer.GetFilledBytes()
		} else {
			rivalBytes = max(rivalBytes, r.buffer.GetFilledBytes())
		}
	}
	return trustedBytes, rivalBytes
}

func (w *worker) startPullRound(t *task) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	p := &t.pull
	if p.timer == nil {
		return
	}
	p.timer.Reset(p.interval - minPullInterval/2 + precisetimer.ComputeAlignedDelay(minPullInterval))
	p.interval = min(2*p.interval, maxPullInterval)
	// A rival could send slowly on purpose, so its transfer must be due before the next round.
	trustedBytes, rivalBytes := t.countReceivedBytes()
	isArriving := trustedBytes > 0 && trustedBytes != p.trustedBytes || rivalBytes > 0 && 2*(rivalBytes-p.rivalBytes) >= t.getInputBytes()-rivalBytes
	if p.trustedBytes, p.rivalBytes = trustedBytes, rivalBytes; isArriving {
		return
	}
	if t.inherited && p.roundCount >= inheritedRoundCount && len(t.receptions) == 0 {
		t.inherited = false
		w.declineLocked(t) // The device offers the input again only after a decline.
	} else if holders := w.listHolders(t); t.inherited || w.chargeRoundLocked(t) {
		first := p.roundCount // A holder may agree and send nothing.
		if t.Relay != nil && w.isAddedWithoutOffer(t) {
			first++ // The relay may be silent.
		}
		first, p.roundCount = first%max(len(holders), 1), p.roundCount+1
		w.pullFromAnyLocked(t, slices.Concat(holders[first:], holders[:first]))
	}
}

func (w *worker) chargeRoundLocked(t *task) bool {
	paidAt, now := &w.pullsPaidAt[t.getDeviceOwner()], w.getUptime()
	if *paidAt-now+pullPrice > maxPullDebt {
		return false
	}
	*paidAt, t.pull.paidRounds = max(*paidAt, now)+pullPrice, t.pull.paidRounds+1
	return true
}

// pullFromAnyLocked asks holders in turn, until one has the input or the next round has begun.
func (w *worker) pullFromAnyLocked(t *task, holders []*record.Endpoint) {
	if len(holders) == 0 {
		return
	}
	roundCount := t.pull.roundCount
	w.Counters.pulls.Add(1)
	w.sender.Pull(holders[0], t.RequestDigest, func(err error) {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		if err != nil && t.pull.roundCount == roundCount {
			w.pullFromAnyLocked(t, holders[1:])
		}
	})
}

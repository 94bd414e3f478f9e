package relay

import (
	"math"
	"time"

	"github.com/kaldmark-port/tallyport/record"
)

// This file measures the queue on a worker's incoming link: the streamed inputs that it has accepted and not yet received.

const (
	// maxLinkWait is the longest wait for its share of the link with which an owner gets a further transfer.
	maxLinkWait = 250 * time.Millisecond
	// A transfer counts in full for transferStartTime. Later it counts with what its rate moves in linkHorizon, since a slow
	// sender does not occupy the link. One that has moved nothing for linkHorizon is forgotten.
	transferStartTime = minReplyTimeout
	linkHorizon       = 2 * maxLinkWait
	// The link's capacity is the highest rate over rateWindow of busy time. It fades with the time constant capacityMemory.
	rateWindow     = 50 * time.Millisecond
	capacityMemory = 5 * time.Second
	// minLinkBytesPerSecond keeps a few slow devices from passing for a slow link.
	minLinkBytesPerSecond = 100e6 / 8
	// An owner competes for the link until its transfers have ceased for usageMemory, which is also the time constant of uploadRate.
	usageMemory = time.Second
	// minFreeFraction bounds the weight of those uploads in a wait.
	minFreeFraction = 0.25
)

type incomingTransfer struct {
	owner                     record.Owner
	inputBytes, receivedBytes int
	startedAt, progressedAt   time.Duration
	// getReceivedBytes is nil until the sender has begun.
	getReceivedBytes func() int
}

type linkMeter struct {
	transfers map[record.Digest]*incomingTransfer
	updatedAt time.Duration
	// windowBytes have arrived in windowTime, which advances only while a sender has begun.
	windowBytes int
	windowTime  time.Duration
	// capacity and uploadRate, which is that of the worker's own devices, are in bytes per second.
	capacity, uploadRate float64
	activeUntil          [record.OwnerCount]time.Duration
}

// advanceTo precedes each use of m.
func (m *linkMeter) advanceTo(now time.Duration) {
	elapsed, isBusy := now-m.updatedAt, false
	for requestDigest, transfer := range m.transfers {
		if transfer.getReceivedBytes != nil {
			receivedBytes := transfer.getReceivedBytes()
			if isBusy = true; receivedBytes > transfer.receivedBytes {
				m.windowBytes += receivedBytes - transfer.receivedBytes
				transfer.receivedBytes, transfer.progressedAt = receivedBytes, now
			}
		}
		if now-transfer.progressedAt >= linkHorizon {
			delete(m.transfers, requestDigest)
		}
	}
	if m.updatedAt, m.uploadRate = now, m.uploadRate*computeDecay(elapsed, usageMemory); isBusy {
		m.windowTime += elapsed
	}
	if m.windowTime >= rateWindow {
		m.capacity = max(float64(m.windowBytes)/m.windowTime.Seconds(), m.capacity*computeDecay(m.windowTime, capacityMemory))
		m.windowBytes, m.windowTime = 0, 0
	}
}

func computeDecay(elapsed, timeConstant time.Duration) float64 {
	return math.Exp(-float64(elapsed) / float64(timeConstant))
}

// addTransfer replaces an earlier one of the job. getReceivedBytes is nil for an input that is only expected.
func (m *linkMeter) addTransfer(now time.Duration, request *record.Request, requestDigest record.Digest, getReceivedBytes func() int) {
	m.advanceTo(now)
	added := &incomingTransfer{owner: request.JobID.Device.Owner, inputBytes: int(request.InputBytes), startedAt: now, progressedAt: now, getReceivedBytes: getReceivedBytes}
	if getReceivedBytes != nil {
		added.receivedBytes, m.activeUntil[added.owner] = getReceivedBytes(), now+usageMemory
	}
	m.transfers[requestDigest] = added
}

func (m *linkMeter) removeTransfer(now time.Duration, requestDigest record.Digest) {
	if m.transfers[requestDigest] != nil {
		m.advanceTo(now)
		delete(m.transfers, requestDigest)
	}
}

func (t *incomingTransfer) estimateQueuedBytes(now time.Duration) float64 {
	remainingBytes := float64(t.inputBytes - t.receivedBytes)
	if age := now - t.startedAt; age > transferStartTime {
		return min(remainingBytes, float64(t.receivedBytes)*float64(linkHorizon)/float64(age))
	}
	return remainingBytes
}

// estimateWait returns how much later than on an idle link the input of request would arrive. isFull is whether the transfers of its
// owner, at that owner's share among the active ones, need over maxLinkWait. That takes a slow transfer of that owner, or of more owners than can lie.
// Without one, the capacity may be far above the highest rate so far.
func (m *linkMeter) estimateWait(now time.Duration, request *record.Request, directory *Directory) (wait time.Duration, isFull bool) {
	m.advanceTo(now)
	var totalBytes, ownBytes, totalShare float64
	owner, inputBytes := request.JobID.Device.Owner, float64(request.InputBytes)
	var hasSlowTransfer [record.OwnerCount]bool
	for _, transfer := range m.transfers {
		if transfer.receivedBytes > 0 && now-transfer.startedAt > quickSendDelay {
			hasSlowTransfer[transfer.owner] = true
		}
		queuedBytes := transfer.estimateQueuedBytes(now)
		if totalBytes += queuedBytes; transfer.owner == owner {
			ownBytes += queuedBytes
		}
	}
	hasQueue := hasSlowTransfer[owner] || countTrue(hasSlowTransfer[:]) > record.MaxFaultyOwners
	getShare := func(owner record.Owner) float64 { return float64(max(directory.GetPriority(owner).Share, 1)) }
	for other := range record.Owner(record.OwnerCount) {
		if other == owner || now < m.activeUntil[other] {
			totalShare += getShare(other)
		}
	}
	// Devices cannot choose another link. Their next uploads delay this transfer, and it delays them as much.
	capacity := max(m.capacity, minLinkBytesPerSecond)
	freeFraction := max(1-m.uploadRate/capacity, minFreeFraction)
	seconds := (totalBytes+inputBytes)/(capacity*freeFraction*freeFraction) - inputBytes/capacity
	return time.Duration(seconds * float64(time.Second)), hasQueue && ownBytes/capacity*totalShare/getShare(owner) > maxLinkWait.Seconds()
}

// HandleReception reports that a known sender has begun to stream the input of request. getReceivedBytes must not block.
func (p *Replica) HandleReception(now time.Duration, request *record.Request, requestDigest record.Digest, isFromDevice bool, getReceivedBytes func() int) {
	if p.relay.link.addTransfer(now, request, requestDigest, getReceivedBytes); isFromDevice {
		p.relay.link.uploadRate += float64(request.InputBytes) / usageMemory.Seconds()
	}
}

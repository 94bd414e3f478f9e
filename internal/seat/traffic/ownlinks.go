package traffic

import (
	"cmp"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/internal/worker/seatlink"
	"github.com/kaldmark-port/tallyport/record"
)

// This file measures the links of the seat's own workers. The time of an upload cannot serve, since it
// does not tell a slow worker from a slow device.

const (
	// A link is due a probe once its bytes in flight, summed over time, reach probeByteSeconds. So an idle link
	// gets none, and one that builds a queue gets one within tens of milliseconds.
	probeByteSeconds = 1 << 20
	// The probes of all links are probeSpacingFactor times the shortest probe apart, which bounds their share of
	// the seat's own link, and at least minProbeSpacing.
	probeSpacingFactor = 4
	minProbeSpacing    = 40 * time.Millisecond
	maxProbeSpacing    = 2 * time.Second
	// A link that is slow, or seemed so, gets no input. It counts as carrying avoidedLinkBytes, so that it is due a
	// probe every 500 ms, and busier links can delay that probe but not starve it.
	avoidedLinkBytes = 2 * probeByteSeconds

	// A probe that is open for overdueProbeTime gives a sample before it ends, which is long enough to count alone.
	overdueProbeTime = 120 * time.Millisecond

	// A link is slow once all its capacitySamples exceed slowFactor times those of its owner's median other link, and
	// minSlowSecondsPerByte, which is 320 Mbit/s. It recovers once they all are below recoveryFactor of that bound.
	slowFactor            = 4
	minSlowSecondsPerByte = 25e-9
	recoveryFactor        = 0.7

	// A worker is unreachable once maxMissedOffers jobs that it should have relayed were certified, and for
	// unreachableTime no device has contacted it. It then relays one job in each trialInterval.
	maxMissedOffers = 3
	unreachableTime = 500 * time.Millisecond
	trialInterval   = 10 * time.Second
	// An upload to a device's home can precede its request. After maxOfferLead the worker has rejected it.
	maxOfferLead = 500 * time.Millisecond
)

// sampleWindow holds the last samples, newest first. A missing one is 0.
type sampleWindow [3]float64

func (w *sampleWindow) addSample(sample float64) { *w = sampleWindow{sample, w[0], w[1]} }

func (w sampleWindow) getMedian() float64 {
	slices.Sort(w[:])
	return w[1]
}

// ownLink is the state of a connected worker.
type ownLink struct {
	name string
	// samples holds the time of the last probes per byte in flight.
	samples sampleWindow
	// capacitySamples divides the same times by the bytes that the link moved meanwhile, so load does not raise them.
	capacitySamples sampleWindow
	// probeReceivedBytes and probeSentBytes have moved since probedAt.
	probeReceivedBytes, probeSentBytes uint64
	// probedAt is when the last probe was sent, and probedBytes were in flight then.
	probedAt            time.Time
	probedBytes         int64
	canProbe, isProbing bool
	probeDuration       time.Duration
	// byteSeconds have accrued since probedAt.
	byteSeconds   float64
	incomingBytes uint64
	// receivedBytes and sentBytes have moved in about the last averagingPeriod.
	receivedBytes, sentBytes float64

	offeredAt, firstMissAt, trialAt   time.Time
	missedOfferCount                  int
	isSlow, isUnreachable, isTrialDue bool
}

// AddWorker starts to measure the link of a worker that has connected.
func (t *Tracker) AddWorker(index uint16, name string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	l := t.getLink(record.WorkerID{Owner: t.owner, Index: index})
	l.own, l.isUsable = &ownLink{name: name, byteSeconds: probeByteSeconds}, true
}

// EnableProbes sets whether the connected worker with index can be probed, and abandons its current probe.
func (t *Tracker) EnableProbes(index uint16, canProbe bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	o := t.links[t.owner][index].own
	o.canProbe, o.isProbing = canProbe, false
}

// RemoveWorker undoes AddWorker.
func (t *Tracker) RemoveWorker(index uint16) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	l := t.links[t.owner][index]
	l.own, l.secondsPerByte = nil, minSecondsPerByte
}

func (o *ownLink) addCounts(report *seatlink.Traffic) {
	o.receivedBytes += float64(report.ReceivedBytes)
	o.sentBytes += float64(report.SentBytes)
	o.probeReceivedBytes += report.ReceivedBytes
	o.probeSentBytes += report.SentBytes
	if o.incomingBytes = report.IncomingBytes; report.DeviceOffers > 0 {
		o.offeredAt, o.missedOfferCount, o.isUnreachable = time.Now(), 0, false
	}
}

// expectOffer takes a task of the log. The proposal does not show where the device uploads, since the log may
// have repaired it, or taken the request from another seat. A later task, which has an age, is a hedge.
func (t *Tracker) expectOffer(task *scheduler.Task) {
	if task.Worker.Owner != t.owner || task.Relay == nil || task.Relay.Worker != task.Worker || task.AgeMs != 0 {
		return
	}
	if j := t.jobs[task.RequestDigest]; j != nil && (j.usesRelay || task.Runs) {
		j.offerTarget = t.findLink(task.Worker)
	}
}

// checkOffer follows the certificate of j, which shows that its device was able to upload.
func (j *job) checkOffer() {
	if j.offerTarget == nil || j.offerTarget.own == nil || !j.offerTarget.own.offeredAt.Before(j.placedAt.Add(-maxOfferLead)) {
		return
	}
	o := j.offerTarget.own
	if o.missedOfferCount++; o.missedOfferCount == 1 {
		o.firstMissAt = time.Now()
	}
}

func (t *Tracker) advanceOwnLink(l *link, elapsed time.Duration, meanWeight float64) {
	o, now := l.own, t.advancedAt
	o.receivedBytes, o.sentBytes = o.receivedBytes*meanWeight, o.sentBytes*meanWeight
	bytesInFlight := max(float64(l.bytesInFlight), float64(o.incomingBytes))
	if o.isSlow || l.secondsPerByte > minSlowSecondsPerByte {
		bytesInFlight = max(bytesInFlight, avoidedLinkBytes)
	}
	o.byteSeconds += bytesInFlight * elapsed.Seconds()
	wasSeatPaused := elapsed > overdueProbeTime/3
	if o.isProbing && !o.isSlow && !wasSeatPaused && now.Sub(o.probedAt) > overdueProbeTime && o.probeReceivedBytes > 0 {
		sample := o.computeCapacitySample(now)
		t.judgeSpeed(o, sample, sample)
	}
	if o.isProbing && now.Sub(o.probedAt) > slowFactor*max(o.probeDuration, minProbeSpacing) {
		l.secondsPerByte = max(l.secondsPerByte, l.computeProbeSample(now))
	}
	if !o.isUnreachable && o.missedOfferCount >= maxMissedOffers && now.Sub(o.firstMissAt) >= unreachableTime {
		o.isUnreachable, o.trialAt = true, now
		t.logger.Warn("devices cannot reach a worker, so it is no longer a relay", "worker", o.name)
	} else if o.isUnreachable && now.Sub(o.trialAt) >= trialInterval {
		o.isTrialDue, o.trialAt = true, now
	}
}

// StartProbe returns the index of the worker to which the caller must send a probe now, if any.
func (t *Tracker) StartProbe() (index uint16, isDue bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now, spacing := time.Now(), maxProbeSpacing
	var selected *link
	for candidateIndex, l := range t.links[t.owner] {
		if l.own == nil {
			continue
		}
		spacing = min(spacing, probeSpacingFactor*l.own.probeDuration)
		if l.own.canProbe && !l.own.isProbing && l.own.byteSeconds >= probeByteSeconds && (selected == nil || l.own.byteSeconds > selected.own.byteSeconds) {
			selected, index = l, uint16(candidateIndex)
		}
	}
	if selected == nil || now.Before(t.nextProbeAt) {
		return 0, false
	}
	t.nextProbeAt = now.Add(max(spacing, minProbeSpacing))
	o := selected.own
	o.isProbing, o.probedAt, o.probedBytes, o.byteSeconds = true, now, selected.bytesInFlight, 0
	o.probeReceivedBytes, o.probeSentBytes = 0, 0
	return index, true
}

// computeProbeSample divides the time of the probe by the bytes with which it shared the link. Bytes that
// wait for slow devices do not delay a probe, so they lower the sample as they raise the bytes in flight.
func (l *link) computeProbeSample(now time.Time) float64 {
	return max(now.Sub(l.own.probedAt), time.Millisecond).Seconds() / float64((l.own.probedBytes+l.bytesInFlight)/2+latencyBytes)
}

func (o *ownLink) computeCapacitySample(now time.Time) float64 {
	return max(now.Sub(o.probedAt), time.Millisecond).Seconds() / float64(max(o.probeReceivedBytes, o.probeSentBytes)+latencyBytes)
}

// FinishProbe takes the echo of the connected worker with index.
func (t *Tracker) FinishProbe(index uint16) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	l, now := t.links[t.owner][index], time.Now()
	o, sample := l.own, l.computeProbeSample(now)
	if !o.isProbing {
		return
	}
	o.isProbing, o.probeDuration = false, now.Sub(o.probedAt)
	o.samples.addSample(sample)
	o.capacitySamples.addSample(o.computeCapacitySample(now))
	l.secondsPerByte = cmp.Or(o.samples.getMedian(), l.secondsPerByte)
	lowest := slices.Min(o.capacitySamples[:])
	t.judgeSpeed(o, lowest, slices.Max(o.capacitySamples[:]))
	hasSlowedDown := o.capacitySamples[0] > minSlowSecondsPerByte && lowest <= minSlowSecondsPerByte
	hasRecovered := o.isSlow && o.capacitySamples[0] <= recoveryFactor*minSlowSecondsPerByte
	if hasSlowedDown || hasRecovered {
		o.byteSeconds += float64(len(t.links[t.owner])) * probeByteSeconds // The next probe confirms or refutes it.
	}
}

// judgeSpeed compares the lowest and highest samples of o with the other links. At most a third of them are slow.
func (t *Tracker) judgeSpeed(o *ownLink, lowest, highest float64) {
	var others []float64
	slowCount := 0
	for _, l := range t.links[t.owner] {
		switch {
		case l.own == nil || l.own == o:
		case l.own.isSlow:
			slowCount++
		case l.own.samples[0] > 0 && l.isUsable:
			others = append(others, max(l.own.capacitySamples.getMedian(), l.own.capacitySamples[0]/slowFactor))
		}
	}
	slices.Sort(others)
	isSlow := len(others) > 2*slowCount
	if isSlow {
		bound := max(slowFactor*others[len(others)/2], minSlowSecondsPerByte)
		isSlow = lowest > bound || o.isSlow && highest > recoveryFactor*bound
	}
	if isSlow && !o.isSlow {
		t.logger.Warn("a worker's link is slow, so the worker gets no new tasks", "worker", o.name, "probe_duration", o.probeDuration)
	} else if !isSlow && o.isSlow {
		t.logger.Info("a worker's link is no longer slow", "worker", o.name)
	}
	o.isSlow = isSlow
}

// LinkStatus describes the link of one own worker.
type LinkStatus struct {
	State seatlink.LinkState
	// The rates count the inputs of all owners.
	ReceivedBytesPerSecond, SentBytesPerSecond uint64
	BytesInFlight                              uint64
	// ProbeDuration is the time of the last probe, or 0.
	ProbeDuration time.Duration
}

// GetLinkStatus describes the link of the own worker with index.
func (t *Tracker) GetLinkStatus(index uint16) LinkStatus {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	l := t.getLink(record.WorkerID{Owner: t.owner, Index: index})
	if l.own == nil {
		return LinkStatus{State: seatlink.LinkDown}
	}
	status := LinkStatus{
		ReceivedBytesPerSecond: uint64(l.own.receivedBytes / averagingPeriod.Seconds()), SentBytesPerSecond: uint64(l.own.sentBytes / averagingPeriod.Seconds()),
		BytesInFlight: max(uint64(l.bytesInFlight), l.own.incomingBytes), ProbeDuration: l.own.probeDuration,
	}
	if l.own.isSlow {
		status.State = seatlink.LinkSlow
	} else if l.own.isUnreachable {
		status.State = seatlink.LinkUnreachable
	}
	return status
}

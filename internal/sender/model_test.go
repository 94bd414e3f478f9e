package sender

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/upload"
	"github.com/kaldmark-port/tallyport/record"
)

type relayFault int

const (
	faultNone relayFault = iota
	faultRefusing
	faultKilled
	faultPaused
	faultUnavailable
	faultHolding
	faultDenying
	faultMoving
	faultCount
)

type event struct {
	at  time.Duration
	run func()
}

type modelDevice struct {
	Device
	// unacked is in order. loggedCount is the device's head in the log.
	unacked                 []*modelJob
	startCount, loggedCount int
	isAtSeats               bool
}

type modelJob struct {
	device               *modelDevice
	sequence, inputBytes int
	current              *Job
	isAcked, hasEnded    bool
}

// modelLink is what a relay has of one connection.
type modelLink struct {
	jobs     map[uint32]*modelJob
	isClosed bool
	// isHeld is true for the tags that wait for a Proceed.
	isHeld map[uint32]bool
}

// model drives a Sender with relays, seats and a log that answer after fixed delays.
type model struct {
	*Sender
	t         *testing.T
	random    *rand.Rand
	time      time.Duration
	delay     time.Duration
	events    []event
	endpoints []record.Endpoint
	faults    []relayFault
	jobs      []*modelJob
	// The counts are of the effects.
	seatCount, connectCount, aheadCount int
}

func newModel(t *testing.T, seed uint64) *model {
	m := &model{Sender: New(seed), t: t, random: rand.New(rand.NewPCG(seed, 1)), time: 1}
	m.delay = []time.Duration{time.Millisecond, 20 * time.Millisecond, 300 * time.Millisecond}[m.random.IntN(3)]
	for index := range 1 + m.random.IntN(5) {
		m.endpoints, m.faults = append(m.endpoints, record.Endpoint{Worker: record.WorkerID{Index: uint16(index)}, Address: fmt.Sprint(index)}), append(m.faults, faultNone)
	}
	return m
}

func (m *model) schedule(delay time.Duration, run func()) {
	index := sort.Search(len(m.events), func(index int) bool { return m.events[index].at > m.time+delay })
	m.events = slices.Insert(m.events, index, event{m.time + delay, run})
}

// runUntilIdle returns once neither the model nor the Sender has a timer.
func (m *model) runUntilIdle() {
	for len(m.events) > 0 || m.GetNextDeadline() != 0 {
		require.Less(m.t, m.time, time.Hour)
		if dueAt := m.GetNextDeadline(); dueAt != 0 && (len(m.events) == 0 || dueAt < m.events[0].at) {
			m.time = max(m.time, dueAt)
			m.HandleDeadlines(m.time)
		} else {
			next := m.events[0]
			m.time, m.events = next.at, m.events[1:]
			next.run()
		}
		for effect := m.TakeEffect(); effect != nil; effect = m.TakeEffect() {
			m.performEffect(effect)
		}
	}
}

// sendToRelay calls receive after delay, or once the relay runs again. It closes the link to a killed one.
func (m *model) sendToRelay(l *Link, delay time.Duration, receive func(relayFault)) {
	m.schedule(delay, func() {
		switch remote, fault := l.Value.(*modelLink), m.faults[l.Relay.Worker.Index]; {
		case remote.isClosed:
		case fault == faultKilled:
			remote.isClosed = true
			m.HandleClose(m.time, l, false)
		case fault == faultPaused:
			m.sendToRelay(l, time.Second, receive)
		default:
			m.HandleHeard(m.time, l)
			receive(fault)
		}
	})
}

// answerJob calls answer unless the device has canceled tag by then.
func (m *model) answerJob(l *Link, tag uint32, delay time.Duration, answer func(*Job, relayFault)) {
	m.sendToRelay(l, delay, func(fault relayFault) {
		if j := l.FindJob(tag); j != nil {
			answer(j, fault)
		}
	})
}

func (m *model) performEffect(effect Effect) {
	switch effect := effect.(type) {
	case Discover:
		m.schedule(3*m.delay, func() { m.HandleDiscovery(m.time, slices.Clone(m.endpoints), true) })
	case MeasureUplink:
		m.schedule(time.Second, func() { m.HandleMeasurement(m.time, effect.InputBytes < 1<<20) })
	case Connect:
		m.connectCount++
		effect.Link.Value = &modelLink{jobs: map[uint32]*modelJob{}, isHeld: map[uint32]bool{}}
		m.sendToRelay(effect.Link, dialRoundTrips*m.delay, func(relayFault) { m.HandlePong(m.time, effect.Link) })
	case Disconnect:
		effect.Link.Value.(*modelLink).isClosed = true
	case Ping:
		m.sendToRelay(effect.Link, m.delay, func(relayFault) { m.HandlePong(m.time, effect.Link) })
	case Cancel:
		delete(effect.Link.Value.(*modelLink).jobs, effect.Tag)
	case SendRequest:
		m.checkRequest(effect)
	case Proceed:
		m.checkProceed(effect)
	case SendInput:
		writeTime := time.Duration(effect.Job.InputBytes) * 10
		m.schedule(writeTime, func() { m.HandleWritten(m.time, effect.Link, effect.Tag) })
		m.answerJob(effect.Link, effect.Tag, writeTime+m.delay, m.receiveInput)
	case UseSeats:
		m.seatCount++
		m.sendToSeats(effect.Device.Value.(*modelDevice))
	case Escalate:
		m.schedule(m.delay, func() { m.endJob(effect.Job.Value.(*modelJob)) })
	}
}

// checkRequest requires a device's unacked requests to be in order and within the limits, and to be ahead if an earlier one is on another link.
func (m *model) checkRequest(effect SendRequest) {
	sent := effect.Job.Value.(*modelJob)
	if effect.Link.FindJob(effect.Tag) != effect.Job {
		return
	}
	require.Equal(m.t, sent.isAcked, effect.IsAcked)
	for index, earlier := range sent.device.unacked {
		if earlier.sequence < sent.sequence && !sent.isAcked {
			require.Less(m.t, index, MaxUnackedJobs)
			require.NotNil(m.t, earlier.current.link)
			if earlier.current.link == effect.Link {
				require.Less(m.t, earlier.current.tag, effect.Tag)
			} else {
				require.True(m.t, effect.IsAhead)
			}
		}
	}
	if effect.Link.Value.(*modelLink).isHeld[effect.Tag] = effect.IsAhead; effect.IsAhead {
		m.aheadCount++
	}
	require.LessOrEqual(m.t, len(effect.Link.streams), MaxLinkStreams)
}

// checkProceed requires the earlier inputs on other links to have arrived.
func (m *model) checkProceed(effect Proceed) {
	j := effect.Link.FindJob(effect.Tag)
	if j == nil {
		return
	}
	for _, earlier := range j.Value.(*modelJob).device.unacked {
		if earlier.sequence < j.Value.(*modelJob).sequence && earlier.current.link != effect.Link {
			require.True(m.t, earlier.current.IsDelivered())
		}
	}
	delete(effect.Link.Value.(*modelLink).isHeld, effect.Tag)
}

func (m *model) receiveInput(j *Job, fault relayFault) {
	switch m.HandleProgress(m.time, j, j.InputBytes); fault {
	case faultRefusing:
		m.HandleRefusal(m.time, j, 100*time.Millisecond)
	case faultUnavailable:
		m.HandleUnavailable(m.time, j)
	case faultDenying:
		m.HandleDenial(m.time, j)
	case faultHolding:
	case faultMoving:
		m.HandleMove(m.time, j, m.endpoints[m.random.IntN(len(m.endpoints))])
		fallthrough
	default:
		m.answerJob(j.link, j.tag, 10*time.Millisecond, m.logRequest)
	}
}

func (m *model) logRequest(j *Job, _ relayFault) {
	job := j.Value.(*modelJob)
	if job.sequence > job.device.loggedCount+1 || j.link.Value.(*modelLink).isHeld[j.tag] {
		m.answerJob(j.link, j.tag, 10*time.Millisecond, m.logRequest)
		return
	}
	m.ackJob(job)
	m.answerJob(j.link, j.tag, j.Cost, func(*Job, relayFault) {
		m.HandleOutcome(m.time, j)
		m.endJob(job)
	})
	m.HandleAck(m.time, j)
}

func (m *model) ackJob(job *modelJob) {
	if d := job.device; !job.isAcked {
		require.Same(m.t, d.unacked[0], job)
		job.isAcked, d.loggedCount, d.unacked = true, job.sequence, d.unacked[1:]
	}
}

func (m *model) endJob(job *modelJob) {
	job.hasEnded = true
	m.Finish(m.time, job.current)
}

// sendToSeats runs the oldest job there, and then submits the others again.
func (m *model) sendToSeats(d *modelDevice) {
	d.isAtSeats = true
	m.schedule(m.delay, func() {
		oldest := d.unacked[0]
		m.ackJob(oldest)
		if oldest.hasEnded, d.isAtSeats = true, false; len(d.unacked) > 0 && !m.CheckRelays(m.time) {
			m.sendToSeats(d)
			return
		}
		for _, job := range d.unacked {
			m.submitJob(job)
		}
	})
}

func (m *model) submitJob(job *modelJob) {
	if d := job.device; !d.isAtSeats {
		job.current = &Job{Value: job, InputBytes: job.inputBytes, Cost: 50 * time.Millisecond}
		m.Submit(m.time, &d.Device, job.current)
		for effect := m.TakeEffect(); effect != nil; effect = m.TakeEffect() {
			m.performEffect(effect)
		}
	}
}

// runLoad starts jobs, and gives relays one of faults, during 20 s. It requires every job to end, and the Sender to hold nothing then.
func (m *model) runLoad(faults ...relayFault) {
	devices := make([]modelDevice, 1+m.random.IntN(40))
	for range 200 {
		d := &devices[m.random.IntN(len(devices))]
		d.Value = d
		m.schedule(time.Duration(m.random.IntN(40))*500*time.Millisecond, func() {
			d.startCount++
			job := &modelJob{device: d, sequence: d.startCount, inputBytes: []int{0, 1000, MaxInlineBytes, 200_000, 5_000_000}[m.random.IntN(5)]}
			d.unacked, m.jobs = append(d.unacked, job), append(m.jobs, job)
			m.submitJob(job)
		})
	}
	for range 3 * len(faults) {
		m.schedule(time.Duration(m.random.Int64N(int64(20*time.Second))), func() { m.faults[m.random.IntN(len(m.faults))] = faults[m.random.IntN(len(faults))] })
	}
	m.schedule(20*time.Second, func() { clear(m.faults) })
	m.runUntilIdle()
	for _, job := range m.jobs {
		require.True(m.t, job.hasEnded, "job %d of a device with %d logged ones", job.sequence, job.device.loggedCount)
	}
	require.Empty(m.t, m.links)
	require.Empty(m.t, m.streams)
	for index := range devices {
		require.Empty(m.t, devices[index].Device.unacked)
		require.Zero(m.t, devices[index].sentBytes)
	}
}

func runSeeds(t *testing.T, seedCount uint64, test func(*model)) {
	for seed := range seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { test(newModel(t, seed)) })
	}
}

func TestEveryJobEndsInOrderUnderRandomFaults(t *testing.T) {
	var faults []relayFault
	for fault := range faultCount {
		faults = append(faults, fault)
	}
	aheadCount := 0
	runSeeds(t, 150, func(m *model) {
		m.runLoad(faults...)
		aheadCount += m.aheadCount
	})
	require.Greater(t, aheadCount, 100, "the faults must also meet devices that use several relays")
}

func TestRefusalsAndMovesReachNoSeat(t *testing.T) {
	runSeeds(t, 100, func(m *model) {
		m.runLoad(faultNone, faultRefusing, faultMoving)
		require.Zero(m.t, m.seatCount)
	})
}

func TestHealthyRelaysAreDialedOnce(t *testing.T) {
	runSeeds(t, 50, func(m *model) {
		m.delay = min(m.delay, 20*time.Millisecond)
		m.runLoad()
		require.Zero(m.t, m.seatCount)
		require.LessOrEqual(m.t, m.connectCount, len(m.endpoints))
	})
}

func TestInlineLimitIsThatOfUploads(t *testing.T) {
	require.Equal(t, upload.MaxInlineBytes, MaxInlineBytes)
}

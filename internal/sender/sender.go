// Package sender takes the open jobs of one owner's devices to their relays, as a state machine without I/O or a clock.
// Its caller signs the requests, moves the bytes, verifies the proofs, and performs the effects.
//
//	queued ─▶ sent ─▶ written ─▶ delivered ─▶ acked ─▶ finished
//
// Invariants:
//   - A device sends its requests in order. One that follows an unacked request on another link is marked as ahead.
//   - A request is sent only once its link has taken the earlier inputs. So TCP paces a device.
//   - Refusals send no device to the seats while those list its relays.
//   - An input bypasses listed relays only if it is small, or if the uplink has proven the rate for it.
//   - A relay gets no input once the seats have ceased to list it. A list holds for MaxListAge, unless no seat answers.
//   - Silence fails a relay only once another server has answered a later question, so a slow or broken uplink fails none.
//   - An idle device has no timer but that which closes its link.
package sender

import (
	"math/rand/v2"
	"time"

	"github.com/kaldmark-port/tallyport/record"
)

// Sender is not safe for concurrent use. The argument now of its methods is a monotonic time above zero.
type Sender struct {
	random  *rand.Rand
	now     time.Duration
	effects []Effect
	timers  timerHeap

	// links holds at most one open Link to each relay, except while a new one tests a silent one.
	links []*Link
	// streams holds the jobs whose streamed inputs the sockets have yet to take. lacksStreams is true if a device waits for that.
	streams      []*Job
	lacksStreams bool

	roundTrip roundTripEstimate
	uplink    uplinkMeasurements
	directory
}

// Device holds the unacked jobs of one device. Its zero value is an idle device.
type Device struct {
	// Value is the caller's.
	Value any

	// unacked starts at the oldest job without an ack. Relays have got its first sentCount, which have sentBytes of input.
	// Only the first spreadCount may be on other links than the last.
	unacked                           []*Job
	sentCount, sentBytes, spreadCount int
	// resends holds the acked jobs whose inputs link has yet to get.
	resends []*Job
	// link is nil before the first job and after a failure. nextLink, unless it is nil, replaces it once that relay has answered.
	link, nextLink *Link
	// spareLinks may replace link for any input. They may be closed.
	spareLinks []*Link
	slowRelays []slowRelay
	nextMoveAt time.Duration
	// advancedAt is the time of the last ack.
	advancedAt time.Duration
	isQueued   bool
	// awaitsRelays is true while the device is in directory.waiting.
	awaitsRelays bool

	// window limits sentCount after a refusal, and is otherwise 0.
	window       int
	refusalCount int
	refusedSince time.Duration
	// retryTimer is set while the device waits for a retry-after.
	retryTimer timer
}

// Job is one request with its input. The caller sets the exported fields, and uses a new Job for each Submit.
type Job struct {
	// Value is the caller's.
	Value      any
	InputBytes int
	Cost       time.Duration
	// PartlyUploadedTo is the relay that may have a prefix of the input, or zero. The Sender updates it.
	PartlyUploadedTo record.Endpoint

	device *Device
	// link is nil unless a relay has the request, under tag.
	link *Link
	tag  uint32
	// wasSent stays true when the job leaves its link.
	wasSent, isAcked, isFinished bool
	// isWriting is true from SendInput until the socket has taken the input.
	isWriting   bool
	isEscalated bool
	// awaitsEarlierInputs is true from a request that is ahead until its Proceed.
	awaitsEarlierInputs bool
	confirmedBytes      int
	// sentAt is the time of the last SendRequest or SendInput. deliveredAt is 0 until link has confirmed the whole input.
	sentAt, deliveredAt time.Duration
	// writtenAt is 0 until the socket of link has taken the input, or the relay has ended the upload.
	writtenAt time.Duration
	// uploadDuration is the longest time from a SendInput to its progress.
	uploadDuration time.Duration
	// hasAwaitedRelay is set by awaitsPrefixRelay, and cleared by progress.
	hasAwaitedRelay bool
	// dueAt is when the ack is due but for the round trip, and then the outcome.
	dueAt time.Duration
	timer timer
}

// New returns a Sender that knows no relay. seed determines its random choices.
func New(seed uint64) *Sender {
	s := &Sender{random: rand.New(rand.NewPCG(seed, 0))}
	s.discoveryTimer.target = &s.directory
	return s
}

// TakeEffect returns the oldest effect that the caller has yet to perform, or nil. The caller may call any method in between.
func (s *Sender) TakeEffect() (next Effect) {
	if len(s.effects) > 0 {
		next, s.effects[0], s.effects = s.effects[0], nil, s.effects[1:]
	}
	return next
}

func (s *Sender) emit(effect Effect) { s.effects = append(s.effects, effect) }

// Submit appends j to the jobs of d. Its request must follow that of the device's previous job.
func (s *Sender) Submit(now time.Duration, d *Device, j *Job) {
	s.now, j.device, j.timer.target, d.retryTimer.target = now, d, j, d
	d.unacked = append(d.unacked, j)
	s.advanceDevice(d)
}

// Withdraw finishes the jobs of d that have no ack.
func (s *Sender) Withdraw(now time.Duration, d *Device) {
	s.now = now
	s.withdrawJobs(d)
	s.serveLinks(d)
}

func (s *Sender) withdrawJobs(d *Device) {
	s.recallJobs(d, 0)
	for _, j := range d.unacked {
		j.isFinished = j.isFinished || !j.isAcked
	}
	d.unacked, d.window, d.refusalCount = nil, 0, 0
	s.timers.cancel(&d.retryTimer)
}

// HandleAck follows the job's verified ack.
func (s *Sender) HandleAck(now time.Duration, j *Job) {
	if j.isAcked || j.isFinished {
		return
	}
	d := j.device
	s.now, j.isAcked, j.dueAt, s.stallCount, s.unavailableRelays = now, true, now+j.Cost, 0, nil
	if d.advancedAt, d.refusalCount = now, 0; d.window > 0 {
		d.window++
	}
	if j.link == nil {
		s.escalateJob(j)
	} else {
		j.link.unackedCount--
		s.recordProgress(j.link)
		s.timers.schedule(&j.timer, now+s.getProbeInterval(j))
	}
	s.removeAcked(d)
}

// HandleOutcome finishes j, whose verified outcome has come on its link.
func (s *Sender) HandleOutcome(now time.Duration, j *Job) {
	if s.now = now; j.link != nil {
		link := j.link
		s.recordProgress(link)
		s.detachJob(j)
		s.serveLink(link)
	}
	s.Finish(now, j)
}

// Finish ends the Sender's work on j, in any state.
func (s *Sender) Finish(now time.Duration, j *Job) {
	if j.isFinished {
		return
	}
	link := j.link
	s.now, j.isFinished = now, true
	s.cancelJob(j)
	s.removeAcked(j.device)
	s.serveLink(link)
}

// HandleDenial follows a final answer of the relay that only the seats can resolve, such as a conflict.
func (s *Sender) HandleDenial(now time.Duration, j *Job) {
	s.now = now
	switch d, link := j.device, j.link; {
	case link == nil:
	case j.isAcked || j != d.unacked[0]:
		s.HandleRefusal(now, j, 0) // The answer may be a consequence of an earlier job's.
	default:
		s.doubtRelays()
		s.detachJob(j)
		s.useSeats(d)
		s.serveLink(link)
		s.serveLinks(d)
	}
}

func (s *Sender) useSeats(d *Device) {
	if len(d.unacked) > 0 {
		s.withdrawJobs(d)
		s.emit(UseSeats{d})
	}
}

// escalateJob makes the caller collect an acked job at the seats too, once.
func (s *Sender) escalateJob(j *Job) {
	if !j.isEscalated {
		j.isEscalated = true
		s.emit(Escalate{j})
	}
}

// IsUploading reports whether the device is connected to a relay that lacks the input of its last request, or waits for its turn on that link.
func (d *Device) IsUploading() bool {
	return d.link != nil && d.link.isEstablished && (d.isQueued || d.isStreaming() || d.sentCount > 0 && !d.unacked[d.sentCount-1].IsDelivered())
}

// AwaitsRelays reports whether the device waits for a discovery.
func (d *Device) AwaitsRelays() bool { return d.awaitsRelays }

// IsWindowFull reports whether a request waits for the acks of earlier ones, unless IsUploading.
func (d *Device) IsWindowFull() bool { return d.sentCount > 0 && d.sentCount < len(d.unacked) }

// IsWriting reports whether the socket has yet to take the job's input.
func (j *Job) IsWriting() bool { return j.isWriting }

// IsDelivered reports whether the job's present relay has confirmed the whole input.
func (j *Job) IsDelivered() bool { return j.link != nil && j.deliveredAt != 0 }

package simulator

import (
	"crypto/ed25519"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/internal/sender"
	"github.com/kaldmark-port/tallyport/record"
)

// This file models package client around the product's sender.Sender. fallback.go has what goes through the seats.

// clientHost is a gateway with a durable outbox for each of its devices.
type clientHost struct {
	host
	devices []*device
	// usesSeats is client.Options.DirectUpload. isGone is true once the host has left for good.
	usesSeats, isGone bool
	// process is the last one, which may have ended.
	process *client
}

// device is one outbox. A resubmission has its own, with the ID and key of the original.
type device struct {
	id     record.DeviceID
	key    ed25519.PrivateKey
	client *clientHost
	// jobs is in the order of submission.
	jobs []*job
	deviceState
}

// deviceState and jobState are lost with the process.
type deviceState struct {
	relayState *sender.Device
	// seat gets the requests that go through the seats, until seatDueAt.
	seat      record.Owner
	seatDueAt time.Duration
}

type job struct {
	device  *device
	request record.Request
	digest  record.Digest
	// isConflicting marks a request under an ID that the log has given to another.
	isConflicting bool
	ack           *record.Ack
	hasEnded      bool
	history       jobHistory
	jobState
}

type jobState struct {
	// relayed is nil unless the Sender has the job.
	relayed *sender.Job
	hasGap  bool
	collection
}

type client struct {
	*clientHost
	program
	uploader uploader
	sender   *sender.Sender
	timerAt  time.Duration
	fallback
}

func (h *clientHost) start() {
	c := &client{clientHost: h, sender: sender.New(h.simulation.random.Uint64())}
	h.process, c.uploader = c, uploader{program: &c.program, peers: map[record.PublicKey]*socket{}}
	c.startProgram(&h.host, c.performEffects)
	for _, d := range h.devices {
		d.deviceState = deviceState{}
		for _, j := range d.jobs {
			if j.jobState = (jobState{}); j.ack != nil && !j.hasEnded {
				c.startCollection(j, 0)
			}
		}
		c.schedule(0, func() { c.submitJobs(d) })
	}
}

func (j *job) awaitsAck() bool { return j.ack == nil && !j.hasEnded }

func (j *job) signRequest(entrySeat record.Owner) record.Signature {
	return j.device.client.simulation.consortium.Manifest.ID().Sign(j.device.key, &record.Submission{RequestDigest: j.digest, EntrySeat: entrySeat})
}

// submitJobs keeps the unacked jobs of d either at the Sender or at the seats.
func (c *client) submitJobs(d *device) {
	isRelaying, isAtSeats := false, false
	for _, j := range d.jobs {
		switch {
		case !j.awaitsAck():
		case j.relayed != nil || j.isAtSeats:
			isRelaying, isAtSeats = isRelaying || j.relayed != nil, isAtSeats || j.isAtSeats
		case !isRelaying && (c.usesSeats || !c.sender.CheckRelays(c.getUptime()) && !c.sender.RequiresRelay(c.getUptime(), int(j.request.InputBytes))):
			if isAtSeats = true; c.countJobsAtSeats() >= maxJobsAtSeats {
				return
			}
			c.moveToSeats(j)
		case isAtSeats:
			return
		default:
			if d.relayState == nil {
				d.relayState = &sender.Device{Value: d}
			}
			isRelaying, j.relayed = true, &sender.Job{Value: j, InputBytes: int(j.request.InputBytes), Cost: c.simulation.computeCost(&j.request)}
			c.sender.Submit(c.getUptime(), d.relayState, j.relayed)
		}
	}
}

// findJob returns nil unless the job of relayed, which may be nil, still has that sender.Job.
func findJob(relayed *sender.Job) *job {
	if relayed != nil && relayed.Value.(*job).relayed == relayed {
		return relayed.Value.(*job)
	}
	return nil
}

func (c *client) performEffects() {
	s := c.simulation
	for effect := c.sender.TakeEffect(); effect != nil; effect = c.sender.TakeEffect() {
		switch effect := effect.(type) {
		case sender.Discover:
			c.discoverRelays()
		case sender.MeasureUplink:
			c.sender.HandleMeasurement(c.getUptime(), true) // The measurement itself is not simulated.
		case sender.Connect:
			c.connectLink(effect.Link)
		case sender.Disconnect:
			if effect.Link.Value.(*socket).close(); effect.HasFailed {
				s.counters["RelayFailovers"]++
			}
		case sender.Ping:
			effect.Link.Value.(*socket).send(&relayprotocol.DeviceMessage{Kind: relayprotocol.DevicePing})
		case sender.Cancel:
			effect.Link.Value.(*socket).send(&relayprotocol.DeviceMessage{Kind: relayprotocol.DeviceCancel, Tag: effect.Tag})
		case sender.Proceed:
			c.simulation.counters["RequestsSentAhead"]++
			effect.Link.Value.(*socket).send(&relayprotocol.DeviceMessage{Kind: relayprotocol.DeviceProceed, Tag: effect.Tag})
		case sender.SendRequest:
			if j := findJob(effect.Job); j != nil {
				c.sendRequest(j, effect)
			}
		case sender.SendInput:
			if j := findJob(effect.Job); j != nil {
				c.sendInput(j, effect.Link, effect.Tag)
			}
		case sender.UseSeats:
			c.leaveRelays(effect.Device.Value.(*device))
		case sender.Escalate:
			if j := findJob(effect.Job); j != nil {
				s.counters["Escalations"]++
				c.startCollection(j, 0)
			}
		}
	}
	c.armTimer(&c.timerAt, c.sender.GetNextDeadline(), c.sender.HandleDeadlines)
}

func (c *client) connectLink(link *sender.Link) {
	remote := &c.simulation.workload.workersByKey[link.Relay.TLSKey].host
	link.Value = c.dial(remote, channelGreeting{}, func(message any) {
		c.sender.HandleHeard(c.getUptime(), link)
		switch message := message.(type) {
		case transferStatus:
			message.apply()
		case *relayprotocol.Notice:
			c.handleNotice(link, message)
		case *deviceprotocol.AnswerBatch:
			c.handleRelayAnswers(link, *message)
		}
	}, func() { c.sender.HandleClose(c.getUptime(), link, false) })
}

func (c *client) sendRequest(j *job, effect sender.SendRequest) {
	message := relayprotocol.DeviceMessage{Kind: relayprotocol.DeviceSubmit, Tag: effect.Tag, Request: record.SignedRequest{Request: j.request, Signature: j.signRequest(c.owner)}}
	if message.IsAhead = effect.IsAhead; effect.IsAcked {
		message.Kind = relayprotocol.DeviceResubmit
		c.simulation.counters["Takeovers"]++
	}
	effect.Link.Value.(*socket).send(&message)
}

func (j *job) newTransfer(handleStatus func(transferStatus)) *transfer {
	inputBytes := int(j.request.InputBytes)
	x := &transfer{requestDigest: j.digest, inputBytes: inputBytes, source: &buffer{byteCount: inputBytes}, handleStatus: handleStatus}
	x.isFinished = j.device.client.simulation.drawLie(j.device.id.Owner, lieWithheldInputs)
	return x
}

// sendInput counts an input as written once its last chunk has left the uplink.
func (c *client) sendInput(j *job, link *sender.Link, tag uint32) {
	var x *transfer
	reportWritten := func() {
		if x.isFinished || x.sentBytes == x.inputBytes {
			c.schedule(c.idleTime-c.simulation.now, func() { c.sender.HandleWritten(c.getUptime(), link, tag) })
		}
	}
	x = j.newTransfer(func(status transferStatus) {
		switch reportWritten(); {
		case findJob(link.FindJob(tag)) == nil:
			x.isFinished = true
		case status.isDelivered:
			c.sender.HandleProgress(c.getUptime(), j.relayed, x.inputBytes)
		case !status.isFinal:
			c.sender.HandleProgress(c.getUptime(), j.relayed, status.receivedBytes)
		}
	})
	x.socket = link.Value.(*socket)
	x.sendChunks()
	reportWritten()
}

func (c *client) handleNotice(link *sender.Link, notice *relayprotocol.Notice) {
	if notice.Kind != relayprotocol.NoticeUnavailable {
		c.sender.SetRelays(link, notice.Siblings)
		if c.sender.HandlePong(c.getUptime(), link); notice.IsBacklogMoving {
			c.sender.HandleBacklog(c.getUptime(), link)
		}
	} else if relayed := link.FindJob(notice.Tag); relayed != nil {
		c.sender.HandleUnavailable(c.getUptime(), relayed)
	}
}

func (c *client) handleRelayAnswers(link *sender.Link, answers []deviceprotocol.Answer) {
	answers, areValid := c.simulation.restoreAnswers(answers, func(tag uint32) (*record.Request, record.Digest) {
		if j := findJob(link.FindJob(tag)); j != nil {
			return &j.request, j.digest
		}
		return nil, record.Digest{}
	}, true)
	isFalse := func(answer deviceprotocol.Answer) bool {
		return findJob(link.FindJob(answer.Tag)).isFalseConflict(&answer)
	}
	if !areValid || slices.ContainsFunc(answers, isFalse) {
		c.simulation.checker.observeInvalidProof(c.owner, c.owner)
		c.sender.HandleClose(c.getUptime(), link, true)
		link.Value.(*socket).close()
	}
	for index := range answers {
		if j := findJob(link.FindJob(answers[index].Tag)); j != nil {
			c.applyRelayAnswer(j, &answers[index])
		}
	}
}

func (j *job) isFalseConflict(answer *deviceprotocol.Answer) bool {
	return answer.Kind == deviceprotocol.AnswerConflict && (answer.Ack.Record.Request.JobID != j.request.JobID || answer.Ack.Record.Request == j.request)
}

func (c *client) applyRelayAnswer(j *job, answer *deviceprotocol.Answer) {
	switch s, now := c.simulation, c.getUptime(); {
	case answer.Kind == deviceprotocol.AnswerAck:
		c.sender.ReviewAck(now, j.relayed, answer.Ack.Record)
		c.sender.HandleAck(now, j.relayed)
		c.acceptAck(j, answer.Ack)
	case answer.Kind == deviceprotocol.AnswerExtension && j.ack != nil:
		j.addReplicas(answer.Extension.Record.Replicas)
	case answer.Kind == deviceprotocol.AnswerOutcome && j.ack != nil:
		c.sender.HandleOutcome(now, j.relayed)
		c.endJob(j, answer.Certificate)
	case answer.Kind == deviceprotocol.AnswerRelay:
		s.counters["DeviceMoves"]++
		c.sender.HandleMove(now, j.relayed, *answer.Relay)
	case answer.Kind == deviceprotocol.AnswerRefused:
		s.checker.observeRefusal(j, answer)
		c.sender.HandleRefusal(now, j.relayed, time.Duration(answer.RetryAfterMs)*time.Millisecond)
	case answer.Kind == deviceprotocol.AnswerGap && !j.hasGap:
		j.hasGap = true
		c.sender.HandleRefusal(now, j.relayed, 0)
	default:
		c.sender.HandleDenial(now, j.relayed)
	}
}

// leaveRelays follows sender.UseSeats.
func (c *client) leaveRelays(d *device) {
	c.sender.Withdraw(c.getUptime(), d.relayState)
	for _, j := range d.jobs {
		if j.awaitsAck() {
			j.relayed = nil
		}
	}
	if index := slices.IndexFunc(d.jobs, (*job).awaitsAck); index >= 0 {
		c.moveToSeats(d.jobs[index])
		c.submitJobs(d)
	}
}

func (c *client) acceptAck(j *job, ack *record.Ack) {
	if c.simulation.checker.observeAck(j, ack); j.ack == nil {
		j.ack = ack
		j.addReplicas(ack.Record.Replicas)
		c.submitJobs(j.device)
	}
}

// endJob takes nil for a conflict.
func (c *client) endJob(j *job, certificate *record.Certificate) {
	c.simulation.checker.observeEnd(j, certificate)
	if j.hasEnded = true; j.relayed != nil {
		c.sender.Finish(c.getUptime(), j.relayed)
		j.relayed = nil
	}
	c.endCollection(j)
	for _, d := range c.devices {
		c.submitJobs(d)
	}
}

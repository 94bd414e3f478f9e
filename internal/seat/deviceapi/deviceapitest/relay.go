package deviceapitest

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/internal/seat/intake"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/internal/upload"
	"github.com/kaldmark-port/tallyport/record"
)

// RelayFaults is how a relay departs from the protocol. The zero value is an honest relay.
type RelayFaults struct {
	// RetryAfterMs, unless it is 0, refuses every request.
	RetryAfterMs uint32
	// IsUnavailable sends every device elsewhere. HoldsRequests logs nothing. DropsInputs logs requests, and gives no replica their inputs.
	IsUnavailable, HoldsRequests, DropsInputs bool
	// IsRevoked submits each request as its device would, so that no ack names the relay.
	IsRevoked bool
	// StatedEpoch is the newest epoch that the relay claims to know.
	StatedEpoch uint32
	// MoveTo, if set, is the advice that follows each request.
	MoveTo *record.Endpoint
	// RewriteAnswer edits a copy of each proof.
	RewriteAnswer func(*deviceprotocol.Answer)
}

// Relay speaks the real protocol with the devices of its owner. It logs a request through that owner's seat once it has the input.
type Relay struct {
	Endpoint      record.Endpoint
	ReceivedBytes atomic.Uint64
	// RequestCount counts the requests, ChannelCount the connections so far, and OpenChannelCount the open ones.
	RequestCount, ChannelCount, OpenChannelCount atomic.Int64
	consortium                                   *Consortium

	mutex sync.Mutex
	// The rest is guarded by mutex. jobs holds the open ones, by age.
	faults   RelayFaults
	jobs     []*relayedJob
	channels []relayChannel
}

type relayedJob struct {
	record.SignedRequest
	digest                   record.Digest
	channel                  *upload.Channel
	tag                      uint32
	buffer                   *upload.Buffer
	hasInput, isSent, hasAck bool
	// A job that isAhead waits for a DeviceProceed, and then for its predecessor.
	isAhead, mayProceed bool
}

// StartRelays gives owner count further relays, which the seats list.
func (c *Consortium) StartRelays(owner record.Owner, count int) (started []*Relay) {
	for range count {
		index := len(c.listRelays()) + 1
		key := testconsortium.DeriveKey(fmt.Sprint("relay ", index))
		r := &Relay{consortium: c, Endpoint: record.Endpoint{Worker: record.WorkerID{Owner: owner, Index: uint16(index)}, Address: fmt.Sprint("127.0.0.1:", 7200+index), TLSKey: record.GetPublicKey(key)}}
		c.serveNode(upload.NodeOptions{Key: key, Handler: r, ReceivedBytes: &r.ReceivedBytes, AcceptChannel: r.acceptChannel}, r.Endpoint.Address)
		c.relays.Store(new(append(slices.Clip(c.listRelays()), r)))
		started = append(started, r)
	}
	return started
}

func (c *Consortium) listRelays() []*Relay {
	if relays := c.relays.Load(); relays != nil {
		return *relays
	}
	return nil
}

func (c *Consortium) listRelayEndpoints(owner record.Owner) (endpoints []record.Endpoint) {
	for _, r := range c.listRelays() {
		if r.Endpoint.Worker.Owner == owner {
			endpoints = append(endpoints, r.Endpoint)
		}
	}
	return endpoints
}

// SetFaults replaces the relay's faults.
func (r *Relay) SetFaults(faults RelayFaults) {
	r.applyChange(func() {
		r.faults = faults
		for _, c := range r.channels {
			c.sendNotice(relayprotocol.Notice{Kind: relayprotocol.NoticeEpoch})
		}
	})
}

// applyChange runs change under the lock, and then takes every step that is due.
func (r *Relay) applyChange(change func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	change()
	blocked := map[record.DeviceID]bool{}
	r.jobs = slices.DeleteFunc(r.jobs, func(j *relayedJob) bool {
		device := j.Request.JobID.Device
		blocked[device] = blocked[device] || !j.isSent && (!j.hasInput || !j.mayProceed || r.faults.HoldsRequests)
		if !j.isSent && !blocked[device] && !r.logRequest(j) {
			return true
		}
		blocked[device] = blocked[device] || !j.isSent
		return r.sendProofs(j)
	})
}

// logRequest reports false after a final answer.
func (r *Relay) logRequest(j *relayedJob) bool {
	if !r.faults.IsRevoked {
		r.consortium.Log.relaysByDigest.Store(j.digest, &r.Endpoint)
	}
	verdict, kind := r.consortium.Seats[r.Endpoint.Worker.Owner].Submit([]intake.Request{{SignedRequest: j.SignedRequest}})[0], deviceprotocol.AnswerUnknown
	stored, _ := r.consortium.Log.FindJob(j.Request.JobID)
	switch {
	case verdict.Code == intake.Pending, verdict.Code == intake.Logged && (stored != nil || verdict.Height > r.consortium.Log.GetLastHeight()):
		j.isSent = true
		r.forwardInput(j)
		return true
	case verdict.Code == intake.Refused:
		kind = deviceprotocol.AnswerRefused
	case verdict.Code == intake.Gap && j.isAhead:
		return true
	case verdict.Code == intake.Gap:
		kind = deviceprotocol.AnswerGap
	}
	r.sendAnswer(j, deviceprotocol.Answer{Kind: kind, RetryAfterMs: uint32(verdict.RetryAfter.Milliseconds()), Reason: verdict.Reason})
	return false
}

func (r *Relay) forwardInput(j *relayedJob) {
	if !r.faults.DropsInputs {
		_ = r.consortium.Log.storeInput(r.Endpoint.Worker.Owner, &upload.Offer{RequestDigest: j.digest, InputDigest: j.Request.InputDigest}) // The ID may hold another request.
	}
}

// sendProofs reports whether the job has ended.
func (r *Relay) sendProofs(j *relayedJob) bool {
	stored, _ := r.consortium.Log.FindJob(j.Request.JobID)
	if stored == nil || !j.isSent {
		return false
	} else if stored.Ack.Record.Request != j.Request {
		r.sendAnswer(j, deviceprotocol.Answer{Kind: deviceprotocol.AnswerConflict, Ack: stored.Ack})
		return true
	}
	if !j.hasAck {
		j.hasAck = true
		r.sendAnswer(j, deviceprotocol.Answer{Kind: deviceprotocol.AnswerAck, Ack: stored.Ack})
	}
	if stored.Certificate != nil {
		r.sendAnswer(j, deviceprotocol.Answer{Kind: deviceprotocol.AnswerOutcome, Certificate: stored.Certificate})
	}
	return stored.Certificate != nil
}

func (r *Relay) sendAnswer(j *relayedJob, answer deviceprotocol.Answer) {
	if answer.Tag = j.tag; r.faults.RewriteAnswer != nil && answer.GetCheckpoint() != nil {
		r.faults.RewriteAnswer(&answer)
	}
	j.channel.Send(codec.Append(nil, &deviceprotocol.AnswerBatch{answer}))
}

func (r *Relay) findJob(digest record.Digest) *relayedJob {
	if index := slices.IndexFunc(r.jobs, func(j *relayedJob) bool { return j.digest == digest }); index >= 0 {
		return r.jobs[index]
	}
	return nil
}

// relayChannel implements upload.ChannelHandler.
type relayChannel struct {
	relay   *Relay
	channel *upload.Channel
}

func (r *Relay) acceptChannel(channel *upload.Channel) upload.ChannelHandler {
	r.ChannelCount.Add(1)
	r.OpenChannelCount.Add(1)
	channel.Authenticate(r.Endpoint.Worker.Owner)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	c := relayChannel{r, channel}
	r.channels = append(r.channels, c)
	c.sendNotice(relayprotocol.Notice{Kind: relayprotocol.NoticeGreeting, Siblings: r.consortium.listRelayEndpoints(r.Endpoint.Worker.Owner)})
	return c
}

func (c relayChannel) sendNotice(notice relayprotocol.Notice) {
	notice.Epoch = c.relay.faults.StatedEpoch
	c.channel.SendNotice(codec.Append(nil, &notice))
}

func (c relayChannel) HandleClose(error) { c.relay.OpenChannelCount.Add(-1) }

func (c relayChannel) HandleMessage(body []byte) error {
	var message relayprotocol.DeviceMessage
	if err := codec.Decode(body, &message); err != nil {
		return err
	}
	r := c.relay
	r.applyChange(func() {
		switch message.Kind {
		case relayprotocol.DevicePing:
			c.sendNotice(relayprotocol.Notice{Kind: relayprotocol.NoticePong})
		case relayprotocol.DeviceCancel:
			r.jobs = slices.DeleteFunc(r.jobs, func(j *relayedJob) bool { return j.channel == c.channel && j.tag == message.Tag })
		case relayprotocol.DeviceProceed:
			for _, j := range r.jobs {
				j.mayProceed = j.mayProceed || j.channel == c.channel && j.tag == message.Tag
			}
		default:
			c.startJob(&message)
		}
	})
	return nil
}

func (c relayChannel) startJob(message *relayprotocol.DeviceMessage) {
	r := c.relay
	r.RequestCount.Add(1)
	j := &relayedJob{SignedRequest: message.Request, digest: r.consortium.Manifest.ID().Hash(&message.Request.Request), channel: c.channel, tag: message.Tag}
	if j.isAhead, j.mayProceed = message.IsAhead, !message.IsAhead; r.faults.MoveTo != nil {
		r.sendAnswer(j, deviceprotocol.Answer{Kind: deviceprotocol.AnswerRelay, Relay: r.faults.MoveTo})
	}
	switch known := r.findJob(j.digest); {
	case r.faults.IsUnavailable:
		c.sendNotice(relayprotocol.Notice{Kind: relayprotocol.NoticeUnavailable, Tag: j.tag})
	case r.faults.RetryAfterMs != 0:
		r.sendAnswer(j, deviceprotocol.Answer{Kind: deviceprotocol.AnswerRefused, RetryAfterMs: r.faults.RetryAfterMs, Reason: "the workers are busy"})
	case known != nil:
		known.channel, known.tag, known.hasAck, known.isAhead, known.mayProceed = j.channel, j.tag, false, j.isAhead, j.mayProceed
	default:
		j.isSent, r.jobs = message.Kind == relayprotocol.DeviceResubmit, append(r.jobs, j)
	}
}

// HandleOffer implements upload.Handler.
func (r *Relay) HandleOffer(offer *upload.Offer) {
	if offer.Inline != nil {
		r.HandleInput(offer, nil)
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch j := r.findJob(offer.RequestDigest); {
	case j == nil:
		offer.Finish(upload.ErrUnknownJob)
	case j.hasInput:
		offer.Finish(nil)
	default:
		buffer := upload.NewBuffer(offer.InputBytes)
		if j.buffer != nil && offer.Mode == upload.StartAtOffset {
			buffer.Append(j.buffer.GetBytes()[:min(len(j.buffer.GetBytes()), offer.InputBytes-1)])
		}
		j.buffer = buffer
		offer.Accept(buffer)
	}
}

// HandleInput implements upload.Handler.
func (r *Relay) HandleInput(offer *upload.Offer, err error) {
	r.applyChange(func() {
		switch j := r.findJob(offer.RequestDigest); {
		case j == nil || err != nil:
			offer.Finish(upload.ErrUnknownJob)
		case offer.InputDigest != j.Request.InputDigest:
			offer.Finish(upload.ErrMismatch)
		default:
			if offer.Finish(nil); j.isSent {
				r.forwardInput(j)
			}
			j.hasInput = true
		}
	})
}

// HandlePull implements upload.Handler.
func (*Relay) HandlePull(record.Digest, record.PublicKey) error { return upload.ErrNoInput }

// HandleReceipt implements upload.Handler.

func (c *Consortium) serveNode(options upload.NodeOptions, address string) {
	options.Network = c.Network
	node, server := upload.NewNode(options), transport.NewServer(options.Key)
	node.Register(server)
	c.serve(server, address)
	c.t.Cleanup(node.Close)
}

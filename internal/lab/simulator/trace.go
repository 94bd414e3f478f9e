package simulator

import (
	"fmt"
	"io"
	"strings"

	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/internal/worker/seatlink"
	"github.com/kaldmark-port/tallyport/record"
)

// traceWriter gets a line for each fault, logged record and frame on a job's path, unless it is nil. A test sets it before its one run.
var traceWriter io.Writer

func (s *simulation) trace(format string, arguments ...any) {
	if traceWriter != nil {
		_, _ = fmt.Fprintf(traceWriter, "%9.4f %s\n", s.now.Seconds(), fmt.Sprintf(format, arguments...)) // A trace is best-effort.
	}
}

func (k *socket) traceMessage(message any) {
	if traceWriter != nil {
		if text := k.machine.simulation.describeMessage(message); text != "" {
			k.machine.simulation.trace("%s -> %s: %s", k.peer.machine.label, k.machine.label, text)
		}
	}
}

// describeMessage names a job by the first four bytes of its request digest. It returns "" for the periodic messages.
func (s *simulation) describeMessage(message any) string {
	var text strings.Builder
	add := func(format string, arguments ...any) { fmt.Fprintf(&text, format+" ", arguments...) }
	addRequest := func(kind string, tag uint32, request *record.Request) {
		digest := s.consortium.Manifest.ID().Hash(request)
		add("%s(tag %d, %x, %s/%d)", kind, tag, digest[:4], request.JobID.Device.Name, request.JobID.Sequence)
	}
	switch message := message.(type) {
	case *seatlink.Heartbeat, *relayprotocol.View, *relayprotocol.Observations, *relayprotocol.Approvals:
	case *relayprotocol.DirectoryUpdate:
		if len(message.Workers) > 0 {
			add("directory(%d ms, %d workers)", message.TimeMs, len(message.Workers))
		}
	case chunk:
		add("chunk(%x, %d of %d)", message.requestDigest[:4], message.endOffset, message.inputBytes)
	case transferStatus:
		if message.isFinal {
			add("transferred(%x, %v)", message.requestDigest[:4], message.isDelivered)
		}
	case receipt:
		add("receipt(%x, %v)", message.requestDigest[:4], message.isVerified)
	case pull:
		add("pull(%x)", message.requestDigest[:4])
	case *relayprotocol.PeerMessage:
		kind := [...]string{"", "offer", "release", "proof", "reply", "vote", "receipt", "proofRequest", "heartbeat"}[message.Kind]
		add("%s(%x) %v mayQueue %v verdict %d waitMs %d", kind, message.RequestDigest[:4], message.Replicas, message.MayQueue, message.Verdict, message.WaitMs)
	case *relayprotocol.DeviceMessage:
		if kind := [...]string{"", "submit", "resubmit", "cancel", "ping", "proceed"}[message.Kind]; message.Kind <= relayprotocol.DeviceResubmit {
			addRequest(kind, message.Tag, &message.Request.Request)
		} else {
			add("%s(tag %d)", kind, message.Tag)
		}
	case *relayprotocol.Delivery:
		for index, submission := range message.GetSubmissions() {
			addRequest("submit", message.Tags[index], &submission.Request)
		}
		for _, watch := range message.Watches {
			addRequest("watch", watch.Tag, watch.Request)
		}
		for _, vote := range message.Votes {
			add("vote(%x, %v)", vote.RequestDigest[:4], vote.Worker)
		}
		if message.Batch != nil {
			add("%d hedges, expiry %d", len(message.Batch.Hedges), message.Batch.ExpiryMs)
		}
	case *deviceprotocol.AnswerBatch:
		for _, answer := range *message {
			add("answer(tag %d, kind %d, %q)", answer.Tag, answer.Kind, answer.Reason)
		}
	case *seatlink.Update:
		for _, listed := range message.Tasks {
			add("task(%x, runs %v)", listed.RequestDigest[:4], listed.Runs)
		}
		for _, ended := range message.Ended {
			add("end(%x)", ended[:4])
		}
	case *seatlink.Report:
		add("report(%x, kind %d)", message.RequestDigest[:4], message.Kind)
	case *relayprotocol.Clock:
		add("clock(%d)", message.TimeMs)
	default:
		add("%T", message)
	}
	return text.String()
}

func listWorkers(endpoints []record.Endpoint) (ids []record.WorkerID) {
	for _, endpoint := range endpoints {
		ids = append(ids, endpoint.Worker)
	}
	return ids
}

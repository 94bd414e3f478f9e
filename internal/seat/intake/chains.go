package intake

import (
	"time"

	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/internal/scheduler/admission"
	"github.com/kaldmark-port/tallyport/record"
)

// waitingRequest is a request whose sender has no final answer yet.
type waitingRequest struct {
	jobID                  record.JobID
	digest, previousDigest record.Digest
	work                   admission.Work
	receivedAt             time.Time
	// loggedHeight is a height at or below which the sequence is used, or 0.
	loggedHeight uint64
	// skipped is true once the scheduler has skipped this request or one before it in its chain. The
	// scheduler's verdict then answers the sender.
	skipped bool
	// code is that of the latest verdict on an admitted request, and 0 for a resent one.
	code Code
}

// chain holds one device's admitted requests that the log has not ordered. Their sequences are
// consecutive, and each names the digest of the one before.
type chain struct {
	requests []*waitingRequest
	work     admission.Work
}

// getTip returns the sequence and digest that the device's next request must continue.
func (c chain) getTip(head scheduler.Device) (uint64, record.Digest) {
	if len(c.requests) == 0 {
		return head.Sequence, head.Digest
	}
	tip := c.requests[len(c.requests)-1]
	return tip.jobID.Sequence, tip.digest
}

// findIndex returns the index of the request with sequence, which may be out of range.
func (c chain) findIndex(sequence uint64) int {
	if len(c.requests) == 0 {
		return -1
	}
	return int(int64(sequence) - int64(c.requests[0].jobID.Sequence))
}

// chainSet holds the nonempty chains, with their totals by device owner.
type chainSet struct {
	devices     map[record.DeviceID]chain
	ownerWork   [record.OwnerCount]admission.Work
	ownerCounts ownerCounts
	// loggedTimes holds receivedAt of the requests that markLogged removed since the last ApplyResult,
	// and loggedCounts counts them.
	loggedTimes  []time.Time
	loggedCounts ownerCounts
}

func newChainSet() chainSet {
	return chainSet{devices: map[record.DeviceID]chain{}, loggedTimes: []time.Time{}}
}

func (s *chainSet) extendChain(request *waitingRequest) {
	device := request.jobID.Device
	current := s.devices[device]
	s.devices[device] = chain{append(current.requests, request), current.work.Add(request.work)}
	s.ownerWork[device.Owner] = s.ownerWork[device.Owner].Add(request.work)
	s.ownerCounts[device.Owner]++
}

// retainRange removes the requests of a device's chain outside the index range [start, end).
func (s *chainSet) retainRange(device record.DeviceID, current chain, start, end int) chain {
	for _, removed := range [][]*waitingRequest{current.requests[:start], current.requests[end:]} {
		for _, request := range removed {
			current.work = current.work.Subtract(request.work)
			s.ownerWork[device.Owner] = s.ownerWork[device.Owner].Subtract(request.work)
			s.ownerCounts[device.Owner]--
		}
	}
	if current.requests = current.requests[start:end]; len(current.requests) == 0 {
		delete(s.devices, device)
	} else {
		s.devices[device] = current
	}
	return current
}

// markLogged removes the requests up to jobID, whose sequences are used at or below height.
func (s *chainSet) markLogged(jobID record.JobID, height uint64) {
	current := s.devices[jobID.Device]
	count := min(current.findIndex(jobID.Sequence)+1, len(current.requests))
	if count <= 0 {
		return
	}
	for _, request := range current.requests[:count] {
		request.loggedHeight = height
		s.loggedTimes = append(s.loggedTimes, request.receivedAt)
	}
	s.loggedCounts[jobID.Device.Owner] += count
	s.retainRange(jobID.Device, current, count, len(current.requests))
}

// getValidChain returns a device's chain, less what its head has made obsolete.
func (s *chainSet) getValidChain(device record.DeviceID, head scheduler.Device, height uint64) chain {
	s.markLogged(record.JobID{Device: device, Sequence: head.Sequence}, height)
	current := s.devices[device]
	if len(current.requests) > 0 && current.requests[0].previousDigest != head.Digest {
		return s.retainRange(device, current, 0, 0)
	}
	return current
}

// truncateChain removes the request with jobID and digest, and those that continue it, and returns them.
func (s *chainSet) truncateChain(jobID record.JobID, digest record.Digest) []*waitingRequest {
	current := s.devices[jobID.Device]
	index := current.findIndex(jobID.Sequence)
	if index < 0 || index >= len(current.requests) || current.requests[index].digest != digest {
		return nil
	}
	s.retainRange(jobID.Device, current, 0, index)
	return current.requests[index:]
}

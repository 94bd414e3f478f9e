package simulator

import (
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/record"
)

// This file holds the runs in which the fleet changes, and keys are revoked, while the workers of one owner lack their seat.

const (
	// maxRevocationDelay is what docs/relays.md allows, plus the time until the rivals have sent their copies.
	maxRevocationDelay = 4500 * time.Millisecond
	// maxPartitionDelay covers the trials of three relays.
	maxPartitionDelay  = 20 * time.Second
	revocationInterval = 20 * time.Millisecond
)

// lieFalseDirectories is not among allLies, since only in these runs do workers follow their rivals for long.
const lieFalseDirectories lie = "FalseDirectories"

// revocation is a key that the log has revoked at revokedAt.
type revocation struct {
	principal record.Principal
	key       record.PublicKey
	revokedAt time.Duration
}

// RunFleetChanges simulates one seed in which every honest owner must be served promptly, and no revoked key at all.
func RunFleetChanges(seed uint64) Result { return runSeed(seed, (*simulation).runFleetChanges) }

func (s *simulation) runFleetChanges() {
	shape := s.drawServiceWorkload()
	injector := s.startPathRun(s.random.IntN(record.MaxFaultyOwners), shape)
	injector.changeBehaviors()
	s.lieProbabilities[lieFalseDirectories] = drawElement(s, 0, 0.5, 1)
	w := s.workload
	owner := w.clients[len(w.clients)-1].owner
	seat, stolen := s.nodes[owner], record.Principal{Owner: owner, Role: record.RoleDevice, Name: "stolen"}
	w.enroll(stolen, record.GetPublicKey(w.clients[0].devices[0].key))
	s.checker.checkRevokedKeys()

	// The seat's last view lacks most workers. They return, or others replace them.
	stoppedProbability := drawElement(s, 0.3, 0.9, 1)
	stopped := slices.DeleteFunc(slices.Clone(w.workers), func(h *workerHost) bool { return h.owner == owner || !s.drawChance(stoppedProbability) })
	for _, h := range stopped {
		h.running.stopProgram(false)
	}
	s.runFor(time.Second)
	isCrashed := s.drawChance(0.5)
	if isCrashed {
		seat.crashProcess()
	} else {
		s.counters["PausedSeats"]++
		seat.running.pauseTime = s.now + 2*(maxRevocationDelay+loadDuration)
	}
	for _, h := range stopped {
		if s.drawChance(0.5) {
			s.counters["ReplacedWorkers"]++
			h = w.addWorker(h.owner)
		}
		h.start()
	}
	s.runFor(time.Second)
	victim := drawElement(s, slices.DeleteFunc(slices.Clone(w.workers), func(h *workerHost) bool { return h.running == nil || !s.isHonest(h.owner) })...)
	s.revokeKey(record.Principal{Owner: victim.owner, Role: record.RoleWorker, Name: victim.name})
	s.revokeKey(stolen)
	s.runFor(maxRevocationDelay)
	s.requireService(maxServiceDelay)

	// The seat returns with a state from before the revocations.
	if isCrashed {
		seat.start()
	}
	s.runFor(max(seat.running.pauseTime-s.now, 0) + maxRevocationDelay)
	if s.drawChance(0.5) {
		s.counters["WorkerPartitions"]++
		isWorker := func(h *host) bool {
			return slices.ContainsFunc(w.workers, func(worker *workerHost) bool { return &worker.host == h })
		}
		s.cuts = append(s.cuts, cut{s.now + loadDuration + outcomeDeadline, func(sender, receiver *host) bool {
			return (sender.owner == owner) != (receiver.owner == owner) && isWorker(sender) && isWorker(receiver)
		}})
		s.requireService(maxPartitionDelay)
	}
	injector.endFaults()
	s.requireConvergence(convergenceTimeout)
}

// requireService submits a light load, and waits for it. Only beyond maxServiceDelay may a job use the seats.
func (s *simulation) requireService(maxDelay time.Duration) {
	firstIndex, loadEndTime := len(s.workload.jobs), s.now+loadDuration
	s.checker.isServiceRun = maxDelay == maxServiceDelay
	s.scheduleLoad(100*time.Millisecond, 1, 1, 1, 2)
	for s.runFor(loadDuration); s.workload.countOpenJobs() > 0 && s.now < loadEndTime+maxDelay; {
		s.runFor(waitingInterval)
	}
	s.checker.checkService(s.workload.jobs[firstIndex:], maxDelay)
	s.checker.isServiceRun = false
}

// revokeKey returns once an honest seat has applied the revocation, which it takes as from a backup of the owner's key.
func (s *simulation) revokeKey(principal record.Principal) {
	enrollments := &s.workload.enrollments[principal.Owner]
	index := slices.IndexFunc(*enrollments, func(enrollment record.Enrollment) bool { return enrollment.Principal == principal })
	key := (*enrollments)[index].Key
	*enrollments = slices.Delete(*enrollments, index, index+1)
	for deadline := s.now + convergenceTimeout; s.now < deadline; s.runFor(waitingInterval) {
		member := drawElement(s, s.listHonestNodes()...)
		if member.process == nil || member.running.pauseTime > s.now {
			continue
		}
		t := member.process.application.(*seat)
		state := t.executor.GetScheduler()
		if current, isKnown := state.FindPrincipalKey(principal); isKnown && current != key {
			s.counters["Revocations"]++
			s.checker.revocations = append(s.checker.revocations, revocation{principal, key, s.now})
			return
		}
		signed := payload.SignedRevocation{Revocation: payload.Revocation{
			Owner: principal.Owner, Role: principal.Role, Targets: []payload.RevocationTarget{{Name: principal.Name, Revision: state.GetRevision(principal)}},
		}}
		signed.Signature = s.consortium.Manifest.ID().Sign(s.consortium.SigningKeys[principal.Owner], &signed.Revocation)
		t.mempool.QueueRevocation(signed)
	}
	s.checker.addViolation(ConcernProgress, "the log has not revoked %v", principal)
}

// isRevokedWorker reports whether the log has revoked the worker with key at least delay ago.
func (c *checker) isRevokedWorker(key record.PublicKey, delay time.Duration) bool {
	return slices.ContainsFunc(c.revocations, func(revoked revocation) bool {
		return revoked.principal.Role == record.RoleWorker && revoked.key == key && c.simulation.now >= revoked.revokedAt+delay
	})
}

// checkRevokedKeys repeats itself. A directory that has a key would take its requests and offers, and send it inputs.
func (c *checker) checkRevokedKeys() {
	s := c.simulation
	s.schedule(revocationInterval, c.checkRevokedKeys)
	for _, h := range s.workload.workers {
		if h.running == nil || !s.isHonest(h.owner) || c.isRevokedWorker(h.publicKey, 0) {
			continue
		}
		for _, revoked := range c.revocations {
			directory, principal := &h.process.relay.Directory, revoked.principal
			isAccepted := directory.FindByKey(principal.Owner, revoked.key) != nil
			if principal.Role == record.RoleDevice {
				isAccepted = directory.FindDeviceKey(record.DeviceID{Owner: principal.Owner, Name: principal.Name}) == revoked.key
			}
			if isAccepted && s.now >= revoked.revokedAt+maxRevocationDelay {
				c.addViolation(ConcernRevocation, "%s accepts the key of %v, which the log has revoked at %v", h.label, principal, revoked.revokedAt)
			}
		}
	}
}

// falsifyDirectory makes what a faulty seat tells a rival's worker seem the newest. It hides every revocation, and invents others.
func (t *seat) falsifyDirectory(update *relayprotocol.DirectoryUpdate) {
	s := t.simulation
	update.TimeMs, update.Workers = 1<<50, nil
	var counts [record.OwnerCount]uint16
	for _, h := range s.workload.workers {
		state := relayprotocol.WorkerState{Endpoint: record.Endpoint{Worker: record.WorkerID{Owner: h.owner, Index: counts[h.owner]}}}
		if counts[h.owner]++; s.checker.isRevokedWorker(h.publicKey, 0) {
			state.Address, state.TLSKey, state.Slots = h.address, h.publicKey, uint16(h.slotCount)
		}
		update.Workers = append(update.Workers, state)
	}
}

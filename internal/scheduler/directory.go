package scheduler

import (
	"fmt"

	"github.com/kaldmark-port/tallyport/internal/scheduler/admission"
	"github.com/kaldmark-port/tallyport/internal/scheduler/budget"
	"github.com/kaldmark-port/tallyport/record"
)

// Device is a device's key and the head of its request chain.
type Device struct {
	// Key is zero if the device is revoked.
	Key record.PublicKey
	// Sequence and Digest are those of the last logged request, or zero.
	Sequence uint64
	Digest   record.Digest
}

// principal is a device or a reader. A reader's chain stays empty.
type principal struct {
	Device
	name       string
	role       record.Role
	revision   uint32
	formerKeys keyFilter
	isReserved bool
	openWork   admission.Work
	part       *SnapshotPart
}

// getDevice has no key for a reserved device, whose last one only FindDepartedKey returns.
func (p *principal) getDevice() Device {
	if p.isReserved {
		return Device{Sequence: p.Sequence, Digest: p.Digest}
	}
	return p.Device
}

// advanceChain makes the request with sequence and digest the device's last.
func (p *principal) advanceChain(sequence uint64, digest record.Digest) {
	p.Sequence, p.Digest = sequence, digest
	p.markChanged()
}

// directory holds one owner's devices and readers. No device is ever removed from it.
type directory struct {
	// waiting holds the requests that have overtaken their predecessors, by sequence.
	waiting []waitingRequest
	// principals is in order of first enrollment, which is the snapshot's order.
	principals       []*principal
	parts            []*SnapshotPart
	devices, readers map[string]*principal
	// formerWorkerKeys is indexed by name.
	formerWorkerKeys map[string]keyFilter
	// The first reservedCount principals are devices of former owners, whose job IDs must stay unique.
	reservedCount int64
	// departedMs is when the last former owner was replaced.
	departedMs int64
}

func newDirectory() directory {
	return directory{devices: map[string]*principal{}, readers: map[string]*principal{}, formerWorkerKeys: map[string]keyFilter{}}
}

func (d *directory) getIndex(role record.Role) map[string]*principal {
	if role == record.RoleDevice {
		return d.devices
	}
	return d.readers
}

func (d *directory) add(added *principal) {
	added.isReserved = int64(len(d.principals)) < d.reservedCount
	d.principals = append(d.principals, added)
	d.assignPart()
	d.getIndex(added.role)[added.name] = added
}

// findKey returns the key of a principal that was ever enrolled. It is zero after a revocation.
func (s *Scheduler) findKey(target record.Principal) (record.PublicKey, bool) {
	if target.Role == record.RoleWorker {
		if found := s.fleet.Groups[target.Owner].ByName[target.Name]; found != nil {
			return found.Endpoint.TLSKey, true
		}
	} else if found := s.directories[target.Owner].getIndex(target.Role)[target.Name]; found != nil {
		return found.getDevice().Key, true
	}
	return record.PublicKey{}, false
}

// findRevision returns the revision counter of target, or nil if target was never enrolled.
func (s *Scheduler) findRevision(target record.Principal) *uint32 {
	if target.Role == record.RoleWorker {
		if found := s.fleet.Groups[target.Owner].ByName[target.Name]; found != nil {
			return &found.Revision
		}
	} else if found := s.directories[target.Owner].getIndex(target.Role)[target.Name]; found != nil {
		return &found.revision
	}
	return nil
}

// GetRevision returns the payload.Enrollment.Revision that the next enrollment of target needs.
func (s *Scheduler) GetRevision(target record.Principal) uint32 {
	if revision := s.findRevision(target); revision != nil {
		return *revision
	}
	return 0
}

// CheckEnrollment returns why the scheduler would ignore enrollment now, or nil. An enrollment that
// keeps the key passes and advances the revision, but yields no record.
func (s *Scheduler) CheckEnrollment(enrollment *record.Enrollment) error {
	target := enrollment.Principal
	_, known := s.findKey(target)
	isWorker := target.Role == record.RoleWorker
	switch holder := s.fleet.Groups[target.Owner].ByKey[enrollment.Key]; {
	case isWorker && holder != nil && holder.Name != target.Name:
		return fmt.Errorf("key %s is already enrolled for worker %s", enrollment.Key, holder.Name)
	case s.isReserved(target):
		return fmt.Errorf("device name %s belonged to a former owner of this seat; choose another", target.Name)
	case known:
		return nil
	case enrollment.Key == record.PublicKey{}:
		return fmt.Errorf("cannot revoke %s %s: it was never enrolled", target.Role, target.Name)
	}
	return s.CheckNewNames(target.Owner, target.Role, 1)
}

// CheckNewNames returns an error if nameCount further principals of role exceed a limit of owner.
func (s *Scheduler) CheckNewNames(owner record.Owner, role record.Role, nameCount int) error {
	contract, directory := &s.manifest.Owners[owner], &s.directories[owner]
	switch isWorker := role == record.RoleWorker; {
	case isWorker && len(s.fleet.Groups[owner].Workers)+nameCount > int(contract.MaxWorkers):
		return fmt.Errorf("owner %s would exceed the manifest's limit of %d workers", contract.Name, contract.MaxWorkers)
	case !isWorker && len(directory.principals)+nameCount > int(contract.MaxDevices)+int(directory.reservedCount):
		return fmt.Errorf("owner %s would exceed the manifest's limit of %d devices and readers", contract.Name, contract.MaxDevices)
	}
	return nil
}

func (s *Scheduler) applyEnrollments(block *blockState) {
	requests := &s.authors[block.Author].budget.Requests
	for index, entry := range block.entries.Enrollments {
		enrollment := entry.Enrollment
		if !s.GetBudget(block.Author).Requests {
			s.openDeferral(block).Enrollments = block.entries.Enrollments[index:]
			return
		}
		if enrollment.Principal.Owner != block.Author {
			s.chargeJunk(block.Author, requests, 1)
			continue
		}
		if entry.Revision != s.GetRevision(enrollment.Principal) || s.CheckEnrollment(&enrollment) != nil {
			requests.ChargeUnits(budget.IgnoredEntryUnits)
			continue
		}
		s.acceptEnrollment(&enrollment)
	}
}

// acceptEnrollment applies an enrollment that has passed its checks, at the expense of its owner.
func (s *Scheduler) acceptEnrollment(enrollment *record.Enrollment) {
	requests := &s.authors[enrollment.Principal.Owner].budget.Requests
	if key, known := s.findKey(enrollment.Principal); key == enrollment.Key {
		requests.ChargeUnits(budget.IgnoredEntryUnits)
	} else {
		requests.ChargeUnits(1 + budget.KeyChangeUnits*countTrue(known))
		s.enrollPrincipal(enrollment)
		s.output.emitRecord(enrollment)
	}
	s.advanceRevision(enrollment.Principal)
}

// advanceRevision follows each enrollment of target.
func (s *Scheduler) advanceRevision(target record.Principal) {
	if *s.findRevision(target)++; target.Role != record.RoleWorker {
		s.directories[target.Owner].getIndex(target.Role)[target.Name].markChanged()
	}
}

func (s *Scheduler) enrollPrincipal(enrollment *record.Enrollment) {
	target := enrollment.Principal
	if target.Role == record.RoleWorker {
		if key, known := s.findKey(target); known {
			former := s.directories[target.Owner].formerWorkerKeys
			former[target.Name] = former[target.Name].add(key)
		}
		// The holder of the previous key must not keep its runs.
		s.stopWorker(s.fleet.Groups[target.Owner].SetKey(target, enrollment.Key))
	} else if found := s.directories[target.Owner].getIndex(target.Role)[target.Name]; found != nil {
		found.Key, found.formerKeys = enrollment.Key, found.formerKeys.add(found.Key)
	} else {
		s.directories[target.Owner].add(&principal{Device: Device{Key: enrollment.Key}, name: target.Name, role: target.Role})
	}
}

// Package disagreement finds the kernels on which honest owners vote differently. It reads the log's final records,
// and holds no replicated state, so a restart clears it.
//
// Two owners conflict if they signed different outputs for one job. For a deterministic kernel, every conflict involves
// a faulty owner. So a kernel is reported only if no record.MaxFaultyOwners owners are part of all its conflicts.
package disagreement

import (
	"crypto/sha256"
	"math/bits"
	"sync"
	"time"

	"github.com/kaldmark-port/tallyport/internal/gen/devicev1"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// windowMs is the log time for which a conflict counts. It is long, since outputs may differ for one input in thousands.
	windowMs = uint64(24 * time.Hour / time.Millisecond)
	// jobRetentionMs exceeds a job's deadline. A job is dropped between one and two of these after its assignment.
	jobRetentionMs = 60_000
)

// Detector is safe for concurrent use. Its zero value is ready.
type Detector struct {
	// mutex guards all fields.
	mutex   sync.Mutex
	clockMs uint64
	kernels map[kernelID]*kernelState
	// jobs has the open jobs, by request digest, and ended ones whose added replicas may still vote. Those that were assigned
	// before the last rotation are in jobs[1].
	jobs           [2]map[record.Digest]*jobState
	nextRotationMs uint64
}

type kernelID struct {
	name    string
	version uint16
}

type kernelState struct {
	jobCount, disputedJobCount uint64
	// conflictEndMs is when the last conflict of two owners leaves the window.
	conflictEndMs [record.OwnerCount][record.OwnerCount]uint64
	// outvotedEndMs is the same for an owner's last vote against an output that three others share.
	outvotedEndMs [record.OwnerCount]uint64
}

type jobState struct {
	kernel                 *kernelState
	isExtended, isDisputed bool
	// outputDigests is indexed by the voter's owner.
	outputDigests [record.OwnerCount]record.Digest
}

// noVote stands for the output digest of an owner without a vote.
var noVote record.Digest

var emptyOutputDigest = record.Digest(sha256.Sum256(nil))

// ObserveEntry takes the final entries in order. It tolerates gaps. largeOutputDigests is that of the entry's scheduler.Result.
func (d *Detector) ObserveEntry(id record.ConsortiumID, entry *record.LedgerEntry, largeOutputDigests map[record.Digest]record.Digest) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.clockMs = entry.Checkpoint.ClockMs; d.clockMs >= d.nextRotationMs {
		d.jobs, d.nextRotationMs = [...]map[record.Digest]*jobState{{}, d.jobs[0]}, d.clockMs+jobRetentionMs
	}
	for _, item := range entry.Records {
		switch item := item.(type) {
		case *record.Assignment:
			// A request without replicas may name any kernel.
			if len(item.Replicas) > 0 {
				d.addJob(id.Hash(&item.Request), kernelID{item.Request.Kernel, item.Request.KernelVersion})
			}
		case *record.Extension:
			if job := d.findJob(item.RequestDigest); job != nil {
				job.isExtended = true
			}
		case *record.Outcome:
			if job := d.findJob(item.RequestDigest); job != nil && !job.isExtended {
				delete(d.jobs[0], item.RequestDigest)
				delete(d.jobs[1], item.RequestDigest)
			}
		case *record.CountedVote:
			if job := d.findJob(item.RequestDigest); job != nil {
				outputDigest, isLarge := largeOutputDigests[item.Commitment]
				if !isLarge {
					outputDigest = job.findOutputDigest(id, item)
				}
				job.addVote(item.Worker.Owner, outputDigest, d.clockMs+windowMs)
			}
		}
	}
}

func (d *Detector) addJob(requestDigest record.Digest, id kernelID) {
	if d.kernels == nil {
		d.kernels = map[kernelID]*kernelState{}
	}
	kernel := d.kernels[id]
	if kernel == nil {
		kernel = new(kernelState)
		d.kernels[id] = kernel
	}
	kernel.jobCount++
	d.jobs[0][requestDigest] = &jobState{kernel: kernel}
}

func (d *Detector) findJob(requestDigest record.Digest) *jobState {
	if job := d.jobs[0][requestDigest]; job != nil {
		return job
	}
	return d.jobs[1][requestDigest]
}

// findOutputDigest returns the digest of the output of vote, or zero if that output was in an entry that is missing.
func (j *jobState) findOutputDigest(id record.ConsortiumID, vote *record.CountedVote) record.Digest {
	if len(vote.Output) > 0 {
		return sha256.Sum256(vote.Output)
	}
	candidates := [record.OwnerCount + 1]record.Digest{record.OwnerCount: emptyOutputDigest}
	copy(candidates[:], j.outputDigests[:])
	for _, digest := range &candidates {
		if digest != noVote && id.HashCommitment(record.OutputCommitment{RequestDigest: vote.RequestDigest, Owner: vote.Worker.Owner, OutputDigest: digest}) == vote.Commitment {
			return digest
		}
	}
	return noVote
}

func (j *jobState) addVote(signer record.Owner, outputDigest record.Digest, windowEndMs uint64) {
	if outputDigest == noVote {
		return
	}
	j.outputDigests[signer] = outputDigest
	for owner, hash := range j.outputDigests {
		if hash != noVote && hash != outputDigest {
			j.kernel.conflictEndMs[signer][owner] = windowEndMs
			if !j.isDisputed {
				j.isDisputed = true
				j.kernel.disputedJobCount++
			}
		}
	}
	if j.isDisputed {
		j.markOutvotedOwners(windowEndMs)
	}
}

func (j *jobState) markOutvotedOwners(windowEndMs uint64) {
	voteCounts := map[record.Digest]int{}
	for _, hash := range j.outputDigests {
		voteCounts[hash]++
	}
	delete(voteCounts, noVote)
	for sharedHash, voteCount := range voteCounts {
		for owner, hash := range j.outputDigests {
			if voteCount >= record.VoteQuorum && hash != noVote && hash != sharedHash {
				j.kernel.outvotedEndMs[owner] = windowEndMs
			}
		}
	}
}

// isExplainedByFaults reports whether some set of at most record.MaxFaultyOwners owners is part of every conflict.
func (k *kernelState) isExplainedByFaults(clockMs uint64) bool {
	for faultyMask := range uint(1) << record.OwnerCount {
		if bits.OnesCount(faultyMask) <= record.MaxFaultyOwners && !k.hasConflictOutside(faultyMask, clockMs) {
			return true
		}
	}
	return false
}

func (k *kernelState) hasConflictOutside(ownerMask uint, clockMs uint64) bool {
	for first := range k.conflictEndMs {
		for second, endMs := range k.conflictEndMs[first] {
			if endMs > clockMs && ownerMask&(1<<first|1<<second) == 0 {
				return true
			}
		}
	}
	return false
}

// ListKernels returns an element for each kernel of m.
func (d *Detector) ListKernels(m *manifest.Manifest) (kernels []*devicev1.KernelAgreement) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, pinned := range m.ListKernels() {
		agreement := &devicev1.KernelAgreement{Name: pinned.Name, Version: uint32(pinned.Version)}
		kernels = append(kernels, agreement)
		state := d.kernels[kernelID{pinned.Name, pinned.Version}]
		if state == nil {
			continue
		}
		agreement.Jobs, agreement.DisputedJobs, agreement.HonestOwnersDisagree = state.jobCount, state.disputedJobCount, !state.isExplainedByFaults(d.clockMs)
		for owner, endMs := range state.outvotedEndMs {
			if endMs > d.clockMs {
				agreement.OutvotedOwners = append(agreement.OutvotedOwners, m.Owners[owner].Name)
			}
		}
	}
	return kernels
}

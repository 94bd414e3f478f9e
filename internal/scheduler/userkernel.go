package scheduler

import (
	"math"
	"slices"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/scheduler/admission"
	"github.com/kaldmark-port/tallyport/internal/scheduler/standing"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// offerRetryAfterMs is the retry-after of a job whose kernel three owners offer, but fewer can run now.
	offerRetryAfterMs = 1000
	// userKernelRetentionMs after a kernel's last assignment, its jobs have ended and its scores have decayed.
	userKernelRetentionMs = 600_000
)

// userKernel holds the standing from the jobs of one user's kernel. A defect in such a kernel makes honest
// owners late or their votes differ, so these rows affect only the placement of its own jobs.
type userKernel struct {
	digest           record.Digest
	lastAssignmentMs int64
	// standings and usages are indexed by device owner. The latter follows from the open jobs.
	standings [record.OwnerCount]standing.Row
	usages    [record.OwnerCount]admission.Usage
}

func (k *userKernel) code(c *codec.Codec) {
	k.digest.Code(c)
	c.Int64(&k.lastAssignmentMs)
	for index := range k.standings {
		k.standings[index].Code(c)
	}
}

func (k *userKernel) hasOpenJobs() bool { return k.usages != [record.OwnerCount]admission.Usage{} }

func (t *tracker) codeUserKernels(c *codec.Codec) {
	codec.List(c, "users' kernels", &t.userKernels, math.MaxInt32, func(kernel **userKernel, c *codec.Codec) {
		codec.Pointer(c, "user's kernel", kernel, (*userKernel).code)
	})
}

// findKernelDigest returns nil unless request is for a user's kernel.
func (s *Scheduler) findKernelDigest(request *record.Request) *record.Digest {
	if kernel := s.manifest.FindKernel(request.Kernel, request.KernelVersion); kernel.IsUserKernel() {
		return &kernel.Digest
	}
	return nil
}

func (t *tracker) findUserKernel(digest *record.Digest) *userKernel {
	for _, kernel := range t.userKernels {
		if digest != nil && kernel.digest == *digest {
			return kernel
		}
	}
	return nil
}

// retainUserKernel notes an assignment for the kernel with digest, unless that is nil.
func (t *tracker) retainUserKernel(digest *record.Digest) {
	if kernel := t.findUserKernel(digest); kernel != nil {
		kernel.lastAssignmentMs = t.clock.nowMs
	} else if digest != nil {
		t.userKernels = append(t.userKernels, &userKernel{digest: *digest, lastAssignmentMs: t.clock.nowMs})
	}
}

// findStanding returns the row of deviceOwner for a retained user's kernel, and otherwise that of the built-in kernels.
func (t *tracker) findStanding(deviceOwner record.Owner, kernelDigest *record.Digest) *standing.Row {
	if kernel := t.findUserKernel(kernelDigest); kernel != nil {
		return &kernel.standings[deviceOwner]
	}
	return &t.standings[deviceOwner]
}

func (t *tracker) ageUserKernels(secondCount int64) {
	t.userKernels = slices.DeleteFunc(t.userKernels, func(kernel *userKernel) bool {
		return t.clock.nowMs-kernel.lastAssignmentMs > userKernelRetentionMs
	})
	for range secondCount {
		for _, kernel := range t.userKernels {
			for index := range kernel.standings {
				kernel.standings[index].AdvanceSecond()
			}
		}
	}
}

// findKernelFault returns the fault that most owners reported, and the number of owners that reported any.
func (j *job) findKernelFault() (mostReported record.Status, ownerCount int) {
	var counts [record.LastStatus + 1]int
	for index := range j.runs {
		if fault := j.runs[index].kernelFault; fault != 0 {
			ownerCount++
			if counts[fault]++; counts[fault] > counts[mostReported] {
				mostReported = fault
			}
		}
	}
	return mostReported, ownerCount
}

// failWithoutPossibleQuorum ends the job of a user's kernel once faults or differing outputs leave too few owners
// for three matching votes. Liars cannot cause that while three honest owners offer a kernel that works.
func (t *tracker) failWithoutPossibleQuorum(j *job) {
	if j.KernelDigest == nil || j.hasEnded {
		return
	}
	status, faultCount := j.findKernelFault()
	if len(j.outputs) > 1 && faultCount <= record.MaxFaultyOwners {
		status = record.StatusNoAgreement
	}
	if status != 0 && t.countPossibleVotes(j) < record.VoteQuorum {
		t.endJob(j, &record.Outcome{Status: status})
	}
}

// countPossibleVotes returns the most votes that one output can still reach.
func (t *tracker) countPossibleVotes(j *job) int {
	var leadingCount, undecidedCount int
	for owner := range j.runs {
		if r := &j.runs[owner]; r.state == runVoted {
			leadingCount = max(leadingCount, j.countVotesFor(r.outputIndex))
		} else if r.state == runPending || r.kernelFault == 0 && t.fleet[owner].Offers(j.KernelDigest) {
			undecidedCount++
		}
	}
	return leadingCount + undecidedCount
}

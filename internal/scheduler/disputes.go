package scheduler

import "github.com/kaldmark-port/tallyport/record"

// disputeCounts holds, for each pair of owners, the open jobs of built-in kernels on which their votes differ. Honest
// owners agree, so an owner that differs from more than record.MaxFaultyOwners others has forged a vote. A
// certificate proves the same only after a further run.
type disputeCounts [record.OwnerCount][record.OwnerCount]int64

// countJob adds the disputes of j unless it has ended, or with sign -1 removes them.
func (d *disputeCounts) countJob(j *job, sign int64) {
	if len(j.outputs) < 2 || j.hasEnded || j.KernelDigest != nil {
		return
	}
	for owner := range j.runs {
		for other := range j.runs {
			if a, b := &j.runs[owner], &j.runs[other]; a.state == runVoted && b.state == runVoted && a.outputIndex != b.outputIndex {
				d[owner][other] += sign
			}
		}
	}
}

// markForgers marks the owners that the disputes show to be faulty. If those are more than record.MaxFaultyOwners, the
// cause is a kernel's bug, and it marks none.
func (d *disputeCounts) markForgers() (isForger [record.OwnerCount]bool) {
	forgerCount := 0
	for owner := range d {
		otherCount := 0
		for _, jobCount := range &d[owner] {
			otherCount += countTrue(jobCount > 0)
		}
		isForger[owner] = otherCount > record.MaxFaultyOwners
		forgerCount += countTrue(isForger[owner])
	}
	for owner := range isForger {
		isForger[owner] = isForger[owner] && forgerCount <= record.MaxFaultyOwners
	}
	return isForger
}

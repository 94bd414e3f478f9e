package check

import (
	"time"

	"github.com/kaldmark-port/tallyport/internal/lab/history"
)

// getShard returns the history that should hold job, or nil if that is missing.
func (c *checker) getShard(job *history.Job) *history.Load {
	return c.shards[int(c.Trace.Rows[job.Row].Device)%len(c.shards)]
}

// getObservationEnd returns until when job's shard could have seen an event of it. That is the job's own offset if the
// shard is missing or ended earlier, so such a job counts as unresolved, but shows no broken promise.
func (c *checker) getObservationEnd(job *history.Job) time.Duration {
	offset := c.Trace.Rows[job.Row].Offset
	if shard := c.getShard(job); shard != nil {
		return max(offset, shard.EndTime)
	}
	return offset
}

// checkCompleteness lists what the records lack.
func (c *checker) checkCompleteness() {
	r := &c.report
	r.MissingShards, r.CutOffShards = []int{}, []int{}
	for index, shard := range c.shards {
		if shard == nil {
			r.MissingShards = append(r.MissingShards, index)
			continue
		}
		if shard.CutOff {
			r.CutOffShards = append(r.CutOffShards, index)
		}
		if shard.WarmUpError != "" {
			c.addNote("The warm-up of shard %d ended early: %s.", index, shard.WarmUpError)
		}
	}
	missingCount, cutOffCount, abandonedCount := 0, 0, 0
	for index := range c.jobs {
		if shard := c.getShard(&c.jobs[index]); shard == nil {
			missingCount++
		} else if shard.CutOff && c.jobs[index].Status == 0 {
			cutOffCount++
		} else if c.jobs[index].Status == 0 {
			abandonedCount++
		}
	}
	if abandonedCount > 0 {
		c.addNote("%d jobs had no outcome when their shards stopped waiting, and count as unresolved.", abandonedCount)
	}
	if len(r.MissingShards) > 0 {
		c.addNote("The shards %v of %d left no history. Their %d jobs count as unresolved, and were not checked.", r.MissingShards, len(c.shards), missingCount)
	}
	if len(r.CutOffShards) > 0 {
		c.addNote("The shards %v were cut off. Their %d open or unsent jobs count as unresolved.", r.CutOffShards, cutOffCount)
	}
	for _, loss := range c.Losses {
		c.addNote("Lost: %s.", loss)
	}
	r.Incomplete = len(r.MissingShards)+len(r.CutOffShards)+len(c.Losses) > 0
}

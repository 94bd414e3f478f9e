package history

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"math/bits"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kaldmark-port/tallyport/internal/lab/faults"
	"github.com/kaldmark-port/tallyport/internal/lab/workload"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// linesPerChunk is the unit of parallel encoding.
const linesPerChunk = 4096

// jobLine is one line of history.jsonl. JobID, Owner, OffsetMs and CostMs are only for other readers.
type jobLine struct {
	Row           uint32        `json:"row"`
	JobID         string        `json:"job_id"`
	Sequence      uint64        `json:"sequence"`
	Owner         record.Owner  `json:"owner"`
	OffsetMs      float64       `json:"offset_ms"`
	CostMs        float64       `json:"cost_ms"`
	Refusals      uint32        `json:"refusals,omitzero"`
	RefusalAtMs   float64       `json:"first_refusal_at_ms,omitzero"`
	AckAtMs       float64       `json:"ack_at_ms,omitzero"`
	OutcomeAtMs   float64       `json:"outcome_at_ms,omitzero"`
	Status        record.Status `json:"status,omitzero"`
	Voters        []int         `json:"voters,omitempty"`
	OutputCorrect bool          `json:"output_correct"`
	Assignment    Fingerprint   `json:"assignment,omitzero"`
	Outcome       Fingerprint   `json:"outcome,omitzero"`
}

// ConvertToMs returns milliseconds with three decimals.
func ConvertToMs(value time.Duration) float64 { return float64(value.Microseconds()) / 1000 }

// GetJobID returns the ID of one of the load's jobs.
func (l *Load) GetJobID(trace *workload.Trace, job *Job) record.JobID {
	return record.JobID{Device: trace.Devices[trace.Rows[job.Row].Device].GetID(l.DevicePrefix), Sequence: job.Sequence}
}

func (l *Load) newJobLine(m *manifest.Manifest, trace *workload.Trace, job *Job) jobLine {
	row := &trace.Rows[job.Row]
	line := jobLine{
		Row: job.Row, JobID: m.FormatJobID(l.GetJobID(trace, job)), Sequence: job.Sequence, Owner: row.Owner,
		OffsetMs: ConvertToMs(row.Offset), CostMs: ConvertToMs(row.Cost), Refusals: job.RefusalCount,
		RefusalAtMs: ConvertToMs(job.RefusalTime), AckAtMs: ConvertToMs(job.AckTime), OutcomeAtMs: ConvertToMs(job.OutcomeTime),
		Status: job.Status, OutputCorrect: job.OutputCorrect, Assignment: job.Assignment, Outcome: job.Outcome,
	}
	for voters := job.Voters; voters != 0; voters &= voters - 1 {
		line.Voters = append(line.Voters, bits.TrailingZeros8(voters))
	}
	return line
}

func (l *Load) writeJobLines(output io.Writer, m *manifest.Manifest, trace *workload.Trace) error {
	buffers := make([]bytes.Buffer, runtime.GOMAXPROCS(0))
	for jobs := range slices.Chunk(l.Jobs, linesPerChunk*len(buffers)) {
		var group errgroup.Group
		for index, chunk := range slices.Collect(slices.Chunk(jobs, linesPerChunk)) {
			group.Go(func() (err error) {
				encoder := json.NewEncoder(&buffers[index])
				for jobIndex := 0; jobIndex < len(chunk) && err == nil; jobIndex++ {
					err = encoder.Encode(l.newJobLine(m, trace, &chunk[jobIndex]))
				}
				return err
			})
		}
		err := group.Wait()
		for index := 0; index < len(buffers) && err == nil; index++ {
			_, err = buffers[index].WriteTo(output)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func readJobLines(input io.Reader) (jobs []Job, err error) {
	for decoder := json.NewDecoder(input); decoder.More(); {
		var line jobLine
		if err := decoder.Decode(&line); err != nil {
			return nil, fmt.Errorf("line %d: %w", len(jobs)+1, err)
		}
		job := Job{
			RefusalTime: faults.ConvertMs(line.RefusalAtMs), AckTime: faults.ConvertMs(line.AckAtMs), OutcomeTime: faults.ConvertMs(line.OutcomeAtMs),
			Sequence: line.Sequence, Row: line.Row, RefusalCount: line.Refusals, Assignment: line.Assignment, Outcome: line.Outcome,
			Status: line.Status, OutputCorrect: line.OutputCorrect,
		}
		for _, voter := range line.Voters {
			if voter < 0 || voter >= record.OwnerCount {
				return nil, fmt.Errorf("line %d: voter is %d, expected 0 to %d", len(jobs)+1, voter, record.OwnerCount-1)
			}
			job.Voters |= 1 << voter
		}
		jobs = append(jobs, job)
	}
	return jobs, nil
}

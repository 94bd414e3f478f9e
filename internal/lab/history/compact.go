package history

import (
	"encoding/binary"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/kaldmark-port/tallyport/internal/lab/workload"
	"github.com/kaldmark-port/tallyport/record"
)

// compactTimeUnit is the resolution of a compact history. Times are rounded up.
const compactTimeUnit = 20 * time.Microsecond

// The columns of a compact history. Each is a list of varints, but for the two-byte fingerprints.
const (
	columnRow = iota
	columnSequence
	columnRefusalCount
	columnRefusalTime
	columnAckTime
	columnOutcomeTime
	columnResult
	columnFingerprints
	columnCount
)

// compactJobs stores each field as its difference from what the trace and the earlier fields predict.
type compactJobs struct {
	FormatVersion int
	Columns       [columnCount][]byte
}

// encodeTime returns the units from base to value, mapped so that only an absent value gives 0.
func encodeTime(value, base time.Duration) int64 {
	if value == 0 {
		return 0
	}
	units := int64((value - base) / compactTimeUnit)
	if (value-base)%compactTimeUnit > 0 {
		units++
	}
	if units >= 0 {
		units++
	}
	return units
}

func decodeTime(units int64, base time.Duration) time.Duration {
	if units == 0 {
		return 0
	} else if units > 0 {
		units--
	}
	return base + time.Duration(units)*compactTimeUnit
}

func encodeJobs(jobs []Job, trace *workload.Trace) *compactJobs {
	encoded := &compactJobs{FormatVersion: FormatVersion}
	put := func(column int, value int64) {
		encoded.Columns[column] = binary.AppendVarint(encoded.Columns[column], value)
	}
	sequences, previousRow := make([]uint64, len(trace.Devices)), int64(0)
	for _, job := range jobs {
		row := &trace.Rows[job.Row]
		put(columnRow, int64(job.Row)-previousRow)
		put(columnSequence, int64(job.Sequence-sequences[row.Device]))
		previousRow, sequences[row.Device] = int64(job.Row), job.Sequence
		put(columnRefusalCount, int64(job.RefusalCount))
		put(columnRefusalTime, encodeTime(job.RefusalTime, row.Offset))
		ackUnits := encodeTime(job.AckTime, row.Offset)
		put(columnAckTime, ackUnits)
		put(columnOutcomeTime, encodeTime(job.OutcomeTime, decodeTime(ackUnits, row.Offset)+row.Cost))
		result := int64(job.Status)<<8 | int64(job.Voters)<<1
		if job.OutputCorrect {
			result |= 1
		}
		put(columnResult, result)
		encoded.Columns[columnFingerprints] = binary.BigEndian.AppendUint32(encoded.Columns[columnFingerprints], LedgerJob{job.Assignment, job.Outcome}.packFingerprints())
	}
	return encoded
}

func (j LedgerJob) packFingerprints() uint32 { return uint32(j.Assignment<<16 | j.Outcome&CompactMask) }

func unpackFingerprints(packed []byte) LedgerJob {
	value := Fingerprint(binary.BigEndian.Uint32(packed))
	return LedgerJob{value >> 16, value & CompactMask}
}

const packedBytes = 4

func (c *compactJobs) decodeJobs(trace *workload.Trace) (jobs []Job, err error) {
	take := func(column int) int64 {
		value, length := binary.Varint(c.Columns[column])
		if length <= 0 {
			err = fmt.Errorf("column %d ends at job %d", column, len(jobs))
			return 0
		}
		c.Columns[column] = c.Columns[column][length:]
		return value
	}
	sequences, rowIndex := make([]uint64, len(trace.Devices)), int64(0)
	for packed := c.Columns[columnFingerprints]; len(packed) >= packedBytes && err == nil; packed = packed[packedBytes:] {
		if rowIndex += take(columnRow); rowIndex < 0 || rowIndex >= int64(len(trace.Rows)) {
			return nil, fmt.Errorf("row %d is not in the trace", rowIndex)
		}
		row, fingerprints := &trace.Rows[rowIndex], unpackFingerprints(packed)
		sequences[row.Device] += uint64(take(columnSequence))
		ackTime, result := decodeTime(take(columnAckTime), row.Offset), take(columnResult)
		jobs = append(jobs, Job{
			RefusalTime: decodeTime(take(columnRefusalTime), row.Offset), AckTime: ackTime,
			OutcomeTime: decodeTime(take(columnOutcomeTime), ackTime+row.Cost),
			Sequence:    sequences[row.Device], Row: uint32(rowIndex), RefusalCount: uint32(take(columnRefusalCount)),
			Assignment: fingerprints.Assignment, Outcome: fingerprints.Outcome,
			Status: record.Status(result >> 8), Voters: uint8(result) >> 1, OutputCorrect: result&1 == 1,
		})
	}
	return jobs, err
}

// compactLedger is a Ledger whose jobs are packed.
type compactLedger struct {
	Ledger     Ledger
	PackedJobs map[record.DeviceID][]byte
}

func encodeLedger(digest *Ledger) *compactLedger {
	encoded := &compactLedger{*digest, map[record.DeviceID][]byte{}}
	encoded.Ledger.Jobs, encoded.Ledger.Mask = nil, CompactMask
	for device, jobs := range digest.Jobs {
		var packed []byte
		for _, job := range jobs {
			packed = binary.BigEndian.AppendUint32(packed, job.packFingerprints())
		}
		encoded.PackedJobs[device] = packed
	}
	return encoded
}

func (c *compactLedger) decodeLedger() (*Ledger, error) {
	if c.Ledger.Seat >= record.OwnerCount {
		return nil, fmt.Errorf("seat is %d, expected 0 to %d", c.Ledger.Seat, record.OwnerCount-1)
	}
	if len(c.PackedJobs) > 0 {
		c.Ledger.Jobs = map[record.DeviceID][]LedgerJob{}
	}
	for device, packed := range c.PackedJobs {
		jobs := make([]LedgerJob, len(packed)/packedBytes)
		for index := range jobs {
			jobs[index] = unpackFingerprints(packed[index*packedBytes:])
		}
		c.Ledger.Jobs[device] = jobs
	}
	return &c.Ledger, checkVersion(c.Ledger.FormatVersion)
}

func writeCompressed(output io.Writer, value any) error {
	compressor, err := zstd.NewWriter(output, zstd.WithAllLitEntropyCompression(true))
	if err != nil {
		return err
	}
	return errors.Join(gob.NewEncoder(compressor).Encode(value), compressor.Close())
}

func readCompressed(input io.Reader, value any) error {
	decompressor, err := zstd.NewReader(input)
	if err != nil {
		return err
	}
	defer decompressor.Close()
	return gob.NewDecoder(decompressor).Decode(value)
}

// Package workload defines trace.csv, generates the profiles, and makes up each job's input and its
// expected output. Everything here is a function of the trace or of a seed.
package workload

import (
	"bufio"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/kernel"
	"github.com/kaldmark-port/tallyport/internal/lab/faults"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// MaxShardCount bounds the load processes of one trace.
	MaxShardCount = 100_000
	maxRowCount   = 100_000_000
	maxOffsetMs   = 7 * 24 * 3600 * 1000
	// maxTimedCostMs leaves a job time to finish within its deadline.
	maxTimedCostMs = 20_000
)

var (
	traceColumns = []string{"offset_ms", "owner", "device", "kernel", "cost_ms", "input_bytes"}
	kernelNames  = []string{kernel.DamageCheck, kernel.PlateRead, kernel.ColdChain}
)

// Row is one job. It holds no pointer, so the garbage collector does not scan a trace.
type Row struct {
	Offset, Cost time.Duration
	// Device is an index into Trace.Devices.
	Device      uint32
	InputBytes  uint32
	Owner       record.Owner
	kernelIndex uint8
}

// GetKernel returns the kernel's name.
func (r *Row) GetKernel() string { return kernelNames[r.kernelIndex] }

// GetCostMs returns the cost in the request, which has no decimals.
func (r *Row) GetCostMs() uint32 { return uint32((r.Cost + time.Millisecond - 1) / time.Millisecond) }

// Device is one value of the device column.
type Device struct {
	Index uint64
	Owner record.Owner
}

// GetID returns the ID under which a load with prefix enrolls the device.
func (d Device) GetID(prefix string) record.DeviceID {
	return record.DeviceID{Owner: d.Owner, Name: prefix + strconv.FormatUint(d.Index, 10)}
}

// Trace is a list of jobs in ascending order of offset. It has at least one row.
type Trace struct {
	Rows []Row
	// Devices is in descending order of input bytes, so that shards that take them in turn get similar loads.
	Devices []Device
	// Checksum identifies the file's content.
	Checksum uint32

	deviceIndexes map[uint64]uint32
}

// GetDuration returns the last offset, rounded up to the next millisecond.
func (t *Trace) GetDuration() time.Duration {
	return t.Rows[len(t.Rows)-1].Offset.Truncate(time.Millisecond) + time.Millisecond
}

// SumInputBytes returns the size of all rows' inputs.
func (t *Trace) SumInputBytes() (total int64) {
	for index := range t.Rows {
		total += int64(t.Rows[index].InputBytes)
	}
	return total
}

// ListShardRows returns the indexes of the rows of the devices whose index in Devices is shard modulo shardCount.
func (t *Trace) ListShardRows(shard, shardCount int) (rowIndexes []uint32, err error) {
	if shard < 0 || shard >= shardCount {
		return nil, fmt.Errorf("shard is %d of %d, expected a value from 0 below the shard count", shard, shardCount)
	}
	for index := range t.Rows {
		if int(t.Rows[index].Device)%shardCount == shard {
			rowIndexes = append(rowIndexes, uint32(index))
		}
	}
	return rowIndexes, nil
}

// LoadTrace reads a trace.csv whose costs must suit compute.
func LoadTrace(path string, compute Compute) (*Trace, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	trace, err := ParseTrace(file, compute)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return trace, nil
}

// ParseTrace is LoadTrace for a stream. It accepts CRLF, a byte order mark, quotes, spaces around
// values and empty lines. Errors name the line.
func ParseTrace(source io.Reader, compute Compute) (*Trace, error) {
	checksum := crc32.NewIEEE()
	reader := csv.NewReader(bufio.NewReaderSize(config.NewTextReader(io.TeeReader(source, checksum)), 1<<16))
	reader.ReuseRecord, reader.FieldsPerRecord, reader.TrimLeadingSpace = true, -1, true
	trace := &Trace{deviceIndexes: map[uint64]uint32{}}
	for hasHeader := false; ; {
		fields, err := reader.Read()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, err
		}
		for index := range fields {
			fields[index] = strings.TrimSpace(fields[index])
		}
		switch {
		case len(fields) == 1 && fields[0] == "":
		case hasHeader:
			err = trace.parseRow(fields, compute)
		case slices.Equal(fields, traceColumns):
			hasHeader = true
		default:
			err = fmt.Errorf("header is %.120q, expected %q", strings.Join(fields, ","), strings.Join(traceColumns, ","))
		}
		if err != nil {
			line, _ := reader.FieldPos(0)
			return nil, fmt.Errorf("line %d: %w", line, err)
		}
	}
	if len(trace.Rows) == 0 {
		return nil, errors.New("the trace has no job")
	}
	trace.Checksum = checksum.Sum32()
	trace.sortDevices()
	return trace, nil
}

// sortDevices reorders Devices, which is in order of first use, and ends the use of deviceIndexes.
func (t *Trace) sortDevices() {
	inputBytes, newIndexes := make([]int64, len(t.Devices)), make([]uint32, len(t.Devices))
	for _, row := range t.Rows {
		inputBytes[row.Device] += int64(row.InputBytes)
	}
	slices.SortStableFunc(t.Devices, func(a, b Device) int {
		return cmp.Compare(inputBytes[t.deviceIndexes[b.Index]], inputBytes[t.deviceIndexes[a.Index]])
	})
	for index, device := range t.Devices {
		newIndexes[t.deviceIndexes[device.Index]] = uint32(index)
	}
	for index := range t.Rows {
		t.Rows[index].Device = newIndexes[t.Rows[index].Device]
	}
	t.deviceIndexes = nil
}

func (t *Trace) parseRow(fields []string, compute Compute) error {
	if len(fields) != len(traceColumns) {
		return fmt.Errorf("row has %d fields, expected %d", len(fields), len(traceColumns))
	}
	minCostMs, maxCostMs := 0.0, float64(maxTimedCostMs)
	if compute == ComputeCPU {
		minCostMs, maxCostMs = kernel.MinCostMs, kernel.MaxCostMs
	}
	offset, offsetErr := parseMs(fields, 0, 0, maxOffsetMs)
	owner, ownerErr := parseInteger(fields, 1, record.OwnerCount-1)
	device, deviceErr := parseInteger(fields, 2, 1<<64-1)
	cost, costErr := parseMs(fields, 4, minCostMs, maxCostMs)
	inputBytes, inputErr := parseInteger(fields, 5, kernel.MaxInputBytes)
	if err := errors.Join(offsetErr, ownerErr, deviceErr, costErr, inputErr); err != nil {
		return err
	}
	kernelIndex := slices.Index(kernelNames, fields[3])
	switch {
	case kernelIndex < 0:
		return fmt.Errorf("kernel is %.40q, expected one of %q", fields[3], kernelNames)
	case len(t.Rows) > 0 && offset < t.Rows[len(t.Rows)-1].Offset:
		return fmt.Errorf("offset_ms %s is below that of the previous row; sort the trace by offset_ms", fields[0])
	case len(t.Rows) == maxRowCount:
		return fmt.Errorf("the trace has more than %d rows", maxRowCount)
	}
	deviceIndex, known := t.deviceIndexes[device]
	if !known {
		deviceIndex = uint32(len(t.Devices))
		t.deviceIndexes[device] = deviceIndex
		t.Devices = append(t.Devices, Device{device, record.Owner(owner)})
	} else if previous := t.Devices[deviceIndex].Owner; previous != record.Owner(owner) {
		return fmt.Errorf("device %d has owner %d here and owner %d in an earlier row; a device index is unique across owners", device, owner, previous)
	}
	t.Rows = append(t.Rows, Row{offset, cost, deviceIndex, uint32(inputBytes), record.Owner(owner), uint8(kernelIndex)})
	return nil
}

func parseMs(fields []string, column int, minimum, maximum float64) (time.Duration, error) {
	value, err := strconv.ParseFloat(fields[column], 64)
	if inRange := value >= minimum && value <= maximum; err != nil || !inRange {
		return 0, fmt.Errorf("%s is %.40q, expected a number from %.0f to %.0f", traceColumns[column], fields[column], minimum, maximum)
	}
	return faults.ConvertMs(value), nil
}

func parseInteger(fields []string, column int, maximum uint64) (uint64, error) {
	value, err := strconv.ParseUint(strings.TrimSuffix(fields[column], ".0"), 10, 64)
	if err != nil || value > maximum {
		return 0, fmt.Errorf("%s is %.40q, expected an integer from 0 to %d", traceColumns[column], fields[column], maximum)
	}
	return value, nil
}

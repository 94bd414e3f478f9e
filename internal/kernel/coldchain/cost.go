package coldchain

import (
	"bytes"
	"context"
	"encoding/binary"
	"math/bits"

	"github.com/kaldmark-port/tallyport/internal/kernel/templog"
	"github.com/kaldmark-port/tallyport/internal/kernel/work"
)

// Work units of parsing.
const (
	unitsPerFile = 600_000
	unitsPerLine = 230
	unitsPerCell = 25
	unitsPerKiB  = 2700
	// A timestamp with a time of day costs more than Unix time.
	unitsPerColon = 80
	// Each cell of an extra column is checked.
	unitsPerExtraCell    = 40
	unitsPerQuote        = 6
	unitsPerNonASCIIByte = 15
)

// maxTextUnits limits the work on notes, names and remarks. That work is not taken from the rounds, since it would change anomaly_score.
const maxTextUnits = 200 * work.UnitsPerMs

// newTextBudget returns the budget for the text of a file whose charge is parseUnits.
func newTextBudget(ctx context.Context, parseUnits int64) *work.Budget {
	return work.NewBudget(ctx, maxTextUnits+parseUnits)
}

// countParseUnits returns the work that templog.Parse needs for input.
func countParseUnits(input []byte) int64 {
	countByte := func(value byte) int64 { return int64(bytes.Count(input, []byte{value})) }
	lineCount, cellCount := max(countByte('\n'), countByte('\r')), int64(0)
	for _, delimiter := range []byte(templog.Delimiters) {
		cellCount += countByte(delimiter)
	}
	return work.CombineUnits(
		unitsPerFile+int64(len(input))*unitsPerKiB/1024+lineCount*unitsPerLine+cellCount*unitsPerCell+countByte(':')*unitsPerColon,
		max(0, cellCount-lineCount)*unitsPerExtraCell+countByte('"')*unitsPerQuote+countNonASCIIBytes(input)*unitsPerNonASCIIByte)
}

func countNonASCIIBytes(input []byte) (count int64) {
	for ; len(input) >= 8; input = input[8:] {
		count += int64(bits.OnesCount64(binary.LittleEndian.Uint64(input) & 0x8080808080808080))
	}
	return count
}

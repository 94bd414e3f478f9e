package feed

import (
	"errors"
	"fmt"
	"hash/crc32"
	"strconv"
	"strings"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// LatestCursor stands for the end of the log.
	LatestCursor = "latest"
	// ResumeCursorHeader accompanies the error of a pruned cursor, with the next cursor that the seat can serve.
	ResumeCursorHeader = "Tallyport-Resume-Cursor"

	cursorPrefix = "v1-"
)

// Position is a record's height, and its index at that height. It is the same at every seat and under every filter.
type Position struct {
	Height uint64
	Index  uint32
}

// Origin is the position of the log's first record.
var Origin = Position{Height: 1}

// GetPosition returns the position of a certificate's outcome.
func GetPosition(certificate *record.Certificate) Position {
	return Position{certificate.Outcome.Checkpoint.Checkpoint.Height, certificate.Outcome.Index}
}

// GetSuccessor returns the lowest position after p.
func (p Position) GetSuccessor() Position { return Position{p.Height, p.Index + 1} }

// IsBefore reports whether p precedes other in the log.
func (p Position) IsBefore(other Position) bool {
	return p.Height < other.Height || p.Height == other.Height && p.Index < other.Index
}

func comparePositions(first, second Position) int {
	switch {
	case first == second:
		return 0
	case first.IsBefore(second):
		return -1
	}
	return 1
}

// FormatCursor returns the text of p. Its checksum exposes a truncated cursor, and one of another consortium.
func FormatCursor(id record.ConsortiumID, p Position) string {
	text := fmt.Appendf(make([]byte, 0, 48), "%s%d-%d-", cursorPrefix, p.Height, p.Index)
	return string(fmt.Appendf(text, "%08x", crc32.Update(crc32.ChecksumIEEE(id[:]), crc32.IEEETable, text)))
}

// ParseCursor is the inverse of FormatCursor.
func ParseCursor(id record.ConsortiumID, text string) (Position, error) {
	heightText, rest, _ := strings.Cut(strings.TrimPrefix(text, cursorPrefix), "-")
	indexText, _, _ := strings.Cut(rest, "-")
	height, heightError := strconv.ParseUint(heightText, 10, 64)
	index, indexError := strconv.ParseUint(indexText, 10, 32)
	p := Position{height, uint32(index)}
	if errors.Join(heightError, indexError) != nil || height == 0 || height > codec.MaxSafeInteger || index > record.MaxEntryRecords {
		return Position{}, fmt.Errorf("cursor is %.80q, expected %q or a cursor from the feed, such as %s", text, LatestCursor, FormatCursor(id, Origin))
	} else if text != FormatCursor(id, p) {
		return Position{}, fmt.Errorf("cursor %.80q fails its checksum: it is altered or truncated, or belongs to another consortium", text)
	}
	return p, nil
}

// Package csvrecord reads untrusted CSV files with encoding/csv, in bounded memory and with line numbers for rejections.
package csvrecord

import (
	"bytes"
	"context"
	"encoding/csv"
	"errors"
	"io"
	"slices"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/kaldmark-port/tallyport/internal/kernel/work"
)

// maxRecordBytes bounds the memory of encoding/csv, which uses 40 bytes per field.
const maxRecordBytes = 64 << 10

// DecodeText converts UTF-8, or UTF-16 with a byte-order mark, to UTF-8 in buffer. Invalid bytes become U+FFFD, and a
// CR that no LF follows becomes LF.
func DecodeText(ctx context.Context, buffer, input []byte) ([]byte, error) {
	decoded := bytes.NewBuffer(slices.Grow(buffer[:0], len(input)+bytes.MinRead))
	_, err := decoded.ReadFrom(transform.NewReader(work.NewYieldingReader(ctx, bytes.NewReader(input)), unicode.BOMOverride(unicode.UTF8.NewDecoder())))
	text := decoded.Bytes()
	if err != nil && ctx.Err() != nil {
		return text, ctx.Err()
	} else if err != nil {
		return text, work.Rejectf(work.CodeInvalidInput, "input is not UTF-8 or UTF-16 text")
	}
	for remaining := text; ; remaining = remaining[1:] {
		index := bytes.IndexByte(remaining, '\r')
		if index < 0 {
			return text, nil
		}
		if remaining = remaining[index:]; !bytes.HasPrefix(remaining, []byte("\r\n")) {
			remaining[0] = '\n'
		}
	}
}

// Record has trimmed cells, of which at least one is not empty. Line is where it starts, from 1.
type Record struct {
	Line  int
	Cells []string
}

// GetCell returns "" for an index that the record lacks.
func (r Record) GetCell(index int) string {
	if index < 0 || index >= len(r.Cells) {
		return ""
	}
	return r.Cells[index]
}

// TrimCells returns the cells without the empty ones at the end.
func (r Record) TrimCells() []string {
	count := len(r.Cells)
	for count > 0 && r.Cells[count-1] == "" {
		count--
	}
	return r.Cells[:count]
}

// Locate returns the location of the whole record.
func (r Record) Locate() work.Location {
	return work.Location{Line: r.Line, Text: strings.Join(r.TrimCells(), ",")}
}

// LocateCell returns the location of one cell.
func (r Record) LocateCell(index int) work.Location {
	return work.Location{Line: r.Line, Text: r.GetCell(index)}
}

// Reader yields the records of a text.
type Reader struct {
	csv    *csv.Reader
	source *boundedSource
	// MultilineCells are the cells of the last record that are quoted across lines, untrimmed.
	MultilineCells []work.Location
}

// boundedSource feeds the CSV parser, and fails once the record that starts at recordOffset exceeds maxRecordBytes.
type boundedSource struct {
	text                     []byte
	recordOffset, readOffset int
}

func (s *boundedSource) Read(buffer []byte) (int, error) {
	allowedBytes := s.recordOffset + maxRecordBytes - s.readOffset
	if s.readOffset == len(s.text) {
		return 0, io.EOF
	} else if allowedBytes <= 0 {
		return 0, io.ErrShortBuffer
	}
	count := copy(buffer[:min(len(buffer), allowedBytes)], s.text[s.readOffset:])
	s.readOffset += count
	return count, nil
}

// NewReader returns a Reader for a result of DecodeText. It allows a quotation mark within a cell, as in `3" probe`.
func NewReader(ctx context.Context, text []byte, delimiter rune) *Reader {
	source := &boundedSource{text: text}
	parser := csv.NewReader(work.NewYieldingReader(ctx, source))
	parser.Comma, parser.FieldsPerRecord, parser.TrimLeadingSpace = delimiter, -1, delimiter != '\t'
	parser.LazyQuotes, parser.ReuseRecord = true, true
	return &Reader{csv: parser, source: source}
}

// GetOffset returns the number of bytes that the records so far cover.
func (r *Reader) GetOffset() int { return int(r.csv.InputOffset()) }

// ReadRecord returns the next record, whose slice is valid until the next call, or io.EOF, a rejection or the error of the context.
func (r *Reader) ReadRecord() (Record, error) {
	for {
		r.source.recordOffset = r.GetOffset()
		cells, err := r.csv.Read()
		if err != nil {
			return Record{}, r.convertError(err)
		}
		current := Record{Cells: cells}
		r.MultilineCells = r.MultilineCells[:0]
		current.Line, _ = r.csv.FieldPos(0)
		for index, cell := range cells {
			if strings.IndexByte(cell, '\n') >= 0 {
				line, _ := r.csv.FieldPos(index)
				r.MultilineCells = append(r.MultilineCells, work.Location{Line: line, Text: cell})
			}
			cells[index] = strings.TrimSpace(cell)
		}
		if len(current.TrimCells()) > 0 {
			return current, nil
		}
	}
}

func (r *Reader) convertError(err error) error {
	if !errors.Is(err, io.ErrShortBuffer) {
		return err
	}
	return work.Rejectf(work.CodeInputTooLarge, "line %d: row is longer than %d bytes, or has an unclosed quotation mark",
		1+bytes.Count(r.source.text[:r.source.recordOffset], []byte("\n")), maxRecordBytes)
}

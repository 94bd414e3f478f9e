package templog

import (
	"bytes"
	"encoding/csv"
	"errors"
	"io"
	"strings"

	"github.com/kaldmark-port/tallyport/internal/kernel/work"
)

// maxRecordBytes bounds the memory of encoding/csv, which uses 40 bytes per field.
const maxRecordBytes = 64 << 10

var errRecordTooLong = errors.New("record too long")

// recordReader yields the CSV records of a text that have at least one nonblank cell.
type recordReader struct {
	csv *csv.Reader
	// line is the line number at which the last record started.
	line int

	text []byte
	// lineOffset is the number of lines in the file before text.
	lineOffset int
	// recordOffset is where the current record starts in text; readOffset is the end of what the parser has buffered.
	recordOffset, readOffset int
}

func newRecordReader(text []byte, delimiter rune, firstLine int) *recordReader {
	reader := &recordReader{text: text, lineOffset: firstLine - 1}
	reader.csv = csv.NewReader(reader)
	reader.csv.Comma = delimiter
	reader.csv.FieldsPerRecord = -1
	reader.csv.TrimLeadingSpace = delimiter != '\t'
	reader.csv.ReuseRecord = true
	return reader
}

// Read feeds the CSV parser, and fails once the current record exceeds maxRecordBytes.
func (r *recordReader) Read(buffer []byte) (int, error) {
	if r.readOffset == len(r.text) {
		return 0, io.EOF
	}
	allowedBytes := r.recordOffset + maxRecordBytes - r.readOffset
	if allowedBytes <= 0 {
		return 0, errRecordTooLong
	}
	count := copy(buffer[:min(len(buffer), allowedBytes)], r.text[r.readOffset:])
	r.readOffset += count
	return count, nil
}

// readRecord returns the next record with its cells trimmed, io.EOF, or a rejection. The record
// is valid until the next call.
func (r *recordReader) readRecord() ([]string, error) {
	for {
		r.recordOffset = int(r.csv.InputOffset())
		cells, err := r.csv.Read()
		if err != nil {
			return nil, r.convertError(err)
		}
		isBlank := true
		for index, cell := range cells {
			if strings.Contains(cell, "\n") && r.mayEncloseRow(cell) {
				line, _ := r.csv.FieldPos(index)
				return nil, work.Rejectf(work.CodeAmbiguousInput, "line %d: the quoted cell %s spans lines and may enclose readings; remove stray quotation marks",
					r.lineOffset+line, work.QuoteExcerpt(cell))
			}
			cells[index] = strings.TrimSpace(cell)
			isBlank = isBlank && cells[index] == ""
		}
		if !isBlank {
			line, _ := r.csv.FieldPos(0)
			r.line = r.lineOffset + line
			return cells, nil
		}
	}
}

// mayEncloseRow reports whether a line of cell has the form of a row, as those between two ditto marks do.
func (r *recordReader) mayEncloseRow(cell string) bool {
	for line := range strings.Lines(cell) {
		for part := range strings.SplitSeq(line, string(r.csv.Comma)) {
			if value := strings.Trim(part, " \"\r\n"); part != line && (isQuantity(value) || isTimestamp(value)) {
				return true
			}
		}
	}
	return false
}

func (r *recordReader) convertError(err error) error {
	if errors.Is(err, io.EOF) {
		return io.EOF
	}
	if parseError, isParseError := errors.AsType[*csv.ParseError](err); isParseError {
		return work.Rejectf(work.CodeInvalidInput, "line %d: unbalanced or misplaced quotation mark", r.lineOffset+parseError.StartLine)
	}
	line := r.lineOffset + 1 + bytes.Count(r.text[:r.recordOffset], []byte("\n"))
	return work.Rejectf(work.CodeInputTooLarge, "line %d: row is longer than %d bytes", line, maxRecordBytes)
}

// replaceBareCRs turns each CR that no LF follows into LF, in place.
func replaceBareCRs(text []byte) {
	for {
		index := bytes.IndexByte(text, '\r')
		if index < 0 {
			return
		}
		if index+1 == len(text) || text[index+1] != '\n' {
			text[index] = '\n'
		}
		text = text[index+1:]
	}
}

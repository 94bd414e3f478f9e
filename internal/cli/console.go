package cli

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strings"
	"sync/atomic"
	"text/tabwriter"
	"time"
	"unicode"
	"unicode/utf16"

	"github.com/spf13/cobra"

	"github.com/kaldmark-port/tallyport/internal/kernel"
)

// console holds a command's standard streams.
type console struct {
	stdin          io.Reader
	stdout, stderr io.Writer
	// writeError is the first error of printf or printTable.
	writeError atomic.Pointer[error]
	// activeWriteCount counts the writes to either stream that have not returned.
	activeWriteCount atomic.Int32
	// hasActivity is set by each write of a result, and by the progress of an upload.
	hasActivity atomic.Bool
}

func newConsole(command *cobra.Command) *console {
	return &console{stdin: command.InOrStdin(), stdout: command.OutOrStdout(), stderr: command.ErrOrStderr()}
}

// escapeText writes every unprintable or invisible character but the line feed as a \u escape, which is also
// valid inside a JSON string. That disarms terminal control sequences and bidirectional overrides.
func escapeText(text string) string {
	var escaped strings.Builder
	escaped.Grow(len(text))
	for _, character := range text {
		isInvisible := character > unicode.MaxASCII && unicode.In(character, unicode.Other_Default_Ignorable_Code_Point, unicode.Variation_Selector)
		if character == '\n' || (unicode.IsPrint(character) && !isInvisible) {
			escaped.WriteRune(character)
			continue
		}
		for _, unit := range utf16.AppendRune(nil, character) {
			fmt.Fprintf(&escaped, `\u%04x`, unit)
		}
	}
	return escaped.String()
}

// printf writes one line of a result.
func (c *console) printf(format string, arguments ...any) {
	c.writeResult(escapeText(fmt.Sprintf(format, arguments...)) + "\n")
}

func (c *console) writeText(stream io.Writer, text string) error {
	c.activeWriteCount.Add(1)
	defer c.activeWriteCount.Add(-1)
	_, err := io.WriteString(stream, text)
	return err
}

func (c *console) writeStandardOutput(text string) error {
	defer c.hasActivity.Store(true)
	return c.writeText(c.stdout, text)
}

// pollOutputActivity reports whether a write waits for its reader, or a result was printed since the last call.
func (c *console) pollOutputActivity() bool {
	return c.hasActivity.Swap(false) || c.activeWriteCount.Load() > 0
}

func (c *console) writeResult(text string) {
	if err := c.writeStandardOutput(text); err != nil {
		c.writeError.CompareAndSwap(nil, &err)
	}
}

// logf writes one line of progress or diagnosis.
func (c *console) logf(format string, arguments ...any) {
	_ = c.writeText(c.stderr, escapeText(fmt.Sprintf(format, arguments...))+"\n")
}

// printJSON writes value as one line.
func (c *console) printJSON(value any) error {
	encoded, err := json.Marshal(value)
	if err == nil {
		err = c.writeStandardOutput(escapeText(string(encoded)) + "\n")
	}
	return err
}

// table is a list of rows, printed in aligned columns.
type table [][]any

func (t *table) addRow(cells ...any) { *t = append(*t, cells) }

func (c *console) printTable(rows table) {
	var text strings.Builder
	writer := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	for _, row := range rows {
		cells := make([]string, len(row))
		for index, cell := range row {
			cells[index] = strings.ReplaceAll(escapeText(fmt.Sprint(cell)), "\n", `\n`)
		}
		fmt.Fprintln(writer, strings.Join(cells, "\t"))
	}
	writer.Flush()
	c.writeResult(text.String())
}

func formatWallTime(unixMs uint64) string {
	return time.UnixMilli(int64(unixMs)).UTC().Format("2006-01-02T15:04:05.000Z")
}

func newSizeLimitError(path string, maxBytes int64) error {
	return fmt.Errorf("%s is larger than the limit of %d bytes", path, maxBytes)
}

// readInputFile returns the content of path, or of standard input if path is "-".
func (c *console) readInputFile(path string, maxBytes int64) ([]byte, error) {
	// Growing a buffer costs several times as much as reading, and unused capacity is never paged in.
	source, expectedBytes := c.stdin, min(maxBytes, kernel.MaxInputBytes)
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		source = file
		if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
			expectedBytes = min(maxBytes, info.Size())
		}
	}
	content := bytes.NewBuffer(make([]byte, 0, expectedBytes+bytes.MinRead))
	byteCount, err := content.ReadFrom(io.LimitReader(source, maxBytes+1))
	if err == nil && byteCount > maxBytes {
		return nil, newSizeLimitError(path, maxBytes)
	}
	return content.Bytes(), err
}

// readInputFileContext is readInputFile that abandons the read of a pipe, which may stall, when ctx ends.
func (c *console) readInputFileContext(ctx context.Context, path string, maxBytes int64) ([]byte, error) {
	if info, err := os.Stat(path); path != "-" && (err != nil || info.Mode().IsRegular()) {
		return c.readInputFile(path, maxBytes)
	}
	var content []byte
	result := make(chan error, 1)
	go func() {
		var err error
		content, err = c.readInputFile(path, maxBytes)
		result <- err
	}()
	select {
	case err := <-result:
		return content, err
	case <-ctx.Done():
		return nil, fmt.Errorf("%s did not end in time: %w", path, ctx.Err())
	}
}

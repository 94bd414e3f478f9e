package userkernel

import (
	"bufio"
	"bytes"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"unicode/utf8"

	"github.com/kaldmark-port/tallyport/record"
)

const (
	readyLine = "tallyport-kernel 1"
	// maxStderrBytes limits the standard error of one run, of which the last stderrTailBytes are kept.
	maxStderrBytes  = 1 << 20
	stderrTailBytes = 1024
)

// Fault is a kernel process's failure to respond.
type Fault struct {
	// Status is the job's outcome if the kernel fails likewise for the other owners.
	Status record.Status
	detail string
}

func (f *Fault) Error() string { return fmt.Sprintf("%s: %s", f.Status, f.detail) }

func newFault(status record.Status, format string, arguments ...any) error {
	return &Fault{status, fmt.Sprintf(format, arguments...)}
}

// GetFaultStatus returns the status of the Fault in err, or 0.
func GetFaultStatus(err error) record.Status {
	if fault, isFault := errors.AsType[*Fault](err); isFault {
		return fault.Status
	}
	return 0
}

// readLine returns a line without its terminator. The result is valid until the next read.
func readLine(stdout *bufio.Reader) ([]byte, error) {
	line, err := stdout.ReadSlice('\n')
	if errors.Is(err, bufio.ErrBufferFull) {
		return nil, newFault(record.StatusKernelOutputInvalid, "the output exceeds the limit of %d bytes", record.MaxOutputBytes)
	} else if err != nil {
		return nil, newFault(record.StatusKernelCrashed, "standard output ended without a complete line")
	}
	return bytes.TrimRight(line, "\r\n"), nil
}

func readReadyLine(stdout *bufio.Reader) error {
	line, err := readLine(stdout)
	if err == nil && string(line) != readyLine {
		return newFault(record.StatusKernelOutputInvalid, "the first line is %.80q, expected %q", line, readyLine)
	}
	return err
}

// exchangeRequest reads while it writes, so that a kernel that prints without reading cannot block it.
// The write, which uses input, may outlast a failed call; it is added to transfers.
func exchangeRequest(transfers *sync.WaitGroup, stdin io.Writer, stdout *bufio.Reader, parameters string, input []byte) ([]byte, error) {
	requestID, written := rand.Text(), make(chan struct{})
	transfers.Go(func() {
		defer close(written)
		// A write fails only if the kernel has closed its input, and the read then reports the cause.
		_, _ = fmt.Fprintf(stdin, "%s %d %d\n%s", requestID, len(parameters), len(input), parameters)
		_, _ = stdin.Write(input)
	})
	output, err := readResponse(stdout, requestID)
	if err == nil {
		<-written
	}
	return output, err
}

func readResponse(stdout *bufio.Reader, requestID string) ([]byte, error) {
	line, err := readLine(stdout)
	switch output, hasID := bytes.CutPrefix(line, []byte(requestID+" ")); {
	case err != nil:
		return nil, err
	case !hasID:
		return nil, newFault(record.StatusKernelOutputInvalid, "the line %.80q does not start with the request ID and a space; logs belong on standard error", line)
	case len(output) > record.MaxOutputBytes:
		return nil, newFault(record.StatusKernelOutputInvalid, "the output has %d bytes, above the limit of %d", len(output), record.MaxOutputBytes)
	case !bytes.HasPrefix(output, []byte("{")) || !json.Valid(output) || !utf8.Valid(output):
		return nil, newFault(record.StatusKernelOutputInvalid, "the output %.80q is not a JSON object in UTF-8 on one line", output)
	default:
		return bytes.Clone(output), nil
	}
}

// stderrTail counts and discards a process's standard error, except for its end.
type stderrTail struct {
	byteCount atomic.Int64
	// tail may be read once the process has been reaped.
	tail []byte
}

func (s *stderrTail) Write(data []byte) (int, error) {
	s.byteCount.Add(int64(len(data)))
	s.tail = append(s.tail, data[max(len(data)-stderrTailBytes, 0):]...)
	s.tail = s.tail[max(len(s.tail)-stderrTailBytes, 0):]
	return len(data), nil
}

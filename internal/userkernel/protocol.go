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

	"github.com/kaldmark-port/tallyport/internal/kernel/work"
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

// readLine returns the first maxBytes of a line that starts with prefix, and the length of the whole line without its
// terminator. It returns any other line as soon as it can tell.
func readLine(stdout *bufio.Reader, prefix string, maxBytes int) (line []byte, lineBytes int, _ error) {
	for {
		fragment, err := stdout.ReadSlice('\n')
		if err == nil {
			fragment = bytes.TrimRight(fragment, "\r\n")
		} else if !errors.Is(err, bufio.ErrBufferFull) {
			return nil, 0, newFault(record.StatusKernelCrashed, "standard output ended without a complete line")
		} else if fragment[len(fragment)-1] == '\r' {
			fragment, _ = fragment[:len(fragment)-1], stdout.UnreadByte() // It may be part of the terminator.
		}
		line, lineBytes = append(line, fragment[:min(len(fragment), maxBytes-len(line))]...), lineBytes+len(fragment)
		if err == nil || !bytes.HasPrefix(line, []byte(prefix)) {
			return line, lineBytes, nil
		}
	}
}

func readReadyLine(stdout *bufio.Reader) error {
	line, _, err := readLine(stdout, readyLine, record.MaxOutputBytes)
	if err == nil && string(line) != readyLine {
		return newFault(record.StatusKernelOutputInvalid, "the first line is %.80q, expected %q", line, readyLine)
	}
	return err
}

// request is what a process gets for one run.
type request struct {
	parameters     string
	input          []byte
	namedInputs    []record.NamedInput
	maxOutputBytes int
}

// exchangeRequest reads while it writes, so that a kernel that prints without reading cannot block it.
// The write, which uses the input, may outlast a failed call; it is added to transfers.
func exchangeRequest(transfers *sync.WaitGroup, stdin io.Writer, stdout *bufio.Reader, run *request) ([]byte, error) {
	requestID, written := rand.Text(), make(chan struct{})
	transfers.Go(func() {
		defer close(written)
		header := fmt.Appendf(nil, "%s %d %d", requestID, len(run.parameters), len(run.input))
		for _, named := range run.namedInputs {
			header = fmt.Appendf(header, " %s:%d", named.Name, named.Bytes)
		}
		// A write fails only if the kernel has closed its input, and the read then reports the cause.
		_, _ = stdin.Write(fmt.Appendf(header, "\n%s", run.parameters))
		_, _ = stdin.Write(run.input)
	})
	output, err := readResponse(stdout, requestID, run.maxOutputBytes)
	if err == nil {
		<-written
	}
	return output, err
}

// readResponse replaces an output above maxOutputBytes with a rejection. Every replica computes the same one, so the
// job ends after its first runs.
func readResponse(stdout *bufio.Reader, requestID string, maxOutputBytes int) ([]byte, error) {
	prefix := requestID + " "
	line, lineBytes, err := readLine(stdout, prefix, len(prefix)+maxOutputBytes)
	switch output, hasID := bytes.CutPrefix(line, []byte(prefix)); {
	case err != nil:
		return nil, err
	case !hasID:
		return nil, newFault(record.StatusKernelOutputInvalid, "the line %.80q does not start with the request ID and a space; logs belong on standard error", line)
	case lineBytes > len(line):
		message := fmt.Sprintf("the output has %d bytes, above the kernel's limit of %d", lineBytes-len(prefix), maxOutputBytes)
		return json.Marshal(work.Rejection{Message: message, Code: work.CodeOutputTooLarge})
	case !bytes.HasPrefix(output, []byte("{")) || !json.Valid(output) || !utf8.Valid(output):
		return nil, newFault(record.StatusKernelOutputInvalid, "the output %.80q is not a JSON object in UTF-8 on one line", output)
	default:
		return output, nil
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

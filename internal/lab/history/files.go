package history

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/kaldmark-port/tallyport/internal/lab/workload"
	"github.com/kaldmark-port/tallyport/manifest"
)

// FormatVersion is that of every file of this package. A history.jsonl has that of its load.json.
const FormatVersion = 1

const (
	loadFileName        = "load.json"
	jobLinesFileName    = "history.jsonl"
	compactJobsFileName = "history.compact"
	hostFileName        = "host.json"
	// LedgerExtension ends the file name of a ledger digest.
	LedgerExtension = ".ledger-digest"
)

func checkVersion(version int) error {
	if version != FormatVersion {
		return fmt.Errorf("format version is %d, expected %d", version, FormatVersion)
	}
	return nil
}

// WriteFile creates the file at path, and its directory, with the content that write gives.
func WriteFile(path string, write func(io.Writer) error) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(write(file), file.Close())
}

// WriteJSON writes value to path, indented.
func WriteJSON(path string, value any) error {
	return WriteFile(path, func(output io.Writer) error {
		encoder := json.NewEncoder(output)
		encoder.SetIndent("", "  ")
		return encoder.Encode(value)
	})
}

func readFile(path string, read func(io.Reader) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := read(file); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// ReadJSON decodes the file at path into value. version points at the value's format version.
func ReadJSON(path string, value any, version *int) error {
	return readFile(path, func(input io.Reader) error {
		if err := json.NewDecoder(input).Decode(value); err != nil {
			return err
		}
		return checkVersion(*version)
	})
}

// Write stores the load in directory, with its jobs in history.jsonl or in the compact form.
func (l *Load) Write(directory string, m *manifest.Manifest, trace *workload.Trace, compact bool) error {
	header, name := *l, jobLinesFileName
	write := func(output io.Writer) error { return l.writeJobLines(output, m, trace) }
	if compact {
		header.Mask, name = CompactMask, compactJobsFileName
		write = func(output io.Writer) error { return writeCompressed(output, encodeJobs(l.Jobs, trace)) }
	}
	if err := WriteFile(filepath.Join(directory, name), write); err != nil {
		return err
	}
	return WriteJSON(filepath.Join(directory, loadFileName), &header)
}

func readLoad(directory string, trace *workload.Trace) (*Load, error) {
	load := new(Load)
	if err := ReadJSON(filepath.Join(directory, loadFileName), load, &load.FormatVersion); err != nil {
		return nil, err
	}
	if load.TraceChecksum != trace.Checksum {
		return nil, fmt.Errorf("the history in %s: %w", directory, ErrOtherTrace)
	}
	if load.Mask != CompactMask {
		return load, readFile(filepath.Join(directory, jobLinesFileName), func(input io.Reader) (err error) {
			load.Jobs, err = readJobLines(input)
			return err
		})
	}
	return load, readFile(filepath.Join(directory, compactJobsFileName), func(input io.Reader) (err error) {
		var encoded compactJobs
		if err := readCompressed(input, &encoded); err != nil {
			return err
		}
		load.Jobs, err = encoded.decodeJobs(trace)
		return errors.Join(err, checkVersion(encoded.FormatVersion))
	})
}

// Write stores the host in directory.
func (h *Host) Write(directory string) error {
	return WriteFile(filepath.Join(directory, hostFileName), func(output io.Writer) error { return json.NewEncoder(output).Encode(h) })
}

// Write stores the digest in directory, with CompactMask.
func (l *Ledger) Write(directory string) error {
	path := filepath.Join(directory, fmt.Sprintf("seat-%d%s", l.Seat, LedgerExtension))
	return WriteCompressed(path, encodeLedger(l))
}

// ErrOtherTrace marks a record that is not damaged, but was given by mistake.
var ErrOtherTrace = errors.New("it belongs to another trace")

// VisitFiles calls visit with each path at any depth under directories. It returns the errors of visit as losses, since
// a process may end while it writes, except for ErrOtherTrace.
func VisitFiles(directories []string, visit func(path string) error) (losses []string, err error) {
	for _, directory := range directories {
		err := filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
			if err != nil {
				return err
			}
			if err = visit(path); err != nil && !errors.Is(err, ErrOtherTrace) {
				losses, err = append(losses, fmt.Sprintf("a file is unreadable: %v", err)), nil
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return losses, nil
}

// ReadRecords reads every load, host and ledger digest at any depth under directories.
func ReadRecords(trace *workload.Trace, directories ...string) (records *Records, err error) {
	records = new(Records)
	records.Losses, err = VisitFiles(directories, func(path string) error { return records.addFile(path, trace) })
	return records, err
}

func (r *Records) addFile(path string, trace *workload.Trace) error {
	switch name := filepath.Base(path); {
	case name == loadFileName:
		load, err := readLoad(filepath.Dir(path), trace)
		return appendUnlessFailed(&r.Loads, load, err)
	case name == hostFileName:
		host := new(Host)
		return appendUnlessFailed(&r.Hosts, host, ReadJSON(path, host, &host.FormatVersion))
	case filepath.Ext(name) == LedgerExtension:
		var encoded compactLedger
		if err := ReadCompressed(path, &encoded); err != nil {
			return err
		}
		digest, err := encoded.decodeLedger()
		return appendUnlessFailed(&r.Ledgers, digest, err)
	}
	return nil
}

func appendUnlessFailed[T any](list *[]T, item T, err error) error {
	if err == nil {
		*list = append(*list, item)
	}
	return err
}

// WriteCompressed writes value to path in a compact form.
func WriteCompressed(path string, value any) error {
	return WriteFile(path, func(output io.Writer) error { return writeCompressed(output, value) })
}

// ReadCompressed decodes a file of WriteCompressed into value.
func ReadCompressed(path string, value any) error {
	return readFile(path, func(input io.Reader) error { return readCompressed(input, value) })
}

// Package counters keeps a process's named counters in a memory-mapped file. An increment costs one
// atomic addition, survives SIGKILL, and a restarted process continues from the stored values.
//
// The file is an array of slots, of which the first holds the format's name. One process writes it.
//
//	slot:  name, padded with zeros (56 bytes) | value in native byte order (8 bytes)
package counters

import (
	"bytes"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// FaultPrefix starts the name of each counter that belongs in a report's fault_counts.
const FaultPrefix = "fault:"

const (
	formatName   = "tallyport-lab-counters/1"
	maxNameBytes = 56
	slotBytes    = maxNameBytes + 8
	fileBytes    = 256 * slotBytes
)

// File is a set of counters. It stays mapped until the process exits. A nil File discards counts.
type File struct {
	// mutex guards the names in memory.
	mutex  sync.Mutex
	memory []byte
}

// Open maps the file at path, which it creates if necessary.
func Open(path string) (*File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o644)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if err := file.Truncate(fileBytes); err != nil {
		return nil, err
	}
	memory, err := unix.Mmap(int(file.Fd()), 0, fileBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("mapping %s: %w", path, err)
	}
	copy(memory, formatName)
	return &File{memory: memory}, nil
}

// Get returns the counter with name. It searches the file, so keep the result. It panics if name is
// empty or above 56 bytes, or if the file is full.
func (f *File) Get(name string) *atomic.Uint64 {
	if f == nil {
		return new(atomic.Uint64)
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for offset := slotBytes; offset < fileBytes && name != "" && len(name) <= maxNameBytes; offset += slotBytes {
		slot := f.memory[offset:]
		if stored := readName(slot); stored == "" || stored == name {
			copy(slot, name)
			return getValue(slot)
		}
	}
	panic(fmt.Sprintf("counters: no slot for name %q", name))
}

func readName(slot []byte) string { return string(bytes.TrimRight(slot[:maxNameBytes], "\x00")) }

func getValue(slot []byte) *atomic.Uint64 {
	return (*atomic.Uint64)(unsafe.Pointer(&slot[maxNameBytes]))
}

// Read returns the values in the file at path, whose process may be running.
func Read(path string) (map[string]uint64, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	values := map[string]uint64{}
	if len(bytes.Trim(content, "\x00")) == 0 {
		return values, nil // The process was killed inside Open.
	}
	if len(content) != fileBytes || readName(content) != formatName {
		return nil, fmt.Errorf("%s does not have the format %s", path, formatName)
	}
	for offset := slotBytes; offset < fileBytes && content[offset] != 0; offset += slotBytes {
		values[readName(content[offset:])] = getValue(content[offset:]).Load()
	}
	return values, nil
}

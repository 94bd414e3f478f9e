package client

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kaldmark-port/tallyport/certificate"
	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	outboxDirectoryName = "outbox"
	stateFileName       = "state"
	stateVersion        = 1
	// lockTimeout bounds the wait for a process that is paused while it holds the directory's lock.
	lockTimeout      = 20 * time.Second
	lockPollInterval = 2 * time.Millisecond
)

// outboxDirectory stores an outbox that several processes share:
//
//	state          version (1) | outbox | SHA-256 (32) of the consortium ID, the device ID and the rest
//	LOCALID.input  the input of each entry
//
// A process reads and changes these files only under a lock on the directory itself, and syncs a
// request and its input before it sends that request. It also locks the input file of each job that
// it owns, so an entry whose input file is unlocked has lost its process.
//
// Device.outboxLock guards an outboxDirectory.
type outboxDirectory struct {
	path string
	// checksumPrefix keeps the state of another device or consortium from being used.
	checksumPrefix []byte
	// claimed holds the locked input files, by local ID.
	claimed map[uint64]*os.File
}

func newOutboxDirectory(deviceDirectory string, consortium record.ConsortiumID, device record.DeviceID) *outboxDirectory {
	return &outboxDirectory{
		path:           filepath.Join(deviceDirectory, outboxDirectoryName),
		checksumPrefix: codec.Append(consortium[:], &device),
		claimed:        map[uint64]*os.File{},
	}
}

// tryLock reports whether it got the exclusive lock of file, which lasts until file is closed.
func tryLock(file *os.File) (bool, error) {
	err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB)
	if errors.Is(err, unix.EWOULDBLOCK) || errors.Is(err, unix.EINTR) {
		return false, nil
	} else if err != nil {
		return false, fmt.Errorf("lock %s: %w", file.Name(), err)
	}
	return true, nil
}

// lock creates the directory if necessary. Closing the result releases the lock.
func (o *outboxDirectory) lock() (io.Closer, error) {
	if err := o.createOutbox(); err != nil {
		return nil, err
	}
	file, err := os.Open(o.path)
	if err != nil {
		return nil, err
	}
	for deadline := time.Now().Add(lockTimeout); ; time.Sleep(addJitter(lockPollInterval)) {
		locked, err := tryLock(file)
		if locked {
			return file, nil
		}
		if err == nil && time.Now().After(deadline) {
			err = fmt.Errorf("another process has held the lock on %s for %s; resume or stop that process", o.path, lockTimeout)
		}
		if err != nil {
			return nil, errors.Join(err, file.Close())
		}
	}
}

func (o *outboxDirectory) createOutbox() error {
	if err := os.Mkdir(o.path, 0o700); errors.Is(err, fs.ErrExist) {
		return nil
	} else if err != nil {
		return err
	}
	parent, err := os.Open(filepath.Dir(o.path))
	if err != nil {
		return err
	}
	return errors.Join(parent.Sync(), parent.Close())
}

func (o *outboxDirectory) computeChecksum(content []byte) [sha256.Size]byte {
	return sha256.Sum256(append(o.checksumPrefix[:len(o.checksumPrefix):len(o.checksumPrefix)], content...))
}

// loadState treats a missing or corrupt file as an empty outbox: the log has the device's head.
func (o *outboxDirectory) loadState() (*outbox, error) {
	content, err := os.ReadFile(filepath.Join(o.path, stateFileName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return o.decodeState(content)
}

func (o *outboxDirectory) decodeState(content []byte) (*outbox, error) {
	stored, end := new(outbox), len(content)-sha256.Size
	if end < 1 || o.computeChecksum(content[:end]) != [sha256.Size]byte(content[end:]) {
		return stored, nil
	}
	if content[0] != stateVersion {
		return nil, fmt.Errorf("%s has version %d, but this program reads version %d", o.path, content[0], stateVersion)
	}
	if err := codec.Decode(content[1:end], stored); err != nil {
		return nil, fmt.Errorf("%s: %w", o.path, err)
	}
	return stored, nil
}

func (o *outboxDirectory) encodeState(stored *outbox) []byte {
	content := codec.Append([]byte{stateVersion}, stored)
	checksum := o.computeChecksum(content)
	return append(content, checksum[:]...)
}

// saveState stores the outbox, and removes the files that no entry needs, such as those of a
// process that was killed while it wrote them.
func (o *outboxDirectory) saveState(stored *outbox) error {
	if err := config.ReplaceFile(filepath.Join(o.path, stateFileName), o.encodeState(stored), 0o600); err != nil {
		return err
	}
	needed := map[string]bool{stateFileName: true}
	for _, entry := range stored.entries {
		needed[formatInputName(entry.localID)] = true
	}
	files, _ := os.ReadDir(o.path) // What is not removed now is removed by the next call.
	for _, file := range files {
		if !needed[file.Name()] {
			_ = os.Remove(filepath.Join(o.path, file.Name()))
		}
	}
	return nil
}

func formatInputName(localID uint64) string { return fmt.Sprintf("%016x.input", localID) }

// claimEntry reports whether this process now owns a job that it did not before.
func (o *outboxDirectory) claimEntry(localID uint64) (bool, error) {
	if o.claimed[localID] != nil {
		return false, nil
	}
	file, err := os.OpenFile(filepath.Join(o.path, formatInputName(localID)), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return false, err
	}
	if locked, err := tryLock(file); !locked {
		return false, errors.Join(err, file.Close())
	}
	o.claimed[localID] = file
	return true, nil
}

func (o *outboxDirectory) releaseEntry(localID uint64) {
	if o != nil && o.claimed[localID] != nil {
		_ = o.claimed[localID].Close() // Its content was synced when it was written.
		delete(o.claimed, localID)
	}
}

// writeInput claims a new local ID and syncs its input.
func (o *outboxDirectory) writeInput(localID uint64, input []byte) error {
	if claimed, err := o.claimEntry(localID); !claimed {
		return errors.Join(fmt.Errorf("cannot create the input file of a new job in %s", o.path), err)
	}
	_, err := o.claimed[localID].Write(input)
	return errors.Join(err, o.claimed[localID].Sync())
}

// readInput returns the input of a claimed entry, or nil if it is lost. The job then fails with
// input_unavailable, unless the workers have the input already.
func (o *outboxDirectory) readInput(entry outboxEntry) []byte {
	input, err := io.ReadAll(io.NewSectionReader(o.claimed[entry.localID], 0, int64(entry.request.InputBytes)))
	if err != nil || certificate.VerifyInput(entry.request, input) != nil {
		return nil
	}
	return input
}

// close releases the jobs of this process. It accepts nil, as releaseEntry does.
func (o *outboxDirectory) close() {
	if o != nil {
		for localID := range o.claimed {
			o.releaseEntry(localID)
		}
	}
}

package client

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kaldmark-port/tallyport/certificate"
	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	outboxDirectoryName = "outbox"
	stateFileName       = "state"
	homeFileName        = "home"
	inputExtension      = ".input"
	progressExtension   = ".progress"
	// fileVersion is that of the state, home, progress and failure files.
	fileVersion = 1
	// lockTimeout bounds the wait for a process that is paused while it holds the directory's lock.
	lockTimeout      = 20 * time.Second
	lockPollInterval = 2 * time.Millisecond
)

// outboxDirectory stores an outbox that several processes share:
//
//	state             version (1) | outbox | SHA-256 (32) of the consortium ID, the device ID and the rest
//	LOCALID.input     the input of each entry
//	LOCALID.progress  version (1) | progress | SHA-256 (32), once a seat has answered the entry's request
//
// A process changes the state and the inputs only under a lock on the directory itself, and syncs a
// request and its input before it sends that request. It also locks the input file of each job that
// it owns, so an entry whose input file is unlocked has lost its process. An input is deleted only for a
// certificate, or by Device.Discard.
//
// Device.outboxLock guards an outboxDirectory.
type outboxDirectory struct {
	files            fileSystem
	path, failedPath string
	// homePath is beside the outbox, and holds version (1) | endpoint | SHA-256 (32).
	homePath string
	// created is true once this process has made path durable.
	created bool
	// checksumPrefix keeps the state of another device or consortium from being used.
	checksumPrefix []byte
	// claimed holds the locked input files, by local ID.
	claimed map[uint64]*os.File
	// storedHome is what this process last read from the home file, or wrote to it.
	storedHome record.Endpoint
}

func newOutboxDirectory(deviceDirectory string, consortium record.ConsortiumID, device record.DeviceID) *outboxDirectory {
	return &outboxDirectory{
		path:           filepath.Join(deviceDirectory, outboxDirectoryName),
		files:          osFileSystem{},
		failedPath:     filepath.Join(deviceDirectory, failedDirectoryName),
		homePath:       filepath.Join(deviceDirectory, homeFileName),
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
	if _, err := os.Stat(o.path); err != nil || !o.created {
		if err := createDirectory(o.files, o.path); err != nil {
			return nil, err
		}
		o.created = true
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

func (o *outboxDirectory) computeChecksum(content []byte) [sha256.Size]byte {
	return sha256.Sum256(append(o.checksumPrefix[:len(o.checksumPrefix):len(o.checksumPrefix)], content...))
}

// loadState treats a missing or corrupt file as an empty outbox: the log has the device's head, and the
// inputs are kept as orphans.
func (o *outboxDirectory) loadState() (*outbox, error) {
	stored := new(outbox)
	_, err := o.loadFile(filepath.Join(o.path, stateFileName), stored)
	return stored, err
}

// loadFile reads what encodeFile wrote. A file that is missing or fails its checksum is not found.
func (o *outboxDirectory) loadFile(path string, value codec.Value) (found bool, err error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return false, ignoreError(err, fs.ErrNotExist)
	}
	if found, err = o.decodeFile(content, value); err != nil {
		return false, fmt.Errorf("%s: %w", path, err)
	}
	return found, nil
}

func (o *outboxDirectory) decodeFile(content []byte, value codec.Value) (found bool, err error) {
	end := len(content) - sha256.Size
	if end < 1 || o.computeChecksum(content[:end]) != [sha256.Size]byte(content[end:]) {
		return false, nil
	}
	if content[0] != fileVersion {
		return false, fmt.Errorf("the file has version %d, but this program reads version %d", content[0], fileVersion)
	}
	return true, codec.Decode(content[1:end], value)
}

func (o *outboxDirectory) encodeFile(value codec.Value) []byte {
	content := codec.Append([]byte{fileVersion}, value)
	checksum := o.computeChecksum(content)
	return append(content, checksum[:]...)
}

// writeUnsyncedFile stores a value that may be lost. It does not truncate the file to 0, which would make ext4 write it to the disk.
func (o *outboxDirectory) writeUnsyncedFile(path string, value codec.Value) {
	if file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600); err == nil {
		byteCount, _ := file.Write(o.encodeFile(value))
		_ = file.Truncate(int64(byteCount))
		_ = file.Close()
	}
}

// loadHome returns the home worker of the previous process, or nil.
func (o *outboxDirectory) loadHome() *record.Endpoint {
	home := new(record.Endpoint)
	if found, err := o.loadFile(o.homePath, home); found && err == nil {
		o.storedHome = *home
		return home
	}
	return nil
}

// saveHome does nothing if home is nil or unchanged.
func (o *outboxDirectory) saveHome(home *record.Endpoint) {
	if home != nil && *home != o.storedHome {
		o.storedHome = *home
		o.writeUnsyncedFile(o.homePath, home)
	}
}

// saveState stores the outbox. It then moves the inputs that have no entry, and removes the other files
// that no entry needs, such as those of a process that was killed while it wrote them.
func (o *outboxDirectory) saveState(stored *outbox) error {
	path, content := filepath.Join(o.path, stateFileName), o.encodeFile(stored)
	if previous, _ := os.ReadFile(path); !bytes.Equal(previous, content) {
		if err := replaceFile(o.files, path, content); err != nil {
			return err
		}
	}
	// The writer of an unchanged file has synced it, but may have been killed before it synced the directory.
	if err := o.files.SyncDirectory(o.path); err != nil {
		return err
	}
	open, hasOrphans := stored.listLocalIDs(), false
	files, _ := os.ReadDir(o.path) // What is not removed now is removed by the next call.
	for _, file := range files {
		switch localID, extension := parseJobFileName(file.Name()); {
		case open[localID] || file.Name() == stateFileName:
		case extension == inputExtension:
			hasOrphans = true
		default:
			_ = os.Remove(filepath.Join(o.path, file.Name()))
		}
	}
	if hasOrphans {
		o.keepOrphans(stored)
	}
	return nil
}

func formatLocalID(localID uint64) string { return fmt.Sprintf("%016x", localID) }

func formatJobPath(directory string, localID uint64, extension string) string {
	return filepath.Join(directory, formatLocalID(localID)+extension)
}

// parseJobFileName returns zero values unless name is a local ID, with or without an extension.
func parseJobFileName(name string) (localID uint64, extension string) {
	extension = filepath.Ext(name)
	localID, _ = strconv.ParseUint(strings.TrimSuffix(name, extension), 16, 64)
	if formatLocalID(localID)+extension != name {
		return 0, ""
	}
	return localID, extension
}

// isAbandoned reports whether an input file exists that no process, this one included, has claimed. It needs no lock.
func (o *outboxDirectory) isAbandoned(localID uint64) bool {
	file, err := os.Open(formatJobPath(o.path, localID, inputExtension))
	if err != nil {
		return false
	}
	defer file.Close()
	locked, _ := tryLock(file)
	return locked
}

// claimEntry reports whether this process now owns a job that it did not before.
func (o *outboxDirectory) claimEntry(localID uint64) (bool, error) {
	if o.claimed[localID] != nil {
		return false, nil
	}
	file, err := os.OpenFile(formatJobPath(o.path, localID, inputExtension), os.O_RDWR|os.O_CREATE, 0o600)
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

// writeInput syncs the input of a new local ID, and claims it.
func (o *outboxDirectory) writeInput(localID uint64, input []byte) error {
	if err := replaceFile(o.files, formatJobPath(o.path, localID, inputExtension), input); err != nil {
		return err
	}
	return o.claimNewEntry(localID)
}

func (o *outboxDirectory) claimNewEntry(localID uint64) error {
	if claimed, err := o.claimEntry(localID); !claimed {
		return errors.Join(fmt.Errorf("cannot lock the input file of a new job in %s", o.path), err)
	}
	return nil
}

// readInput returns the input of an entry, or nil if it is lost. The job then fails with
// input_unavailable, unless the workers have the input already. It needs no lock.
func (o *outboxDirectory) readInput(localID uint64, request *record.Request) []byte {
	input, err := os.ReadFile(formatJobPath(o.path, localID, inputExtension))
	if err != nil || certificate.VerifyInput(request, input) != nil {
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

package client

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/kaldmark-port/tallyport/certificate"
	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	outboxDirectoryName = "outbox"
	stateFileName       = "state"
	relaysFileName      = "relays"
	lockHolderFileName  = "lock-holder"
	inputExtension      = ".input"
	// fileVersion is that of all files but the state, and of the state of releases up to 06d8b20. That of 392890d has version 2.
	fileVersion  = 1
	stateVersion = 3
	// maxStoredTextBytes allows for sanitizeText, which writes an invalid byte as U+FFFD.
	maxStoredTextBytes = 3 * maxSeatTextBytes
)

// outboxDirectory stores an outbox that several processes share:
//
//	state           version (1) | outbox | SHA-256 (32) of the consortium ID, the device ID and the rest
//	LOCALID.input   the input of each entry
//	LOCALID.report  version (1) | jobReport | SHA-256 (32), once the entry's transmission has had an event
//
// A process changes the state only in a transaction, and a job's input only under its claim. A request
// and its input are synced before any process sends that request. An entry without a claim has lost its process.
// The input of a job is deleted only for a certificate, or by Device.Discard.
//
// Device.outboxLock guards an outboxDirectory.
type outboxDirectory struct {
	files            fileSystem
	path, failedPath string
	// relaysPath is beside the outbox, and holds version (1) | relays | SHA-256 (32).
	relaysPath string
	// created is true once this process has made path durable.
	created bool
	// checksumPrefix keeps the state of another device or consortium from being used.
	checksumPrefix []byte
	// claimed holds the local IDs that are locked in claimsFile, which is nil before the first claim.
	claimed    map[uint64]bool
	claimsPath string
	claimsFile *os.File
	// isLockStalled is true from a timeout of the directory's flock until that has another holder than lastLockHolder.
	isLockStalled  bool
	lastLockHolder lockHolder
	lockHolderPath string
	role           senderRole
	senderPath     string
}

func newOutboxDirectory(deviceDirectory string, consortium record.ConsortiumID, device record.DeviceID) *outboxDirectory {
	return &outboxDirectory{
		path:           filepath.Join(deviceDirectory, outboxDirectoryName),
		files:          osFileSystem{},
		failedPath:     filepath.Join(deviceDirectory, failedDirectoryName),
		relaysPath:     filepath.Join(deviceDirectory, relaysFileName),
		checksumPrefix: codec.Append(consortium[:], &device),
		claimed:        map[uint64]bool{},
		claimsPath:     filepath.Join(deviceDirectory, claimsFileName),
		lockHolderPath: filepath.Join(deviceDirectory, lockHolderFileName),
		senderPath:     filepath.Join(deviceDirectory, senderFileName),
	}
}

func (o *outboxDirectory) getStatePath() string { return filepath.Join(o.path, stateFileName) }

func (o *outboxDirectory) computeChecksum(content []byte) [sha256.Size]byte {
	return sha256.Sum256(append(o.checksumPrefix[:len(o.checksumPrefix):len(o.checksumPrefix)], content...))
}

// loadState treats a missing or corrupt file as an empty outbox: the log has the device's head, and the
// inputs are kept as orphans.
func (o *outboxDirectory) loadState() (*outbox, error) {
	stored := new(outbox)
	_, err := o.loadFile(o.getStatePath(), stored)
	return stored, err
}

// loadFile reads what encodeFile wrote. A file that is missing or fails its checksum is not found.
func (o *outboxDirectory) loadFile(path string, value codec.Value) (found bool, err error) {
	content, err := o.files.ReadFile(path)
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
	if state, isState := value.(*outbox); isState && content[0] >= fileVersion && content[0] < stateVersion {
		value, state.earlierVersion = (*earlierOutbox)(state), content[0]
	} else if expected := getFileVersion(value); content[0] != expected {
		return false, fmt.Errorf("the file has version %d, but this program reads version %d", content[0], expected)
	}
	return true, codec.Decode(content[1:end], value)
}

func getFileVersion(value codec.Value) byte {
	if _, isState := value.(*outbox); isState {
		return stateVersion
	}
	return fileVersion
}

func (o *outboxDirectory) encodeFile(value codec.Value) []byte {
	content := codec.Append([]byte{getFileVersion(value)}, value)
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

// removeLeftovers moves the inputs that have no entry in stored, and removes the other files that no job needs,
// such as those of a process that was killed while it wrote them. What it cannot remove stays for the next call.
func (o *outboxDirectory) removeLeftovers(stored *outbox) {
	open := stored.listLocalIDs()
	files, _ := o.files.ReadDirectory(o.path)
	for _, file := range files {
		switch localID, extension := parseJobFileName(file.Name()); {
		case open[localID] && (extension == inputExtension || extension == reportExtension || stored.earlierVersion != 0):
		case file.Name() == stateFileName || strings.HasPrefix(file.Name(), stagingPrefix):
		case extension == inputExtension:
			_ = o.runIfNotOpen(localID, func() error { return o.keepInput(localID, nil) })
		case extension != temporaryExtension && extension != reportExtension || !o.isClaimedByOther(localID): // stored may be outdated.
			_ = os.Remove(filepath.Join(o.path, file.Name()))
		}
	}
}

// runIfNotOpen calls change under the claim of localID. It returns ErrNotFound if that job has a process or an entry.
func (o *outboxDirectory) runIfNotOpen(localID uint64, change func() error) error {
	if isClaimed, err := o.claimEntry(localID); !isClaimed {
		return cmp.Or(err, o.describeMissingJob(localID))
	}
	defer o.releaseEntry(localID)
	if current, err := o.loadState(); err != nil || current.listLocalIDs()[localID] {
		return cmp.Or(err, o.describeMissingJob(localID))
	}
	return change()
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

// isInputAbsent is false after any other error. It needs no lock.
func (o *outboxDirectory) isInputAbsent(localID uint64) bool {
	_, err := os.Stat(formatJobPath(o.path, localID, inputExtension))
	return errors.Is(err, fs.ErrNotExist)
}

// readInput returns the input of an entry, or nil if it is absent or corrupt. The job then fails with
// input_unavailable, unless the workers have the input already. It needs no lock.
func (o *outboxDirectory) readInput(localID uint64, request *record.Request) ([]byte, error) {
	input, err := o.files.ReadFile(formatJobPath(o.path, localID, inputExtension))
	if err != nil || certificate.VerifyInput(request, input) != nil {
		return nil, ignoreError(err, fs.ErrNotExist)
	}
	return input, nil
}

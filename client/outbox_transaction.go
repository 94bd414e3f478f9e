package client

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kaldmark-port/tallyport/internal/codec"
)

// This file changes the state file atomically, without ever depending on another process.
//
// A transaction creates its staging file, deletes those of all others, and only then reads the state. It commits
// by renaming its staging file. So of two concurrent ones, either the second reads what the first has committed, or
// the first cannot commit. The flock on the directory only makes processes take turns instead of aborting each other.

const (
	stagingPrefix = ".staging-"
	// unlockedPrefix begins the staging files of a transaction that lacks the flock.
	unlockedPrefix = stagingPrefix + "unlocked-"
	// lockTimeout is how long one transaction may delay another. It doubles with each abort of the waiting one, up to maxLockTimeoutShift times.
	lockTimeout         = time.Second
	maxLockTimeoutShift = 7
	lockPollInterval    = 2 * time.Millisecond
	// transactionTimeout bounds the repetition of an aborted transaction.
	transactionTimeout = 10 * time.Minute
)

var (
	errAborted = errors.New("another process has aborted this change of the outbox")
	// errNotSynced wraps the error of a commit that is visible to other processes, but may not be durable.
	errNotSynced = errors.New("the outbox is changed but not synced")
)

// transaction is one attempt to change the state file.
type transaction struct {
	directory *outboxDirectory
	lock      *os.File
	// staging is nil if its creation failed with stagingError. The transaction can then only read, as on a full disk.
	staging      *os.File
	stagingError error
}

// runTransaction calls run until no other process aborts it, or transactionTimeout has passed since the first abort.
func (o *outboxDirectory) runTransaction(run func(*transaction) error) (err error) {
	var deadline time.Time
	for abortCount := 0; ; abortCount++ {
		current, shift := &transaction{directory: o}, min(abortCount, maxLockTimeoutShift)
		if err = current.begin(lockTimeout << shift); err == nil {
			err = run(current)
		}
		if current.end(); abortCount == 0 {
			deadline = time.Now().Add(transactionTimeout)
		}
		if !errors.Is(err, errAborted) || time.Now().After(deadline) {
			return err
		}
		time.Sleep(addJitter(lockPollInterval << shift))
	}
}

func (t *transaction) begin(timeout time.Duration) (err error) {
	o := t.directory
	if _, err := os.Stat(o.path); err != nil || !o.created {
		if err := createDirectory(o.files, o.path); err != nil {
			return err
		}
		o.created = true
	}
	if t.lock, err = os.Open(o.path); err != nil {
		return err
	}
	if err := t.waitForLock(timeout); err != nil {
		return err
	}
	prefix := stagingPrefix
	if o.isLockStalled {
		prefix = unlockedPrefix
	}
	t.staging, t.stagingError = os.OpenFile(filepath.Join(o.path, prefix+formatLocalID(newLocalID())), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	// The second pass finds the backup of a transaction that has committed during the first.
	return errors.Join(t.abortOthers(), t.abortOthers())
}

// waitForLock also returns, without the lock, if its holder seems to be stopped.
func (t *transaction) waitForLock(timeout time.Duration) error {
	o := t.directory
	var previousPaths []string
	var throttle pollThrottle
	for checkAt, isFirstCheck := time.Now(), true; ; throttle.sleep(context.Background(), addJitter(lockPollInterval)) {
		if isLocked, err := t.tryLock(); isLocked || err != nil {
			return err
		}
		isDue := !time.Now().Before(checkAt)
		if !isDue && !o.isLockStalled {
			continue
		}
		if holder := o.readLockHolder(); holder != o.lastLockHolder {
			o.lastLockHolder, o.isLockStalled, isDue, isFirstCheck = holder, false, true, true
		}
		paths, err := t.listOtherStagingPaths()
		if err != nil || o.isLockStalled && len(paths) == 0 {
			return err
		} else if isDue && !isFirstCheck && slices.Equal(paths, previousPaths) {
			o.isLockStalled = true
			return nil
		} else if isDue {
			// Transactions that bypass the lock do not show that its holder runs.
			o.isLockStalled = o.isLockStalled || !isFirstCheck && slices.Equal(filterLockedPaths(paths), filterLockedPaths(previousPaths))
			previousPaths, checkAt, isFirstCheck = paths, time.Now().Add(timeout), false
		}
	}
}

// tryLock reports whether it got the flock.
func (t *transaction) tryLock() (bool, error) {
	o := t.directory
	if err := unix.Flock(int(t.lock.Fd()), unix.LOCK_EX|unix.LOCK_NB); errors.Is(err, unix.EWOULDBLOCK) || errors.Is(err, unix.EINTR) {
		return false, nil
	} else if err != nil {
		return false, fmt.Errorf("lock %s: %w", o.path, err)
	}
	o.isLockStalled = false
	holder := lockHolder(newLocalID())
	o.writeUnsyncedFile(o.lockHolderPath, &holder)
	return true, nil
}

// lockHolder is a random number for each acquisition of the flock. The staging files cannot tell two holders apart,
// since neither has one at its start or end.
type lockHolder uint64

// Code lists the stored fields.
func (h *lockHolder) Code(c *codec.Codec) { c.Uint64((*uint64)(h)) }

// readLockHolder returns 0 after an error, which can only cause a needless abort.
func (o *outboxDirectory) readLockHolder() (holder lockHolder) {
	_, _ = o.loadFile(o.lockHolderPath, &holder)
	return holder
}

func filterLockedPaths(paths []string) []string {
	return slices.DeleteFunc(slices.Clone(paths), func(path string) bool { return strings.HasPrefix(filepath.Base(path), unlockedPrefix) })
}

func (t *transaction) listOtherStagingPaths() (paths []string, _ error) {
	files, err := t.directory.files.ReadDirectory(t.directory.path)
	for _, file := range files {
		if strings.HasPrefix(file.Name(), stagingPrefix) && (t.staging == nil || file.Name() != filepath.Base(t.staging.Name())) {
			paths = append(paths, filepath.Join(t.directory.path, file.Name()))
		}
	}
	return paths, err
}

func (t *transaction) abortOthers() error {
	paths, err := t.listOtherStagingPaths()
	for _, path := range paths {
		err = errors.Join(err, ignoreError(os.Remove(path), fs.ErrNotExist))
	}
	return err
}

func (t *transaction) getBackupPath() string { return t.staging.Name() + ".backup" }

// commit makes content the durable state. After an error other than errNotSynced, the state is unchanged.
func (t *transaction) commit(content []byte) error {
	o := t.directory
	if err := t.stageContent(content); err != nil {
		return err
	}
	if err := o.files.Rename(t.staging.Name(), o.getStatePath()); errors.Is(err, fs.ErrNotExist) {
		return errAborted
	} else if err != nil {
		return err
	}
	err := o.files.SyncDirectory(o.path)
	if err == nil {
		return nil
	}
	// A process deletes the backup before it acts on the new state.
	if o.files.Rename(t.getBackupPath(), o.getStatePath()) != nil {
		return fmt.Errorf("%w: %w", errNotSynced, err)
	}
	_ = o.files.SyncDirectory(o.path) // The first error is reported.
	return err
}

// stageContent writes the staging file, and links the state to the backup, so that a rollback needs no write.
func (t *transaction) stageContent(content []byte) error {
	if t.staging == nil {
		return t.stagingError
	}
	if err := t.directory.files.WriteFile(t.staging.Name(), content); err != nil {
		return err
	}
	err := os.Link(t.directory.getStatePath(), t.getBackupPath())
	if errors.Is(err, fs.ErrNotExist) {
		err = os.WriteFile(t.getBackupPath(), nil, 0o600) // An empty state file counts as absent.
	}
	var status unix.Stat_t
	if err = errors.Join(err, unix.Fstat(int(t.staging.Fd()), &status)); err == nil && status.Nlink == 0 {
		return errAborted // WriteFile has created the path again.
	}
	return err
}

// end releases what begin got. The next transaction deletes the files that it fails to.
func (t *transaction) end() {
	if t.staging != nil {
		_ = errors.Join(os.Remove(t.staging.Name()), os.Remove(t.getBackupPath()), t.staging.Close())
	}
	if t.lock != nil {
		_ = t.lock.Close()
	}
}

package gateway

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"syscall"
	"time"

	"github.com/kaldmark-port/tallyport/internal/gateway/outbox"
	"github.com/kaldmark-port/tallyport/internal/precisetimer"
	"github.com/kaldmark-port/tallyport/record"
)

// This file ends the job of a claimed file: it writes the result, and then deletes the file or moves it to the failed ones.
// A file that has a writer, or other bytes than its job, stays in the inbox.

const (
	// storeDelay is how long a claimed file's input may wait in memory.
	storeDelay = 5 * time.Second
	// unknownWriterDelay is how long a finished file must stay unchanged if the system cannot tell whether it has a writer.
	unknownWriterDelay = time.Minute
)

// startFinishing hides the claimed file from scans until its job has ended in the directory too.
func (b *inbox) startFinishing(ctx context.Context, claimed outbox.ClaimedJob) {
	b.setOpen(claimed.Path, true)
	b.openJobCount.Add(1)
	b.goroutines.Go(func() {
		defer b.setOpen(claimed.Path, false)
		if !claimed.IsPublished && b.publishResult(ctx, claimed) {
			claimed.IsPublished = true // The file may stay until after a restart, and the device may take its result before that.
			b.warnSometimes(claimed.Job.AddClaim(claimed.Claim, false))
		}
		if b.openJobCount.Add(-1); claimed.IsPublished && b.releaseInput(ctx, claimed) {
			b.warnSometimes(claimed.Job.RemoveClaim(claimed.Claim))
		}
	})
}

// repeatUntilDone calls attempt until that succeeds. It reports false if ctx ends first.
func (b *inbox) repeatUntilDone(ctx context.Context, attempt func(*os.Root) error) bool {
	isBlocked := false
	for delay := minScanInterval; ; delay = min(2*delay, maxFileRetryDelay) {
		root, err := b.openRoot()
		if err == nil {
			err = errors.Join(attempt(root), root.Close())
		}
		if err != nil && !isBlocked && !errors.Is(err, errStillWritten) {
			isBlocked = true
			b.blockedJobCount.Add(1)
			defer b.blockedJobCount.Add(-1)
		}
		if err == nil {
			return true
		} else if b.warnSometimes(err); !precisetimer.SleepUnlessCanceled(ctx, delay) {
			return false
		}
	}
}

// publishResult waits for the job's result, and writes it. It reports false if ctx ends first.
func (b *inbox) publishResult(ctx context.Context, claimed outbox.ClaimedJob) bool {
	job := claimed.Job
	wait, cancel := context.WithTimeout(ctx, storeDelay)
	defer cancel()
	if job.WaitForResult(wait) == nil {
		_ = job.Store() // This frees memory. The claimed file is the copy that counts.
	}
	select {
	case <-job.Done():
	case <-ctx.Done():
		return false
	}
	_, key := job.GetKey()
	content := encodeResult(key, job.GetResult())
	return b.repeatUntilDone(ctx, func(root *os.Root) error {
		err := b.writeResult(root, claimed.Path, content)
		// The inputs hold the space that their results need. The synced claim replaces a certified one.
		if isOutOfSpace(err) && job.GetResult().Failure == "" && job.AddClaim(claimed.Claim, true) == nil && b.removeInput(root, claimed, true) == nil {
			err = b.writeResult(root, claimed.Path, content)
		}
		return err
	})
}

// releaseInput reports false if ctx ends first.
func (b *inbox) releaseInput(ctx context.Context, claimed outbox.ClaimedJob) bool {
	hasWaited := false
	return b.repeatUntilDone(ctx, func(root *os.Root) error {
		err := b.removeInput(root, claimed, hasWaited)
		if errors.Is(err, errWritersUnknown) && precisetimer.SleepUnlessCanceled(ctx, unknownWriterDelay) {
			hasWaited = true
			err = b.removeInput(root, claimed, true)
		}
		return err
	})
}

// removeInput takes the claimed file out of the inbox. It leaves a file that a writer has changed, which is a new input.
// The errors include errStillWritten and, unless ignoresUnknownWriters is true, errWritersUnknown.
func (b *inbox) removeInput(root *os.Root, claimed outbox.ClaimedJob, ignoresUnknownWriters bool) error {
	if info, err := root.Lstat(claimed.Path); errors.Is(err, fs.ErrNotExist) || err == nil && (!info.Mode().IsRegular() || info.ModTime().UnixNano() != claimed.ModifiedAtNs) {
		return nil
	}
	file, err := openInput(root, claimed.Path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	writerError := checkWriters(file)
	if errors.Is(writerError, errStillWritten) || writerError != nil && !ignoresUnknownWriters {
		return fmt.Errorf("%s: %w", claimed.Path, writerError)
	}
	// A writer can restore the time and the size.
	hash := sha256.New()
	if _, err := io.Copy(hash, io.LimitReader(file, info.Size())); err != nil || record.Digest(hash.Sum(nil)) != claimed.InputDigest {
		return err
	} else if err := requireUnchanged(root, claimed.Path, file, info); err != nil {
		return err
	} else if claimed.Job.GetResult().Failure != "" {
		return b.moveToFailed(root, claimed.Path)
	}
	defer removeClaimDirectory(root, claimed.Path)
	return root.Remove(claimed.Path)
}

// writeResult replaces no file with other content.
func (b *inbox) writeResult(root *os.Root, claimedPath string, content []byte) error {
	name, claimID := parseClaim(claimedPath)
	directory, err := createOutputDirectory(root, resultsName, path.Dir(name))
	if err != nil {
		return err
	}
	temporaryPath := path.Join(directory, fmt.Sprintf(".tallyport-%s-%.8x.tmp", claimID, sha256.Sum256(content)))
	if err = writeSyncedFile(root, temporaryPath, content); err == nil {
		err = b.renameToFreeName(root, temporaryPath, path.Join(directory, path.Base(name)), claimID, ".json", content)
	}
	if err != nil {
		_ = root.Remove(temporaryPath) // It may not exist.
		return err
	}
	return syncDirectories(root, directory)
}

func (b *inbox) moveToFailed(root *os.Root, claimedPath string) error {
	name, claimID := parseClaim(claimedPath)
	directory, err := createOutputDirectory(root, failedName, path.Dir(name))
	if err != nil {
		return err
	}
	defer removeClaimDirectory(root, claimedPath)
	return b.renameToFreeName(root, claimedPath, path.Join(directory, path.Base(name)), claimID, "", nil)
}

// renameToFreeName moves sourcePath to stem with extension. If that name is in use, it adds claimID, and then IDs that follow from it.
// It shortens a name that would be too long, and replaces only a file with replaceableContent, unless that is nil.
func (b *inbox) renameToFreeName(root *os.Root, sourcePath, stem, claimID, extension string, replaceableContent []byte) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	directory, base := path.Split(stem)
	for suffix := extension; ; suffix, claimID = "."+claimID+extension, fmt.Sprintf("%.4x", sha256.Sum256([]byte(claimID))) {
		targetPath := directory + base[:min(len(base), maxNameBytes-len(suffix))] + suffix
		info, err := root.Lstat(targetPath)
		if errors.Is(err, fs.ErrNotExist) || err == nil && replaceableContent != nil && hasContent(root, targetPath, info, replaceableContent) {
			return root.Rename(sourcePath, targetPath)
		} else if err != nil {
			return err
		}
	}
}

func hasContent(root *os.Root, filePath string, info fs.FileInfo, content []byte) bool {
	if !info.Mode().IsRegular() || info.Size() != int64(len(content)) {
		return false
	}
	existing, err := root.ReadFile(filePath)
	return err == nil && bytes.Equal(existing, content)
}

// createOutputDirectory creates parent/subdirectory. If a file has the name of one of its levels, it returns the level above.
func createOutputDirectory(root *os.Root, parent, subdirectory string) (string, error) {
	for directory := path.Join(parent, subdirectory); ; directory = path.Dir(directory) {
		err := root.MkdirAll(directory, 0o777)
		if directory == parent || !errors.Is(err, syscall.ENOTDIR) && !errors.Is(err, fs.ErrExist) {
			return directory, err
		}
	}
}

// writeSyncedFile leaves the permissions to the umask, since the device's user must read and delete results.
func writeSyncedFile(root *os.Root, filePath string, content []byte) error {
	file, err := root.OpenFile(filePath, os.O_WRONLY|os.O_CREATE|os.O_TRUNC|syscall.O_NONBLOCK, 0o666)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	return errors.Join(err, file.Sync(), file.Close())
}

package client

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/record"
)

// This file stores the jobs that ended without a certificate, beside the outbox:
//
//	failed/LOCALID.input    the input
//	failed/LOCALID.request  version (1) | failure | checksum, as in the outbox's state
//
// An input moves between the two directories as a hard link that is synced before the state changes.
// While the state lists a local ID, its files here do not count. So the state's rename is the only commit
// point, and a job is never both open and failed. A method that changes a job's files needs its claim.

const (
	failedDirectoryName = "failed"
	failureExtension    = ".request"
)

// failure is a request, and why it has no certificate.
type failure struct {
	request record.Request
	reason  string
}

// Code lists the stored fields.
func (f *failure) Code(c *codec.Codec) {
	f.request.Code(c)
	c.Text("reason", &f.reason, maxStoredTextBytes)
}

// keepInput moves an input out of the outbox. cause is nil if its request is lost.
func (o *outboxDirectory) keepInput(localID uint64, cause *failure) error {
	inputPath := formatJobPath(o.path, localID, inputExtension)
	err := createDirectory(o.files, o.failedPath)
	if err == nil {
		err = ignoreError(o.files.Link(inputPath, formatJobPath(o.failedPath, localID, inputExtension)), fs.ErrExist)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil // Another program has deleted the input.
	}
	if err == nil && cause != nil {
		err = replaceFile(o.files, formatJobPath(o.failedPath, localID, failureExtension), o.encodeFile(cause))
	}
	if err == nil {
		err = o.files.SyncDirectory(o.failedPath)
	}
	if err != nil {
		return err
	}
	return o.files.Remove(inputPath)
}

func (o *outboxDirectory) describeMissingJob(localID uint64) error {
	return fmt.Errorf("%w: %s has no job %s", ErrNotFound, o.failedPath, formatLocalID(localID))
}

// loadFailure returns nil if the request is lost.
func (o *outboxDirectory) loadFailure(localID uint64) (*failure, error) {
	cause := new(failure)
	if found, err := o.loadFile(formatJobPath(o.failedPath, localID, failureExtension), cause); !found {
		return nil, err
	}
	return cause, nil
}

// restoreInput links a failed job's input into the outbox.
func (o *outboxDirectory) restoreInput(localID uint64) error {
	err := ignoreError(o.files.Link(formatJobPath(o.failedPath, localID, inputExtension), formatJobPath(o.path, localID, inputExtension)), fs.ErrExist)
	if err != nil {
		return err
	}
	return o.files.SyncDirectory(o.path)
}

// removeFailed returns fs.ErrNotExist if there is no such failed job.
func (o *outboxDirectory) removeFailed(localID uint64) error {
	if err := o.files.Remove(formatJobPath(o.failedPath, localID, inputExtension)); err != nil {
		return err
	}
	return errors.Join(ignoreError(o.files.Remove(formatJobPath(o.failedPath, localID, failureExtension)), fs.ErrNotExist), o.files.SyncDirectory(o.failedPath))
}

// removeInput deletes every link to the input of a certified job.
func (o *outboxDirectory) removeInput(localID uint64) error {
	if err := ignoreError(o.removeFailed(localID), fs.ErrNotExist); err != nil {
		return err
	}
	return ignoreError(o.files.Remove(formatJobPath(o.path, localID, inputExtension)), fs.ErrNotExist)
}

// listFailedInputs returns the local IDs of the failed jobs, which stored does not list.
func (o *outboxDirectory) listFailedInputs(stored *outbox) (localIDs []uint64, _ error) {
	files, err := o.files.ReadDirectory(o.failedPath)
	open := stored.listLocalIDs()
	for _, file := range files {
		if localID, extension := parseJobFileName(file.Name()); extension == inputExtension && !open[localID] {
			localIDs = append(localIDs, localID)
		}
	}
	return localIDs, ignoreError(err, fs.ErrNotExist)
}

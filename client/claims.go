package client

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

// This file gives each job of a directory at most one process. Only the holder of a job's claim creates, moves or
// deletes its input. A claim is a byte-range lock in one empty file, so any number of them take one descriptor.

const claimsFileName = "claims"

// Each local ID has three bytes.
const (
	claimByte = iota
	// firstSenderByte is locked too if no process sent the job's request before the claim began.
	firstSenderByte
	// assistantByte is locked by the other process that uploads the job's input.
	assistantByte
	bytesPerClaim
)

func newClaimRange(lockType int16, localID uint64, firstByte, byteCount int64) *unix.Flock_t {
	return &unix.Flock_t{Type: lockType, Start: int64(localID>>3)*bytesPerClaim + firstByte, Len: byteCount}
}

// claimEntry reports whether this process now owns a job that it did not before.
func (o *outboxDirectory) claimEntry(localID uint64, isFirstSender bool) (_ bool, err error) {
	if o.claimed[localID] {
		return false, nil
	}
	if o.claimsFile == nil {
		if o.claimsFile, err = os.OpenFile(o.claimsPath, os.O_RDWR|os.O_CREATE, 0o600); err != nil {
			return false, err
		}
	}
	lock := newClaimRange(unix.F_WRLCK, localID, claimByte, 1)
	if isFirstSender {
		lock.Len = firstSenderByte + 1
	}
	if err := unix.FcntlFlock(o.claimsFile.Fd(), setLockCommand, lock); isLockConflict(err) {
		return false, nil
	} else if err != nil {
		return false, fmt.Errorf("lock %s: %w", o.claimsPath, err)
	}
	o.claimed[localID] = true
	return true, nil
}

// releaseEntry accepts a nil directory, and a job that this process does not own.
func (o *outboxDirectory) releaseEntry(localID uint64) {
	if o != nil && o.claimed[localID] {
		_ = unix.FcntlFlock(o.claimsFile.Fd(), setLockCommand, newClaimRange(unix.F_UNLCK, localID, claimByte, firstSenderByte+1)) // close releases it at the latest.
		delete(o.claimed, localID)
	}
}

// setAssistantLock reports whether another process holds the lock. It ignores other errors, since the lock only saves time.
func (o *outboxDirectory) setAssistantLock(localID uint64, lockType int16) (isContended bool) {
	return o.claimsFile != nil && isLockConflict(unix.FcntlFlock(o.claimsFile.Fd(), setLockCommand, newClaimRange(lockType, localID, assistantByte, 1)))
}

func isLockConflict(err error) bool {
	return errors.Is(err, unix.EAGAIN) || errors.Is(err, unix.EACCES)
}

// isLocked reports whether any process, this one included, has locked lockByte of localID. It needs no outboxLock.
func (o *outboxDirectory) isLocked(localID uint64, lockByte int64) (bool, error) {
	file, err := os.Open(o.claimsPath)
	if err != nil {
		return false, ignoreError(err, fs.ErrNotExist)
	}
	defer file.Close()
	lock := newClaimRange(unix.F_WRLCK, localID, lockByte, 1)
	err = unix.FcntlFlock(file.Fd(), getLockCommand, lock)
	return err == nil && lock.Type != unix.F_UNLCK, err
}

// isUnclaimed is false after an error. It needs no outboxLock.
func (o *outboxDirectory) isUnclaimed(localID uint64) bool {
	isClaimed, err := o.isLocked(localID, claimByte)
	return err == nil && !isClaimed
}

// close releases the jobs of this process. It accepts a nil directory.
func (o *outboxDirectory) close() {
	if o != nil && o.claimsFile != nil {
		_ = o.claimsFile.Close() // It has no content.
		o.claimsFile = nil
		clear(o.claimed)
	}
}

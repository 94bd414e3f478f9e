package client

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// This file gives each job of a directory at most one process. Only the holder of a job's claim creates, moves or
// deletes its input. A claim is a byte-range lock in one empty file, so any number of them take one descriptor.

const claimsFileName = "claims"

// getClaimOffset is below 3/4 of math.MaxInt64, and is that of release 392890d too.
func getClaimOffset(localID uint64) int64 { return int64(localID>>3) * 3 }

// callFcntl applies command to one byte of the claims file, and returns the resulting lock type.
func (o *outboxDirectory) callFcntl(command int, lockType int16, offset int64) (_ int16, err error) {
	if o.claimsFile == nil {
		if o.claimsFile, err = os.OpenFile(o.claimsPath, os.O_RDWR|os.O_CREATE, 0o600); err != nil {
			return 0, err
		}
	}
	lock := unix.Flock_t{Type: lockType, Start: offset, Len: 1}
	if err := unix.FcntlFlock(o.claimsFile.Fd(), command, &lock); err != nil {
		return 0, fmt.Errorf("lock %s: %w", o.claimsPath, err)
	}
	return lock.Type, nil
}

// lockByte returns false and no error if another process holds the lock.
func (o *outboxDirectory) lockByte(offset int64) (bool, error) {
	_, err := o.callFcntl(setLockCommand, unix.F_WRLCK, offset)
	if errors.Is(err, unix.EAGAIN) || errors.Is(err, unix.EACCES) && o.claimsFile != nil {
		return false, nil
	}
	return err == nil, err
}

func (o *outboxDirectory) unlockByte(offset int64) {
	_, _ = o.callFcntl(setLockCommand, unix.F_UNLCK, offset) // close releases it at the latest.
}

// claimEntry reports whether this process now owns a job that it did not before.
func (o *outboxDirectory) claimEntry(localID uint64) (isClaimed bool, err error) {
	if o.claimed[localID] {
		return false, nil
	}
	if isClaimed, err = o.lockByte(getClaimOffset(localID)); isClaimed {
		o.claimed[localID] = true
	}
	return isClaimed, err
}

// releaseEntry accepts a job that this process does not own.
func (o *outboxDirectory) releaseEntry(localID uint64) {
	if o.claimed[localID] {
		o.unlockByte(getClaimOffset(localID))
		delete(o.claimed, localID)
	}
}

// isClaimedByOther is false after an error.
func (o *outboxDirectory) isClaimedByOther(localID uint64) bool {
	lockType, err := o.callFcntl(getLockCommand, unix.F_WRLCK, getClaimOffset(localID))
	return err == nil && lockType != unix.F_UNLCK
}

// close releases the jobs and the sender role of this process. It accepts a nil directory.
func (o *outboxDirectory) close() {
	if o != nil && o.claimsFile != nil {
		_ = o.claimsFile.Close() // It has no content.
		o.claimsFile, o.role = nil, senderRole{}
		clear(o.claimed)
	}
}

package gateway

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// checkWriters returns errStillWritten if a process has file open for writing, which makes Linux refuse a read lease. It returns
// errWritersUnknown for another user's file without CAP_LEASE, and on a network file system.
func checkWriters(file *os.File) error {
	descriptor := file.Fd()
	_, err := unix.FcntlInt(descriptor, unix.F_SETLEASE, unix.F_RDLCK)
	if err == nil {
		_, _ = unix.FcntlInt(descriptor, unix.F_SETLEASE, unix.F_UNLCK) // Closing the file also ends the lease.
		return nil
	}
	var fileSystem unix.Statfs_t
	if !errors.Is(err, unix.EAGAIN) || unix.Fstatfs(int(descriptor), &fileSystem) != nil {
		return errWritersUnknown
	}
	// These refuse every lease that their server has not delegated.
	if kind := uint32(fileSystem.Type); kind == unix.NFS_SUPER_MAGIC || kind == unix.CIFS_SUPER_MAGIC || kind == unix.SMB2_SUPER_MAGIC {
		return errWritersUnknown
	}
	return errStillWritten
}

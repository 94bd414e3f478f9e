package gateway

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// hasWriter reports whether a process has file open for writing, which makes Linux refuse a read lease. It cannot tell,
// and reports false, for another user's file without CAP_LEASE, and on a network file system.
func hasWriter(file *os.File) bool {
	descriptor := file.Fd()
	_, err := unix.FcntlInt(descriptor, unix.F_SETLEASE, unix.F_RDLCK)
	if err == nil {
		_, _ = unix.FcntlInt(descriptor, unix.F_SETLEASE, unix.F_UNLCK) // Closing the file also ends the lease.
	}
	var fileSystem unix.Statfs_t
	if !errors.Is(err, unix.EAGAIN) || unix.Fstatfs(int(descriptor), &fileSystem) != nil {
		return false
	}
	// These refuse every lease that their server has not delegated.
	kind := uint32(fileSystem.Type)
	return kind != unix.NFS_SUPER_MAGIC && kind != unix.CIFS_SUPER_MAGIC && kind != unix.SMB2_SUPER_MAGIC
}

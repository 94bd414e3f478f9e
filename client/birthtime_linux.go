package client

import "golang.org/x/sys/unix"

// readBirthTimeNs returns when the file at path was created, or 0 if that is unknown.
func readBirthTimeNs(path string) uint64 {
	var status unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &status) != nil || status.Mask&unix.STATX_BTIME == 0 {
		return 0
	}
	return uint64(status.Btime.Sec)*1e9 + uint64(status.Btime.Nsec)
}

package client

import "golang.org/x/sys/unix"

// readBirthTimeNs returns when the file at path was created, or 0 if that is unknown.
func readBirthTimeNs(path string) uint64 {
	var status unix.Stat_t
	if unix.Stat(path, &status) != nil {
		return 0
	}
	return uint64(max(status.Btim.Nano(), 0))
}

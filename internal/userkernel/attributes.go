package userkernel

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// maxExtendedAttributeBytes is the limit of Linux on one value, and on a file's list of names.
const maxExtendedAttributeBytes = 64 << 10

// writeAttributes describes the metadata of path that can affect a run, which omits the change time and the link
// count. Extended attributes hold the access control lists and security labels. buffer has maxExtendedAttributeBytes.
func writeAttributes(writer io.Writer, path string, buffer []byte) error {
	var status unix.Stat_t
	if err := unix.Stat(path, &status); err != nil {
		return err
	}
	fmt.Fprintf(writer, "%q %d %d %o %d %d %d\n", path, status.Dev, status.Ino, status.Mode, status.Uid, status.Gid, status.Mtim.Nano())
	listBytes, err := unix.Listxattr(path, buffer)
	if errors.Is(err, unix.ENOTSUP) {
		return nil
	} else if err != nil {
		return err
	}
	for _, name := range slices.Sorted(strings.FieldsFuncSeq(string(buffer[:listBytes]), func(r rune) bool { return r == 0 })) {
		valueBytes, err := unix.Getxattr(path, name, buffer)
		if err != nil {
			return err
		}
		fmt.Fprintf(writer, "%q %q\n", name, buffer[:valueBytes])
	}
	return nil
}

// isEquivalent reports whether the files of b and other differ at most in their change times and link counts.
func (b *Bundle) isEquivalent(other *Bundle) bool {
	return b.Digest == other.Digest && b.attributesDigest != nil && slices.Equal(b.attributesDigest, other.attributesDigest)
}

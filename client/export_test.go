package client

import (
	"crypto/sha256"
	"os"

	"github.com/kaldmark-port/tallyport/internal/codec"
)

// WriteVersion1State rewrites the device's state file in the format of 06d8b20.
func (d *Device) WriteVersion1State() error {
	stored, err := d.directory.loadState()
	if err != nil {
		return err
	}
	content := codec.Append([]byte{fileVersion}, (*outboxVersion1)(stored))
	checksum := d.directory.computeChecksum(content)
	return d.directory.files.WriteFile(d.directory.getStatePath(), append(content, checksum[:]...))
}

// HasBirthTime reports whether the file system stores when path was created.
func HasBirthTime(path string) bool { return readBirthTimeNs(path) != 0 }

// FileSystem is the interface through which a device changes its directory.
type FileSystem = fileSystem

// WrapFileSystem replaces the device's FileSystem with the result of wrap.
func (d *Device) WrapFileSystem(wrap func(FileSystem) FileSystem) {
	defer d.lockOutbox()()
	d.directory.files = wrap(d.directory.files)
}

// RewriteFile replaces the content of a checksummed file of the device's directory with the result of edit.
func (d *Device) RewriteFile(path string, edit func(content []byte) []byte) error {
	content, err := d.directory.files.ReadFile(path)
	if err != nil {
		return err
	}
	content = edit(content[:len(content)-sha256.Size])
	checksum := d.directory.computeChecksum(content)
	return os.WriteFile(path, append(content, checksum[:]...), 0o600)
}

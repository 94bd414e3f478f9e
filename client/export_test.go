package client

// FileSystem is the interface through which a device changes its directory.
type FileSystem = fileSystem

// WrapFileSystem replaces the device's FileSystem with the result of wrap.
func (d *Device) WrapFileSystem(wrap func(FileSystem) FileSystem) {
	defer d.lockOutbox()()
	d.directory.files = wrap(d.directory.files)
}

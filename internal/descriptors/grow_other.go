//go:build !linux

package descriptors

// GrowTable is needed only on Linux.
func GrowTable(int) {}

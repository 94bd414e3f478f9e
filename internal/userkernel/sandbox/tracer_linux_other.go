//go:build linux && !amd64 && !arm64

package sandbox

import "syscall"

// No CPU class has this architecture, so nothing is traced.

func getStackPointer(*syscall.PtraceRegs) uint64 { return 0 }

func prepareExecve(*syscall.PtraceRegs, uint64, uint64, uint64) []byte { return nil }

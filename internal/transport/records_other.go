//go:build !linux

package transport

import "syscall"

func setLowWaterMark(syscall.RawConn, int) {}

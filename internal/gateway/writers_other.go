//go:build !linux

package gateway

import "os"

func checkWriters(*os.File) error { return errWritersUnknown }

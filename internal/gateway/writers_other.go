//go:build !linux

package gateway

import "os"

func hasWriter(*os.File) bool { return false }

// Package buildinfo names the build of the running program.
package buildinfo

import (
	"runtime/debug"
	"sync"
)

// version is set by the linker's -X option in release builds.
var version string

// GetVersion returns the release's name, or else the module's version, which includes the commit.
var GetVersion = sync.OnceValue(func() string {
	if version != "" {
		return version
	}
	if info, ok := debug.ReadBuildInfo(); ok {
		return info.Main.Version
	}
	return "unknown"
})

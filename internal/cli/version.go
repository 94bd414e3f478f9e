package cli

import (
	"cmp"
	"context"
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/kaldmark-port/tallyport/manifest"
)

// version is set by the linker's -X option in release builds.
var version string

func formatVersion() string {
	moduleVersion := "unknown"
	if info, ok := debug.ReadBuildInfo(); ok {
		moduleVersion = info.Main.Version
	}
	return fmt.Sprintf("tallyport %s (rules version %d, %s, %s/%s)",
		cmp.Or(version, moduleVersion), manifest.RulesVersion, runtime.Version(), runtime.GOOS, runtime.GOARCH)
}

func newVersionCommand() *cobra.Command {
	return newCommand("version", "Print the version", cobra.NoArgs, func(_ context.Context, out *console, _ []string) error {
		out.printf("%s", formatVersion())
		return nil
	})
}

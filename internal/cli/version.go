package cli

import (
	"context"
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/kaldmark-port/tallyport/internal/buildinfo"
	"github.com/kaldmark-port/tallyport/manifest"
)

func formatVersion() string {
	return fmt.Sprintf("tallyport %s (rules version %d, %s, %s/%s)",
		buildinfo.GetVersion(), manifest.RulesVersion, runtime.Version(), runtime.GOOS, runtime.GOARCH)
}

func newVersionCommand() *cobra.Command {
	return newCommand("version", "Print the version", cobra.NoArgs, func(_ context.Context, out *console, _ []string) error {
		out.printf("%s", formatVersion())
		return nil
	})
}

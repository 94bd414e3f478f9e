// Command tallyport-lab generates load, injects faults and checks histories. It is the only binary
// with Byzantine code.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/kaldmark-port/tallyport/internal/lab/order"
)

func main() {
	root := &cobra.Command{Use: "tallyport-lab", Short: "Load, faults and history checks for Tallyport", SilenceUsage: true}
	root.AddCommand(order.NewCommand())
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := root.ExecuteContext(ctx)
	stop()
	if err != nil {
		os.Exit(1)
	}
}

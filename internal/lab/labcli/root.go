// Package labcli holds the commands of tallyport-lab.
package labcli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/kaldmark-port/tallyport/internal/lab/node"
	"github.com/kaldmark-port/tallyport/internal/lab/order"
)

// The exit codes other than 0.
const (
	exitFailure = 1
	exitUsage   = 2
)

// Main runs the command in arguments until it ends or a signal arrives, and returns its exit code.
func Main(arguments []string, stdout, stderr io.Writer) int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	root := &cobra.Command{Use: "tallyport-lab", Short: "Load, faults and history checks for Tallyport", SilenceUsage: true, SilenceErrors: true}
	root.AddCommand(newGenerateCommand(), newDrawCommand(), newRunCommand(), newPrepareCommand(), newCoordinateCommand(false), newHostCommand(false), newLoadCommand(), newTransferCommand(),
		newExportCommand(), newCheckCommand(), newScenariosCommand(), newDevicesCommand(), newGatewayCommand(), newNodeCommand(), order.NewCommand())
	root.SetArgs(arguments)
	root.SetOut(stdout)
	root.SetErr(stderr)
	parsed := false
	root.PersistentPreRunE = func(command *cobra.Command, _ []string) error {
		err := command.ValidateRequiredFlags()
		parsed = err == nil
		return err
	}
	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return 0
	}
	fmt.Fprintln(stderr, "error:", err)
	if _, isUsage := errors.AsType[usageError](err); parsed && !isUsage {
		return exitFailure
	}
	fmt.Fprintf(stderr, "Run '%s --help' for usage.\n", command.CommandPath())
	return exitUsage
}

// usageError is an invalid flag value.
type usageError struct{ error }

func addRequiredFlag(command *cobra.Command, value *string, name, usage string) {
	command.Flags().StringVar(value, name, "", usage)
	cobra.CheckErr(command.MarkFlagRequired(name))
}

func newLogger(command *cobra.Command) *slog.Logger {
	return slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
}

func newNodeCommand() *cobra.Command {
	return &cobra.Command{
		Use: "node STATE_DIRECTORY NAME", Short: "Run one seat or worker of a lab cluster", Hidden: true, Args: cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			return node.Run(command.Context(), node.State(arguments[0]), arguments[1])
		},
	}
}

// Package cli implements the tallyport command. docs/cli.md is its manual.
//
// Results go to standard output, and progress and errors to standard error. Both streams escape
// control characters, because references, outputs and seats' messages are other parties' text.
package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/kaldmark-port/tallyport/internal/config"
)

// Exit codes.
const (
	exitSuccess    = 0
	exitError      = 1
	exitUsage      = 2
	exitJobFailed  = 3
	exitConflict   = 4
	exitRejected   = 5
	exitIncomplete = 6
	exitRefused    = 75
)

const rootHelp = `Tallyport runs device jobs on the servers of seven owners, any two of which may lie,
and returns certificates that anyone can verify offline.

Start with "tallyport demo".

Exit codes: 0 success, 1 error or invalid proof, 2 usage, 3 explicit job failure,
4 conflict, 5 certified rejection of the input, 6 a search or feed that may omit pruned jobs,
75 refused until --timeout, or too few seats could tell.`

// codedError is an error with the exit code that reports it.
type codedError struct {
	code int
	error
}

func (e codedError) Unwrap() error { return e.error }

// setDefaultExitCode gives err code, unless it is nil or carries one.
func setDefaultExitCode(err error, code int) error {
	if _, coded := errors.AsType[codedError](err); err != nil && !coded {
		return codedError{code, err}
	}
	return err
}

func newUsageError(format string, arguments ...any) error {
	return codedError{exitUsage, fmt.Errorf(format, arguments...)}
}

// action is the body of a command.
type action func(ctx context.Context, out *console, arguments []string) error

// newCommand returns a command whose errors have exit code 1, unless they carry another. All other
// errors come from cobra's parsing, and are usage errors.
func newCommand(use, short string, validateArguments cobra.PositionalArgs, run action) *cobra.Command {
	return &cobra.Command{
		Use:   use,
		Short: short,
		Args:  cobra.MatchAll(validateArguments, rejectEmptyFlags),
		RunE: func(command *cobra.Command, arguments []string) error {
			out := newConsole(command)
			err := run(command.Context(), out, arguments)
			if writeError := out.writeError.Load(); writeError != nil {
				err = errors.Join(codedError{exitError, fmt.Errorf("the result was not printed: %w", *writeError)}, err)
			}
			return setDefaultExitCode(err, exitError)
		},
	}
}

// newGroup returns a command that only holds subcommands.
func newGroup(use, short string, subcommands ...*cobra.Command) *cobra.Command {
	group := &cobra.Command{Use: use, Short: short, RunE: func(command *cobra.Command, arguments []string) error {
		var names []string
		for _, subcommand := range subcommands {
			names = append(names, subcommand.Name())
		}
		if len(arguments) == 0 {
			return fmt.Errorf("%s needs one of the subcommands %s", command.Name(), strings.Join(names, ", "))
		}
		return fmt.Errorf("unknown subcommand %q; %s has %s", arguments[0], command.Name(), strings.Join(names, ", "))
	}}
	group.AddCommand(subcommands...)
	return group
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{Use: "tallyport", Long: rootHelp, Version: formatVersion(), SilenceErrors: true, SilenceUsage: true}
	root.SetVersionTemplate("{{.Version}}\n")
	addSection := func(title string, commands ...*cobra.Command) {
		root.AddGroup(&cobra.Group{ID: title, Title: title + ":"})
		for _, command := range commands {
			command.GroupID = title
		}
		root.AddCommand(commands...)
	}
	addSection("Development", newDemoCommand(), newDevCommand(), newSamplesCommand(), newKernelCommand())
	addSection("Jobs", newSubmitCommand(), newOutboxCommand(), newVerifyCommand(), newJobCommand(), newStatusCommand(), newTokenCommand())
	addSection("Operation", newOwnerCommand(), newManifestCommand(), newSeatCommand(), newWorkerCommand(),
		newGatewayCommand(), newDeviceCommand(), newReaderCommand(), newLedgerCommand(), newAuditCommand())
	root.AddCommand(newVersionCommand())
	return root
}

// Run executes the command line in arguments and returns the exit code. The first SIGINT or SIGTERM
// asks the command to stop; a second one ends the process.
func Run(arguments []string) int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop)
	root := newRootCommand()
	root.SetArgs(arguments)
	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return exitSuccess
	}
	code := exitUsage
	if coded, ok := errors.AsType[codedError](err); ok {
		code = coded.code
	}
	out := newConsole(root)
	if isServer := command.Name() == "run" || command.Name() == "recover"; isServer {
		queue := newLogQueue(out.stderr, config.Log{})
		defer queue.Close()
		out.stderr = queue
	}
	// Cobra indents its suggestions with a tab, which logf would escape.
	out.logf("tallyport: %s", strings.ReplaceAll(strings.TrimSpace(err.Error()), "\n\t", "\n  "))
	if code == exitUsage {
		out.logf("Usage: %s\nRun \"%s --help\" for details.", command.UseLine(), command.CommandPath())
	}
	return code
}

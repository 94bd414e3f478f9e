package cli

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/manifest"
)

type jobWatchOptions struct {
	credentialFlags
	client.WatchOptions
	maxCount uint64
	asJSON   bool
}

// watchReport is one line of job watch.
type watchReport struct {
	*jobReport
	Cursor string `json:"cursor"`
}

func newJobWatchCommand() *cobra.Command {
	var o jobWatchOptions
	var command *cobra.Command
	command = newCommand("watch --manifest FILE --device DIR", "Stream verified outcomes in log order, one JSON object on each line", cobra.NoArgs,
		func(ctx context.Context, out *console, _ []string) error {
			if command.Flags().Changed("reference") && o.Reference == "" {
				return newUsageError("--reference is empty")
			}
			return o.run(ctx, out)
		})
	o.registerFlags(command, "the `DIR` of a reader, which sees its owner's jobs, or of a device, which sees its own")
	command.Flags().StringVar(&o.Cursor, "cursor", "", "continue after the result with this `CURSOR`, or skip all earlier results with \"latest\" (default: the oldest result)")
	command.Flags().StringVar(&o.Kernel, "kernel", "", "only the jobs of the kernel `NAME`")
	command.Flags().StringVar(&o.DeviceName, "device-name", "", "only the jobs of the device `NAME`")
	command.Flags().StringVar(&o.Reference, "reference", "", "only the jobs with exactly this reference `TEXT`")
	command.Flags().Uint64Var(&o.maxCount, "limit", 0, "exit after `N` results (default: run until interrupted)")
	command.Flags().BoolVar(&o.asJSON, "json", false, "accepted as in other commands; the output is always JSON")
	return command
}

func (o *jobWatchOptions) run(ctx context.Context, out *console) error {
	m, identity, err := o.load(ctx)
	if err != nil {
		return err
	}
	s := &session{client.New(m, client.Options{Logger: slog.New(slog.NewTextHandler(out.stderr, nil))}), identity.FindManifest(m), identity}
	defer s.Close()
	defer func() { _ = config.WriteEpochFile(o.directory, m) }() // The directory of a reader may be read-only.
	o.DeviceName = strings.TrimPrefix(o.DeviceName, s.getOwnerName()+"/")
	if o.Kernel != "" && !hasKernel(m, o.Kernel) {
		if s.FetchKernel(ctx, client.Job{Kernel: o.Kernel}); !hasKernel(m, o.Kernel) {
			out.logf("no manifest so far has the kernel %s", strconv.Quote(o.Kernel))
		}
	}
	var printedCount uint64
	var cursor string
	for batch, err := range s.WatchResults(ctx, identity, o.WatchOptions) {
		if err != nil {
			if cursor != "" {
				out.logf("continue with --cursor %s", cursor)
			}
			return explainWatchError(ctx, s, err)
		}
		results := batch.Results
		if o.maxCount > 0 {
			results = results[:min(uint64(len(results)), o.maxCount-printedCount)]
		}
		if err := printWatchedResults(out, s.manifest, results); err != nil {
			return fmt.Errorf("the results were not printed: %w", err)
		}
		if printedCount, cursor = printedCount+uint64(len(results)), batch.Cursor; o.maxCount > 0 && printedCount == o.maxCount {
			break
		}
	}
	return nil
}

func hasKernel(m *manifest.Manifest, name string) bool {
	return slices.ContainsFunc(m.ListEpochs(), func(epoch *manifest.Manifest) bool {
		return slices.ContainsFunc(epoch.ListKernels(), func(kernel manifest.Kernel) bool { return kernel.Name == name })
	})
}

// printWatchedResults makes one write for all results.
func printWatchedResults(out *console, m *manifest.Manifest, results []client.WatchedResult) error {
	if len(results) == 0 {
		return nil
	}
	var lines bytes.Buffer
	encoder := json.NewEncoder(&lines)
	for _, result := range results {
		report := newRequestReport(m, &result.Certificate.Request)
		report.setOutcome(m, result.Certificate)
		if err := encoder.Encode(watchReport{report, result.Cursor}); err != nil {
			return err
		}
	}
	return out.writeStandardOutput(escapeText(lines.String()))
}

// explainWatchError gives err its exit code. An interruption is the normal end.
func explainWatchError(ctx context.Context, s *session, err error) error {
	switch {
	case ctx.Err() != nil:
		return nil
	case errors.Is(err, client.ErrInvalidWatch):
		return codedError{exitUsage, err}
	case errors.Is(err, client.ErrInconclusive):
		return codedError{exitRefused, err}
	case errors.Is(err, client.ErrArchived):
		return codedError{exitIncomplete, fmt.Errorf("%w\n\"tallyport audit certificates\" exports them from an owner's archive", err)}
	case errors.Is(err, client.ErrUnauthorized):
		return fmt.Errorf("%w\n%s", err, s.explainUnauthorized())
	}
	return err
}

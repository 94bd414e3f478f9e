package cli

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/internal/epochs"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	readTimeout         = 30 * time.Second
	readCredentialUsage = "the `DIR` of a device or reader of the job's owner"
)

func newJobCommand() *cobra.Command {
	return newGroup("job", "Fetch jobs by ID or by reference, and their inputs, or stream their outcomes", newJobGetCommand(), newJobFindCommand(), newJobWatchCommand(), newJobInputCommand())
}

func newStateReport(m *manifest.Manifest, state *client.JobState) *jobReport {
	report := newAckReport(m, state.Ack)
	if state.Result != nil {
		report.setOutcome(m, state.Result.Certificate)
	} else if state.MayHaveOutcome {
		report.Status = statusUnknown
	}
	return report
}

// requireOwnJob explains a denial that no enrollment would change. It compares names, since a seat may have had several owners.
func (f *credentialFlags) requireOwnJob(s *session, idText string) error {
	if !strings.HasPrefix(idText, s.getOwnerName()+"/") {
		return fmt.Errorf("not authorized: %s holds a credential of %s, which reads only that owner's jobs", f.directory, s.getOwnerName())
	}
	return nil
}

func (f *credentialFlags) fetchJob(ctx context.Context, s *session, idText string, options client.ReadOptions) (*client.JobState, error) {
	id, err := s.manifest.ParseJobIDInAnyEpoch(idText)
	if err != nil {
		return nil, codedError{exitUsage, err}
	}
	denial := f.requireOwnJob(s, idText)
	if denial != nil && id.Device.Owner == s.identity.Principal.Owner {
		return nil, denial // A request names only the seat, so the answer would be about the credential's own job.
	}
	state, err := s.GetJob(ctx, s.identity, id, options)
	if denial != nil && errors.Is(err, client.ErrUnauthorized) {
		return nil, denial
	}
	if err != nil {
		return nil, fmt.Errorf("get job %s: %w", idText, err)
	}
	return state, nil
}

// resolveOwner is parseOwner that asks the seats about an unknown name, which may be a newcomer's.
func resolveOwner(ctx context.Context, m *manifest.Manifest, text string) (record.Owner, error) {
	if _, err := parseOwner(m.GetLatest(), text); err != nil {
		epochs.PollSeats(ctx, m)
	}
	return parseOwner(m.GetLatest(), text)
}

type jobGetOptions struct {
	credentialFlags
	seatName   string
	outputPath string
	timeout    time.Duration
	wait       bool
	asJSON     bool
}

func newJobGetCommand() *cobra.Command {
	var o jobGetOptions
	command := newCommand("get --manifest FILE --device DIR ID", "Fetch and verify a job's assignment and outcome", cobra.ExactArgs(1),
		func(ctx context.Context, out *console, arguments []string) error {
			return o.runSession(ctx, o.timeout, func(ctx context.Context, s *session) error { return o.run(ctx, out, s, arguments[0]) })
		})
	o.registerFlags(command, readCredentialUsage)
	command.Flags().StringVar(&o.seatName, "seat", "", "ask only the seat of this `OWNER` (name, or index 0 to 6)")
	command.Flags().StringVar(&o.outputPath, "output", "", "write the certificate to `FILE`; implies --wait")
	command.Flags().BoolVar(&o.wait, "wait", false, "wait for the outcome of a pending job")
	addTimeoutFlag(command, &o.timeout, readTimeout)
	addJSONFlag(command, &o.asJSON)
	return command
}

func (o *jobGetOptions) run(ctx context.Context, out *console, s *session, idText string) error {
	if err := o.checkOutputPath(o.outputPath); err != nil {
		return err
	}
	options := client.ReadOptions{Wait: o.wait || o.outputPath != ""}
	if o.seatName != "" {
		seat, err := resolveOwner(ctx, s.manifest, o.seatName)
		if err != nil {
			return err
		}
		options.Seat = &seat
	}
	state, err := o.fetchJob(ctx, s, idText, options)
	if err != nil {
		return err
	}
	if err := newStateReport(s.manifest, state).publishReport(ctx, out, s.manifest, o.outputPath, o.asJSON); err != nil || !state.MayHaveOutcome {
		return err
	}
	return codedError{exitRefused, fmt.Errorf("cannot tell whether job %s has ended: too few seats answered from a current ledger; try again later", idText)}
}

type jobFindOptions struct {
	credentialFlags
	reference string
	limit     uint16
	timeout   time.Duration
	asJSON    bool
}

func newJobFindCommand() *cobra.Command {
	var o jobFindOptions
	command := newCommand("find --manifest FILE --device DIR --reference TEXT", "List an owner's jobs with a reference, newest first", cobra.NoArgs,
		func(ctx context.Context, out *console, _ []string) error {
			return o.runSession(ctx, o.timeout, func(ctx context.Context, s *session) error { return o.run(ctx, out, s) })
		})
	o.registerFlags(command, "the `DIR` of a reader")
	addRequiredFlag(command, &o.reference, "reference", "the exact reference `TEXT`")
	command.Flags().Uint16Var(&o.limit, "limit", 100, "list at most this many jobs")
	addTimeoutFlag(command, &o.timeout, readTimeout)
	addJSONFlag(command, &o.asJSON)
	return command
}

func (o *jobFindOptions) run(ctx context.Context, out *console, s *session) error {
	if o.limit == 0 || o.limit > deviceprotocol.MaxFindLimit || o.reference == "" {
		return newUsageError("--limit must be 1 to %d, and --reference must not be empty", deviceprotocol.MaxFindLimit)
	}
	if err := s.requireRole(record.RoleReader); err != nil {
		return err
	}
	states, err := s.FindJobs(ctx, s.identity, o.reference, int(o.limit))
	incomplete, isIncomplete := errors.AsType[*client.IncompleteError](err)
	if err != nil && !isIncomplete {
		return err
	}
	switch err := o.printJobs(out, s, states); {
	case err != nil:
		return err
	case isIncomplete && incomplete.ThroughHeight == 0:
		return codedError{exitRefused, fmt.Errorf("%w; try again later", incomplete)}
	case isIncomplete:
		return codedError{exitIncomplete, fmt.Errorf("%w\n\"tallyport audit certificates\" exports older jobs from an owner's archive", incomplete)}
	case len(states) == 0 && !o.asJSON && s.identity.Grant != nil:
		out.logf("no job within the reader's grant has the reference %s; the search is exact", strconv.Quote(o.reference))
	case len(states) == 0 && !o.asJSON:
		out.logf("no job of %s has the reference %s; the search is exact", s.getOwnerName(), strconv.Quote(o.reference))
	}
	return nil
}

func (o *jobFindOptions) printJobs(out *console, s *session, states []*client.JobState) error {
	reports, rows := []*jobReport{}, table{{"JOB", "ACCEPTED", "KERNEL", "VERSION", "COST MS", "PARAMETERS", "STATUS", "OUTPUT"}}
	for _, state := range states {
		report := newStateReport(s.manifest, state)
		reports = append(reports, report)
		rows.addRow(report.JobID, report.Assignment.Time, report.Kernel, report.KernelVersion, report.CostMs, strconv.Quote(report.Parameters),
			report.Status, report.Reason+string(report.Output))
	}
	if len(states) == int(o.limit) {
		out.logf("the list stops at --limit %d; older jobs may exist", o.limit)
	}
	if o.asJSON {
		return out.printJSON(reports)
	}
	if len(states) > 0 {
		out.printTable(rows)
	}
	return nil
}

func newTokenCommand() *cobra.Command {
	var credential credentialFlags
	var seatName string
	command := newCommand("token --manifest FILE --device DIR", "Print the bearer token with which an HTTP client reads jobs from one seat", cobra.NoArgs,
		func(ctx context.Context, out *console, _ []string) error {
			m, identity, err := credential.load(ctx)
			if err != nil {
				return err
			}
			seat := identity.Principal.Owner
			if seatName != "" {
				if seat, err = resolveOwner(ctx, m, seatName); err != nil {
					return err
				}
			}
			out.printf("%s", identity.FormatToken(m, seat))
			return nil
		})
	credential.registerFlags(command, "the `DIR` of a device or reader")
	command.Flags().StringVar(&seatName, "seat", "", "the `OWNER` of the seat that accepts the token (default: the credential's owner)")
	return command
}

package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/manifest"
)

func newOutboxCommand() *cobra.Command {
	return newGroup("outbox", "List, retry and discard the jobs in a device's directory", newOutboxListCommand(), newOutboxRetryCommand(), newOutboxDiscardCommand())
}

// storedJobReport is what "outbox list" prints. Only name, state, reason and input_path are known if the request is lost.
type storedJobReport struct {
	Name      string `json:"name"`
	JobID     string `json:"job_id,omitempty"`
	State     string `json:"state"`
	Reason    string `json:"reason,omitempty"`
	Kernel    string `json:"kernel,omitempty"`
	Reference string `json:"reference,omitempty"`
	InputPath string `json:"input_path"`
}

func newStoredJobReport(m *manifest.Manifest, job client.StoredJob) storedJobReport {
	report := storedJobReport{Name: job.Name, State: "open", Reason: job.Failure, InputPath: job.InputPath}
	if job.Failure != "" {
		report.State = statusFailed
	}
	if job.Request != nil {
		report.JobID, report.Kernel, report.Reference = m.FormatJobID(job.Request.JobID), job.Request.Kernel, job.Request.Reference
	}
	return report
}

func newOutboxListCommand() *cobra.Command {
	var flags deviceFlags
	command := newCommand("list --manifest FILE --device DIR", "List the open and the failed jobs", cobra.NoArgs,
		flags.newAction(func(_ context.Context, s *deviceSession, _ []string) error {
			open, openError := s.device.ListOpenJobs()
			failed, err := s.device.ListFailedJobs()
			if err = errors.Join(openError, err); err != nil {
				return err
			}
			reports, rows := []storedJobReport{}, table{{"NAME", "JOB", "STATE", "KERNEL", "REFERENCE", "INPUT", "REASON"}}
			for _, job := range slices.Concat(open, failed) {
				r := newStoredJobReport(s.manifest, job)
				reports = append(reports, r)
				rows.addRow(r.Name, r.JobID, r.State, r.Kernel, strconv.Quote(r.Reference), r.InputPath, r.Reason)
			}
			if s.asJSON {
				return s.out.printJSON(reports)
			}
			s.out.printTable(rows)
			return nil
		}))
	flags.registerFlags(command, deviceFlagUsage)
	addJSONFlag(command, &flags.asJSON)
	return command
}

// newFailedJobsCommand returns a command that calls run with the failed jobs that its arguments select.
func newFailedJobsCommand(name, short string, flags *deviceFlags, run func(context.Context, *deviceSession, []client.StoredJob) error) *cobra.Command {
	var selectsAll bool
	validateArguments := func(_ *cobra.Command, arguments []string) error {
		if selectsAll == (len(arguments) > 0) {
			return errors.New("expected either --all, or the names or IDs of failed jobs")
		}
		return nil
	}
	command := newCommand(name+" --manifest FILE --device DIR {--all | JOB...}", short, validateArguments,
		flags.newAction(func(ctx context.Context, s *deviceSession, arguments []string) error {
			failed, err := s.device.ListFailedJobs()
			if err == nil && !selectsAll {
				failed, err = selectJobs(s.manifest, failed, arguments)
			}
			if err != nil {
				return err
			}
			return run(ctx, s, failed)
		}))
	flags.registerFlags(command, deviceFlagUsage)
	command.Flags().BoolVar(&selectsAll, "all", false, "select every failed job")
	return command
}

// selectJobs returns the job for each of selectors, a name or a job ID.
func selectJobs(m *manifest.Manifest, failed []client.StoredJob, selectors []string) (selected []client.StoredJob, _ error) {
	for _, selector := range selectors {
		matching := slices.DeleteFunc(slices.Clone(failed), func(job client.StoredJob) bool {
			return job.Name != selector && (job.Request == nil || m.FormatJobID(job.Request.JobID) != selector)
		})
		if len(matching) != 1 {
			return nil, fmt.Errorf("%q matches %d failed jobs, expected 1; \"tallyport outbox list\" shows their names", selector, len(matching))
		}
		if !slices.Contains(selected, matching[0]) {
			selected = append(selected, matching[0])
		}
	}
	return selected, nil
}

func newOutboxRetryCommand() *cobra.Command {
	var flags deviceFlags
	command := newFailedJobsCommand("retry", "Run failed jobs again, under new IDs", &flags, retryJobs)
	flags.registerWaitFlags(command)
	return command
}

// fetchKernelVersions polls for amendments once if one of jobs has a user's kernel or a retired one, whose version may have a replacement.
func fetchKernelVersions(ctx context.Context, s *deviceSession, jobs []client.StoredJob) {
	for _, job := range jobs {
		if job.Request == nil {
			continue
		}
		if selected := s.GetManifest().SelectKernel(job.Request.Kernel, 0); selected == nil || selected.IsUserKernel() {
			s.FetchKernel(ctx, client.Job{Kernel: job.Request.Kernel})
			return
		}
	}
}

func retryJobs(ctx context.Context, s *deviceSession, failed []client.StoredJob) error {
	var skipped error
	fetchKernelVersions(ctx, s, failed)
	handles, err := s.device.Resume(ctx, s.observer)
	for index := 0; index < len(failed) && err == nil; index++ {
		var handle *client.Handle
		if handle, err = s.device.Retry(failed[index].Name, s.observer); handle != nil {
			handles, err = append(handles, handle), nil
		} else if errors.Is(err, client.ErrInvalidJob) {
			skipped, err = errors.Join(skipped, err), nil
		} else {
			err = fmt.Errorf("%d jobs were not retried: %w", len(failed)-index, err)
		}
	}
	if errors.As(err, new(*client.RefusedError)) {
		err = codedError{exitRefused, err}
	}
	return errors.Join(setDefaultExitCode(skipped, exitError), setDefaultExitCode(err, exitError), s.finishOutbox(ctx, handles, s.printOutcome))
}

func newOutboxDiscardCommand() *cobra.Command {
	return newFailedJobsCommand("discard", "Delete the inputs of failed jobs", new(deviceFlags), func(_ context.Context, s *deviceSession, failed []client.StoredJob) error {
		for _, job := range failed {
			if err := s.device.Discard(job.Name); err != nil {
				return err
			}
			s.out.printf("discarded %s", job.Name)
		}
		return nil
	})
}

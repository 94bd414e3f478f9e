package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/seat/operator"
	"github.com/kaldmark-port/tallyport/record"
)

type readerGrantOptions struct {
	configFlags                         configFlags
	grant                               record.Grant
	name, publicKey, expiry, outputPath string
	coversAllJobs, replace              bool
	timeout                             time.Duration
}

func newReaderGrantCommand() *cobra.Command {
	var o readerGrantOptions
	command := newCommand("grant --config FILE --name NAME --public-key KEY --expires TIME --output FILE",
		"Enroll a reader for certain kernels or references, until an expiry", cobra.NoArgs, o.run)
	o.configFlags.registerOperatorFlags(command)
	addRequiredFlag(command, &o.name, "name", "the reader's `NAME`")
	addRequiredFlag(command, &o.publicKey, "public-key", `the `+"`KEY`"+` that "reader init" printed`)
	addRequiredFlag(command, &o.expiry, "expires", "the `TIME` at which access ends, such as 2030-06-30T00:00:00Z")
	addRequiredFlag(command, &o.outputPath, "output", "write the grant to `FILE`, which the reader stores as "+client.GrantFileName+" in its directory")
	flags := command.Flags()
	flags.StringArrayVar(&o.grant.Kernels, "kernel", nil, "only the jobs of the kernel `NAME`; may be repeated")
	flags.StringArrayVar(&o.grant.References, "reference", nil, "only the jobs with exactly the reference `TEXT`; may be repeated")
	flags.BoolVar(&o.coversAllJobs, "all-jobs", false, "all jobs of the owner")
	flags.BoolVar(&o.grant.IncludesInputs, "inputs", false, "also the kept inputs of those jobs, such as photos")
	flags.BoolVar(&o.replace, "replace", false, "allow a new grant for a name that is enrolled or revoked")
	addTimeoutFlag(command, &o.timeout, enrollTimeout)
	command.MarkFlagsOneRequired("kernel", "reference", "all-jobs")
	command.MarkFlagsMutuallyExclusive("kernel", "all-jobs")
	command.MarkFlagsMutuallyExclusive("reference", "all-jobs")
	return command
}

// completeGrant sorts the lists, so that the order of the flags does not change the commitment.
func (o *readerGrantOptions) completeGrant() (err error) {
	grant := &o.grant
	if !o.coversAllJobs && len(grant.Kernels)+len(grant.References) == 0 {
		return newUsageError("expected --kernel, --reference or --all-jobs")
	}
	grant.Kernels, grant.References = slices.Compact(slices.Sorted(slices.Values(grant.Kernels))), slices.Compact(slices.Sorted(slices.Values(grant.References)))
	expiry, err := time.Parse(time.RFC3339, o.expiry)
	if err != nil || !expiry.After(time.Now()) {
		return newUsageError("--expires is %q, expected a future time with a zone, such as %s", o.expiry, time.Now().UTC().AddDate(0, 1, 0).Format(time.RFC3339))
	}
	grant.ExpiryMs = uint64(expiry.UnixMilli())
	grant.ReaderKey, err = parsePublicKey(o.publicKey)
	return errors.Join(wrapFlagError("name", record.ValidateName(o.name)), wrapFlagError("public-key", err))
}

func (o *readerGrantOptions) run(ctx context.Context, out *console, _ []string) error {
	if err := o.completeGrant(); err != nil {
		return err
	}
	content, err := client.MarshalGrant(&o.grant)
	if err != nil {
		return codedError{exitUsage, err}
	}
	if err := new(credentialFlags).checkOutputPath(o.outputPath); err != nil {
		return err
	}
	seatConfig, err := o.configFlags.loadSeat(ctx)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, o.timeout)
	defer cancel()
	if _, err := waitForSeat(ctx, out, seatConfig, probeTimeout, isReady); err != nil {
		return err
	}
	entry := operator.Entry{Name: o.name, Key: o.grant.ComputeCommitment(seatConfig.Manifest.ID())}
	if _, err := newOperatorClient(seatConfig).Enroll(ctx, operator.EnrollRequest{Role: record.RoleReader, Entries: []operator.Entry{entry}, Replace: o.replace}); err != nil {
		return err
	}
	// The file follows the enrollment, so that a refused command does not overwrite the grant that is in effect.
	if err := writeOutputFileContext(ctx, o.outputPath, content); err != nil {
		return fmt.Errorf("%w\nThe grant is enrolled; repeat the command with another --output", err)
	}
	out.logf("Give %s to the reader, which stores it as %s in its directory", o.outputPath, client.GrantFileName)
	out.printf("reader %s of %s has a grant until %s, enrolled as key %s", o.name, seatConfig.OwnerName, o.grant.GetExpiry().Format(time.RFC3339), entry.Key)
	return nil
}

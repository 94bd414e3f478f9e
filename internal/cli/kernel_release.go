package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/precisetimer"
	"github.com/kaldmark-port/tallyport/internal/seat/operator"
	"github.com/kaldmark-port/tallyport/internal/userkernel"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// This file has the commands with which an owner releases a kernel, rolls it back and removes it.

const (
	// defaultOfferTimeout covers the workers' downloads and tests.
	defaultOfferTimeout = 5 * time.Minute
	offerPollInterval   = 200 * time.Millisecond
)

func newKernelPackCommand() *cobra.Command {
	var outputPath string
	command := newCommand("pack DIR --output FILE", "Write a kernel's archive, and print the digest that the owners approve", cobra.ExactArgs(1),
		func(_ context.Context, out *console, arguments []string) error {
			bundles, err := loadPinnableBundles(arguments)
			if err != nil {
				return err
			}
			if err := packKernel(bundles[0], outputPath); err != nil {
				return err
			}
			out.logf("wrote %s with kernel %s version %d", outputPath, bundles[0].Name, bundles[0].Version)
			out.printf("%s", bundles[0].Digest)
			return nil
		})
	addRequiredFlag(command, &outputPath, "output", "the .tar.gz `FILE` to create, outside DIR")
	return command
}

// packKernel reads the archive back, so that it fails where a worker would.
func packKernel(bundle *userkernel.Bundle, path string) error {
	if absolutePath, err := filepath.Abs(path); err == nil && strings.HasPrefix(absolutePath, bundle.Directory+string(filepath.Separator)) {
		return newUsageError("--output %s is inside the kernel's directory, whose digest it would change", path)
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return err
	}
	if err = bundle.WriteArchive(file); err == nil {
		_, err = file.Seek(0, io.SeekStart)
	}
	if err == nil {
		err = userkernel.VerifyArchive(file, bundle.Digest)
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return nil
}

// approvalOptions are those of each command that changes an approval.
type approvalOptions struct {
	configFlags
	timeout time.Duration
	// waitsForOffers makes the command wait until the owner's workers offer the kernel.
	waitsForOffers bool
	seat           *operator.Client
}

func (o *approvalOptions) newCommand(use, summary string, run func(context.Context, *console, string) error) *cobra.Command {
	command := newCommand(use, summary, cobra.ExactArgs(1), func(ctx context.Context, out *console, arguments []string) error {
		seatConfig, err := o.loadSeat(ctx)
		if err != nil {
			return err
		}
		o.seat = newOperatorClient(seatConfig)
		return run(ctx, out, arguments[0])
	})
	o.registerOperatorFlags(command)
	addTimeoutFlag(command, &o.timeout, defaultOfferTimeout)
	return command
}

func newKernelInstallCommand() *cobra.Command {
	o := approvalOptions{waitsForOffers: true}
	var digestText string
	var isOnRequest bool
	command := o.newCommand("install --config FILE --digest DIGEST SOURCE", "Approve a kernel version, which the owner's workers then fetch, verify and test",
		func(ctx context.Context, out *console, source string) error {
			approval := payload.Approval{State: payload.Approved, Source: source}
			if isOnRequest {
				approval.State = payload.ApprovedOnRequest
			}
			if err := describeSource(ctx, &approval, digestText); err != nil {
				return err
			}
			printComparisons(out, []manifest.Kernel{approval.Kernel}, nil)
			return o.changeApproval(ctx, out, approval)
		})
	command.Long = `Approve the kernel with DIGEST, and wait until the owner's workers offer it.

SOURCE is the http or https URL, or the path, of an archive from "tallyport kernel pack". This command and each
worker fetch it, and unpack it only if it has DIGEST. All owners can read SOURCE in the log, so it must hold no secret.

Jobs can request the version once five owners have approved it. It is their default once five owners offer it.`
	addRequiredFlag(command, &digestText, "digest", `the kernel's `+"`DIGEST`"+`, as "kernel test" printed it for the files that you reviewed`)
	command.Flags().BoolVar(&isOnRequest, "on-request", false, "offer the version only to devices that pin it, until an install without this flag")
	return command
}

// describeSource fetches the archive, and sets approval.Kernel. It makes a path in approval.Source absolute.
func describeSource(ctx context.Context, approval *payload.Approval, digestText string) (err error) {
	var digest record.Digest
	if err := digest.UnmarshalText([]byte(digestText)); err != nil {
		return wrapFlagError("digest", err)
	}
	if !strings.Contains(approval.Source, "://") {
		if approval.Source, err = filepath.Abs(approval.Source); err != nil {
			return err
		}
	}
	if err := userkernel.ValidateSource(approval.Source); err != nil {
		return newUsageError("%v", err)
	}
	temporaryDirectory, err := os.MkdirTemp("", "tallyport-kernel-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(temporaryDirectory)
	directory := filepath.Join(temporaryDirectory, "kernel")
	if err := userkernel.Fetch(ctx, approval.Source, digest, directory); err != nil {
		return fmt.Errorf("nothing was approved: %w", err)
	}
	bundles, err := loadPinnableBundles([]string{directory})
	if err == nil {
		approval.Kernel = bundles[0].Kernel
	}
	return err
}

func newKernelRollbackCommand() *cobra.Command {
	return newWithdrawalCommand("rollback", "Stop supporting a kernel version as the default; devices that pin it keep it", payload.ApprovedOnRequest)
}

func newKernelUninstallCommand() *cobra.Command {
	return newWithdrawalCommand("uninstall", "Withdraw the approval of a kernel version, which the owner's workers then delete", payload.NotApproved)
}

func newWithdrawalCommand(name, summary string, state payload.ApprovalState) *cobra.Command {
	var o approvalOptions
	return o.newCommand(name+" --config FILE NAME/VERSION", summary, func(ctx context.Context, out *console, text string) error {
		kernels, err := o.seat.ListKernels(ctx)
		if err != nil {
			return err
		}
		var names []string
		// The owner's own approval comes first, in case it has other files than the released version.
		slices.SortStableFunc(kernels, func(a, b operator.Kernel) int { return cmp.Compare(b.State, a.State) })
		for _, listed := range kernels {
			if names = append(names, formatKernelVersion(&listed.Kernel)); names[len(names)-1] == text {
				if listed.State == payload.NotApproved && !listed.IsPinned {
					state = payload.NotApproved // Any other state would be an approval, and keep the version released.
				}
				return o.changeApproval(ctx, out, payload.Approval{Kernel: listed.Kernel, State: state, Source: listed.Source})
			}
		}
		return newUsageError("%q is not the NAME/VERSION of a user's kernel; the seat has %s", text, cmp.Or(strings.Join(names, ", "), "none"))
	})
}

func formatKernelVersion(kernel *manifest.Kernel) string {
	return fmt.Sprintf("%s/%d", kernel.Name, kernel.Version)
}

func (o *approvalOptions) changeApproval(ctx context.Context, out *console, approval payload.Approval) error {
	ctx, cancel := context.WithTimeout(ctx, o.timeout)
	defer cancel()
	if err := o.seat.ApproveKernel(ctx, approval); err != nil {
		return err
	}
	name := formatKernelVersion(&approval.Kernel)
	if approval.State == payload.NotApproved {
		out.printf("withdrew the approval of %s; the workers delete it, but not a copy in their kernel_directory", name)
		return nil
	}
	if approval.State == payload.ApprovedOnRequest {
		name += " only for devices that pin it"
	}
	out.printf("approved %s, with digest %s", name, approval.Kernel.Digest)
	return o.awaitOffers(ctx, out, &approval)
}

func (o *approvalOptions) awaitOffers(ctx context.Context, out *console, approval *payload.Approval) error {
	var last operator.Kernel
	for {
		kernels, err := o.seat.ListKernels(ctx)
		if index := slices.IndexFunc(kernels, func(listed operator.Kernel) bool { return listed.Kernel.Digest == approval.Kernel.Digest }); index >= 0 {
			last = kernels[index]
		}
		if err == nil && (last.OfferingWorkerCount >= last.UpWorkerCount || !o.waitsForOffers) {
			out.printf("%d of %d workers offer it; %s", last.OfferingWorkerCount, last.UpWorkerCount, describeRelease(&last, kernels))
			return nil
		} else if !precisetimer.SleepUnlessCanceled(ctx, offerPollInterval) {
			return fmt.Errorf(`only %d of %d workers offer it yet; the others keep trying, and log the cause as "kernel is not installed" or "kernel is not offered"`,
				last.OfferingWorkerCount, last.UpWorkerCount)
		}
	}
}

func describeRelease(kernel *operator.Kernel, kernels []operator.Kernel) string {
	if !kernel.CanRun {
		return "jobs can request it once five owners have approved it"
	}
	for _, listed := range kernels {
		if listed.IsDefault && listed.Kernel.Name == kernel.Kernel.Name {
			return "the default is " + formatKernelVersion(&listed.Kernel)
		}
	}
	return "too few owners support any version as the default"
}

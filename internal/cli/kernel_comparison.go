package cli

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/userkernel"
	"github.com/kaldmark-port/tallyport/internal/userkernel/cpuclass"
	"github.com/kaldmark-port/tallyport/manifest"
)

// loadPinnableBundles refuses a kernel that has neither a comparison record nor a reason for lacking one.
func loadPinnableBundles(directories []string) ([]*userkernel.Bundle, error) {
	bundles, err := loadBundles(directories)
	for _, bundle := range bundles {
		err = errors.Join(err, bundle.CheckPinnable())
	}
	return bundles, err
}

// printComparisons tells those who sign a manifest how each user's kernel that previous lacks was compared.
func printComparisons(out *console, kernels, previous []manifest.Kernel) {
	for _, kernel := range kernels {
		if kernel.IsUserKernel() && !slices.ContainsFunc(previous, func(other manifest.Kernel) bool { return other.Digest == kernel.Digest }) {
			out.printf("%s version %d: %s", kernel.Name, kernel.Version, userkernel.DescribeComparison(&kernel))
		}
	}
}

func (o *kernelTestOptions) compareCPUClasses(ctx context.Context, out *console, bundle *userkernel.Bundle) error {
	if bundle.SkipReason != "" && o.inputDirectory == "" {
		out.logf("warning: CPU classes are not compared, since skip_cpu_comparison is %q", bundle.SkipReason)
		return nil
	}
	comparison, err := userkernel.BeginComparison(ctx, bundle, o.host, o.inputDirectory)
	if err != nil {
		return err
	}
	if o.shouldRecord {
		if err := comparison.CheckRecordable(); err != nil {
			return err
		}
	}
	out.printf("%s (this machine): %d outputs", cpuclass.DetectHost().Name, comparison.GetCaseCount())
	for _, emulation := range comparison.Emulations {
		startTime := time.Now()
		if err := comparison.CompareClass(ctx, emulation); errors.Is(err, userkernel.ErrUnsupportedClass) {
			out.logf("warning: %v", err)
		} else if err != nil {
			return err
		} else {
			out.printf("%s (emulated): identical, in %s", emulation.Class.Name, time.Since(startTime).Round(100*time.Millisecond))
		}
	}
	if o.shouldRecord {
		if bundle, err = comparison.WriteRecord(); err != nil {
			return err
		}
		out.printf("recorded the comparison; the digest is now %s", bundle.Digest)
	}
	if err := bundle.CheckPinnable(); err != nil {
		out.logf("warning: %v", err)
	} else {
		out.printf("a manifest will say: %s", userkernel.DescribeComparison(&bundle.Kernel))
	}
	return nil
}

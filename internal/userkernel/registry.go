package userkernel

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/kernel"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/precisetimer"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// scanInterval is how soon a new, changed or deleted kernel is noticed.
	scanInterval = 2 * time.Second
	// retestInterval spaces the tests of an unchanged kernel that failed, whose engine may have been installed since.
	retestInterval = 30 * time.Second
)

var errOfferConflict = errors.New("conflict with another offer")

// Registry is the kernel.Runner of a worker. It offers each installed kernel whose vectors pass, also one that the
// manifest lacks, so that no job fails directly after the amendment that adds it.
type Registry struct {
	Host   config.KernelHost
	Logger *slog.Logger
	// FindPin returns the manifest's entry, also of a retired kernel, or nil.
	FindPin func(name string, version uint16) *manifest.Kernel
	// ReportOffers is called, never concurrently, whenever the offers change.
	ReportOffers func(payload.KernelOffers)
	// FirstTestTimeout, if not zero, bounds the time for which Serve waits for the kernels' first tests.
	FirstTestTimeout time.Duration

	// mutex orders the changes of offered, whose slice is never modified, and guards firstTests and failedDigests.
	mutex      sync.Mutex
	offered    atomic.Pointer[[]*Pool]
	firstTests firstTests
	// failedDigests are those of the kernels in InstallDirectory whose last test or last fetches failed.
	failedDigests []record.Digest
	// approvals is nil until SetApprovals.
	approvals atomic.Pointer[[]payload.Approval]
}

func (r *Registry) listPools() []*Pool {
	if pools := r.offered.Load(); pools != nil {
		return *pools
	}
	return nil
}

// findPool prefers, among the copies of a kernel, one that was not found modified.
func (r *Registry) findPool(name string, version uint16) (found *Pool) {
	for _, pool := range r.listPools() {
		if pool.bundle.Name == name && pool.bundle.Version == version && (found == nil || found.bundle.wasModified.Load()) {
			found = pool
		}
	}
	return found
}

// FindOffer returns the cost and limits of an offered kernel, or nil.
func (r *Registry) FindOffer(name string, version uint16) *manifest.Kernel {
	if pool := r.findPool(name, version); pool != nil {
		return cmp.Or(r.FindPin(name, version), &pool.bundle.Kernel)
	}
	return nil
}

// Run implements kernel.Runner, for users' and built-in kernels.
func (r *Registry) Run(ctx context.Context, job kernel.Job) ([]byte, error) {
	switch pool, pinned := r.findPool(job.Kernel, job.Version), r.FindPin(job.Kernel, job.Version); {
	case pool != nil && r.checkPin(pool.bundle) == nil:
		output, err := pool.Run(ctx, cmp.Or(pinned, &pool.bundle.Kernel), job.Parameters, job.Input, job.NamedInputs.List()...)
		if other := r.findPool(job.Kernel, job.Version); errors.Is(err, errModified) && other != nil && !other.bundle.wasModified.Load() {
			return r.Run(ctx, job)
		}
		return output, err
	case pinned.IsUserKernel():
		return nil, fmt.Errorf("%w: %q version %d is not installed", kernel.ErrUnknownKernel, job.Kernel, job.Version)
	}
	return kernel.Builtin{}.Run(ctx, job)
}

// checkPin returns an error if the manifest has other content under the name and version of bundle.
func (r *Registry) checkPin(bundle *Bundle) error {
	if pinned := r.FindPin(bundle.Name, bundle.Version); pinned != nil {
		return bundle.CheckPin(pinned)
	}
	return nil
}

// Serve follows the kernel directory until ctx ends, and then kills the idle processes. It closes tested once
// each kernel that was installed at the start has been offered, has failed, or is reported as pending.
func (r *Registry) Serve(ctx context.Context, tested chan<- struct{}) {
	var maintainers, loads sync.WaitGroup
	defer maintainers.Wait()
	installs := installer{Registry: r, cancels: map[installation]context.CancelFunc{}}
	defer installs.group.Wait()
	var maintained sync.Map
	maintain := func(directory string, reportLoaded func()) {
		if _, isMaintained := maintained.LoadOrStore(directory, true); !isMaintained {
			maintainers.Go(func() {
				defer maintained.Delete(directory)
				r.maintainKernel(ctx, directory, reportLoaded)
			})
		}
	}
	directories, err := r.listDirectories()
	if err != nil {
		r.Logger.Error("cannot read kernel_directory", "error", err)
	}
	for _, directory := range directories {
		loads.Add(1)
		maintain(directory, loads.Done)
	}
	r.awaitFirstTests(&loads)
	close(tested)
	for awaitNextScan(ctx) {
		reclaimIdleProcesses(r.listPools(), time.Now().Add(-minIdleTime), r.Host.IdleMemoryBytes)
		installs.followApprovals(ctx)
		directories, _ = r.listDirectories()
		for _, directory := range directories {
			maintain(directory, nil)
		}
	}
}

// listDirectories omits hidden directories, in which a kernel can be staged.
func (r *Registry) listDirectories() (directories []string, failures error) {
	for _, parent := range []string{r.Host.Directory, r.Host.InstallDirectory} {
		entries, err := os.ReadDir(parent)
		if !errors.Is(err, fs.ErrNotExist) {
			failures = errors.Join(failures, err)
		}
		for _, entry := range entries {
			if !entry.Type().IsRegular() && !strings.HasPrefix(entry.Name(), ".") {
				directories = append(directories, filepath.Join(parent, entry.Name()))
			}
		}
	}
	return directories, failures
}

// awaitNextScan reports false if ctx ends first.
func awaitNextScan(ctx context.Context) bool {
	return precisetimer.SleepUnlessCanceled(ctx, precisetimer.ComputeAlignedDelay(scanInterval))
}

// maintainKernel offers the kernel in directory whenever it is valid, until ctx ends or directory is gone. reportLoaded is nil unless
// the kernel was installed at the start.
func (r *Registry) maintainKernel(ctx context.Context, directory string, reportLoaded func()) {
	var loggedError string
	var pool *Pool
	// firstBundle is nil once the kernel that was installed at the start has passed or failed its test.
	var firstBundle *Bundle
	defer func() {
		r.withdrawPool(pool)
		r.endFirstTest(firstBundle)
		r.reportFailure(directory, false)
	}()
	for ; ctx.Err() == nil || reportLoaded != nil; reportLoaded = nil {
		bundle, err := r.loadBundle(directory)
		if reportLoaded != nil {
			firstBundle = bundle
			r.beginFirstTest(firstBundle)
			reportLoaded()
		}
		previous, offersBefore := pool, r.offered.Load()
		// Files that were only touched, linked or installed again stay pending during their test.
		if pool = nil; previous != nil && (err != nil || bundle.Digest != previous.bundle.Digest) {
			r.withdrawPool(previous)
			previous = nil
		}
		if firstBundle != nil && err == nil && bundle.Digest != firstBundle.Digest {
			r.endFirstTest(firstBundle)
			firstBundle = nil
		}
		if err == nil {
			pool, err = r.offerBundle(ctx, bundle, previous != nil && bundle.isEquivalent(previous.bundle))
		}
		if (previous != nil || firstBundle != nil) && errors.Is(err, errModified) {
			pool = previous
			awaitNextScan(ctx)
			continue
		}
		r.withdrawPool(previous)
		if errors.Is(err, fs.ErrNotExist) && isMissing(directory) {
			return
		}
		if err != nil && err.Error() != loggedError && ctx.Err() == nil {
			loggedError = err.Error()
			r.Logger.Error("kernel is not offered", "directory", directory, "error", err)
		}
		r.endFirstTest(firstBundle)
		r.reportFailure(directory, bundle != nil && pool == nil && !errors.Is(err, errModified) && ctx.Err() == nil)
		switch firstBundle = nil; {
		case pool != nil:
			loggedError = ""
			r.Logger.Info("kernel is offered", "directory", directory, "kernel", bundle.Name, "version", bundle.Version, "digest", bundle.Digest)
			awaitChange(ctx, bundle, func() bool { return r.checkPin(bundle) != nil })
			r.reportModification(bundle)
		case bundle != nil:
			retestTime := time.Now().Add(retestInterval)
			awaitChange(ctx, bundle, func() bool {
				return time.Now().After(retestTime) || errors.Is(err, errOfferConflict) && r.offered.Load() != offersBefore
			})
		default:
			awaitNextScan(ctx)
		}
	}
}

// awaitChange returns once ctx has ended, the files of bundle are modified, or isOutdated reports true.
func awaitChange(ctx context.Context, bundle *Bundle, isOutdated func() bool) {
	for awaitNextScan(ctx) {
		if isOutdated() || bundle.isModified() {
			return
		}
	}
}

// offerBundle runs the vectors first, unless isTested says that an equivalent bundle has passed them.
func (r *Registry) offerBundle(ctx context.Context, bundle *Bundle, isTested bool) (*Pool, error) {
	if err := r.checkPin(bundle); err != nil {
		return nil, err
	}
	pool := NewPool(bundle, r.Host)
	defer context.AfterFunc(ctx, pool.Close)()
	var err error
	if !isTested {
		err = pool.checkVectors(ctx)
	}
	if err == nil {
		err = r.addPool(pool)
	}
	if err != nil {
		pool.Close()
		return nil, err
	}
	return pool, nil
}

func (r *Registry) addPool(pool *Pool) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if other := r.findPool(pool.bundle.Name, pool.bundle.Version); other != nil && other.bundle.Digest != pool.bundle.Digest {
		return fmt.Errorf("%w: %s has the same name and version", errOfferConflict, other.bundle.Directory)
	} else if other == nil && len(listDigests(r.listPools())) == payload.MaxKernelOffers {
		return fmt.Errorf("%w: a worker offers at most %d kernels", errOfferConflict, payload.MaxKernelOffers)
	}
	r.setPoolsLocked(append(slices.Clip(r.listPools()), pool))
	return nil
}

// withdrawPool ignores a nil pool.
func (r *Registry) withdrawPool(pool *Pool) {
	if pool == nil {
		return
	}
	defer pool.Close()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.setPoolsLocked(slices.DeleteFunc(slices.Clone(r.listPools()), func(other *Pool) bool { return other == pool }))
}

func (r *Registry) reportModification(bundle *Bundle) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if bundle.wasModified.Load() {
		r.setPoolsLocked(r.listPools())
	}
}

// reportFailure tells the log not to wait for the installed kernel in directory. It ignores any other directory.
func (r *Registry) reportFailure(directory string, hasFailed bool) {
	var digest record.Digest
	if filepath.Dir(directory) != r.Host.InstallDirectory || digest.UnmarshalText([]byte(filepath.Base(directory))) != nil {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if index := slices.Index(r.failedDigests, digest); hasFailed == (index >= 0) {
		return
	} else if hasFailed {
		r.failedDigests = append(r.failedDigests, digest)
	} else {
		r.failedDigests = slices.Delete(r.failedDigests, index, index+1)
	}
	r.setPoolsLocked(r.listPools())
}

// setPoolsLocked reports a kernel as pending if all its copies are modified, since they decline every run.
func (r *Registry) setPoolsLocked(pools []*Pool) {
	r.offered.Store(&pools)
	var offers payload.KernelOffers
	for _, digest := range listDigests(pools) {
		if slices.ContainsFunc(pools, func(pool *Pool) bool { return pool.bundle.Digest == digest && !pool.bundle.wasModified.Load() }) {
			offers = offers.Add(digest)
		} else {
			offers = offers.AddPending(digest)
		}
	}
	offers = r.firstTests.addPendingOffers(offers, len(listDigests(pools)))
	for _, digest := range r.failedDigests {
		if offers.CountEntries() < payload.MaxKernelOffers {
			offers = offers.AddFailed(digest)
		}
	}
	r.ReportOffers(offers)
}

// listDigests lists a kernel once, however many directories hold a copy of it.
func listDigests(pools []*Pool) (digests []record.Digest) {
	for _, pool := range pools {
		if !slices.Contains(digests, pool.bundle.Digest) {
			digests = append(digests, pool.bundle.Digest)
		}
	}
	return digests
}

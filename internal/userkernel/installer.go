package userkernel

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/precisetimer"
	"github.com/kaldmark-port/tallyport/record"
)

// This file keeps config.KernelHost.InstallDirectory equal to the owner's approvals. Each kernel there is named for its digest.

const (
	// maxFetchInterval bounds the delay between two fetches of one kernel, which doubles from scanInterval.
	maxFetchInterval = 5 * time.Minute
	// Once fetches have failed for maxFailureDuration, the log no longer waits for this worker's offer.
	maxFailureDuration = 10 * time.Second
)

// SetApprovals takes all approvals of the worker's own owner, and retains them. Until the first call, the
// kernels of an earlier process stay installed.
func (r *Registry) SetApprovals(approvals []payload.Approval) { r.approvals.Store(&approvals) }

type installation struct {
	digest record.Digest
	source string
}

// installer is used by one goroutine.
type installer struct {
	*Registry
	cancels map[installation]context.CancelFunc
	group   sync.WaitGroup
}

// followApprovals starts and ends the installations, and deletes each kernel without an approval.
func (i *installer) followApprovals(ctx context.Context) {
	approvals := i.approvals.Load()
	if approvals == nil || i.Host.InstallDirectory == "" {
		return
	}
	var expected []installation
	for _, approval := range *approvals {
		if approval.Source != "" {
			expected = append(expected, installation{approval.Kernel.Digest, approval.Source})
		}
	}
	for running, cancel := range i.cancels {
		if !slices.Contains(expected, running) {
			cancel()
			delete(i.cancels, running)
		}
	}
	entries, _ := os.ReadDir(i.Host.InstallDirectory) // A fetch reports a directory that cannot be used.
	for _, entry := range entries {
		var digest record.Digest
		isKernel, path := digest.UnmarshalText([]byte(entry.Name())) == nil, filepath.Join(i.Host.InstallDirectory, entry.Name())
		if isKernel && !slices.ContainsFunc(expected, func(approved installation) bool { return approved.digest == digest }) {
			if err := deleteInstallation(path); err != nil {
				i.Logger.Error("cannot uninstall a kernel", "digest", digest, "error", err)
			} else {
				i.Logger.Info("kernel is uninstalled", "digest", digest)
			}
		} else if len(i.cancels) == 0 && strings.HasPrefix(entry.Name(), stagingPrefix) {
			_ = os.RemoveAll(path) // A crash has left it.
		}
	}
	for _, next := range expected {
		if i.cancels[next] == nil {
			ctx, cancel := context.WithCancel(ctx)
			i.cancels[next] = cancel
			i.group.Go(func() { i.maintainInstallation(ctx, next) })
		}
	}
}

// maintainInstallation fetches the kernel whenever its directory is missing, until ctx ends.
func (i *installer) maintainInstallation(ctx context.Context, approved installation) {
	directory, fetchInterval := filepath.Join(i.Host.InstallDirectory, approved.digest.String()), scanInterval
	// firstFetchTime is zero unless a fetch is due.
	var firstFetchTime time.Time
	var isReported bool
	endFailures := func() {
		if isReported {
			i.reportFailure(directory, false)
		}
		firstFetchTime, isReported = time.Time{}, false
	}
	defer endFailures()
	for ctx.Err() == nil {
		delay := scanInterval
		if _, err := os.Stat(directory); err != nil {
			delay, fetchInterval = fetchInterval, min(2*fetchInterval, maxFetchInterval)
			firstFetchTime = cmp.Or(firstFetchTime, time.Now())
			if err := Fetch(ctx, approved.source, approved.digest, directory); err == nil {
				i.Logger.Info("kernel is installed", "digest", approved.digest, "source", approved.source)
				endFailures()
			} else if ctx.Err() == nil {
				i.Logger.Error("kernel is not installed", "digest", approved.digest, "error", err, "retry_in", delay)
				if isReported = time.Since(firstFetchTime) >= maxFailureDuration; isReported {
					i.reportFailure(directory, true)
				}
			}
		}
		precisetimer.SleepUnlessCanceled(ctx, delay)
	}
}

// deleteInstallation first hides directory, so that no one loads a part of it.
func deleteInstallation(directory string) error {
	hidden := filepath.Join(filepath.Dir(directory), stagingPrefix+rand.Text())
	return errors.Join(os.Rename(directory, hidden), os.RemoveAll(hidden))
}

// loadBundle is Load, but it deletes an installed kernel whose files no longer have the approved digest, which is then fetched again.
func (r *Registry) loadBundle(directory string) (*Bundle, error) {
	bundle, err := Load(directory)
	if filepath.Dir(directory) != r.Host.InstallDirectory {
		return bundle, err
	} else if err == nil && bundle.Digest.String() == filepath.Base(directory) {
		return bundle, nil
	} else if err == nil {
		err = fmt.Errorf("the installed files have changed, and have the digest %s", bundle.Digest)
	}
	if new(record.Digest).UnmarshalText([]byte(filepath.Base(directory))) == nil && !isMissing(directory) {
		err = errors.Join(err, deleteInstallation(directory))
	}
	return nil, err
}

func isMissing(path string) bool {
	_, err := os.Lstat(path)
	return errors.Is(err, fs.ErrNotExist)
}

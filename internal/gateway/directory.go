package gateway

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unicode/utf8"

	"golang.org/x/time/rate"

	"github.com/kaldmark-port/tallyport/internal/gateway/outbox"
	"github.com/kaldmark-port/tallyport/internal/precisetimer"
	"github.com/kaldmark-port/tallyport/record"
)

// This file takes jobs from PATH/DEVICE/inbox. It polls, since notifications miss the writes of other machines. A file is
// claimed by a rename, and stays until its result is written. Its key follows from its name, time and content, so the
// next process finds the same job.

const (
	sourceDirectory = "directory"

	minScanInterval = 250 * time.Millisecond
	// scanIntervalPerDevice keeps idle scans of many inboxes below a quarter of a core.
	scanIntervalPerDevice = 200 * time.Microsecond
	maxParallelScans      = 8
	// idlePauseFactor keeps idle scans of one large inbox below a fifth of a core.
	idlePauseFactor = 4
	maxIdlePause    = 30 * time.Second
	// maxOpenFiles bounds a device's claimed files. The others wait in its inbox.
	maxOpenFiles = 1024
	// maxFileRetryDelay bounds the delay between attempts at a file that met an error.
	maxFileRetryDelay = 8 * time.Second
)

// inbox is the state of one device's directory. One scan at a time uses it.
type inbox struct {
	*gateway
	deviceName string
	goroutines *sync.WaitGroup
	warnings   rate.Sometimes
	// observed holds the files of the last scan, by path.
	observed  map[string]*inboxFile
	scanIndex uint64
	// lastScanDuration is that of the last scan without a new file or an open job.
	lastScanDuration time.Duration
	// readOnlyDirectories holds when a claim in each has failed.
	readOnlyDirectories map[string]time.Time

	// isBlocked and waitingFileCount describe the last scan.
	isScanning, isBlocked atomic.Bool
	waitingFileCount      atomic.Int64
	// openJobCount counts the claimed files without a written result, and blockedJobCount those that have met an error since their jobs ended.
	openJobCount, blockedJobCount atomic.Int64

	mutex sync.Mutex
	// openPaths holds the claimed files that have a job. It is guarded by mutex, which also serializes the choice of results' names.
	openPaths map[string]bool
}

func (g *gateway) watchDirectory(ctx context.Context) error {
	if _, err := os.ReadDir(g.config.Directory.Path); err != nil {
		return fmt.Errorf("directory.path: %w", err)
	}
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	getInbox := func(name string) *inbox {
		known, isKnown := g.inboxes.Load(name)
		if !isKnown {
			known = &inbox{
				gateway: g, deviceName: name, goroutines: &goroutines, warnings: rate.Sometimes{Interval: warningInterval},
				openPaths: map[string]bool{}, readOnlyDirectories: map[string]time.Time{},
			}
			g.inboxes.Store(name, known)
		}
		return known.(*inbox)
	}
	claimedJobs, err := g.outbox.ListClaimedJobs()
	if err != nil {
		return err
	}
	for _, claimed := range claimedJobs {
		deviceName, _ := claimed.Job.GetKey()
		getInbox(deviceName).startFinishing(ctx, claimed)
	}
	slots, warnings := make(chan struct{}, maxParallelScans), rate.Sometimes{Interval: warningInterval}
	for {
		entries, err := os.ReadDir(g.config.Directory.Path)
		if err != nil {
			warnings.Do(func() { g.logger.Warn("cannot list the watched directory", "error", err) })
		}
		for _, entry := range entries {
			if record.ValidateName(entry.Name()) != nil || entry.Type().IsRegular() {
				continue
			}
			// No device waits for another's scan.
			if current := getInbox(entry.Name()); current.isScanning.CompareAndSwap(false, true) {
				slots <- struct{}{}
				goroutines.Go(func() {
					defer current.isScanning.Store(false)
					pause := current.runScan(ctx)
					if <-slots; pause > minScanInterval {
						precisetimer.SleepUnlessCanceled(ctx, pause)
					}
				})
			}
		}
		if !precisetimer.SleepUnlessCanceled(ctx, max(minScanInterval, time.Duration(len(entries))*scanIntervalPerDevice)) {
			return nil
		}
	}
}

// runScan scans the inbox and updates its metrics. It returns the least time until the next scan.
func (b *inbox) runScan(ctx context.Context) (pause time.Duration) {
	startedAt := time.Now()
	isBlocked, err := b.scan(ctx)
	b.warnSometimes(err)
	var waitingCount int64
	hasNewFile := false
	for _, file := range b.observed {
		if !b.hasSettled(file, startedAt) {
			hasNewFile = true
		} else if !b.isOpen(file.path) {
			waitingCount++
		}
	}
	b.isBlocked.Store(isBlocked)
	if b.waitingFileCount.Store(waitingCount); hasNewFile || b.openJobCount.Load() > 0 {
		return 0
	}
	return b.computeIdlePause(time.Since(startedAt))
}

// computeIdlePause uses the shorter of two scans, since a stall of the process or the file system also lengthens one.
func (b *inbox) computeIdlePause(scanDuration time.Duration) time.Duration {
	pause := min(idlePauseFactor*min(scanDuration, b.lastScanDuration), maxIdlePause)
	b.lastScanDuration = scanDuration
	return pause
}

func (b *inbox) warnSometimes(err error) {
	if err != nil {
		b.warnings.Do(func() { b.logger.Warn("files wait in a device's directory", "device", b.deviceName, "error", err) })
	}
}

// openRoot confines all access to the device's directory, whose links the device may control.
func (b *inbox) openRoot() (*os.Root, error) {
	return os.OpenRoot(filepath.Join(b.config.Directory.Path, b.deviceName))
}

// scan submits the files that have settled, oldest first. isBlocked is true after any error but that of an incomplete file.
func (b *inbox) scan(ctx context.Context) (isBlocked bool, failures error) {
	root, err := b.openRoot()
	if err != nil {
		return true, err
	}
	defer root.Close()
	failures = b.observeFiles(root)
	isBlocked = failures != nil && !errors.Is(failures, fs.ErrNotExist)
	files := b.listReadyFiles(time.Now())
	if len(files) == 0 {
		return isBlocked, failures
	}
	device, err := b.devices.FindDevice(b.deviceName)
	if err == nil && device.Kernel == "" {
		err = errors.New(`the device has no default kernel; set one with "tallyport gateway add --kernel"`)
	}
	if err != nil {
		return true, err
	}
	maps.DeleteFunc(b.readOnlyDirectories, func(_ string, failedAt time.Time) bool { return time.Since(failedAt) > maxFileRetryDelay })
	for _, file := range files {
		if ctx.Err() != nil || b.openJobCount.Load() >= maxOpenFiles {
			break
		} else if _, isReadOnly := b.readOnlyDirectories[path.Dir(file.path)]; isReadOnly {
			isBlocked = true
			continue
		}
		content, err := file.claim(root)
		if err == nil {
			if err = b.submitFile(ctx, root, device, file, content); err != nil {
				return true, errors.Join(failures, err) // Later files must not overtake this one.
			}
			continue
		}
		failures = errors.Join(failures, fmt.Errorf("%s: %w", file.path, err))
		isBlocked = isBlocked || !errors.Is(err, errStillWritten) && !errors.Is(err, errTruncated) && !errors.Is(err, fs.ErrNotExist)
		if isOutOfSpace(err) || errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) {
			break // The cause is not in the file, so later ones must not overtake it.
		} else if errors.Is(err, errDirectoryReadOnly) {
			b.readOnlyDirectories[path.Dir(file.path)] = time.Now()
		}
	}
	return isBlocked, failures
}

func (b *inbox) isOpen(filePath string) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.openPaths[filePath]
}

func (b *inbox) hasSettled(file *inboxFile, now time.Time) bool {
	return file.firstScanIndex < b.scanIndex && now.Sub(file.unchangedSince) >= b.config.Directory.SettleTime.Duration
}

func (b *inbox) setOpen(filePath string, isOpen bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if isOpen {
		b.openPaths[filePath] = true
	} else {
		delete(b.openPaths, filePath)
	}
}

// observeFiles updates observed.
func (b *inbox) observeFiles(root *os.Root) error {
	b.mutex.Lock()
	openPaths := maps.Clone(b.openPaths)
	b.mutex.Unlock()
	previous := b.observed
	b.observed = map[string]*inboxFile{}
	b.scanIndex++
	return walkFiles(root, inboxName, func(filePath string, entry fs.DirEntry) error {
		if openPaths[filePath] {
			return nil
		}
		info, err := entry.Info()
		if err != nil || !info.Mode().IsRegular() {
			return err
		}
		file := previous[filePath]
		if file == nil || file.path != filePath || !isSameVersion(file.info, info) { // A claim changes the path, and a new file may reuse its inode.
			file = &inboxFile{path: filePath, info: info, unchangedSince: time.Now(), firstScanIndex: b.scanIndex}
		}
		file.updateSummary(root, previous[filePath])
		b.observed[filePath] = file
		return nil
	})
}

// walkFiles visits the regular files below directory that have no temporary name. fs.WalkDir would refuse paths that are not UTF-8.
func walkFiles(root *os.Root, directory string, visit func(filePath string, entry fs.DirEntry) error) error {
	file, err := root.OpenFile(directory, os.O_RDONLY|syscall.O_DIRECTORY, 0)
	if err != nil {
		return err
	}
	entries, failures := file.ReadDir(-1)
	failures = errors.Join(failures, file.Close())
	for _, entry := range entries {
		var err error
		if entryPath := path.Join(directory, entry.Name()); isTemporaryName(entry.Name()) {
			continue
		} else if entry.IsDir() {
			err = walkFiles(root, entryPath, visit)
		} else if entry.Type().IsRegular() {
			err = visit(entryPath, entry)
		}
		if !errors.Is(err, fs.ErrNotExist) {
			failures = errors.Join(failures, err)
		}
	}
	return failures
}

// listReadyFiles returns the files that have settled, oldest first, without those that would overtake an older one.
//
// A scan can miss a file that was complete before another that it sees, but the next scan has both. So a file waits only
// for older ones that were seen at most one scan after it. Later ones arrived later, whatever their times are.
func (b *inbox) listReadyFiles(now time.Time) (ready []*inboxFile) {
	files := slices.SortedFunc(maps.Values(b.observed), func(first, second *inboxFile) int {
		if order := first.info.ModTime().Compare(second.info.ModTime()); order != 0 {
			return order
		}
		return strings.Compare(first.getName(), second.getName())
	})
	firstUnsettledScanIndex := uint64(math.MaxUint64)
	for _, file := range files {
		if !b.hasSettled(file, now) {
			firstUnsettledScanIndex = min(firstUnsettledScanIndex, file.firstScanIndex)
		} else if !file.isTruncated && file.firstScanIndex+1 < firstUnsettledScanIndex {
			ready = append(ready, file)
		}
	}
	return ready
}

// submitFile returns an error if the claimed file must be submitted again.
func (b *inbox) submitFile(ctx context.Context, root *os.Root, device *Device, file *inboxFile, content []byte) error {
	b.observed[file.path] = file
	if file.summary.isSplicedIn(content) {
		// Like any upload that broke off, it gets no result, so the device's retry gets that name.
		b.logger.Warn("a file fails", "device", b.deviceName, "path", file.getName(), "reason", b.reportRefusal(sourceDirectory, "", errSpliced).Reason)
		b.warnSometimes(b.moveToFailed(root, file.path))
		return nil
	}
	name := file.getName()
	request := jobRequest{origin: fmt.Sprint(file.info.ModTime().UnixNano(), " ", name)}
	if stem := strings.TrimSuffix(path.Base(name), path.Ext(name)); len(stem) <= record.MaxReferenceBytes && utf8.ValidString(stem) {
		named := *device
		named.Reference = cmp.Or(device.Reference, stem)
		device = &named
	}
	job, err := b.acceptJob(ctx, device, &request, bytes.NewReader(content), file.info.Size())
	if errors.Is(err, outbox.ErrInputTooLarge) {
		b.warnSometimes(b.refuseFile(root, file, err)) // Later files need not wait for one that becomes no job.
		return nil
	} else if err != nil {
		b.metrics.refusals.WithLabelValues(sourceDirectory, newRefusal("", err).Code).Inc()
		return err // The cause is not in the file.
	}
	claim := outbox.Claim{Path: file.path, ModifiedAtNs: file.info.ModTime().UnixNano(), InputDigest: request.inputDigest}
	b.warnSometimes(job.AddClaim(claim, false)) // Without it, the next process still finds the job by the file's key.
	b.startFinishing(ctx, outbox.ClaimedJob{Claim: claim, Job: job})
	return nil
}

func (b *inbox) refuseFile(root *os.Root, file *inboxFile, cause error) error {
	if err := b.writeResult(root, file.path, b.reportRefusal(sourceDirectory, "", cause).encode()); err != nil {
		return err
	}
	return b.moveToFailed(root, file.path)
}

package gateway

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"
	"unicode/utf8"

	"golang.org/x/sync/errgroup"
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
	// maxOpenFiles bounds a device's claimed files. The others wait in its inbox.
	maxOpenFiles = 1024
	// storeDelay is how long a claimed file's input may wait in memory.
	storeDelay = 5 * time.Second
)

// inbox is the state of one device's directory. One scan at a time uses it.
type inbox struct {
	*gateway
	deviceName string
	goroutines *sync.WaitGroup
	warnings   rate.Sometimes
	// observed holds the files of the last scan, by path.
	observed map[string]*inboxFile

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
	inboxes, warnings := map[string]*inbox{}, rate.Sometimes{Interval: warningInterval}
	for {
		entries, err := os.ReadDir(g.config.Directory.Path)
		if err != nil {
			warnings.Do(func() { g.logger.Warn("cannot list the watched directory", "error", err) })
		}
		var scans errgroup.Group
		scans.SetLimit(maxParallelScans)
		for _, entry := range entries {
			name := entry.Name()
			if record.ValidateName(name) != nil || entry.Type().IsRegular() {
				continue
			} else if inboxes[name] == nil {
				inboxes[name] = &inbox{gateway: g, deviceName: name, goroutines: &goroutines, warnings: rate.Sometimes{Interval: warningInterval}, openPaths: map[string]bool{}}
			}
			current := inboxes[name]
			scans.Go(func() error {
				current.warnSometimes(current.scan(ctx))
				return nil
			})
		}
		_ = scans.Wait() // No scan returns an error.
		if !precisetimer.SleepUnlessCanceled(ctx, max(minScanInterval, time.Duration(len(entries))*scanIntervalPerDevice)) {
			return nil
		}
	}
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

// scan submits the files that have settled, oldest first.
func (b *inbox) scan(ctx context.Context) (failures error) {
	root, err := b.openRoot()
	if err != nil {
		return err
	}
	defer root.Close()
	files, failures := b.listSettledFiles(root)
	if len(files) == 0 {
		return failures
	}
	device, err := b.devices.FindDevice(b.deviceName)
	if err == nil && device.Kernel == "" {
		err = errors.New(`the device has no default kernel; set one with "tallyport gateway add --kernel"`)
	}
	if err != nil {
		return err
	}
	for _, file := range files {
		if ctx.Err() != nil || b.countOpenFiles() >= maxOpenFiles {
			break
		}
		content, err := file.claim(root)
		if err != nil {
			failures = errors.Join(failures, fmt.Errorf("%s: %w", file.path, err))
		} else if err := b.submitFile(ctx, root, device, file, content); err != nil {
			return errors.Join(failures, err) // Later files must not overtake this one.
		}
	}
	return failures
}

func (b *inbox) countOpenFiles() int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return len(b.openPaths)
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

func (b *inbox) listSettledFiles(root *os.Root) (settled []*inboxFile, failures error) {
	b.mutex.Lock()
	openPaths := maps.Clone(b.openPaths)
	b.mutex.Unlock()
	previous := b.observed
	b.observed = map[string]*inboxFile{}
	// The function returns no error.
	_ = fs.WalkDir(root.FS(), inboxName, func(filePath string, entry fs.DirEntry, err error) error {
		var info fs.FileInfo
		switch {
		case err != nil:
		case entry.IsDir() && isTemporaryName(entry.Name()):
			return fs.SkipDir
		case entry.Type().IsRegular() && !isTemporaryName(entry.Name()) && !openPaths[filePath]:
			info, err = entry.Info()
		}
		if err != nil && (filePath == inboxName || !errors.Is(err, fs.ErrNotExist)) {
			failures = errors.Join(failures, err)
		} else if info != nil {
			file := previous[filePath]
			if file == nil || file.path != filePath || !isSameVersion(file.info, info) { // A claim changes the path, and a new file may reuse its inode.
				file = &inboxFile{path: filePath, info: info, unchangedSince: time.Now()}
			}
			if b.observed[filePath] = file; !file.isTruncated && time.Since(file.unchangedSince) >= b.config.Directory.SettleTime.Duration {
				settled = append(settled, file)
			}
		}
		return nil
	})
	slices.SortFunc(settled, func(first, second *inboxFile) int {
		return cmp.Or(first.info.ModTime().Compare(second.info.ModTime()), strings.Compare(first.getName(), second.getName()))
	})
	return settled, failures
}

// submitFile returns an error if the claimed file must be submitted again.
func (b *inbox) submitFile(ctx context.Context, root *os.Root, device *Device, file *inboxFile, content []byte) error {
	b.observed[file.path] = file
	name := file.getName()
	request := jobRequest{origin: fmt.Sprint(file.info.ModTime().UnixNano(), " ", name)}
	if stem := strings.TrimSuffix(path.Base(name), path.Ext(name)); len(stem) <= record.MaxReferenceBytes && utf8.ValidString(stem) {
		named := *device
		named.Reference = cmp.Or(device.Reference, stem)
		device = &named
	}
	job, err := b.acceptJob(ctx, device, request, bytes.NewReader(content), file.info.Size())
	if errors.Is(err, outbox.ErrInputTooLarge) {
		return b.publishResult(root, file, b.reportRefusal(sourceDirectory, "", err).encode(), false)
	} else if err != nil {
		b.metrics.refusals.WithLabelValues(sourceDirectory, newRefusal("", err).Code).Inc()
		return err // The cause is not in the file.
	}
	b.setOpen(file.path, true)
	b.goroutines.Go(func() {
		defer b.setOpen(file.path, false)
		b.warnSometimes(b.finishFile(ctx, file, job))
	})
	return nil
}

// finishFile waits for the result of job. After an error, the next scans find the file again.
func (b *inbox) finishFile(ctx context.Context, file *inboxFile, job *outbox.Job) error {
	wait, cancel := context.WithTimeout(ctx, storeDelay)
	defer cancel()
	if job.WaitForResult(wait) == nil {
		_ = job.Store() // This frees memory. The claimed file is the copy that counts.
	}
	select {
	case <-job.Done():
	case <-ctx.Done():
		return nil
	}
	root, err := b.openRoot()
	if err != nil {
		return err
	}
	defer root.Close()
	_, key := job.GetKey()
	return b.publishResult(root, file, encodeResult(key, job.GetResult()), job.GetResult().Failure == "")
}

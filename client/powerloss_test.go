package client_test

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/record"
)

// In a diskImage, these contents stand for a directory and for a removed entry.
const (
	directoryContent = "\x00directory"
	removedContent   = "\x00removed"
)

// diskImage maps paths to contents.
type diskImage map[string]string

// recordingFileSystem tracks what a power loss could leave: the synced entries, and any subset of the other changes.
type recordingFileSystem struct {
	client.FileSystem
	synced   diskImage
	unsynced []diskImage
	// afterChange runs after each call that succeeds.
	afterChange func()
}

// recordChange notes one atomic change to paths, which are in one directory.
func (r *recordingFileSystem) recordChange(err error, paths ...string) error {
	if err != nil {
		return err
	}
	change := diskImage{}
	for _, path := range paths {
		content, err := os.ReadFile(path)
		if change[path] = string(content); os.IsNotExist(err) {
			change[path] = removedContent
		} else if err != nil {
			change[path] = directoryContent
		}
	}
	r.unsynced = append(r.unsynced, change)
	r.afterChange()
	return nil
}

func (r *recordingFileSystem) WriteFile(path string, content []byte) error {
	r.unsynced = append(r.unsynced, diskImage{path: string(content[:len(content)/2])})
	return r.recordChange(r.FileSystem.WriteFile(path, content), path)
}

func (r *recordingFileSystem) Rename(oldPath, newPath string) error {
	return r.recordChange(r.FileSystem.Rename(oldPath, newPath), oldPath, newPath)
}

func (r *recordingFileSystem) Link(oldPath, newPath string) error {
	return r.recordChange(r.FileSystem.Link(oldPath, newPath), newPath)
}

func (r *recordingFileSystem) Remove(path string) error {
	return r.recordChange(r.FileSystem.Remove(path), path)
}

func (r *recordingFileSystem) Mkdir(path string) error {
	return r.recordChange(r.FileSystem.Mkdir(path), path)
}

func (r *recordingFileSystem) SyncDirectory(directory string) error {
	r.unsynced = slices.DeleteFunc(r.unsynced, func(change diskImage) bool {
		inside := filepath.Dir(slices.Collect(maps.Keys(change))[0]) == directory
		if inside {
			maps.Copy(r.synced, change)
		}
		return inside
	})
	r.afterChange()
	return nil
}

func (r *recordingFileSystem) listImages() []diskImage {
	images := []diskImage{maps.Clone(r.synced)}
	for _, change := range r.unsynced {
		for _, image := range images {
			changed := maps.Clone(image)
			maps.Copy(changed, change)
			images = append(images, changed)
		}
	}
	return images
}

// restoreImage writes an image of the directory source into target.
func restoreImage(t *testing.T, image diskImage, source, target string) {
	for _, path := range slices.Sorted(maps.Keys(image)) {
		restored := target + strings.TrimPrefix(path, source)
		if _, err := os.Stat(filepath.Dir(restored)); err != nil || image[path] == removedContent {
			continue
		}
		if image[path] == directoryContent {
			require.NoError(t, os.Mkdir(restored, 0o700))
		} else {
			require.NoError(t, os.WriteFile(restored, []byte(image[path]), 0o600))
		}
	}
}

// finishStoredJobs resumes the outbox and retries the failed jobs. It returns the certified inputs' digests.
func (f *fixture) finishStoredJobs(device *client.Device) (certified []record.Digest) {
	collect := func(handle *client.Handle) {
		result, err := handle.Collect(f.newContext(time.Minute))
		require.NoError(f.t, err)
		if result.Status == record.StatusCertified {
			certified = append(certified, result.Certificate.Request.InputDigest)
		}
	}
	handles, err := device.Resume(f.t.Context(), nil)
	require.NoError(f.t, err)
	for _, handle := range handles {
		collect(handle)
	}
	// The log is ahead of a restored image, so the first two retries may repeat requests that have failed.
	for range 3 {
		failed, err := device.ListFailedJobs()
		require.NoError(f.t, err)
		for _, job := range failed {
			if handle, err := device.Retry(job.Name, nil); err == nil {
				collect(handle)
			}
		}
	}
	return certified
}

// A job is started, fails, fails again after a retry, and is certified after another.
func TestPowerLossAtEveryWriteLosesNoInput(t *testing.T) {
	runWithDeadline(t, func(t *testing.T, f *fixture) {
		type crash struct {
			image diskImage
			// mustRun is true from the return of Start until the certificate.
			mustRun bool
		}
		directory, job := f.createDirectory(), f.newJob()
		_, device := f.openProcess(directory)
		initial, crashes, mustRun := f.copyDirectory(directory), map[string]crash{}, false
		disk := &recordingFileSystem{synced: diskImage{}}
		disk.afterChange = func() {
			for _, image := range disk.listImages() {
				crashes[fmt.Sprint(image, mustRun)] = crash{image, mustRun}
			}
		}
		device.WrapFileSystem(func(inner client.FileSystem) client.FileSystem {
			disk.FileSystem = inner
			return disk
		})
		f.setAllWithholding(true)
		handle := f.startJob(device, job).handle
		synctest.Wait()
		mustRun = true
		disk.afterChange()
		for _, isWithheld := range []bool{true, false} {
			f.collectFailure(handle)
			f.setAllWithholding(isWithheld)
			var err error
			handle, err = device.Retry(handle.GetName(), nil)
			require.NoError(t, err)
		}
		synctest.Wait()
		mustRun = false
		expected := []record.Digest{f.collectJob(handle, job).Certificate.Request.InputDigest}
		requireEmptyOutbox(t, directory)

		t.Logf("%d distinct disk images", len(crashes))
		require.Greater(t, len(crashes), 50)
		for _, current := range crashes {
			restored := f.copyDirectory(initial)
			restoreImage(t, current.image, directory, restored)
			inputPaths, _ := filepath.Glob(filepath.Join(restored, "*", "*.input"))
			process, device := f.openProcess(restored)
			if certified := f.finishStoredJobs(device); current.mustRun {
				require.NotEmpty(t, inputPaths)
				require.Equal(t, expected, certified, "%q", current.image)
			}
			f.runJob(device, f.newJob())
			process.Close()
		}
	})
}

// fullFileSystem fails each call that needs space, once remainingCount of them have succeeded.
type fullFileSystem struct {
	client.FileSystem
	remainingCount int
}

func (s *fullFileSystem) runUnlessFull(call func() error) error {
	if s.remainingCount--; s.remainingCount < 0 {
		return syscall.ENOSPC
	}
	return call()
}

func (s *fullFileSystem) WriteFile(path string, content []byte) error {
	return s.runUnlessFull(func() error { return s.FileSystem.WriteFile(path, content) })
}

func (s *fullFileSystem) Link(oldPath, newPath string) error {
	return s.runUnlessFull(func() error { return s.FileSystem.Link(oldPath, newPath) })
}

func (s *fullFileSystem) Mkdir(path string) error {
	return s.runUnlessFull(func() error { return s.FileSystem.Mkdir(path) })
}

func TestFullDiskAtEveryWriteLosesNoInput(t *testing.T) {
	runWithDeadline(t, func(t *testing.T, f *fixture) {
		directory := f.createDirectory()
		for writeCount, filled := 0, true; filled; writeCount++ {
			process, device := f.openProcess(directory)
			f.setAllWithholding(true)
			handle, disk := f.startJob(device, f.newJob()).handle, &fullFileSystem{remainingCount: writeCount}
			device.WrapFileSystem(func(inner client.FileSystem) client.FileSystem {
				disk.FileSystem = inner
				return disk
			})
			f.collectFailure(handle)
			_, err := device.Retry(handle.GetName(), nil)
			process.Close()
			filled = disk.remainingCount < 0
			require.Equal(t, filled, err != nil)

			f.setAllWithholding(false)
			process, device = f.openProcess(directory)
			require.Len(t, f.finishStoredJobs(device), 1, "full after %d writes", writeCount)
			requireFailedInputs(t, device)
			process.Close()
		}
	})
}

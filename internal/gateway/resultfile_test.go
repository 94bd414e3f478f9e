package gateway_test

import (
	"bufio"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/config"
)

// claimDuringOutage returns the claimed path of input, whose job cannot end until the uplink's filter is removed.
func (w *watchedDirectory) claimDuringOutage(name string, input []byte) string {
	w.uplink.setFilter(isAnyAddress)
	w.writeInput(name, input)
	w.waitForMetric("open_jobs 1")
	return w.waitForFiles("inbox/.tallyport-*-"+name, 1)[0]
}

// scp opens a file without truncating it, and may write its first byte much later.
func TestFileWithAWriterIsNotDeleted(t *testing.T) {
	w := newWatchedDirectory(t)
	w.startInProcess()
	first, second := newInput(smallRowCount), newInput(largeRowCount)
	writer, err := os.OpenFile(w.claimDuringOutage("a.csv", first), os.O_WRONLY, 0)
	require.NoError(t, err)
	defer writer.Close()
	w.uplink.setFilter(nil)
	w.verifyCertificate(w.readFile("results/a.csv.json"), first)
	w.runFile("later.csv", newInput(smallRowCount))
	require.FileExists(t, writer.Name())
	_, err = writer.Write(second)
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	w.verifyCertificate(w.readFile("results/a.csv.*.json"), second)
	w.waitForFiles("inbox/*", 0)
	w.requireRunCount(w.device, 3)
}

func TestFileWithOtherBytesIsNotDeleted(t *testing.T) {
	w := newWatchedDirectory(t)
	w.startInProcess()
	first := newInput(smallRowCount)
	path, second := w.claimDuringOutage("a.csv", first), slices.Clone(first)
	info, err := os.Stat(path)
	require.NoError(t, err)
	slices.Reverse(second)
	require.NoError(t, os.WriteFile(path, second, 0o644))
	require.NoError(t, os.Chtimes(path, time.Time{}, info.ModTime()))
	w.uplink.setFilter(nil)
	w.verifyCertificate(w.readFile("results/a.csv.json"), first)
	w.runFile("later.csv", newInput(smallRowCount))
	remaining, err := filepath.Glob(filepath.Join(w.path, "*", "*a.csv*"))
	require.NoError(t, err)
	require.Greater(t, len(remaining), 1, "neither the second input nor its result exists")
	w.verifyCertificate(w.readFile("results/a.csv.*.json"), second)
}

func TestJobsOfOneClaimKeepTheirResults(t *testing.T) {
	w := newWatchedDirectory(t)
	w.startInProcess()
	const jobCount = 4
	for range jobCount {
		w.writeInput(".tallyport-0123abcd-a.csv", newInput(smallRowCount))
		w.waitForFiles("inbox/*", 0)
	}
	paths, err := filepath.Glob(filepath.Join(w.path, "results/a.csv*.json"))
	require.NoError(t, err)
	require.Len(t, paths, jobCount)
}

func TestUnwrittenResultDoesNotExpire(t *testing.T) {
	w := newWatchedDirectory(t)
	obstacle, input := filepath.Join(w.path, "results"), newInput(smallRowCount)
	require.NoError(t, os.WriteFile(obstacle, nil, 0o644))
	shortenRetention := func(settings *config.Gateway) { settings.Retention.Duration = 100 * time.Millisecond }
	stop := w.startInProcess(shortenRetention)
	w.writeInput("a.csv", input)
	w.waitForMetric("jobs_certified_total 1")
	w.runJob(w.device, "key=later", newInput(smallRowCount))
	w.waitForStatusCode(http.StatusNotFound, w.device, "/v1/jobs/later")
	stop()
	require.NoError(t, os.Remove(obstacle))
	w.startInProcess(shortenRetention)
	require.EqualValues(t, 1, w.verifyCertificate(w.readFile("results/a.csv.json"), input).JobID.Sequence)
	w.waitForFiles("inbox/*", 0)
	w.requireRunCount(w.device, 2)
}

// mountSmallFileSystem returns a directory of 1 MiB, which a child process holds in its own mount namespace.
func mountSmallFileSystem(t *testing.T) string {
	directory := t.TempDir()
	command := exec.Command("unshare", "--map-root-user", "--mount", "sh", "-c", `mount -t tmpfs -o size=1m tmpfs "$0" && echo && read line`, directory)
	command.Stderr = t.Output()
	stdin, err := command.StdinPipe()
	require.NoError(t, err)
	stdout, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		stdin.Close()
		_ = command.Wait()
	})
	_, err = bufio.NewReader(stdout).ReadByte()
	require.NoError(t, err)
	return fmt.Sprint("/proc/", command.Process.Pid, "/root", directory)
}

func TestFullWatchedDirectoryRecovers(t *testing.T) {
	w, watchedPath := newWatchedDirectory(t), mountSmallFileSystem(t)
	w.path = filepath.Join(watchedPath, w.device.name)
	inputs := [][]byte{newInput(largeRowCount), newInput(largeRowCount)}
	for index, input := range inputs {
		w.writeInput(fmt.Sprint(index), input)
	}
	require.ErrorIs(t, os.WriteFile(filepath.Join(watchedPath, ".filler"), make([]byte, 1<<20), 0o644), syscall.ENOSPC)
	w.startInProcess(func(settings *config.Gateway) { settings.Directory.Path = watchedPath })
	for index, input := range inputs {
		w.verifyCertificate(w.readFile(fmt.Sprint("results/", index, ".json")), input)
	}
	w.waitForFiles("inbox/*", 0)
	w.requireRunCount(w.device, len(inputs))
}

// A writer keeps the claimed file in the inbox, as unknownWriterDelay does.
func TestRestartRepeatsNoResultOfARemainingFile(t *testing.T) {
	w := newWatchedDirectory(t)
	stop, resultPath := w.startInProcess(), filepath.Join(w.path, "results", "a.csv.json")
	writer, err := os.OpenFile(w.claimDuringOutage("a.csv", newInput(smallRowCount)), os.O_WRONLY, 0)
	require.NoError(t, err)
	defer writer.Close()
	w.uplink.setFilter(nil)
	w.readFile("results/a.csv.json")
	require.NoError(t, os.Remove(resultPath))
	stop()
	require.NoError(t, writer.Close())
	w.startInProcess()
	w.waitForFiles("inbox/*", 0)
	require.NoFileExists(t, resultPath)
}

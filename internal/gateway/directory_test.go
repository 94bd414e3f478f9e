package gateway_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/kernel"
	"github.com/kaldmark-port/tallyport/record"
)

// watchedDirectory is one device's part of the watched directory.
type watchedDirectory struct {
	*fixture
	device testDevice
	path   string
}

func newWatchedDirectory(t *testing.T) *watchedDirectory {
	f := newFixture(t)
	f.editConfig("", "[directory]\npath = 'watched'\nsettle_time = '50ms'")
	device := f.addDevice()
	w := &watchedDirectory{f, device, filepath.Join(f.directory, "watched", device.name)}
	require.NoError(t, os.MkdirAll(filepath.Join(w.path, "inbox"), 0o755))
	return w
}

func (w *watchedDirectory) writeInput(name string, input []byte) string {
	path := filepath.Join(w.path, "inbox", name)
	require.NoError(w.t, os.MkdirAll(filepath.Dir(path), 0o755))
	require.NoError(w.t, os.WriteFile(path, input, 0o644))
	return path
}

// waitForFiles returns the paths that match pattern, once there are expectedCount.
func (w *watchedDirectory) waitForFiles(pattern string, expectedCount int) (paths []string) {
	w.t.Helper()
	w.waitUntil(func() (err error) {
		if paths, err = filepath.Glob(filepath.Join(w.path, pattern)); len(paths) != expectedCount {
			return fmt.Errorf("%s matches %v", pattern, paths)
		}
		return err
	})
	return paths
}

func (w *watchedDirectory) readFile(pattern string) []byte {
	w.t.Helper()
	content, err := os.ReadFile(w.waitForFiles(pattern, 1)[0])
	require.NoError(w.t, err)
	return content
}

func (w *watchedDirectory) runFile(name string, input []byte) *record.Request {
	w.writeInput(name, input)
	return w.verifyCertificate(w.readFile("results/"+name+".json"), input)
}

func TestFilesBecomeJobsInOrderOfTheirTimes(t *testing.T) {
	w := newWatchedDirectory(t)
	names, inputs := []string{"z.csv", "2027/03/MSKU1234565.csv", "Bjørn 7.csv", "a.json"}, map[string][]byte{}
	for index, name := range names {
		inputs[name] = newInput([]int{smallRowCount, largeRowCount}[index%2])
		require.NoError(t, os.Chtimes(w.writeInput(name, inputs[name]), time.Time{}, time.Unix(int64(1000+index), 0)))
	}
	w.startInProcess()
	for index, reference := range []string{"z", "MSKU1234565", "Bjørn 7", "a"} {
		request := w.verifyCertificate(w.readFile("results/"+names[index]+".json"), inputs[names[index]])
		require.Equal(t, []any{w.device.name, uint64(index + 1), reference}, []any{request.JobID.Device.Name, request.JobID.Sequence, request.Reference})
	}
	w.waitForFiles("inbox/*.*", 0)

	// A camera uses one name for all photos, and its clock may stand still.
	input := newInput(smallRowCount)
	require.NoError(t, os.Chtimes(w.writeInput(".next", input), time.Time{}, time.Unix(1000, 0)))
	require.NoError(t, os.Rename(filepath.Join(w.path, "inbox/.next"), filepath.Join(w.path, "inbox/z.csv")))
	w.verifyCertificate(w.readFile("results/z.csv.*.json"), input)
	w.verifyCertificate(w.readFile("results/z.csv.json"), inputs["z.csv"])
}

func TestIncompleteFilesAreNotSubmitted(t *testing.T) {
	w := newWatchedDirectory(t)
	photo, err := os.ReadFile("../../samples/plate.jpg")
	require.NoError(t, err)
	log := newInput(largeRowCount)
	writer, err := os.Create(filepath.Join(w.path, "inbox", "open.csv"))
	require.NoError(t, err)
	defer writer.Close()
	_, err = writer.Write(log[:len(log)/2])
	require.NoError(t, err)
	w.writeInput("cut.jpg", photo[:len(photo)/2])
	w.writeInput("empty.csv", nil)
	for _, name := range []string{".hidden.csv", "upload.csv.PART", ".cache/a.csv"} {
		w.writeInput(name, log)
	}
	outside := filepath.Join(w.directory, "outside.csv")
	require.NoError(t, os.WriteFile(outside, log, 0o644))
	require.NoError(t, os.Symlink(outside, filepath.Join(w.path, "inbox", "link.csv")))
	w.startInProcess()
	// Each of the older files would have got a lower sequence.
	require.EqualValues(t, 1, w.runFile("complete.csv", log).JobID.Sequence)

	_, err = writer.Write(log[len(log)/2:])
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	w.verifyCertificate(w.readFile("results/open.csv.json"), log)
	w.runFile("cut.jpg", photo)
	w.requireRunCount(w.device, 3)
}

func TestRefusedFilesAreKept(t *testing.T) {
	w := newWatchedDirectory(t)
	w.startInProcess()
	input := make([]byte, kernel.MaxInputBytes+1)
	w.writeInput("large.csv", input)
	require.Equal(t, "input_too_large", parseNotice(t, w.readFile("results/large.csv.json")).Code)
	require.True(t, slices.Equal(input, w.readFile("failed/large.csv")))

	w.disk.freeBytes.Store(new(uint64(0)))
	input = newInput(smallRowCount)
	w.writeInput("waiting.csv", input)
	require.Equal(t, input, w.readFile("inbox/.tallyport-*-waiting.csv"))
	w.disk.freeBytes.Store(nil)
	require.EqualValues(t, 1, w.verifyCertificate(w.readFile("results/waiting.csv.json"), input).JobID.Sequence)
}

func TestFilesRunOnceAcrossSIGKILL(t *testing.T) {
	w := newWatchedDirectory(t)
	var inputs [][]byte
	for range 4 {
		kill := w.startProcess()
		for index := range 6 {
			inputs = append(inputs, newInput([]int{smallRowCount, largeRowCount}[index%2]))
			w.writeInput(fmt.Sprint(len(inputs)-1, ".csv"), inputs[len(inputs)-1])
		}
		w.waitForFiles("inbox/[0-9]*", 0)
		kill()
	}
	w.startProcess()
	w.waitForFiles("inbox/*", 0)
	for index, input := range inputs {
		w.verifyCertificate(w.readFile(fmt.Sprint("results/", index, ".csv.*json")), input)
	}
	w.requireRunCount(w.device, len(inputs))
}

package gateway_test

import (
	"bytes"
	"fmt"
	"image"
	"image/jpeg"
	"image/png"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/knownbug"
)

func newPhoto(t *testing.T, seed byte, height int) []byte {
	picture := image.NewGray(image.Rect(0, 0, 256, height))
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(picture.Pix)
	var file bytes.Buffer
	require.NoError(t, jpeg.Encode(&file, picture, nil))
	return file.Bytes()
}

// overwriteFile writes as scp does, and truncates only if isComplete is true. It calls beforeWrite while it has the file open.
func overwriteFile(t *testing.T, path string, content []byte, isComplete bool, beforeWrite func()) {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(t, err)
	defer file.Close()
	beforeWrite()
	_, err = file.Write(content)
	require.NoError(t, err)
	if isComplete {
		require.NoError(t, file.Truncate(int64(len(content))))
	}
}

func convertToPNG(t *testing.T, photo []byte) []byte {
	picture, err := jpeg.Decode(bytes.NewReader(photo))
	require.NoError(t, err)
	var file bytes.Buffer
	require.NoError(t, png.Encode(&file, picture))
	return file.Bytes()
}

// changeFirstUnit returns a valid image with the size and the end of photo, as two photos with a constant banner can have.
func changeFirstUnit(t *testing.T, photo []byte) []byte {
	const secondRowOffset = 8 * 256
	original, err := jpeg.Decode(bytes.NewReader(photo))
	require.NoError(t, err)
	for offset := bytes.Index(photo, []byte("\xff\xda")) + 10; ; offset++ {
		changed := slices.Clone(photo)
		changed[offset] ^= 1
		picture, err := jpeg.Decode(bytes.NewReader(changed))
		if err == nil && bytes.Equal(picture.(*image.Gray).Pix[secondRowOffset:], original.(*image.Gray).Pix[secondRowOffset:]) {
			return changed
		}
	}
}

func TestAbortedOverwriteIsNotCertified(t *testing.T) {
	first, second := newPhoto(t, 1, 256), newPhoto(t, 2, 128)
	for name, test := range map[string]struct {
		first, written []byte
		isComplete     bool
	}{
		"JPEG":      {first, second[:len(second)/2], false},
		"PNG":       {convertToPNG(t, first), convertToPNG(t, second)[:10_000], false},
		"complete":  {first, second, true},
		"same end":  {first, changeFirstUnit(t, first), true},
		"same file": {first, first, true},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWatchedDirectory(t)
			overwriteFile(t, w.writeInput("a", test.first), test.written, test.isComplete, func() {
				w.startInProcess()
				w.waitForMetric("waiting_files 1")
			})
			if test.isComplete {
				w.verifyCertificate(w.readFile("results/a.json"), test.written)
			} else {
				require.Equal(t, slices.Concat(test.written, test.first[len(test.written):]), w.readFile("failed/a"))
				require.EqualValues(t, 1, w.runFile("a", second).JobID.Sequence)
			}
		})
	}
}

func TestJPEGWithMoreRowsThanItsHeaderStatesIsCertified(t *testing.T) {
	w, photo := newWatchedDirectory(t), newPhoto(t, 1, 128)
	photo[bytes.Index(photo, []byte("\xff\xc0"))+6] = 120 // The low byte of the height.
	w.writeInput("a.jpg", photo)
	w.startInProcess()
	w.waitForFiles("inbox/*", 0)
	require.NoFileExists(t, filepath.Join(w.path, "failed", "a.jpg"))
	w.verifyCertificate(w.readFile("results/a.jpg.json"), photo)
}

// The gateway scans the first photo before the overwrite. With these seeds, the splice has no wrong unit count.
func TestSeenAbortedOverwriteIsNotCertified(t *testing.T) {
	w, first := newWatchedDirectory(t), newPhoto(t, 1, 256)
	overwriteFile(t, w.writeInput("a.jpg", first), newPhoto(t, 12, 256)[:len(first)/2], false, func() {
		w.startInProcess()
		w.waitForMetric("waiting_files 1")
	})
	w.waitForFiles("inbox/*", 0)
	knownbug.ExpectFailure(t, "TN2", checkFileFailed(w, "a.jpg"))
}

// checkFileFailed returns an error unless the file with name is in failed/.
func checkFileFailed(w *watchedDirectory, name string) error {
	_, err := os.Stat(filepath.Join(w.path, "failed", name))
	return err
}

// The gateway starts after the overwrites. Both photos of a.jpg have equally many units in the overwritten part, so it is a valid image.
// b.jpg has a wrong unit count.
func TestUnseenAbortedOverwriteIsNotCertified(t *testing.T) {
	w, first := newWatchedDirectory(t), newPhoto(t, 1, 256)
	overwriteFile(t, w.writeInput("b.jpg", first), newPhoto(t, 2, 512)[:len(first)/2], false, func() {})
	second := slices.Clone(first)
	second[bytes.Index(second, []byte("\xff\xdb"))+5]++ // The first quantization step.
	overwriteFile(t, w.writeInput("a.jpg", first), second[:len(first)/2], false, func() {})
	w.startInProcess()
	w.waitForFiles("inbox/*", 0)
	var violation error
	if result, err := os.ReadFile(filepath.Join(w.path, "results", "a.jpg.json")); err == nil {
		violation = fmt.Errorf("job %s has an upload that broke off", parseNotice(t, result).JobID)
	}
	knownbug.ExpectFailure(t, "US2", violation)
	knownbug.ExpectFailure(t, "TN2", checkFileFailed(w, "b.jpg"))
}

func TestWaitingFilesShowInTheMetrics(t *testing.T) {
	w := newWatchedDirectory(t)
	w.runCommand("", "gateway", "remove", "--config", w.configPath, "--name", w.device.name)
	w.startInProcess()
	w.writeInput("a.csv", newInput(smallRowCount))
	w.waitForMetric("blocked_devices 1")
	w.waitForMetric("waiting_files 1")
	w.runCommand("", "gateway", "add", "--config", w.configPath, "--name", w.device.name, "--kernel", "cold-chain")
	w.waitForFiles("results/a.csv.json", 1)
	w.waitForMetric("blocked_devices 0")
	w.waitForMetric("waiting_files 0")
}

func TestSlowScanDelaysNoOtherDevice(t *testing.T) {
	slow := newWatchedDirectory(t)
	slow.editConfig("input_memory_mib = 4", "")
	device, disk := slow.addDevice(), stalledInputDisk{vfs.NewMem(), make(chan struct{})}
	other := &watchedDirectory{slow.fixture, device, filepath.Join(slow.directory, "watched", device.name)}
	slow.disk = &limitedDisk{FS: disk}
	slow.startInProcess()
	defer close(disk.resumed)
	slow.writeInput("large.csv", newInput(50_000)) // It exceeds the memory for new inputs, so its scan writes a file.
	slow.waitForFiles("inbox/.tallyport-*", 1)
	other.runFile("a.csv", newInput(smallRowCount))
}

func TestReadOnlyDirectoryIsNotReadInEachScan(t *testing.T) {
	const fileCount = 50
	w, input := newWatchedDirectory(t), newInput(50_000)
	for index := range fileCount {
		require.NoError(t, os.Chtimes(w.writeInput(fmt.Sprint("day/", index), input), time.Time{}, time.Unix(1000, 0)))
	}
	directory := filepath.Join(w.path, "inbox", "day")
	require.NoError(t, os.Chmod(directory, 0o555))
	defer func() { require.NoError(t, os.Chmod(directory, 0o755)) }()
	// In a user namespace without a mapping, root must obey the mode too.
	command := exec.Command("unshare", "--user", os.Args[0], "gateway", "run", "--config", w.configPath)
	command.Stderr = t.Output()
	require.NoError(t, command.Start())
	defer func() {
		require.NoError(t, command.Process.Kill())
		_ = command.Wait()
	}()
	w.runFile("a.csv", newInput(smallRowCount))
	counters, err := os.ReadFile(fmt.Sprint("/proc/", command.Process.Pid, "/io"))
	require.NoError(t, err)
	var readBytes int
	_, err = fmt.Sscanf(string(counters), "rchar: %d", &readBytes)
	require.NoError(t, err)
	require.Less(t, readBytes, fileCount*len(input)/2)
}

func TestEachValidNameGetsAResult(t *testing.T) {
	w := newWatchedDirectory(t)
	w.startInProcess()
	long, longest := strings.Repeat("x", 240), strings.Repeat("y", 255)
	for _, names := range [][2]string{{"S\xfcd/a", "S*d/a.json"}, {long, long + ".json"}, {longest, "y*.json"}, {"log", "log.json"}, {"log.json/b", "b.json"}} {
		input := newInput(smallRowCount)
		w.writeInput(names[0], input)
		w.verifyCertificate(w.readFile(filepath.Join("results", names[1])), input)
	}
	w.waitForFiles("inbox/.tallyport*", 0)
	input := newInput(smallRowCount)
	w.runJob(w.device, "key=%2F", input)
	w.collectJob(w.device, "%2F", input)
}

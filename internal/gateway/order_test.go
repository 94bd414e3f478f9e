package gateway_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// stalledInputDisk creates no input file until resumed is closed.
type stalledInputDisk struct {
	*vfs.MemFS
	resumed chan struct{}
}

func (d stalledInputDisk) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if filepath.Base(filepath.Dir(path)) == "inputs" {
		<-d.resumed
	}
	return d.MemFS.Create(path, category)
}

// orderedSource is a source of jobs that offers its inputs again after a crash.
type orderedSource struct {
	submitInput     func(index int, input []byte)
	readCertificate func(index int) []byte
	// disconnect keeps the gateway from acknowledging anything after the power loss.
	disconnect, reconnect func()
}

// checkOrderAcrossPowerLoss cuts the power while a large input is only in memory, and a later one is small enough for its entry.
func checkOrderAcrossPowerLoss(f *fixture, device testDevice, source orderedSource) {
	other, disk := f.addDevice(), stalledInputDisk{vfs.NewCrashableMem(), make(chan struct{})}
	f.disk = &limitedDisk{FS: disk}
	stop, resumeDisk := f.startInProcess(), sync.OnceFunc(func() { close(disk.resumed) })
	defer resumeDisk()
	f.waitForStatusCode(http.StatusOK, testDevice{}, "/readyz")
	f.runJob(device, "", newInput(smallRowCount))
	f.uplink.setFilter(isAnyAddress)
	inputs := [][]byte{newInput(largeRowCount), newInput(smallRowCount)}
	for index, input := range inputs {
		source.submitInput(index, input)
	}
	f.waitForMetric("open_jobs 2")
	otherInput := newInput(smallRowCount)
	f.queueJob(other, "sync", otherInput)
	source.disconnect()
	f.disk = &limitedDisk{FS: disk.CrashClone(vfs.CrashCloneCfg{})}
	resumeDisk()
	stop()

	f.uplink.setFilter(nil)
	f.startInProcess()
	f.collectJob(other, "sync", otherInput) // The restored jobs have now had time to overtake.
	source.reconnect()
	for index, input := range inputs {
		require.EqualValues(f.t, index+2, f.verifyCertificate(source.readCertificate(index), input).JobID.Sequence)
	}
}

func TestFilesKeepTheirOrderAcrossAPowerLoss(t *testing.T) {
	w := newWatchedDirectory(t)
	inbox, hiddenInbox := filepath.Join(w.path, "inbox"), filepath.Join(w.path, "hidden")
	checkOrderAcrossPowerLoss(w.fixture, w.device, orderedSource{
		submitInput: func(index int, input []byte) {
			path := w.writeInput(".next", input)
			require.NoError(t, os.Chtimes(path, time.Time{}, time.Unix(int64(1000+index), 0)))
			require.NoError(t, os.Rename(path, filepath.Join(inbox, fmt.Sprint(index))))
		},
		readCertificate: func(index int) []byte { return w.readFile(fmt.Sprint("results/", index, ".json")) },
		disconnect:      func() { require.NoError(t, os.Rename(inbox, hiddenInbox)) },
		reconnect:       func() { require.NoError(t, os.Rename(hiddenInbox, inbox)) },
	})
}

func TestMessagesKeepTheirOrderAcrossAPowerLoss(t *testing.T) {
	b := newBroker(t)
	device := b.devices[0]
	checkOrderAcrossPowerLoss(b.fixture, device, orderedSource{
		submitInput:     func(index int, input []byte) { b.publishJob(device, fmt.Sprint("/key=", index), input) },
		readCertificate: func(index int) []byte { return b.takeReply(device, fmt.Sprint("/", index)) },
		disconnect:      func() { b.stopBroker() },
		reconnect:       b.startBroker,
	})
}

package gateway_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/knownbug"
)

// restartBroker gives the broker the database that replaceDatabase returns, or none if that is nil.
func (b *broker) restartBroker(replaceDatabase func(current []byte) []byte) {
	b.stopObserver()
	b.stopBroker()
	path := filepath.Join(b.directory, "mosquitto.db")
	current, err := os.ReadFile(path)
	require.NoError(b.t, err)
	require.NoError(b.t, os.Remove(path))
	if database := replaceDatabase(current); database != nil {
		require.NoError(b.t, os.WriteFile(path, database, 0o600))
	}
	b.startBroker()
	b.observeReplies()
}

// saveQueues returns a function that restarts the broker with its present queues, as after a crash.
func (b *broker) saveQueues() (restoreQueues func()) {
	var saved []byte
	b.restartBroker(func(current []byte) []byte { saved = current; return current })
	return func() { b.restartBroker(func([]byte) []byte { return saved }) }
}

// runLastJob starts the gateway, and stops it after all queued messages and a further one. It returns the sequence of that.
func (b *broker) runLastJob(device testDevice, key string, publishFirst func()) uint64 {
	stop, input := b.startInProcess(), newInput(smallRowCount)
	defer stop()
	b.waitUntilSubscribed()
	publishFirst()
	b.publishJob(device, "/key="+key, input)
	return b.verifyCertificate(b.takeReply(device, "/"+key), input).JobID.Sequence
}

// A broker that has lost its sessions numbers its packets from 1 again. So does any broker after 65,535 messages.
func TestEqualMessagesUnderOnePacketIDAreSeparateJobs(t *testing.T) {
	b := newBroker(t)
	device, input := b.devices[0], newInput(smallRowCount)
	for round := range 3 {
		require.EqualValues(t, 2*round+2, b.runLastJob(device, fmt.Sprint("last-", round), func() {
			b.publishJob(device, "", input)
			reply := b.takeReply(device, "/")
			for !strings.HasSuffix(parseNotice(t, reply).JobID, fmt.Sprint("/", 2*round+1)) { // An earlier round's reply may arrive again.
				reply = b.takeReply(device, "/")
			}
			require.EqualValues(t, 2*round+1, b.verifyCertificate(reply, input).JobID.Sequence)
		}))
		b.restartBroker(func([]byte) []byte { return nil })
	}
}

func TestMessagesRunOnceAfterABrokerRestoresAnOlderQueue(t *testing.T) {
	b := newBroker(t)
	device, input := b.devices[0], newInput(smallRowCount)
	b.runLastJob(device, "last-0", func() {})
	b.publishJob(device, "", input)
	b.publishJob(device, "", input)
	restoreQueues := b.saveQueues()
	require.EqualValues(t, 4, b.runLastJob(device, "last-1", func() {}))
	restoreQueues()
	require.EqualValues(t, 5, b.runLastJob(device, "last-2", func() {}))
}

// The broker's crash loses the first message from its queue, and the second gets its packet ID before the gateway connects.
// The gateway then receives the same bytes as in TestMessagesRunOnceAfterABrokerRestoresAnOlderQueue.
func TestEqualMessageAfterABrokerCrashIsAnotherJob(t *testing.T) {
	b := newBroker(t)
	device, input := b.devices[0], newInput(smallRowCount)
	b.runLastJob(device, "last-0", func() {})
	restoreQueues := b.saveQueues()
	b.publishJob(device, "", input)
	require.EqualValues(t, 3, b.runLastJob(device, "last-1", func() {}))
	restoreQueues()
	b.publishJob(device, "", input)
	var violation error
	if sequence := b.runLastJob(device, "last-2", func() {}); sequence != 5 {
		violation = fmt.Errorf("the second message is no job, so the last has sequence %d", sequence)
	}
	knownbug.ExpectFailure(t, "PC3", violation)
}

package gateway_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/knownbug"
)

// A broker that has lost its sessions numbers its packets from 1 again. So does any broker after 65,535 messages.
func TestEqualMessagesUnderOnePacketIDAreSeparateJobs(t *testing.T) {
	b := newBroker(t)
	device, input := b.devices[0], newInput(smallRowCount)
	var sequences []uint64
	for range 2 {
		stop := b.startInProcess()
		b.waitUntilSubscribed()
		b.publishJob(device, "", input)
		sequences = append(sequences, b.verifyCertificate(b.takeReply(device, "/"), input).JobID.Sequence)
		stop()
		b.stopObserver()
		b.stopBroker()
		require.NoError(t, os.Remove(filepath.Join(b.directory, "mosquitto.db")))
		b.startBroker()
		b.observeReplies()
	}
	var violation error
	if sequences[1] != 2 {
		violation = fmt.Errorf("the second message has the certificate of sequence %d", sequences[1])
	}
	knownbug.ExpectFailure(t, "PC3", violation)
}

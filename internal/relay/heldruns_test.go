package relay

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/knownbug"
	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/record"
)

// checkCopiesAtSubmission runs a job whose upload exceeds the deadline, and whose replicas all reply with verdict.
// It returns an error if no other worker has the input when the first seat gets the request.
func checkCopiesAtSubmission(t *testing.T, verdict relayprotocol.Verdict) (violation error) {
	const uploadDuration = 40 * time.Second
	p := newPort(t, 1)
	p.inputBytes = 600_000
	p.getVerdict = func(record.WorkerID, *relayprotocol.PeerMessage) relayprotocol.Verdict { return verdict }
	j := p.submit("a", uploadDuration)
	var checkHolders func()
	checkHolders = func() {
		if p.countSubmissions() == 0 && len(j.answers) == 0 {
			p.schedule(commitDelay/100, checkHolders)
		} else if len(j.holders) < 2 {
			violation = fmt.Errorf("only the relay has the input when a seat gets the request, after an upload of %s", uploadDuration)
		}
	}
	p.schedule(uploadDuration, checkHolders)
	require.Len(t, p.runUntilIdle(), 1)
	return violation
}

// If the relay crashes before the ack, the log starts the deadline, and the device cannot repeat its upload in time.
func TestSlowUploadWithHeldRunsHasASecondCopyBeforeItsSubmission(t *testing.T) {
	require.NoError(t, checkCopiesAtSubmission(t, relayprotocol.Accepted))
	knownbug.ExpectFailure(t, "FO5", checkCopiesAtSubmission(t, relayprotocol.Held))
}

package relay

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/internal/knownbug"
	"github.com/kaldmark-port/tallyport/record"
)

// checkAckedJobAcrossOutage stops the commits and the seats' clocks for outageDuration, between a job's ack and its votes.
// It returns an error if the relay has ended the job so early that its worker has freed the input.
func checkAckedJobAcrossOutage(t *testing.T, outageDuration time.Duration) (violation error) {
	const outageStart = 2 * commitDelay
	p := newPort(t, 1)
	p.inputBytes = 1 << 20
	j := p.submit("a", 0)
	p.schedule(outageStart, func() {
		require.Equal(t, []deviceprotocol.AnswerKind{deviceprotocol.AnswerAck}, j.answers)
		p.stalledUntil = p.now + outageDuration
	})
	for elapsed := time.Duration(0); elapsed < outageDuration; elapsed += ClockInterval {
		p.schedule(outageStart+elapsed, func() {
			for seat := range record.Owner(record.OwnerCount) {
				p.relay.HandleClock(p.now, seat, startTimeMs+uint64(outageStart.Milliseconds()))
			}
		})
	}
	p.schedule(outageStart+outageDuration-IdleOfferTimeout, func() {
		if !p.relay.HasJob(j.RequestDigest) {
			violation = fmt.Errorf("the relay has ended an acked job %s into an outage, in which no log time has passed", j.answeredAt-j.submittedAt)
		}
	})
	if certified := p.runUntilIdle(); violation == nil {
		require.Len(t, certified, 1)
	}
	return violation
}

// The job's deadline is in log time, so the log still needs the input after the outage.
func TestRelayKeepsAnAckedJobThroughALongOutage(t *testing.T) {
	require.NoError(t, checkAckedJobAcrossOutage(t, 20*time.Second))
	knownbug.ExpectFailure(t, "FO4", checkAckedJobAcrossOutage(t, 45*time.Second))
}

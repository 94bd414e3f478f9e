package worker_test

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/worker/seatlink"
	"github.com/kaldmark-port/tallyport/internal/worker/workertest"
	"github.com/kaldmark-port/tallyport/record"
)

func TestWorkerAsksForEachConfirmedTaskThatDiffersFromItsOwn(t *testing.T) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		fleet := startFleet(t, 3)
		complete, withoutInput := newJob(0, inlineBytes, fleet[0], fleet...).assignTo(fleet...), newJob(0, inlineBytes, fleet[0], fleet...).assignTo(fleet...)
		newDevice(t).requireUpload(complete, fleet[0])
		complete.requireOutputs(fleet...)
		for name, test := range map[string]struct {
			edit        func(*seatlink.Confirmation)
			isRequested bool
		}{
			"equal":           {func(*seatlink.Confirmation) {}, false},
			"unknown job":     {func(c *seatlink.Confirmation) { c.RequestDigest[0]++ }, true},
			"no input":        {func(c *seatlink.Confirmation) { c.RequestDigest = withoutInput.RequestDigest }, true},
			"another relay":   {func(c *seatlink.Confirmation) { c.Relay.Index++ }, true},
			"another replica": {func(c *seatlink.Confirmation) { c.Replicas[2].Owner++ }, true},
		} {
			m, confirmation := fleet[1], seatlink.Confirmation{RequestDigest: complete.RequestDigest, Replicas: [3]record.WorkerID{{Owner: 0}, {Owner: 1}, {Owner: 2}}}
			test.edit(&confirmation)
			m.mutex.Lock()
			m.requestedDigests = nil
			m.sendLocked(seatlink.Update{Confirmations: []seatlink.Confirmation{confirmation}})
			m.mutex.Unlock()
			synctest.Wait()
			var expected []record.Digest
			if test.isRequested {
				expected = append(expected, confirmation.RequestDigest)
			}
			require.Equal(t, expected, m.requestedDigests, name)
			require.EqualValues(t, 1, m.GetStats().RunsStarted, name)
		}
	})
}

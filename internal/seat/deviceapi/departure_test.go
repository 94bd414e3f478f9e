package deviceapi_test

import (
	"testing"
	"testing/synctest"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/internal/gen/devicev1"
	"github.com/kaldmark-port/tallyport/record"
)

func TestDeviceOfAReplacedOwnerCollectsOnlyItsOwnJobs(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		departed, submission := f.device, f.buildSubmission(nil, "")
		id, successor := submission.Request.JobID, f.buildSubmission(submission.Request, "")
		openStream := func(queries ...deviceprotocol.Query) stream {
			opened := f.openStream()
			opened.sendQueries(queries...)
			return opened
		}
		waiting := openStream(submission)
		waiting.requireKinds(deviceprotocol.AnswerAck)
		unusedCollection := f.buildCollection(departed, 0, successor.Request.JobID)
		waitingForUnusedID := openStream(unusedCollection)
		synctest.Wait()
		f.Log.ReserveDevice(departed.principal)
		waitingForUnusedID.requireKinds(deviceprotocol.AnswerUnauthorized)
		openStream(unusedCollection).requireKinds(deviceprotocol.AnswerUnauthorized)
		f.uploadInput(submission.Request)
		waiting.requireKinds(deviceprotocol.AnswerOutcome)
		openStream(submission).requireKinds(deviceprotocol.AnswerAck, deviceprotocol.AnswerOutcome)
		openStream(f.buildCollection(departed, 0, id)).requireKinds(deviceprotocol.AnswerFullAck, deviceprotocol.AnswerOutcome)

		openStream(successor).requireKinds(deviceprotocol.AnswerUnauthorized)
		submission.Signature[0]++
		openStream(submission).requireKinds(deviceprotocol.AnswerUnauthorized)
		_, err := f.rpc.GetJob(f.newContext(f.formatToken(departed, 0)), &devicev1.GetJobRequest{JobId: f.Manifest.FormatJobID(id)})
		require.Equal(t, connect.CodeUnauthenticated, connect.CodeOf(err))

		f.device = f.enroll(0, record.RoleDevice, "newcomer")
		other := f.buildSubmission(nil, "")
		openStream(other).requireKinds(deviceprotocol.AnswerAck)
		openStream(f.buildCollection(f.device, 0, id)).requireKinds(deviceprotocol.AnswerUnauthorized)
		// The two collections have one signature.
		openStream(f.buildCollection(departed, 0, id), f.buildCollection(departed, 0, other.Request.JobID)).
			requireKinds(deviceprotocol.AnswerFullAck, deviceprotocol.AnswerOutcome, deviceprotocol.AnswerUnauthorized)
	})
}

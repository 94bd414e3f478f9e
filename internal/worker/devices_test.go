package worker_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/internal/upload"
	"github.com/kaldmark-port/tallyport/internal/worker/workertest"
)

// receiveUntil writes what channel has queued, and returns the first frame for which isExpected is true.
func receiveUntil(t *testing.T, channel *upload.DeviceChannel, isExpected func(upload.ChannelEvent) bool) upload.ChannelEvent {
	_, err := channel.Write()
	for require.NoError(t, err); ; {
		event, err := channel.Receive()
		if require.NoError(t, err); isExpected(event) {
			return event
		}
	}
}

func receiveNotice(t *testing.T, channel *upload.DeviceChannel) (notice relayprotocol.Notice) {
	require.NoError(t, codec.Decode(receiveUntil(t, channel, func(event upload.ChannelEvent) bool { return event.Notice != nil }).Notice, &notice))
	return notice
}

func TestAuthorizationForAnotherRelayIsDeniedAndKeepsTheChannel(t *testing.T) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		fleet := startFleet(t, 3)
		channel, j := newDevice(t).dialChannel(t, fleet[0]), newJob(0, 1000, fleet[0], fleet...)
		require.Equal(t, relayprotocol.Notice{Kind: relayprotocol.NoticeGreeting, Siblings: relayprotocol.RelayList{fleet[0].Endpoint}}, receiveNotice(t, channel))

		channel.AddMessage(j.newSubmission(7, fleet[1]))
		var answers deviceprotocol.AnswerBatch
		require.NoError(t, codec.Decode(receiveUntil(t, channel, func(event upload.ChannelEvent) bool { return event.Message != nil }).Message, &answers))
		require.Equal(t, deviceprotocol.AnswerBatch{{Kind: deviceprotocol.AnswerUnauthorized, Tag: 7}}, answers)

		channel.AddMessage(codec.Append(nil, &relayprotocol.DeviceMessage{Kind: relayprotocol.DevicePing}))
		require.Equal(t, relayprotocol.NoticePong, receiveNotice(t, channel).Kind)
		channel.AddMessage(j.newSubmission(8, fleet[0]))
		channel.AddInput(8, j.RequestDigest, j.input, false)
		require.Equal(t, upload.ChannelEvent{ID: 8, IsFinal: true}, receiveUntil(t, channel, func(event upload.ChannelEvent) bool { return event.IsFinal }))
	})
}

func TestChannelThatOffersManyInputsWithoutSendingThemIsClosed(t *testing.T) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		fleet := startFleet(t, 3)
		channel := newDevice(t).dialChannel(t, fleet[0])
		for tag := uint32(1); tag <= 20; tag++ {
			j := newJob(0, streamedBytes, fleet[0], fleet...)
			channel.AddMessage(j.newSubmission(tag, fleet[0]))
			channel.AddInput(tag, j.RequestDigest, j.input, true)
		}
		_, err := channel.Write()
		for err == nil {
			_, err = channel.Receive()
		}
		require.LessOrEqual(t, fleet[0].GetStats().RelayedJobs, uint64(9))
	})
}

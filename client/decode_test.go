package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/record"
)

var sampleRequest = record.Request{JobID: record.JobID{Device: record.DeviceID{Name: "camera"}, Sequence: 1}, Kernel: "cold-chain"}

// The checksum is added here, or the fuzzer would never reach the decoder.
func FuzzOutboxState(f *testing.F) {
	directory := newOutboxDirectory("", record.ConsortiumID{}, sampleRequest.JobID.Device)
	state := &outbox{head: head{3, record.Digest{1}}, entries: []outboxEntry{{7, true, &sampleRequest, true, errMayHaveRun, 1, queueTime{uptimeMs: 1}}}}
	f.Add(codec.Append([]byte{stateVersion}, state))
	for _, state.earlierVersion = range []byte{1, 2} {
		f.Add(codec.Append([]byte{state.earlierVersion}, (*earlierOutbox)(state)))
	}
	f.Add(codec.Append([]byte{fileVersion}, &senderRecord{1, 2}))
	f.Add(codec.Append([]byte{fileVersion}, &jobReport{notice: notice{1, deviceprotocol.AnswerRefused, 2, "busy"}}))
	f.Add(codec.Append([]byte{fileVersion}, &failure{sampleRequest, "no_agreement"}))
	f.Add([]byte{fileVersion + 1})
	f.Fuzz(func(t *testing.T, content []byte) {
		checksum := directory.computeChecksum(content)
		file := append(content[:len(content):len(content)], checksum[:]...)
		for _, value := range []codec.Value{new(outbox), new(jobReport), new(failure), new(senderRecord)} {
			if found, err := directory.decodeFile(file, value); err == nil && len(content) > 0 {
				require.True(t, found)
				if state, isState := value.(*outbox); !isState || state.earlierVersion == 0 {
					require.Equal(t, file, directory.encodeFile(value))
				}
			}
		}
	})
}

func FuzzIdentityFile(f *testing.F) {
	m := testconsortium.New().Manifest
	f.Add([]byte(`{"version":1,"consortium_id":"` + m.ID().String() + `","owner":"owner1","role":"reader","name":"analyst"}`))
	f.Fuzz(func(t *testing.T, content []byte) {
		if identity, err := parseIdentityFile(content, m); err == nil {
			require.NoError(t, codec.Validate(&identity.Principal))
		}
	})
}

func FuzzJobProof(f *testing.F) {
	consortium := testconsortium.New()
	id, assignment := consortium.Manifest.ID(), &record.Assignment{Request: sampleRequest}
	outcome := &record.Outcome{JobID: sampleRequest.JobID, RequestDigest: id.Hash(&sampleRequest), Status: record.StatusNoAgreement}
	entry := consortium.NewEntry(nil, assignment, outcome)
	f.Add(codec.Append(nil, &deviceprotocol.AnswerBatch{
		{Kind: deviceprotocol.AnswerFullAck, Ack: &record.Ack{Record: assignment, Inclusion: entry.ProveRecord(id, 0)}},
		{Kind: deviceprotocol.AnswerOutcome, Certificate: &record.Certificate{Outcome: record.Proven[*record.Outcome]{Record: outcome, Inclusion: entry.ProveRecord(id, 1)}}},
	}))
	c := New(consortium.Manifest, Options{})
	f.Cleanup(c.Close)
	f.Fuzz(func(t *testing.T, proof []byte) {
		state, err := c.verifyJobProof(proof, func(*record.Request) bool { return true })
		if err != nil {
			require.ErrorIs(t, err, ErrInvalidProof)
			return
		}
		require.Equal(t, assignment, state.Ack.Record)
		if state.Result != nil {
			require.Equal(t, outcome, state.Result.Certificate.Outcome.Record)
		}
	})
}

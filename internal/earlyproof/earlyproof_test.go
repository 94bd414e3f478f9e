package earlyproof_test

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/certificate"
	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/internal/earlyproof"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/record"
)

const carrier record.Owner = 4

var (
	consortium   = testconsortium.New()
	id           = consortium.Manifest.ID()
	distantRelay = record.WorkerID{Owner: 4, Index: 2}
)

// job holds the records of a certified job.
type job struct {
	assignment *record.Assignment
	votes      []record.Record
	outcome    *record.Outcome
}

func newJob(sequence uint64, relay record.WorkerID, output []byte) *job {
	request := record.Request{JobID: record.JobID{Device: record.DeviceID{Owner: relay.Owner, Name: "camera"}, Sequence: sequence}, Kernel: "plate-read"}
	endpoint := record.Endpoint{Worker: relay, Address: "[" + strings.Repeat("ffff:", 7) + "ffff]:65535"}
	j := &job{
		assignment: &record.Assignment{Request: request, EntrySeat: carrier, Relay: &endpoint, Replicas: []record.Endpoint{endpoint, endpoint, endpoint}},
		outcome: &record.Outcome{
			JobID: request.JobID, RequestDigest: id.Hash(&request), Status: record.StatusCertified, Output: output, Committee: consortium.Manifest.GetCommittee(),
		},
	}
	for owner := range record.Owner(record.VoteQuorum) {
		vote := consortium.NewCountedVote(record.Vote{RequestDigest: j.outcome.RequestDigest, Worker: record.WorkerID{Owner: owner}, Output: output})
		j.votes, j.outcome.Votes = append(j.votes, vote), append(j.outcome.Votes, record.VoteReference{Worker: vote.Worker, Height: 1})
	}
	return j
}

// seats are the builders of all seats, on one log.
type seats struct {
	builders  [record.OwnerCount]*earlyproof.Builder
	lastEntry *record.LedgerEntry
	clockMs   uint64
}

func newSeats() *seats {
	s := new(seats)
	for seat := range record.Owner(record.OwnerCount) {
		s.builders[seat] = earlyproof.NewBuilder(id, seat)
	}
	return s
}

// appendEntry returns what distantRelay decodes from each seat, or nil.
func (s *seats) appendEntry(t *testing.T, records ...record.Record) (messages [record.OwnerCount]*earlyproof.Message) {
	s.clockMs += 10
	s.lastEntry = consortium.NewEntryAt(s.clockMs, 0, s.lastEntry, records...)
	for seat, builder := range s.builders {
		signature := id.Sign(consortium.SigningKeys[seat], &s.lastEntry.Checkpoint)
		for relay, draft := range builder.BuildMessages(s.lastEntry, signature, func(relay record.WorkerID) bool { return relay == distantRelay }) {
			require.Equal(t, distantRelay, relay)
			encoding := codec.Append(nil, &draft.Message)
			require.LessOrEqual(t, len(encoding), earlyproof.MaxMessageBytes)
			messages[seat] = new(earlyproof.Message)
			require.NoError(t, codec.Decode(encoding, messages[seat]))
		}
	}
	return messages
}

// addMessages returns the answers that the messages of senders complete.
func addMessages(assembler *earlyproof.Assembler, messages [record.OwnerCount]*earlyproof.Message, senders ...record.Owner) (answers deviceprotocol.AnswerBatch) {
	for _, sender := range senders {
		for _, completed := range assembler.AddMessage(sender, messages[sender]) {
			if completed != nil {
				answers = append(answers, completed.Answers...)
			}
		}
	}
	return answers
}

func (j *job) requireValid(t *testing.T, answer deviceprotocol.Answer, expectedKind deviceprotocol.AnswerKind) {
	require.Equal(t, expectedKind, answer.Kind)
	answer.Restore(&j.assignment.Request, j.outcome.RequestDigest)
	if verifier := certificate.NewVerifier(consortium.Manifest); expectedKind == deviceprotocol.AnswerAck {
		require.NoError(t, verifier.VerifyRecord(answer.Ack.Record, &answer.Ack.Inclusion))
	} else {
		require.NoError(t, verifier.VerifyCertificate(answer.Certificate))
	}
}

func TestFiveMessagesWithTheCarriersMakeEachProofOnce(t *testing.T) {
	s, assembler := newSeats(), earlyproof.NewAssembler(consortium.Manifest)
	j, near := newJob(1, distantRelay, []byte("{}")), newJob(2, record.WorkerID{Owner: 4}, []byte("{}"))
	messages := s.appendEntry(t, near.assignment, j.assignment, j.votes[0])
	require.Empty(t, addMessages(assembler, messages, 6, carrier, 0, 0, 1))
	answers := addMessages(assembler, messages, 5, 2, 3, carrier)
	require.Len(t, answers, 1)
	j.requireValid(t, answers[0], deviceprotocol.AnswerAck)

	require.Zero(t, s.appendEntry(t, j.votes[1], near.outcome), "no record that the relay awaits")
	messages = s.appendEntry(t, j.votes[2], j.outcome)
	require.Empty(t, addMessages(assembler, messages, 0, 1, 2, 3, 5, 6))
	answers = addMessages(assembler, messages, carrier)
	require.Len(t, answers, 1)
	j.requireValid(t, answers[0], deviceprotocol.AnswerOutcome)
}

func TestTwoLiarsNeitherEnterNorPreventAProof(t *testing.T) {
	for name, falsify := range map[string]func(liar record.Owner, message *earlyproof.Message){
		"invalid signature": func(_ record.Owner, message *earlyproof.Message) { message.Signature[0]++ },
		"unknown epoch":     func(_ record.Owner, message *earlyproof.Message) { message.Checkpoint.Epoch++ },
		"far height":        func(_ record.Owner, message *earlyproof.Message) { message.Checkpoint.Height += 1 << 40 },
		"other checkpoint": func(liar record.Owner, message *earlyproof.Message) {
			message.Checkpoint.RecordsRoot[0]++
			message.Signature = id.Sign(consortium.SigningKeys[liar], &message.Checkpoint)
		},
	} {
		t.Run(name, func(t *testing.T) {
			assembler, j := earlyproof.NewAssembler(consortium.Manifest), newJob(1, distantRelay, nil)
			messages := newSeats().appendEntry(t, j.assignment)
			falsify(0, messages[0])
			falsify(1, messages[1])
			require.Empty(t, addMessages(assembler, messages, carrier, 2, 0, 3, 1, 5))
			answers := addMessages(assembler, messages, 6)
			require.Len(t, answers, 1)
			j.requireValid(t, answers[0], deviceprotocol.AnswerAck)
		})
	}
}

func TestSeatCountsAgainOnANewConnection(t *testing.T) {
	assembler := earlyproof.NewAssembler(consortium.Manifest)
	assembler.AddMessage(0, &earlyproof.Message{Checkpoint: record.Checkpoint{Height: 1 << 40}})
	messages := newSeats().appendEntry(t, newJob(1, distantRelay, nil).assignment)
	require.Empty(t, addMessages(assembler, messages, 0, 1, 2, 3, carrier))
	assembler.ResetSeat(0)
	require.Len(t, addMessages(assembler, messages, 0), 1)
}

func TestOutcomeTakesTheUsualWayAfterAnExtensionOrAMinute(t *testing.T) {
	s, extended, old := newSeats(), newJob(1, distantRelay, nil), newJob(2, distantRelay, nil)
	s.appendEntry(t, append([]record.Record{extended.assignment, old.assignment}, append(extended.votes, old.votes...)...)...)
	s.appendEntry(t, &record.Extension{JobID: extended.outcome.JobID, RequestDigest: extended.outcome.RequestDigest, Reason: record.ReasonOverdue})
	require.Zero(t, s.appendEntry(t, extended.outcome))
	s.clockMs += uint64(time.Minute.Milliseconds())
	require.Zero(t, s.appendEntry(t, old.outcome))
}

func TestMessageLeavesOutWhatExceedsItsLimit(t *testing.T) {
	for _, outputBytes := range []int{2, record.MaxDeclaredOutputBytes} {
		var records []record.Record
		for sequence := range uint64(80) {
			j := newJob(1+sequence, distantRelay, bytes.Repeat([]byte{'x'}, outputBytes))
			records = append(append(append(records, j.assignment), j.votes...), j.outcome)
		}
		answerCount := len(newSeats().appendEntry(t, records...)[carrier].Answers)
		require.Positive(t, answerCount)
		require.Less(t, answerCount, 160)
	}
}

func TestRelayIsDistantOnlyWhileEveryRecentEchoIsLate(t *testing.T) {
	var meter earlyproof.DistanceMeter
	var changeIndexes []int
	// From index 10 on, acks take 100 ms.
	for index, roundTripMs := range []time.Duration{50, 50, 50, 1, 50, 50, 50, 10, 10, 1, 50, 50, 50, 5} {
		if meter.AddRoundTrip(roundTripMs*time.Millisecond, time.Duration(index/10)*100*time.Millisecond) {
			changeIndexes = append(changeIndexes, index)
		}
	}
	require.Equal(t, []int{7, 9}, changeIndexes)
}

func FuzzMessage(f *testing.F) {
	j := newJob(1, distantRelay, []byte("{}"))
	entry := consortium.NewEntry(nil, j.assignment, j.votes[0], j.votes[1], j.votes[2], j.outcome)
	f.Add(codec.Append(nil, &earlyproof.NewBuilder(id, carrier).BuildMessages(entry, record.Signature{}, func(record.WorkerID) bool { return true })[distantRelay].Message))
	f.Fuzz(func(t *testing.T, encoding []byte) {
		message, assembler := new(earlyproof.Message), earlyproof.NewAssembler(consortium.Manifest)
		if codec.Decode(encoding, message) != nil {
			return
		}
		for seat := range record.Owner(record.OwnerCount) {
			require.Zero(t, assembler.AddMessage(seat, message), "one signature cannot be that of five seats")
		}
	})
}

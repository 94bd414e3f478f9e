package earlyproof

import (
	"maps"
	"slices"

	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// maxAnswerOverheadBytes exceeds an answer's encoding without its output.
	maxAnswerOverheadBytes = 2 << 10
	// retentionMs is the least log time for which a job is known. A longer one gains too little, and a
	// seat that installs a snapshot never sees some outcomes.
	retentionMs = 30_000
)

// Builder makes a seat's messages.
type Builder struct {
	consortium  record.ConsortiumID
	seat        record.Owner
	jobs        map[record.Digest]*job
	nextSweepMs uint64
	epoch       uint32
}

// job is an open job of a distant relay.
type job struct {
	relay      record.WorkerID
	assignedMs uint64
	// isCarried is whether this seat has proposed the request. Only then does it keep the votes.
	isCarried bool
	votes     []record.DelegatedVote
}

// Draft is a Message with an upper bound of its size.
type Draft struct {
	Message
	byteCount int
}

// NewBuilder returns the Builder of seat.
func NewBuilder(consortium record.ConsortiumID, seat record.Owner) *Builder {
	return &Builder{consortium: consortium, seat: seat, jobs: map[record.Digest]*job{}}
}

// BuildMessages takes an entry with this seat's signature, and returns a message for each relay that awaits one of its
// records. It tolerates omitted entries, and does not read entry.Signatures. isDistant selects the relays of new jobs.
func (b *Builder) BuildMessages(entry *record.LedgerEntry, signature record.Signature, isDistant func(record.WorkerID) bool) map[record.WorkerID]*Draft {
	clockMs, drafts := entry.Checkpoint.ClockMs, map[record.WorkerID]*Draft{}
	if entry.Checkpoint.Epoch != b.epoch {
		b.epoch = entry.Checkpoint.Epoch
		clear(b.jobs) // An amendment may drop votes.
	}
	if clockMs >= b.nextSweepMs {
		b.nextSweepMs = clockMs + retentionMs
		maps.DeleteFunc(b.jobs, func(_ record.Digest, open *job) bool { return open.assignedMs+retentionMs < clockMs })
	}
	// One placeholder for all proofs is encoded once in each message.
	placeholder := new(record.SignedCheckpoint)
	for index, item := range entry.Records {
		digest, open := b.applyRecord(item, clockMs, isDistant)
		if open == nil {
			continue
		}
		draft := drafts[open.relay]
		if draft == nil {
			draft = &Draft{Message: Message{Checkpoint: entry.Checkpoint, Signature: signature}, byteCount: maxAnswerOverheadBytes}
			drafts[open.relay] = draft
		}
		if answer, outputBytes, isBuilt := open.buildAnswer(item); isBuilt && draft.byteCount+maxAnswerOverheadBytes+outputBytes <= MaxMessageBytes {
			inclusion := getInclusion(&answer)
			*inclusion = entry.ProveRecord(b.consortium, index)
			inclusion.Checkpoint = placeholder
			draft.Answers, draft.RequestDigests = append(draft.Answers, answer), append(draft.RequestDigests, digest)
			draft.byteCount += maxAnswerOverheadBytes + outputBytes
		}
	}
	return drafts
}

// applyRecord returns the job of an assignment or an outcome that a distant relay awaits, and otherwise nil.
func (b *Builder) applyRecord(item record.Record, clockMs uint64, isDistant func(record.WorkerID) bool) (digest record.Digest, open *job) {
	switch item := item.(type) {
	case *record.Assignment:
		if item.Relay != nil && isDistant(item.Relay.Worker) {
			digest, open = b.consortium.Hash(&item.Request), &job{relay: item.Relay.Worker, assignedMs: clockMs, isCarried: item.EntrySeat == b.seat}
			b.jobs[digest] = open
		}
	case *record.CountedVote:
		if voted := b.jobs[item.RequestDigest]; voted != nil && voted.isCarried {
			voted.votes = append(voted.votes, item.DelegatedVote)
		}
	case *record.Extension:
		delete(b.jobs, item.RequestDigest) // The outcome must not overtake it.
	case *record.Outcome:
		digest, open = item.RequestDigest, b.jobs[item.RequestDigest]
		delete(b.jobs, digest)
	}
	return digest, open
}

// buildAnswer returns the answer for the job's assignment or outcome, without its inclusion.
func (j *job) buildAnswer(item record.Record) (answer deviceprotocol.Answer, outputBytes int, isBuilt bool) {
	if !j.isCarried {
		return answer, 0, false
	}
	if assignment, isAssignment := item.(*record.Assignment); isAssignment {
		return deviceprotocol.Answer{Kind: deviceprotocol.AnswerAck, Ack: &record.Ack{Record: assignment}}, 0, true
	}
	outcome := item.(*record.Outcome)
	certificate := &record.Certificate{Outcome: record.Proven[*record.Outcome]{Record: outcome}}
	for _, reference := range outcome.Votes {
		index := slices.IndexFunc(j.votes, func(vote record.DelegatedVote) bool { return vote.Worker == reference.Worker })
		if index < 0 {
			return answer, 0, false
		}
		certificate.Votes = append(certificate.Votes, j.votes[index].NewSignedVote(outcome.Output))
	}
	return deviceprotocol.Answer{Kind: deviceprotocol.AnswerOutcome, Certificate: certificate}, len(outcome.Output), true
}

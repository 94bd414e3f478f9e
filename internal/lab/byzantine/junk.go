package byzantine

import (
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/consensus"
	"github.com/kaldmark-port/tallyport/internal/lab/faults"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/precisetimer"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	junkDeviceName = "junk"
	// junkPhaseDuration exceeds the longest debt of an author's budget, so that each kind of junk
	// also reaches the checks behind that budget.
	junkPhaseDuration = 4 * time.Second
	// maxJunkDelay is how long junk waits for the first ack of a flooding device. Junk uses up the
	// budget that this seat needs to order those jobs.
	maxJunkDelay = time.Second
	// junkOverheadBytes covers everything in a payload but its entries.
	junkOverheadBytes = 256
	// junkWorkerIndex marks a junk vote.
	junkWorkerIndex = 0xffff
)

type junkPayload struct {
	variant string
	encoded []byte
}

// junkSource implements the part of flood that fills own blocks. The seat's own rate limit keeps the
// blocks just inside the byte rate at which its peers stop linking them.
type junkSource struct {
	seat  *faultySeat
	flood *behavior
	// payloads is nil until run has built them.
	payloads atomic.Pointer[[]junkPayload]

	// Only takePayload uses these fields, under the engine's lock.
	startTime   time.Time
	wasLastJunk bool
}

func newJunkSource(s *faultySeat) *junkSource {
	return &junkSource{seat: s, flood: s.newBehavior(faults.Flood)}
}

// run builds the payloads, and keeps rounds going while the flood is active.
func (j *junkSource) run(ctx context.Context) {
	if !j.flood.isConfigured() {
		return
	}
	payloads := j.buildPayloads()
	j.payloads.Store(&payloads)
	for precisetimer.SleepUnlessCanceled(ctx, pollInterval) {
		if j.flood.isActive() {
			j.seat.engine.Load().NotifyPayload()
		}
	}
}

// takePayload returns junk or nil. Every other block is left to the seat's real entries.
func (j *junkSource) takePayload() []byte {
	payloads := j.payloads.Load()
	if j.wasLastJunk = !j.wasLastJunk && payloads != nil && j.flood.findFault(event{key: rand.Uint64()}) != nil; !j.wasLastJunk {
		return nil
	}
	if j.startTime.IsZero() {
		j.startTime = time.Now()
	}
	if !j.seat.hasFloodAck.Load() && time.Since(j.startTime) < maxJunkDelay {
		return nil
	}
	phase := int(time.Since(j.startTime)/junkPhaseDuration) + j.seat.getColluderRank()*len(*payloads)/record.MaxFaultyOwners
	junk := (*payloads)[phase%len(*payloads)]
	j.flood.countVariant(junk.variant)
	return junk.encoded
}

// buildPayloads returns full payloads. Each has its defect at the end, so that finding it costs most.
func (j *junkSource) buildPayloads() []junkPayload {
	submissions := j.signSubmissions()
	unenrolled := (&payload.Payload{Submissions: submissions}).Append(nil)
	submissions[len(submissions)-1].Signature = submissions[0].Signature
	return []junkPayload{
		{"bad_signature", (&payload.Payload{Submissions: submissions}).Append(nil)},
		{"unknown_votes", (&payload.Payload{Votes: j.signVotes()}).Append(nil)},
		{"unenrolled_devices", unenrolled},
		{"undecodable", append(slices.Clone(unenrolled), 0)},
	}
}

// countFittingEntries returns how many entries like sample fill a block.
func countFittingEntries(sample codec.Value, maxCount int) int {
	return min((consensus.MaxPayloadBytes-junkOverheadBytes)/len(codec.Append(nil, sample)), maxCount)
}

// signSubmissions returns the shortest possible requests, with valid signatures of distinct keys.
func (j *junkSource) signSubmissions() []payload.Submission {
	id := j.seat.Manifest.ID()
	var template payload.Submission
	template.Request = record.Request{JobID: record.JobID{Device: record.DeviceID{Owner: j.seat.Owner, Name: junkDeviceName}, Sequence: 1}, Kernel: "k"}
	submission := &record.Submission{RequestDigest: id.Hash(&template.Request), EntrySeat: j.seat.Owner}
	submissions := make([]payload.Submission, countFittingEntries(&template, payload.MaxSubmissions))
	for index := range submissions {
		key := ed25519.NewKeyFromSeed(binary.BigEndian.AppendUint64(make([]byte, ed25519.SeedSize-8), uint64(index)))
		template.DeviceKey, template.Signature = record.GetPublicKey(key), id.Sign(key, submission)
		submissions[index] = template
	}
	return submissions
}

// signVotes returns valid votes for jobs that do not exist.
func (j *junkSource) signVotes() []payload.Vote {
	template := payload.Vote{Vote: record.Vote{Worker: record.WorkerID{Owner: j.seat.Owner, Index: junkWorkerIndex}, Output: make([]byte, 24)}}
	votes := make([]payload.Vote, countFittingEntries(&template, payload.MaxVotes))
	for index := range votes {
		binary.BigEndian.PutUint64(template.RequestDigest[:], uint64(index))
		votes[index] = payload.SignVote(j.seat.Manifest.ID(), j.seat.SigningKey, template.Vote)
	}
	return votes
}

// isDeferredJunk selects the deferrals that would make the seat ask its workers to repeat their reports.
func isDeferredJunk(deferral scheduler.Deferral) bool {
	entries := deferral.Entries
	return len(entries.Submissions) > 0 && entries.Submissions[0].Request.JobID.Device.Name == junkDeviceName ||
		len(entries.Votes) > 0 && entries.Votes[0].Worker.Index == junkWorkerIndex
}

package byzantine

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/internal/lab/faults"
	"github.com/kaldmark-port/tallyport/record"
)

// hintOnlyLieCount is how many lies of the second colluder are hints before it forges a proof. A
// device avoids a seat for a minute after an invalid proof, but cannot disprove a hint.
const hintOnlyLieCount = 32

type answer = deviceprotocol.Answer

// lie builds a false answer from the true one, or returns false if it lacks the material.
type lie struct {
	variant string
	build   func(f *answerForger, truth *answer) (answer, bool)
}

var hintLies = []lie{
	newHintLie("refusal", answer{Kind: deviceprotocol.AnswerRefused, RetryAfterMs: math.MaxUint32, Reason: "the consortium is overloaded"}),
	newHintLie("gap", answer{Kind: deviceprotocol.AnswerGap, Sequence: 1}),
	newHintLie("unauthorized", answer{Kind: deviceprotocol.AnswerUnauthorized, Reason: "the device is revoked"}),
	newHintLie("archived", answer{Kind: deviceprotocol.AnswerArchived}),
	newHintLie("unknown", answer{Kind: deviceprotocol.AnswerUnknown}),
}

var proofLies = []lie{
	{"forged_ack", (*answerForger).forgeAck},
	{"forged_certificate", (*answerForger).forgeCertificate},
	{"forged_failure", (*answerForger).forgeFailure},
	{"replayed_certificate", (*answerForger).replayCertificate},
	newReplayedAckLie("replayed_ack", deviceprotocol.AnswerAck),
	newReplayedAckLie("replayed_conflict", deviceprotocol.AnswerConflict),
	newReplayedAckLie("replayed_head", deviceprotocol.AnswerWrongPrevious),
}

var allLies = slices.Concat(hintLies, proofLies)

// answerForger implements lie_to_device. The seat logs the requests all the same.
type answerForger struct {
	seat        *faultySeat
	lieToDevice *behavior

	mutex sync.Mutex
	// lastAck and lastCertificate are genuine, and the material for replays. They are guarded by mutex.
	lastAck         *record.Ack
	lastCertificate *record.Certificate
	lieCount        int // guarded by mutex
}

func newAnswerForger(s *faultySeat) *answerForger {
	return &answerForger{seat: s, lieToDevice: s.newBehavior(faults.LieToDevice)}
}

// rewriteAnswers modifies neither answers nor the records that they share with the ledger.
func (f *answerForger) rewriteAnswers(answers []answer) []answer {
	if !f.lieToDevice.isConfigured() {
		return answers
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	rewritten := slices.Clone(answers)
	for index := range answers {
		truth := &answers[index]
		if f.lieToDevice.findFault(event{key: rand.Uint64(), affectedOwners: listDeviceOwners(truth)}) != nil {
			rewritten[index] = f.buildLie(truth)
		}
		if truth.Ack != nil {
			f.lastAck = truth.Ack
		} else if truth.Certificate != nil {
			f.lastCertificate = truth.Certificate
		}
	}
	return rewritten
}

// listDeviceOwners returns the owner of the answer's job, or an empty list for a hint.
func listDeviceOwners(truth *answer) []record.Owner {
	switch {
	case truth.Ack != nil:
		return []record.Owner{truth.Ack.Record.Request.JobID.Device.Owner}
	case truth.Extension != nil:
		return []record.Owner{truth.Extension.Record.JobID.Device.Owner}
	case truth.Certificate != nil:
		return []record.Owner{truth.Certificate.Outcome.Record.JobID.Device.Owner}
	}
	return []record.Owner{}
}

// buildLie tries the lies from a random one onward. It ends, since a hint needs no material.
func (f *answerForger) buildLie(truth *answer) answer {
	candidates := allLies
	if f.lieCount++; f.seat.getColluderRank() > 0 && f.lieCount <= hintOnlyLieCount {
		candidates = hintLies
	}
	for index := rand.IntN(len(candidates)); ; index++ {
		candidate := candidates[index%len(candidates)]
		if built, ok := candidate.build(f, truth); ok {
			f.lieToDevice.countVariant(candidate.variant)
			built.Tag = truth.Tag
			return built
		}
	}
}

func newHintLie(variant string, hint answer) lie {
	return lie{variant, func(_ *answerForger, truth *answer) (answer, bool) { return hint, truth.Kind != hint.Kind }}
}

// newReplayedAckLie presents another job's genuine ack as an answer of kind.
func newReplayedAckLie(variant string, kind deviceprotocol.AnswerKind) lie {
	return lie{variant, func(f *answerForger, truth *answer) (answer, bool) {
		return answer{Kind: kind, Ack: f.lastAck}, f.lastAck != nil && truth.Ack != nil && f.lastAck.Record.Request != truth.Ack.Record.Request
	}}
}

func (f *answerForger) replayCertificate(truth *answer) (answer, bool) {
	isOtherJob := f.lastCertificate != nil && (truth.Certificate == nil || f.lastCertificate.Outcome.Record.JobID != truth.Certificate.Outcome.Record.JobID)
	return answer{Kind: deviceprotocol.AnswerOutcome, Certificate: f.lastCertificate}, isOtherJob
}

// forgeAck claims that every replica is a worker of this owner, under the genuine checkpoint.
func (f *answerForger) forgeAck(truth *answer) (answer, bool) {
	if truth.Ack == nil {
		return answer{}, false
	}
	assignment := *truth.Ack.Record
	assignment.Replicas = slices.Clone(assignment.Replicas)
	for index := range assignment.Replicas {
		assignment.Replicas[index].Worker.Owner = f.seat.Owner
	}
	return answer{Kind: truth.Kind, Ack: &record.Ack{Record: &assignment, Inclusion: truth.Ack.Inclusion}}, len(assignment.Replicas) > 0
}

// forgeCertificate replaces the output, under the genuine checkpoint and vote signatures.
func (f *answerForger) forgeCertificate(truth *answer) (answer, bool) {
	if truth.Certificate == nil {
		return answer{}, false
	}
	forged, outcome := *truth.Certificate, *truth.Certificate.Outcome.Record
	outcome.Output = forgeOutput(outcome.RequestDigest)
	forged.Outcome.Record = &outcome
	return answer{Kind: deviceprotocol.AnswerOutcome, Certificate: &forged}, true
}

// forgeFailure builds a failure with a correct Merkle path, in a checkpoint that this seat signs
// under the names of a quorum.
func (f *answerForger) forgeFailure(truth *answer) (answer, bool) {
	id := f.seat.Manifest.ID()
	outcome := &record.Outcome{Status: record.StatusDeadlineExceeded}
	var genuine *record.SignedCheckpoint
	switch {
	case truth.Ack != nil:
		request := &truth.Ack.Record.Request
		outcome.JobID, outcome.RequestDigest, genuine = request.JobID, id.Hash(request), truth.Ack.Checkpoint
	case truth.Certificate != nil:
		proven := &truth.Certificate.Outcome
		outcome.JobID, outcome.RequestDigest, genuine = proven.Record.JobID, proven.Record.RequestDigest, proven.Checkpoint
	default:
		return answer{}, false
	}
	entry := &record.LedgerEntry{Records: []record.Record{outcome}}
	entry.Checkpoint = genuine.Checkpoint
	entry.Checkpoint.RecordCount, entry.Checkpoint.RecordsRoot = 1, entry.ComputeRoot(id)
	signature := id.Sign(f.seat.epochConfig.Load().SigningKey, &entry.Checkpoint)
	for seat := range record.Owner(record.Quorum) {
		entry.Signatures = append(entry.Signatures, record.SeatSignature{Seat: seat, Signature: signature})
	}
	failure := &record.Certificate{Outcome: record.Proven[*record.Outcome]{Record: outcome, Inclusion: entry.ProveRecord(id, 0)}}
	return answer{Kind: deviceprotocol.AnswerOutcome, Certificate: failure}, true
}

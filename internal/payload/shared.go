package payload

import (
	"maps"
	"math/bits"
	"slices"
	"sync"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/record"
)

// checkerTimeoutRounds is how long a seat counts as a checker after its last attestation. Under overload,
// requests come in bursts, between which a checker has nothing to attest for tens of rounds.
const checkerTimeoutRounds = 128

const (
	// retainedRounds is how long the attestations of an undelivered payload are kept.
	retainedRounds = 32
	// maxEarlyAttestations bounds one peer's attestations that came outside a block, and before their payload.
	maxEarlyAttestations = 32
)

// Attestation says that its sender has checked every device signature in another seat's payload.
type Attestation struct {
	Author record.Owner
	// PayloadDigest is that of the block header.
	PayloadDigest record.Digest
}

// Code lists the fields.
func (a *Attestation) Code(c *codec.Codec) {
	a.Author.Code(c)
	a.PayloadDigest.Code(c)
}

// SharedCheck divides the checks of device signatures among the seats (journal/shared-checks.md). An
// honest seat proposes or attests only what it has checked, so the author and record.MaxFaultyOwners
// attesters prove a payload valid. Those checkers are the next seats after the author that lately attested.
//
// It changes no result: a seat itself checks whatever lacks the attestations. It is safe for concurrent use.
type SharedCheck struct {
	self   record.Owner
	attest func(attestation Attestation, submissionCount int)

	mutex    sync.Mutex
	payloads map[Attestation]*attestedPayload // guarded by mutex
	// checkerUntilRounds holds the round up to which each seat counts as a checker. Guarded by mutex.
	checkerUntilRounds [record.OwnerCount]uint64
	early              [record.OwnerCount][]Attestation // by peer, oldest first; guarded by mutex
	nextSweepRound     uint64                           // guarded by mutex
}

type attestedPayload struct {
	// parsed is nil until the payload's own block has arrived.
	parsed *Parsed
	round  uint64
	// attesters has one bit for each seat, and always that of the author.
	attesters uint8
}

func (a *attestedPayload) isProven() bool {
	return bits.OnesCount8(a.attesters) > record.MaxFaultyOwners
}

func (a *attestedPayload) addAttester(seat record.Owner) {
	if a.attesters |= 1 << seat; a.parsed != nil && a.isProven() {
		a.parsed.submissionsAttested.Store(true)
	}
}

// NewSharedCheck returns the SharedCheck of seat self. attest takes the attestations for its peers.
func NewSharedCheck(self record.Owner, attest func(attestation Attestation, submissionCount int)) *SharedCheck {
	return &SharedCheck{self: self, attest: attest, payloads: map[Attestation]*attestedPayload{}}
}

// AddBlock takes the attestations in a block's payload, and checks its signatures if this seat is one of
// its checkers.
func (s *SharedCheck) AddBlock(header *record.BlockHeader, parsed *Parsed) {
	entries, err := parsed.GetPayload()
	if err != nil {
		return
	}
	own := Attestation{header.Author, header.PayloadDigest}
	s.mutex.Lock()
	for _, attestation := range entries.Attestations {
		s.checkerUntilRounds[header.Author] = max(s.checkerUntilRounds[header.Author], header.Round+checkerTimeoutRounds)
		s.addAttesterLocked(attestation, header, nil)
	}
	isChecker := len(entries.Submissions) > 0 && s.isCheckerLocked(header)
	if len(entries.Submissions) > 0 && !isChecker {
		s.addAttesterLocked(own, header, parsed)
	}
	s.mutex.Unlock()
	// Only a payload that this seat does not check is ever marked valid, so an attestation is never second-hand.
	if isChecker && parsed.VerifySubmissions() {
		s.attest(own, len(entries.Submissions))
	}
}

func (s *SharedCheck) isCheckerLocked(header *record.BlockHeader) bool {
	checkerCount := 0
	for seat := (header.Author + 1) % record.OwnerCount; seat != s.self; seat = (seat + 1) % record.OwnerCount {
		if s.checkerUntilRounds[seat] >= header.Round {
			checkerCount++
		}
	}
	return checkerCount < record.MaxFaultyOwners
}

// addAttesterLocked counts header's author for a payload. parsed is nil unless header is that payload's.
func (s *SharedCheck) addAttesterLocked(key Attestation, header *record.BlockHeader, parsed *Parsed) {
	known := s.payloads[key]
	if known == nil {
		known = &attestedPayload{round: header.Round, attesters: 1 << key.Author}
		s.payloads[key] = known
		for peer := range record.Owner(record.OwnerCount) {
			if slices.Contains(s.early[peer], key) {
				known.addAttester(peer)
			}
		}
	}
	if parsed != nil {
		known.parsed, known.round = parsed, header.Round
	}
	known.addAttester(header.Author)
}

// AddAttestation takes an attestation from an authenticated peer.
func (s *SharedCheck) AddAttestation(peer record.Owner, attestation Attestation) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if known := s.payloads[attestation]; known != nil {
		known.addAttester(peer)
	} else {
		s.early[peer] = append(s.early[peer][max(len(s.early[peer])+1-maxEarlyAttestations, 0):], attestation)
	}
}

// FinishChecks precedes the commit of round, which delivers the payloads named by delivered. It checks
// those that were added and lack their attestations.
func (s *SharedCheck) FinishChecks(round uint64, delivered []Attestation) {
	var unproven []*Parsed
	s.mutex.Lock()
	for _, key := range delivered {
		if known := s.payloads[key]; known != nil && known.parsed != nil && !known.isProven() {
			unproven = append(unproven, known.parsed)
		}
		delete(s.payloads, key)
	}
	if round >= s.nextSweepRound {
		s.nextSweepRound = round + retainedRounds
		maps.DeleteFunc(s.payloads, func(_ Attestation, known *attestedPayload) bool { return known.round+retainedRounds < round })
	}
	s.mutex.Unlock()
	if len(unproven) > 0 {
		verifyTogether(unproven)
	}
}

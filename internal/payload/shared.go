package payload

import (
	"maps"
	"math/bits"
	"slices"
	"sync"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/record"
)

// A delivered payload that the preceding seats did not prove adds missCost to its author's score, and any
// other subtracts 1. So a seat becomes a checker after three misses in a row, or if over a third are missed.
const (
	missCost        = 2
	minCheckerScore = 3 * missCost
	maxMissScore    = 5 * missCost
)

const (
	// retainedRounds is how long the attestations of an undelivered payload are kept.
	retainedRounds = 32
	// maxEarlyAttestations bounds one peer's attestations that came outside a block, and before their payload.
	maxEarlyAttestations = 32
)

// Attestation says that its sender has checked every signature of a device or worker in another seat's payload.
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

// SharedCheck divides the checks of those signatures among the seats (journal/shared-checks.md). An
// honest seat proposes or attests only what it has checked, so the author and record.MaxFaultyOwners
// attesters prove a payload valid. A seat checks an author's payloads while the seats between the author and itself
// fail to prove them before their commits.
//
// It changes no result: a seat itself checks whatever lacks the attestations. It is safe for concurrent use.
type SharedCheck struct {
	self   record.Owner
	attest func(attestation Attestation, signatureCount int)

	mutex          sync.Mutex
	payloads       map[Attestation]*attestedPayload // guarded by mutex
	missScores     [record.OwnerCount]int           // by author; guarded by mutex
	early          [record.OwnerCount][]Attestation // by peer, oldest first; guarded by mutex
	nextSweepRound uint64                           // guarded by mutex
}

type attestedPayload struct {
	// hasBlock is whether the payload's own block has arrived.
	hasBlock bool
	// parsed is nil before that, and if this seat checks the payload.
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
		a.parsed.isAttested.Store(true)
	}
}

// NewSharedCheck returns the SharedCheck of seat self. attest takes the attestations for its peers.
func NewSharedCheck(self record.Owner, attest func(attestation Attestation, signatureCount int)) *SharedCheck {
	s := &SharedCheck{self: self, attest: attest, payloads: map[Attestation]*attestedPayload{}}
	for author := range s.missScores {
		s.missScores[author] = minCheckerScore
	}
	return s
}

// AddBlock takes the attestations in a block's payload, and checks its signatures if this seat is one of
// its checkers. A seat that lags is none: the others have committed the block, and it would only fall further behind.
func (s *SharedCheck) AddBlock(header *record.BlockHeader, parsed *Parsed, isLagging bool) {
	entries, err := parsed.GetPayload()
	if err != nil {
		return
	}
	own := Attestation{header.Author, header.PayloadDigest}
	s.mutex.Lock()
	for _, attestation := range entries.Attestations {
		s.addAttesterLocked(attestation, header)
	}
	isChecker := !isLagging && entries.CountSignatures() > 0 && s.missScores[header.Author] >= minCheckerScore
	if entries.CountSignatures() > 0 {
		known := s.addAttesterLocked(own, header)
		if known.hasBlock, known.round = true, header.Round; !isChecker {
			known.parsed = parsed
			known.addAttester(header.Author)
		}
	}
	s.mutex.Unlock()
	// Only a payload that this seat does not check is ever marked valid, so an attestation is never second-hand.
	if isChecker && parsed.VerifySubmissions() && parsed.VerifyVotes() {
		s.attest(own, entries.CountSignatures())
	}
}

// scoreDeliveryLocked counts only the seats between author and this one. If all counted, checkers
// would rely on each other and stop together.
func (s *SharedCheck) scoreDeliveryLocked(author record.Owner, attesters uint8) {
	attesterCount := 0
	for seat := (author + 1) % record.OwnerCount; seat != s.self; seat = (seat + 1) % record.OwnerCount {
		attesterCount += int(attesters >> seat & 1)
	}
	if score := &s.missScores[author]; attesterCount < record.MaxFaultyOwners {
		*score = min(*score+missCost, maxMissScore)
	} else {
		*score = max(*score-1, 0)
	}
}

// addAttesterLocked counts header's author for a payload.
func (s *SharedCheck) addAttesterLocked(key Attestation, header *record.BlockHeader) *attestedPayload {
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
	known.addAttester(header.Author)
	return known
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
		if known := s.payloads[key]; known != nil && known.hasBlock {
			s.scoreDeliveryLocked(key.Author, known.attesters)
			if known.parsed != nil && !known.isProven() {
				unproven = append(unproven, known.parsed)
			}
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

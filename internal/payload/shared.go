package payload

import (
	"math/bits"
	"sync"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/record"
)

// checkerTimeoutRounds is how long a seat counts as a checker after its last attestation. Under overload,
// requests come in bursts, between which a checker has nothing to attest for tens of rounds.
const checkerTimeoutRounds = 128

// Attestation says that the block's author has checked every device signature in another payload.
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
	attest func(Attestation)

	mutex    sync.Mutex
	payloads map[Attestation]*attestedPayload // guarded by mutex
	// checkerUntilRounds holds the round up to which each seat counts as a checker. Guarded by mutex.
	checkerUntilRounds [record.OwnerCount]uint64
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

// NewSharedCheck returns the SharedCheck of seat self. attest takes the attestations for its next block.
func NewSharedCheck(self record.Owner, attest func(Attestation)) *SharedCheck {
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
		s.attest(own)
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
	}
	if known.attesters |= 1 << header.Author; parsed != nil {
		known.parsed, known.round = parsed, header.Round
	}
	if known.parsed != nil && known.isProven() {
		known.parsed.submissionsAttested.Store(true)
	}
}

// EndRound stops waiting for the attestations of blocks up to round, whose delivery is near. It starts to
// check the payloads that lack them, in one batch on another goroutine.
func (s *SharedCheck) EndRound(round uint64) {
	var unproven []*Parsed
	s.mutex.Lock()
	for key, known := range s.payloads {
		if known.round <= round {
			delete(s.payloads, key)
			if known.parsed != nil && !known.isProven() {
				unproven = append(unproven, known.parsed)
			}
		}
	}
	s.mutex.Unlock()
	if len(unproven) > 0 {
		go verifyTogether(unproven)
	}
}

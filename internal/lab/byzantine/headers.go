package byzantine

import (
	"slices"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/consensus"
	"github.com/kaldmark-port/tallyport/internal/lab/faults"
	"github.com/kaldmark-port/tallyport/record"
)

// clockPhaseRounds is how long the colluders keep their clocks at one extreme.
const clockPhaseRounds = 16

// headerEditor implements lie_about_time, and the part of censor that leaves blocks unlinked.
type headerEditor struct {
	lieAboutTime, censor *behavior
}

func newHeaderEditor(s *faultySeat) headerEditor {
	return headerEditor{lieAboutTime: s.newBehavior(faults.LieAboutTime), censor: s.newBehavior(faults.Censor)}
}

func (e headerEditor) wrapSigner(sign consensus.Signer) consensus.Signer {
	return func(header record.BlockHeader, payload []byte) *consensus.Block {
		e.editHeader(&header)
		return sign(header, payload)
	}
}

func (e headerEditor) editHeader(header *record.BlockHeader) {
	round := event{key: header.Round}
	if e.lieAboutTime.findFault(round) != nil {
		// The phases are far future, far past, and a change in each round.
		if phase := header.Round / clockPhaseRounds % 3; phase == 0 || phase == 2 && header.Round%2 == 0 {
			header.ClockMs, header.WallTimeMs = codec.MaxSafeInteger, codec.MaxSafeInteger
			e.lieAboutTime.countVariant("future")
		} else {
			header.ClockMs, header.WallTimeMs = 0, 0
			e.lieAboutTime.countVariant("past")
		}
	}
	if fault := e.censor.findFault(round); fault != nil && removeParent(header, e.censor.getVictim(fault)) {
		e.censor.countVariant("unlinked_block")
	}
}

// removeParent unlinks author unless that makes header invalid, and reports whether it did.
func removeParent(header *record.BlockHeader, author record.Owner) bool {
	var kept []record.BlockReference
	previousRoundCount := 0
	for _, parent := range header.Parents {
		if parent.Author == author {
			continue
		}
		if kept = append(kept, parent); parent.Round == header.Round-1 {
			previousRoundCount++
		}
	}
	if previousRoundCount < record.Quorum || slices.Equal(kept, header.Parents) {
		return false
	}
	header.Parents = kept
	return true
}

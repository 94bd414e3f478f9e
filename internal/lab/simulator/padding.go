package simulator

import (
	"bytes"
	"slices"

	"github.com/kaldmark-port/tallyport/internal/consensus"
	"github.com/kaldmark-port/tallyport/internal/payload"
)

// Padding stands for a heavy load, without the cost of its signatures. It precedes the mempool's payload,
// which never starts with paddingCharacter.
const paddingCharacter = "~"

var padding = bytes.Repeat([]byte(paddingCharacter), maxPayloadBytes)

// takePayload fills some blocks of the fault phase up to maxBytes.
func (t *seat) takePayload(maxBytes int, backlogged bool) []byte {
	s := t.simulation
	maxBytes = min(maxBytes, maxPayloadBytes)
	taken := t.mempool.TakePayload(maxBytes, backlogged)
	if s.now >= faultPhaseDuration || s.paddingProbability == 0 {
		return taken
	}
	// Any payload keeps the rounds at full speed.
	paddingBytes := min(1, maxBytes-len(taken))
	if s.drawChance(s.paddingProbability) {
		paddingBytes = maxBytes - len(taken)
	}
	return slices.Concat(padding[:paddingBytes], taken)
}

// removePadding returns a copy of commit for the executor. Seats share parsed payloads, so each is verified once per run.
func (s *simulation) removePadding(commit *consensus.Commit) *consensus.Commit {
	result := *commit
	result.Blocks = make([]*consensus.Block, len(commit.Blocks))
	for index, block := range commit.Blocks {
		unpadded := s.unpaddedBlocks[block.Reference]
		if unpadded == nil {
			unpadded = new(*block)
			if unpadded.Payload = bytes.TrimLeft(block.Payload, paddingCharacter); len(unpadded.Payload) > 0 {
				unpadded.Attachment = payload.Parse(s.consortium.Manifest.FindEpoch(block.Header.Epoch), block.Header.Author, unpadded.Payload)
			}
			s.unpaddedBlocks[block.Reference] = unpadded
		}
		result.Blocks[index] = unpadded
	}
	return &result
}

package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/recovery"
	"github.com/kaldmark-port/tallyport/record"
)

var startingAnswer = recovery.Answer{State: recovery.StateStarting}

func markRecovering(config *Config) { config.Recovering = true }

// receiveAnswers lets the peers with letters answer as resumed seats that hold round of b.
func (d *driver) receiveAnswers(b *dagBuilder, letters string, round uint64, nonce uint64, newest *record.SignedBlockHeader) {
	result := answer{Answer: recovery.Answer{State: recovery.StateResumed, ProvenRound: round}, newestHeader: newest}
	for _, block := range b.blocks {
		if block.Reference.Round == round-1 && len(result.proof) < record.Quorum {
			result.proof = append(result.proof, block.SignedBlockHeader)
		}
	}
	for _, seat := range parseAuthors(letters) {
		d.receiveMessage(seat, &Message{Kind: KindRecoveryAnswer, nonce: nonce, answer: result})
	}
	d.advance(0)
}

func TestWipedSeatSignsOnlyAboveItsFence(t *testing.T) {
	b := newBuilder(oneLeader)
	d := newDriver(t, oneLeader, 0, markRecovering).start()
	d.stream(b.addRounds(1, 10, "bcdef")...)
	d.receiveAnswers(b, "bcde", 10, d.config.Nonce, nil)
	d.receiveAnswers(b, "f", 10, d.config.Nonce+1, nil)
	d.advance(time.Minute)
	require.Zero(t, d.GetStatus().FenceRound, "an answer to another process must not count")
	require.True(t, d.GetStatus().Peers[5].Awaited)

	d.receiveAnswers(b, "f", 9, d.config.Nonce, nil)
	d.advance(time.Minute)
	require.Equal(t, uint64(11), d.GetStatus().FenceRound)
	require.Empty(t, d.proposed)

	d.stream(b.addRounds(11, 11, "bcdef")...)
	require.Len(t, d.proposed, 1)
	require.Equal(t, uint64(12), d.proposed[0].Reference.Round)
	require.True(t, d.last.Sync && d.last.ClearRecovering)
}

func TestStaleDiskSetsTheMarkAndNeverResumesFromDisk(t *testing.T) {
	b := newBuilder(oneLeader)
	blocks := b.addRounds(1, 6, "abcde")
	d := newDriver(t, oneLeader, 0)
	for _, block := range blocks[:15] {
		d.Replay(block)
	}
	d.start().receiveAnswers(b, "bcde", 6, d.config.Nonce, &b.named["a4"].SignedBlockHeader)
	require.True(t, d.last.SetRecovering)
	d.advance(time.Minute)
	require.False(t, d.GetStatus().Resumed)

	d.takeSent(KindRecoveryAnswer)
	d.receiveMessage(1, &Message{Kind: KindRecoveryQuery})
	d.advance(0)
	require.Equal(t, recovery.StateRecovering, d.takeSent(KindRecoveryAnswer)[0].answer.State)
}

// A block that was signed and not synced was never sent, so the seat may sign its round again. One
// that was synced is sent again as it is.
func TestCrashBetweenSigningAndSyncing(t *testing.T) {
	b := newBuilder(oneLeader)
	first := newDriver(t, oneLeader, 0).start().resume()
	for range 3 {
		first.follow(b, "bcde", true)
	}
	require.True(t, first.last.Sync, "the output that sends a block must sync it first")
	require.Equal(t, first.getNewestProposal(), first.last.Append[len(first.last.Append)-1])

	for _, test := range []struct{ syncedCount, expectedNewBlocks int }{{len(first.stored) - 1, 1}, {len(first.stored), 0}} {
		restarted := newDriver(t, oneLeader, 0)
		for _, block := range first.stored[:test.syncedCount] {
			restarted.Replay(block)
		}
		restarted.start().resume()
		require.Len(t, restarted.proposed, test.expectedNewBlocks)
		proposals := restarted.takeSent(KindProposal)
		sent := proposals[len(proposals)-1].Blocks[0].Reference
		require.Equal(t, uint64(4), sent.Round)
		require.Equal(t, test.expectedNewBlocks == 0, sent == first.getNewestProposal().Reference)
	}
}

func TestReadLeavesOutOwnBlocksSignedAfterTheRequest(t *testing.T) {
	b := newBuilder(oneLeader)
	d := newDriver(t, oneLeader, 0).start().resume()
	d.follow(b, "bcdef", false)
	d.stream(b.addRounds(2, 2, "bcdef")...)
	d.stream(b.addRounds(3, 3, "bcdef")[:1]...)
	d.proposed = nil
	d.Receive(Time{Monotonic: d.now}, 1, &Message{Kind: KindRangeRequest, firstRound: 3})
	d.advance(time.Second)
	require.Equal(t, uint64(3), d.getNewestProposal().Reference.Round)
	blocks := d.takeSent(KindRangeResponse)[0].Blocks
	require.Len(t, blocks, 1)
	require.Equal(t, b.named["b3"].Reference, blocks[0].Reference)
}

func TestAnswerNeedsFiveSignedParents(t *testing.T) {
	b := newBuilder(oneLeader)
	b.addRounds(1, 3, "abcde")
	forged := b.named["e2"].SignedBlockHeader
	forged.Header.Author = 5
	for name, last := range map[string]record.SignedBlockHeader{
		"has 4 authors": b.named["a2"].SignedBlockHeader, "header of round 3": b.named["e3"].SignedBlockHeader, "invalid signature": forged,
	} {
		message := &Message{Kind: KindRecoveryAnswer, answer: answer{Answer: recovery.Answer{ProvenRound: 3}}}
		for _, block := range b.blocks[5:9] {
			message.answer.proof = append(message.answer.proof, block.SignedBlockHeader)
		}
		message.answer.proof = append(message.answer.proof, last)
		_, err := DecodeMessage(oneLeader.Manifest, message.Kind, message.encode())
		require.ErrorContains(t, err, name)
	}
}

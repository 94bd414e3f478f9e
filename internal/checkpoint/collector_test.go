package checkpoint

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/certificate"
	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

var consortium = testconsortium.New()

// buildChain returns final entries for the heights 1 to count.
func buildChain(count int) []*record.LedgerEntry {
	chain := []*record.LedgerEntry{consortium.NewEntry(nil)}
	for len(chain) < count {
		chain = append(chain, consortium.NewEntry(chain[len(chain)-1]))
	}
	return chain
}

func copyUnsigned(entry *record.LedgerEntry) *record.LedgerEntry {
	return &record.LedgerEntry{SignedCheckpoint: record.SignedCheckpoint{Checkpoint: entry.Checkpoint}}
}

func newSigningCollector(seat record.Owner) *Collector {
	collector := NewCollector(consortium.Manifest, seat, consortium.SigningKeys[seat], 0)
	collector.EnableSigning()
	return collector
}

func newSignatureMessage(seat record.Owner, checkpoint record.Checkpoint) *Message {
	return &Message{Signed: []record.SignedCheckpoint{newSigningCollector(seat).signCheckpoint(checkpoint)}}
}

func TestEntryIsFinalAtTheFifthSignature(t *testing.T) {
	entry := buildChain(1)[0]
	collector := newSigningCollector(6)
	collector.Receive(0, 0, newSignatureMessage(0, entry.Checkpoint))
	collector.Add(0, copyUnsigned(entry))
	for _, seat := range []record.Owner{1, 1, 2} {
		collector.Receive(0, seat, newSignatureMessage(seat, entry.Checkpoint))
	}
	require.Empty(t, collector.TakeOutput().Final)

	collector.Receive(0, 3, newSignatureMessage(3, entry.Checkpoint))
	final := collector.TakeOutput().Final
	require.Len(t, final, 1)
	require.NoError(t, certificate.NewVerifier(consortium.Manifest).VerifyEntry(final[0]))
}

func TestStartingSeatSignsNothing(t *testing.T) {
	collector := NewCollector(consortium.Manifest, 0, consortium.SigningKeys[0], 0)
	collector.Add(0, copyUnsigned(buildChain(1)[0]))
	collector.Receive(0, 1, &Message{RequestHeight: 1})
	require.Equal(t, Output{}, collector.TakeOutput())

	collector.EnableSigning()
	require.Len(t, collector.TakeOutput().Broadcasts, 1)
}

func TestDivergedSeatStops(t *testing.T) {
	entry := buildChain(1)[0]
	diverged := copyUnsigned(entry)
	diverged.Checkpoint.ClockMs++
	collector := newSigningCollector(6)
	collector.Add(0, diverged)
	collector.Receive(0, 0, &Message{Signed: []record.SignedCheckpoint{entry.SignedCheckpoint}})

	output := collector.TakeOutput()
	require.ErrorContains(t, output.Err, "differs from the quorum's")
	require.Empty(t, output.Final)
}

func TestEquivocationYieldsEvidenceAndDoesNotBlockTheQuorum(t *testing.T) {
	entry := buildChain(1)[0]
	forged := entry.Checkpoint
	forged.RecordCount++
	collector := newSigningCollector(6)
	collector.Add(0, copyUnsigned(entry))
	collector.Receive(0, 0, newSignatureMessage(0, forged))
	collector.Receive(0, 1, &Message{Signed: []record.SignedCheckpoint{{Checkpoint: entry.Checkpoint, Signatures: entry.Signatures[:4]}}})

	output := collector.TakeOutput()
	require.Len(t, output.Final, 1)
	require.Len(t, output.Evidence, 1)
	require.Equal(t, record.Owner(0), output.Evidence[0].Accused)
	require.NoError(t, certificate.NewVerifier(consortium.Manifest).VerifyEvidence(output.Evidence[0]))
}

func TestPeerIsIgnoredAfterAnInvalidSignature(t *testing.T) {
	entry := buildChain(1)[0]
	collector := newSigningCollector(6)
	collector.Add(0, copyUnsigned(entry))
	invalid := newSignatureMessage(0, entry.Checkpoint)
	invalid.Signed[0].Signatures[0].Signature[0] ^= 1
	collector.Receive(0, 0, invalid)

	quorum := &Message{Signed: []record.SignedCheckpoint{entry.SignedCheckpoint}}
	collector.Receive(penaltyDuration-1, 0, quorum)
	require.Empty(t, collector.TakeOutput().Final)
	collector.Receive(penaltyDuration, 0, quorum)
	require.Len(t, collector.TakeOutput().Final, 1)
}

func TestFinalHeightsAreReadFromTheLedger(t *testing.T) {
	collector := NewCollector(consortium.Manifest, 0, consortium.SigningKeys[0], 9)
	collector.Receive(0, 3, &Message{RequestHeight: 4})
	collector.Receive(1, 3, &Message{RequestHeight: 5})
	require.Equal(t, []LedgerRead{{Peer: 3, Height: 4}}, collector.TakeOutput().LedgerReads)
}

// Seats 0 to 2 computed every height. Two liars signed only the last, and showed that to seats 3 and
// 4, which skipped to it. The liars are silent now.
func TestSeatsThatSkippedHeightsSignTheirAncestors(t *testing.T) {
	chain := buildChain(3 * maxAncestors)
	collectors := make([]*Collector, record.Quorum)
	for seat := range collectors {
		collectors[seat] = newSigningCollector(record.Owner(seat))
		if seat >= 3 {
			collectors[seat].SkipTo(chain[len(chain)-1].SignedCheckpoint)
			continue
		}
		for _, entry := range chain {
			collectors[seat].Add(0, copyUnsigned(entry))
		}
	}
	for now := time.Duration(0); now < time.Second; now += requestInterval / 2 {
		for sender, collector := range collectors {
			collector.Tick(now)
			output := collector.TakeOutput()
			for _, message := range output.Broadcasts {
				for peer := range record.Owner(len(collectors)) {
					output.Sends = append(output.Sends, Send{peer, message})
				}
			}
			for _, send := range output.Sends {
				if int(send.Peer) != sender {
					collectors[send.Peer].Receive(now, record.Owner(sender), send.Message)
				}
			}
		}
	}
	for _, collector := range collectors {
		require.Equal(t, uint64(len(chain)), collector.GetFinalHeight())
	}
}

func TestAncestorOutsideTheChainIsNotSigned(t *testing.T) {
	chain := buildChain(2)
	collector := newSigningCollector(6)
	collector.SkipTo(chain[1].SignedCheckpoint)
	forged := chain[0].Checkpoint
	forged.RecordCount++
	collector.Receive(0, 0, &Message{RequestHeight: 1, Anchor: &chain[1].SignedCheckpoint, Ancestors: []record.Checkpoint{forged}})
	require.Equal(t, []Send{{0, &Message{Signed: []record.SignedCheckpoint{chain[1].SignedCheckpoint}}}}, collector.TakeOutput().Sends)
}

// Five leaked keys of epoch 0 sign an anchor whose previous digest is that of a forged checkpoint of epoch 1.
func TestAncestorOfAnAnchorWithRetiredKeysIsNotSigned(t *testing.T) {
	retired := testconsortium.New()
	var rotations []func(*manifest.Definition)
	for seat := range record.Owner(record.OwnerCount) {
		rotations = append(rotations, testconsortium.RotateSeatKeys(seat, fmt.Sprint("rotated ", seat)))
	}
	first := retired.NewEntry(nil)
	current, last := retired.Enact(first, rotations...)
	base := current.NewEntry(last).SignedCheckpoint
	collector := NewCollector(current.Manifest, 6, current.SigningKeys[6], 0)
	collector.EnableSigning()
	collector.SkipTo(base)

	forged, anchor := base.Checkpoint, first.Checkpoint
	forged.RecordCount++
	anchor.PreviousDigest = current.Manifest.ID().Hash(&forged)
	collector.Receive(0, 0, &Message{RequestHeight: 1, Anchor: new(retired.SignCheckpoint(anchor)), Ancestors: []record.Checkpoint{forged}})
	require.Equal(t, []Send{{0, &Message{Signed: []record.SignedCheckpoint{base}}}}, collector.TakeOutput().Sends)
}

func TestHeightOfEarlierRulesIsNotSignedAgain(t *testing.T) {
	chain := buildChain(3)
	collector := newSigningCollector(6)
	collector.SetSignedHeight(1)
	collector.SkipTo(chain[2].SignedCheckpoint)
	collector.Receive(0, 0, &Message{RequestHeight: 1, Anchor: &chain[2].SignedCheckpoint, Ancestors: []record.Checkpoint{chain[1].Checkpoint, chain[0].Checkpoint}})
	require.Equal(t, []Send{{0, newSignatureMessage(6, chain[1].Checkpoint)}}, collector.TakeOutput().Sends[1:])
}

func FuzzReceive(f *testing.F) {
	chain := buildChain(3)
	f.Add(codec.Append(nil, newSignatureMessage(1, chain[2].Checkpoint)))
	f.Add(codec.Append(nil, &Message{RequestHeight: 1, Anchor: &chain[1].SignedCheckpoint, Ancestors: []record.Checkpoint{chain[0].Checkpoint}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var message Message
		if codec.Decode(data, &message) != nil {
			return
		}
		require.Equal(t, data, codec.Append(nil, &message))
		collector := newSigningCollector(6)
		collector.SkipTo(chain[1].SignedCheckpoint)
		collector.Add(0, copyUnsigned(chain[2]))
		collector.Receive(0, 1, &message)
		require.NoError(t, collector.TakeOutput().Err)
	})
}

func TestSeatSkipsOnlyHeightsThatThreePeersHavePruned(t *testing.T) {
	chain := buildChain(5)
	collector := newSigningCollector(6)
	for _, entry := range chain {
		collector.Add(0, copyUnsigned(entry))
	}
	collector.Receive(0, 3, &Message{Signed: []record.SignedCheckpoint{chain[3].SignedCheckpoint}})
	for _, liar := range []record.Owner{0, 1, 1} {
		collector.Receive(0, liar, &Message{PrunedHeight: 1000})
	}
	require.Zero(t, collector.GetFinalHeight())

	collector.Receive(0, 2, &Message{PrunedHeight: 3})
	final := collector.TakeOutput().Final
	require.Len(t, final, 1)
	require.Equal(t, chain[3].Checkpoint, final[0].Checkpoint)
	require.EqualValues(t, 4, collector.GetFinalHeight())
}

package feed

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/record"
)

func newSeedCertificates() []*record.Certificate {
	request := record.Request{JobID: record.JobID{Device: record.DeviceID{Name: "crane"}, Sequence: 1}, Kernel: "cold-chain"}
	inclusion := record.Inclusion{Checkpoint: &record.SignedCheckpoint{Checkpoint: record.Checkpoint{Height: 2}}, Index: 3}
	return []*record.Certificate{{Request: request, Outcome: record.Proven[*record.Outcome]{Record: &record.Outcome{Status: record.StatusNoAgreement}, Inclusion: inclusion}}}
}

// Consumers store cursors, so every later release must read this one.
func TestCursorFormatIsStable(t *testing.T) {
	position, err := ParseCursor(record.ConsortiumID{1}, "v1-1234-5-ec2d144c")
	require.NoError(t, err)
	require.Equal(t, Position{1234, 5}, position)
}

func FuzzCursor(f *testing.F) {
	f.Add(FormatCursor(record.ConsortiumID{}, Origin))
	f.Fuzz(func(t *testing.T, text string) {
		if position, err := ParseCursor(record.ConsortiumID{}, text); err == nil {
			require.False(t, position.IsBefore(Origin))
			require.Equal(t, text, FormatCursor(record.ConsortiumID{}, position))
		}
	})
}

func FuzzPositions(f *testing.F) {
	f.Add(EncodePositions(record.ConsortiumID{}, newSeedCertificates()))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		start, end := Position{2, 1}, Position{9, 0}
		locators, _ := decodePositions(encoded, start, end)
		for _, next := range locators {
			require.True(t, !next.IsBefore(start) && next.IsBefore(end))
			start = next.GetSuccessor()
		}
	})
}

func FuzzProofs(f *testing.F) {
	f.Add(EncodeProofs(newSeedCertificates()))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if certificates, err := DecodeProofs(record.ConsortiumID{}, encoded); err == nil {
			again, err := DecodeProofs(record.ConsortiumID{}, EncodeProofs(certificates))
			require.NoError(t, err)
			require.Equal(t, certificates, again)
		}
	})
}

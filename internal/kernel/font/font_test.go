package font

import (
	"math/bits"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGlyphsDifferInAtLeastThreeCells(t *testing.T) {
	for first := range glyphRows {
		for second := range first {
			differenceCount := 0
			for row := range Height {
				differenceCount += bits.OnesCount8(glyphRows[first][row] ^ glyphRows[second][row])
			}
			require.GreaterOrEqual(t, differenceCount, 3, "%c and %c", Alphabet[first], Alphabet[second])
		}
	}
}

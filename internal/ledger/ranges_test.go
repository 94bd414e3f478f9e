package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A subtraction that builds a new set for each removed range is quadratic, and shows in the allocations.
func TestSubtractMakesOnePass(t *testing.T) {
	const rangeCount = 20_000
	var evenHeights []Range
	for height := uint64(2); len(evenHeights) < rangeCount; height += 2 {
		evenHeights = append(evenHeights, Range{height, height})
	}
	var remaining RangeSet
	require.Less(t, testing.AllocsPerRun(1, func() { remaining = RangeSet{{1, 2 * rangeCount}}.Subtract(evenHeights...) }), float64(rangeCount/10))
	require.Len(t, remaining, rangeCount)
	require.Equal(t, RangeSet{{1, 2 * rangeCount}}, remaining.Add(evenHeights...))
}

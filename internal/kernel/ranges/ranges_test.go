package ranges_test

import (
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/kernel/ranges"
)

func TestFormatStatesAPrefixAndTheCountOfTheRest(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 2000 {
		var numbers []int
		for number := random.IntN(10_000_000) >> random.IntN(24); len(numbers) == 0 || random.IntN(30) > 0; numbers = append(numbers, number) {
			number += 1 + random.IntN(2)
		}
		maxBytes := ranges.MinFormatBytes + random.IntN(200)
		text := ranges.FromNumbers(numbers).Format(maxBytes)
		require.LessOrEqual(t, len(text), maxBytes)
		listed, remainder, _ := strings.Cut(text, "+")
		set, _ := ranges.Parse(strings.TrimSuffix(listed, ","))
		unlistedCount, _ := strconv.Atoi(remainder)
		var actual []int
		for number := numbers[0] - 1; number <= numbers[len(numbers)-1]+1; number++ {
			if set.Contains(number) {
				actual = append(actual, number)
			}
		}
		require.Equal(t, append([]int(nil), numbers[:len(numbers)-unlistedCount]...), actual, text)
	}
}

func TestMalformedRangesAreRefused(t *testing.T) {
	for _, text := range []string{"", "0", "-1", "3-2", "1-", "1,,2", "1-2-3", "x", "99999999999"} {
		_, isValid := ranges.Parse(text)
		require.False(t, isValid, text)
	}
}

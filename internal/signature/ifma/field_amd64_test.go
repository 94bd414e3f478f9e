//go:build !purego

package ifma

import (
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

const limbBound = 1<<limbBits + 1<<15

var prime = new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))

func convertToInteger(e *element, lane int) *big.Int {
	value := new(big.Int)
	for index := range slices.Backward(e[:]) {
		value.Lsh(value, limbBits).Add(value, new(big.Int).SetUint64(e[index][lane]))
	}
	return value
}

// generateElement favors limbs at the edges of the carries.
func generateElement(random *rand.Rand, bound uint64) (e element) {
	for lane := range laneCount {
		edges := []uint64{0, 1, limbMask - 19, limbMask - 18, limbMask, limbMask + 1, bound - 1}
		common := edges[random.IntN(len(edges))]
		for index := range e {
			e[index][lane] = []uint64{common, common, edges[random.IntN(len(edges))], random.Uint64N(bound)}[random.IntN(4)]
		}
	}
	return e
}

func TestFieldOperationsMatchBigIntegers(t *testing.T) {
	if !IsSupported() {
		t.Skip("the processor lacks AVX-512 IFMA")
	}
	random := rand.New(rand.NewPCG(1, 2))
	check := func(operation func(result, a, b *element), oracle func(result, a, b *big.Int) *big.Int, bound uint64) {
		a, b := generateElement(random, bound), generateElement(random, bound)
		result := a
		operation(&result, &result, &b)
		for lane := range laneCount {
			expected := oracle(new(big.Int), convertToInteger(&a, lane), convertToInteger(&b, lane))
			if reduced := broadcastLimbs(result.reduceLane(lane)); expected.Mod(expected, prime).Cmp(convertToInteger(&reduced, 0)) != 0 {
				t.Fatalf("lane %d of %x and %x gives %x, expected %x", lane, a, b, result, expected)
			}
		}
		for _, limb := range result {
			require.Less(t, slices.Max(limb[:]), uint64(limbBound))
		}
	}
	for range 5000 {
		check(multiply, (*big.Int).Mul, 1<<52)
		check(add, (*big.Int).Add, limbBound)
		check(subtract, (*big.Int).Sub, limbBound)
		check(func(result, a, b *element) { addAndSubtract(result, new(element), a, b) }, (*big.Int).Add, limbBound)
		check(func(result, a, b *element) { addAndSubtract(new(element), result, a, b) }, (*big.Int).Sub, limbBound)
	}
}

package signature

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	"github.com/stretchr/testify/require"
)

// listScalars returns random scalars, the least and the greatest, and those whose digits are at the edge of a carry in shape.
func listScalars(random *rand.ChaCha8, shape tableShape) []*scalar.Scalar {
	scalars := []*scalar.Scalar{scalar.New(), scalar.One(), scalar.New().Neg(scalar.One())}
	for _, digit := range []int{shape.getRowLength() - 1, shape.getRowLength(), shape.getRowLength() + 1, 2*shape.getRowLength() - 1} {
		var encoded [32]byte
		for bit := range 252 {
			encoded[bit/8] |= byte(digit>>(bit%shape.digitBits)&1) << (bit % 8)
		}
		value, _ := scalar.NewFromCanonicalBytes(encoded[:])
		scalars = append(scalars, value)
	}
	for range 100 {
		value, _ := scalar.New().SetRandom(random)
		scalars = append(scalars, value)
	}
	return scalars
}

func TestEachShapeMultipliesAsTheLibraryDoes(t *testing.T) {
	random := rand.NewChaCha8([32]byte{1})
	mixed := curve.NewEdwardsPoint().Add(curve.ED25519_BASEPOINT_POINT, curve.EIGHT_TORSION[3])
	for _, shape := range []tableShape{smallShape, largeShape, smallBaseShape, largeBaseShape} {
		for _, base := range []*curve.EdwardsPoint{curve.ED25519_BASEPOINT_POINT, mixed, curve.EIGHT_TORSION[0], curve.EIGHT_TORSION[1]} {
			decoded, isValid := decodePoint(encodePoint(base))
			require.True(t, isValid)
			multiples := newTable(decoded, shape)
			for _, factor := range listScalars(random, shape) {
				encoded, _ := factor.MarshalBinary()
				products := []point{identity, identity}
				multiples.addMultiple(&products[0], (*[32]byte)(encoded), 0)
				multiples.addMultiple(&products[1], (*[32]byte)(encoded), 1)
				normalizePoints(products)
				expected := curve.NewEdwardsPoint().Mul(base, factor)
				require.Equal(t, encodePoint(expected), products[0].encode())
				require.Equal(t, encodePoint(expected.Neg(expected)), products[1].encode())
			}
		}
	}
}

func TestOnlyCanonicalPointsDecode(t *testing.T) {
	random := rand.NewChaCha8([32]byte{2})
	encodings := make([][32]byte, 200)
	for index := range encodings {
		_, _ = random.Read(encodings[index][:])
	}
	for _, c := range listCraftedCases(random) {
		encodings = append(encodings, c.key)
	}
	for _, encoded := range slices.Compact(encodings) {
		expected, err := curve.NewEdwardsPoint().SetCompressedY((*curve.CompressedEdwardsY)(&encoded))
		_, isValid := decodePoint(encoded)
		require.Equal(t, err == nil && encodePoint(expected) == encoded, isValid, "%x", encoded)
	}
}

func newTestCache() *keyCache {
	return &keyCache{generationSize: 8, maxLargeTableCount: 2, minUseCount: 2, smallShape: smallShape, largeShape: largeShape}
}

// useKey returns the key's table after useCount further uses.
func useKey(cache *keyCache, key [32]byte, useCount int) (found *table) {
	for range useCount {
		found = cache.findTable(key)
	}
	return found
}

func TestTableGrowsOnlyWithFrequentUse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache, key := newTestCache(), generateValidCase(rand.NewChaCha8([32]byte{3})).key
		require.Nil(t, cache.findTable(key))
		for range 4 {
			require.Equal(t, smallShape, useKey(cache, key, hotUseCount/2).shape)
			time.Sleep(hotPeriod)
		}
		require.Equal(t, largeShape, useKey(cache, key, 2*hotUseCount).shape)
	})
}

func TestKeyCacheIsBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache, random := newTestCache(), rand.NewChaCha8([32]byte{4})
		frequent := generateValidCase(random).key
		frequentTable, largeCount := useKey(cache, frequent, hotUseCount+1), 0
		for range 10 * cache.generationSize {
			if useKey(cache, generateValidCase(random).key, hotUseCount+1).shape == largeShape {
				largeCount++
			}
			require.Same(t, frequentTable, cache.findTable(frequent))
			require.LessOrEqual(t, len(cache.current)+len(cache.previous), 2*cache.generationSize)
		}
		// The second large table passes to another key only when its key is evicted.
		require.GreaterOrEqual(t, largeCount, 4)
		require.LessOrEqual(t, largeCount, 10)
	})
}

func TestSignaturesVerifyWhileTheirTableIsReplaced(t *testing.T) {
	c := generateValidCase(rand.NewChaCha8([32]byte{5}))
	var group sync.WaitGroup
	for range 4 {
		group.Go(func() {
			for range hotUseCount {
				if !VerifyStrict(c.key, c.message, c.signature) || !VerifyDevice(c.key, c.message, c.signature) {
					t.Error("a valid signature was rejected")
				}
			}
		})
	}
	group.Wait()
}

package signature

import (
	standard "crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/stretchr/testify/require"
)

// requireStrictAgreement compares with the library's strict check, and with the standard library, which accepts more.
func requireStrictAgreement(t *testing.T, c deviceCase) (isValid bool) {
	options := &ed25519.Options{Verify: &ed25519.VerifyOptions{CofactorlessVerify: true}}
	isValid = VerifyStrict(c.key, c.message, c.signature)
	require.Equal(t, ValidateKey(c.key) == nil && ed25519.VerifyWithOptions(c.key[:], c.message, c.signature[:], options), isValid, "%x", c)
	require.True(t, !isValid || standard.Verify(c.key[:], c.message, c.signature[:]), "%x", c)
	return isValid
}

func TestStrictRuleAgreesWithTheLibrary(t *testing.T) {
	random := rand.NewChaCha8([32]byte{1})
	validCount := 0
	for _, c := range listCraftedCases(random) {
		if requireStrictAgreement(t, c) {
			validCount++
		}
	}
	require.Equal(t, 1, validCount, "only the case without any torsion is valid")
	require.True(t, requireStrictAgreement(t, signWithTorsion(random, curve.EIGHT_TORSION[0], curve.EIGHT_TORSION[0])))
	for bit := range 512 {
		c := generateValidCase(random)
		require.True(t, requireStrictAgreement(t, c))
		require.False(t, requireStrictAgreement(t, addGroupOrder(c)))
		c.signature[bit/8] ^= 1 << (bit % 8)
		require.False(t, requireStrictAgreement(t, c))
	}
}

func TestStrictBatchFailsForAnyAlteredSignature(t *testing.T) {
	random, cases := rand.NewChaCha8([32]byte{2}), make([]deviceCase, 9)
	for index := range cases {
		cases[index] = generateValidCase(random)
	}
	for alteredIndex := range len(cases) + 1 {
		batch := NewStrictBatch(len(cases))
		for index, c := range cases {
			if index == alteredIndex {
				c.signature[7*index] ^= 1
			}
			batch.Add(c.key, c.message, c.signature)
		}
		require.Equal(t, alteredIndex == len(cases), batch.VerifyAll())
	}
}

func FuzzStrictVerification(f *testing.F) {
	c := generateValidCase(rand.NewChaCha8([32]byte{}))
	f.Add(c.key[:], c.message, c.signature[:])
	f.Fuzz(func(t *testing.T, key, message, signature []byte) {
		if len(key) == 32 && len(signature) == 64 {
			requireStrictAgreement(t, deviceCase{[32]byte(key), message, [64]byte(signature)})
		}
	})
}

// BenchmarkStrictVerification takes turns among as many keys as the port has workers, with enough signatures to reach
// all of their tables.
func BenchmarkStrictVerification(b *testing.B) {
	for _, keyCount := range []int{238, 1000} {
		b.Run(fmt.Sprint("keys=", keyCount), func(b *testing.B) { benchmarkStrictVerification(b, keyCount) })
	}
}

func benchmarkStrictVerification(b *testing.B, keyCount int) {
	cases := make([]deviceCase, keyCount*(2*hotUseCount+1))
	for index := range cases {
		key, message := standard.NewKeyFromSeed(fmt.Appendf(nil, "%32d", index%keyCount)), fmt.Appendf(nil, "%140d", index)
		cases[index] = deviceCase{[32]byte(key[32:]), message, Sign(key, message)}
		VerifyStrict(cases[index].key, message, cases[index].signature)
	}
	for _, batchSize := range []int{1, 3, 32} {
		b.Run(fmt.Sprint("batch=", batchSize), func(b *testing.B) {
			for index := 0; b.Loop(); {
				batch := NewStrictBatch(batchSize)
				for range batchSize {
					c := &cases[index%len(cases)]
					batch.Add(c.key, c.message, c.signature)
					index++
				}
				batch.VerifyAll()
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*batchSize), "µs/signature")
		})
	}
}

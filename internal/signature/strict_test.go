package signature

import (
	standard "crypto/ed25519"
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

func TestKeyCacheIsBounded(t *testing.T) {
	random := rand.NewChaCha8([32]byte{2})
	frequent := generateValidCase(random)
	for range 2*keyGenerationSize + 1 {
		c := generateValidCase(random)
		require.True(t, VerifyStrict(c.key, c.message, c.signature) && VerifyStrict(frequent.key, frequent.message, frequent.signature))
	}
	cachedKeys.Lock()
	defer cachedKeys.Unlock()
	require.LessOrEqual(t, len(cachedKeys.current)+len(cachedKeys.previous), 2*keyGenerationSize)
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

// BenchmarkStrictVerification takes turns among as many keys as the port has workers.
func BenchmarkStrictVerification(b *testing.B) {
	random, cases := rand.NewChaCha8([32]byte{}), make([]deviceCase, 238)
	for index := range cases {
		cases[index] = generateValidCase(random)
	}
	for index := 0; b.Loop(); index++ {
		c := &cases[index%len(cases)]
		VerifyStrict(c.key, c.message, c.signature)
	}
}

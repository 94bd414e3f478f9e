package signature

import (
	standard "crypto/ed25519"
	"crypto/sha512"
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/stretchr/testify/require"
)

// deviceCase is a signature on which a batch must agree with the library's single check.
type deviceCase struct {
	key       [32]byte
	message   []byte
	signature [64]byte
}

func (c deviceCase) isValid() bool {
	return ed25519.VerifyWithOptions(c.key[:], c.message, c.signature[:], zip215Options)
}

func generateValidCase(random *rand.ChaCha8) deviceCase {
	seed, message := make([]byte, standard.SeedSize), make([]byte, 67)
	_, _ = random.Read(seed)
	_, _ = random.Read(message)
	key := standard.NewKeyFromSeed(seed)
	return deviceCase{[32]byte(key[32:]), message, Sign(key, message)}
}

func encodePoint(point *curve.EdwardsPoint) [32]byte {
	return *curve.NewCompressedEdwardsY().SetEdwardsPoint(point)
}

// listCraftedCases pairs small-order points in every encoding, unreduced values of y on and off the
// curve, and points of mixed order, and adds signatures whose s is not reduced.
func listCraftedCases(random *rand.ChaCha8) (cases []deviceCase) {
	var points [][32]byte
	for _, torsion := range curve.EIGHT_TORSION {
		points = append(points, encodePoint(torsion))
	}
	for low := range 20 {
		unreduced := [32]byte(slices.Repeat([]byte{0xff}, 32))
		unreduced[0], unreduced[31] = byte(0xec+low), 0x7f
		points = append(points, unreduced)
	}
	for _, point := range slices.Clone(points) {
		point[31] ^= 0x80
		points = append(points, point)
	}
	for _, key := range points {
		for _, commitment := range points {
			cases = append(cases, deviceCase{key, []byte("Zcash"), [64]byte(append(commitment[:], make([]byte, 32)...))})
		}
	}
	for _, keyTorsion := range curve.EIGHT_TORSION {
		for _, commitmentTorsion := range curve.EIGHT_TORSION {
			mixed := signWithTorsion(random, keyTorsion, commitmentTorsion)
			cases = append(cases, mixed, addGroupOrder(mixed))
		}
	}
	return cases
}

func signWithTorsion(random *rand.ChaCha8, keyTorsion, commitmentTorsion *curve.EdwardsPoint) deviceCase {
	generatePoint := func(torsion *curve.EdwardsPoint) (*scalar.Scalar, [32]byte) {
		secret, _ := scalar.New().SetRandom(random)
		point := curve.NewEdwardsPoint().MulBasepoint(curve.ED25519_BASEPOINT_TABLE, secret)
		return secret, encodePoint(point.Add(point, torsion))
	}
	secret, key := generatePoint(keyTorsion)
	nonce, commitment := generatePoint(commitmentTorsion)
	digest := sha512.Sum512(slices.Concat(commitment[:], key[:]))
	challenge, _ := scalar.NewFromBytesModOrderWide(digest[:])
	response, _ := challenge.Add(challenge.Mul(challenge, secret), nonce).MarshalBinary()
	return deviceCase{key, nil, [64]byte(append(commitment[:], response...))}
}

func addGroupOrder(c deviceCase) deviceCase {
	order, _ := new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
	response := c.signature[32:]
	slices.Reverse(response)
	order.Add(order, new(big.Int).SetBytes(response)).FillBytes(response)
	slices.Reverse(response)
	return c
}

func requireAgreement(t *testing.T, cases []deviceCase) {
	expected := make([]bool, len(cases))
	batch := NewDeviceBatch(len(cases))
	for index, c := range cases {
		expected[index] = c.isValid()
		batch.Add(c.key, c.message, c.signature)
	}
	// The keys have tables in the last round, and none in the first.
	for range deviceKeys.minUseCount {
		require.Equal(t, !slices.Contains(expected, false), batch.VerifyAll())
		require.Equal(t, expected, batch.VerifyEach())
	}
}

func TestCraftedSignaturesGetOneVerdict(t *testing.T) {
	cases := listCraftedCases(rand.NewChaCha8([32]byte{1}))
	for index := range cases {
		requireAgreement(t, cases[index:index+1])
	}
	valid := slices.DeleteFunc(cases, func(c deviceCase) bool { return !c.isValid() })
	require.GreaterOrEqual(t, len(valid), 14*14+64)
	requireAgreement(t, valid)
}

func TestOneAlteredBitFailsAtAnyPosition(t *testing.T) {
	source := rand.NewChaCha8([32]byte{2})
	random := rand.New(source)
	for _, count := range []int{1, 2, 17, 128} {
		cases := make([]deviceCase, count)
		for index := range cases {
			cases[index] = generateValidCase(source)
		}
		requireAgreement(t, cases)
		for index := count - 1; index >= 0; index -= 1 + count/10 {
			original := cases[index]
			field := [][]byte{cases[index].key[:], cases[index].signature[:]}[random.IntN(2)]
			field[random.IntN(len(field))] ^= 1 << random.IntN(8)
			require.False(t, cases[index].isValid())
			requireAgreement(t, cases)
			cases[index] = original
		}
	}
}

func TestErrorsInTwoSignaturesDoNotCancel(t *testing.T) {
	source := rand.NewChaCha8([32]byte{3})
	cases := []deviceCase{generateValidCase(source), generateValidCase(source)}
	for offset := 32; offset < 64; offset++ {
		cases[0].signature[offset], cases[1].signature[offset] = cases[1].signature[offset], cases[0].signature[offset]
	}
	requireAgreement(t, cases)
}

func FuzzDeviceVerification(f *testing.F) {
	source := rand.NewChaCha8([32]byte{4})
	valid := generateValidCase(source)
	for _, seed := range append(listCraftedCases(source)[:8], valid) {
		f.Add(slices.Concat(seed.key[:], seed.signature[:], seed.message))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		if len(input) >= 96 {
			requireAgreement(t, []deviceCase{{[32]byte(input), input[96:], [64]byte(input[32:])}, valid})
		}
	})
}

func TestNegatedCommitmentFailsBothRules(t *testing.T) {
	random := rand.NewChaCha8([32]byte{5})
	secret, _ := scalar.New().SetRandom(random)
	nonce, _ := scalar.New().SetRandom(random)
	key := encodePoint(curve.NewEdwardsPoint().MulBasepoint(curve.ED25519_BASEPOINT_TABLE, secret))
	commitment := encodePoint(curve.NewEdwardsPoint().MulBasepoint(curve.ED25519_BASEPOINT_TABLE, nonce))
	commitment[31] ^= 0x80
	digest := sha512.Sum512(slices.Concat(commitment[:], key[:]))
	challenge, _ := scalar.NewFromBytesModOrderWide(digest[:])
	response, _ := challenge.Add(challenge.Mul(challenge, secret), nonce).MarshalBinary()
	negated := deviceCase{key, nil, [64]byte(append(commitment[:], response...))}
	_, hasEqualY := computeCommitment(strictKeys.findTable(key), &key, nil, &negated.signature)
	require.True(t, hasEqualY)
	require.False(t, requireStrictAgreement(t, negated) || negated.isValid())
	requireAgreement(t, []deviceCase{generateValidCase(random), negated})
}

// BenchmarkDeviceVerification draws each signer by Zipf's law, as the lab does.
func BenchmarkDeviceVerification(b *testing.B) {
	source, cases := rand.NewChaCha8([32]byte{}), make([]deviceCase, 30_000)
	for index := range cases {
		cases[index] = generateValidCase(source)
	}
	for _, deviceCount := range []int{1000, len(cases)} {
		for _, batchSize := range []int{1, 16} {
			b.Run(fmt.Sprintf("devices=%d/batch=%d", deviceCount, batchSize), func(b *testing.B) {
				random := rand.New(source)
				for b.Loop() {
					batch := NewDeviceBatch(batchSize)
					for range batchSize {
						c := &cases[int(math.Pow(float64(deviceCount/4), random.Float64()))*4-1-random.IntN(4)]
						batch.Add(c.key, c.message, c.signature)
					}
					batch.VerifyAll()
				}
				b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*batchSize), "µs/signature")
			})
		}
	}
}

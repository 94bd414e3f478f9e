package signature_test

import (
	"crypto/ed25519"
	"fmt"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/signature"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/record"
)

var (
	privateKey = testconsortium.DeriveKey("signature test")
	publicKey  = record.GetPublicKey(privateKey)
	message    = []byte("message")
)

func TestSignAgreesWithTheStandardLibrary(t *testing.T) {
	require.Equal(t, [64]byte(ed25519.Sign(privateKey, message)), signature.Sign(privateKey, message))
}

func TestCraftedSignaturesPassOnlyTheDeviceRule(t *testing.T) {
	require.True(t, signature.VerifyStrict(publicKey, message, signature.Sign(privateKey, message)))
	for _, crafted := range []record.Signature{testconsortium.SignWithTorsion(privateKey, message), testconsortium.SignWithIdentity(privateKey, message)} {
		require.False(t, signature.VerifyStrict(publicKey, message, crafted))
		require.True(t, signature.VerifyDevice(publicKey, message, crafted))
		batch := signature.NewDeviceBatch(2)
		batch.Add(publicKey, message, crafted)
		batch.Add(publicKey, message, signature.Sign(privateKey, message))
		require.True(t, batch.VerifyAll())
	}
}

func TestBatchFindsTheInvalidSignature(t *testing.T) {
	for _, count := range []int{1, 2, 70} {
		batch, expected := signature.NewDeviceBatch(count), make([]bool, count)
		for index := range count {
			key := testconsortium.DeriveKey(fmt.Sprint(index))
			signed := signature.Sign(key, message)
			if expected[index] = index != count/2; !expected[index] {
				signed[40] ^= 1
			}
			batch.Add(record.GetPublicKey(key), message, signed)
		}
		require.False(t, batch.VerifyAll())
		require.Equal(t, expected, batch.VerifyEach())
	}
}

func TestKeyMustHavePrimeOrder(t *testing.T) {
	mixed := curve.NewEdwardsPoint().Add(curve.ED25519_BASEPOINT_POINT, curve.EIGHT_TORSION[1])
	for _, point := range append(curve.EIGHT_TORSION[:], mixed) {
		require.Error(t, signature.ValidateKey(*curve.NewCompressedEdwardsY().SetEdwardsPoint(point)))
	}
	require.Error(t, signature.ValidateKey([32]byte{2}), "y = 2 is not on the curve")
}

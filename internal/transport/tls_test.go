package transport

import (
	"crypto/x509"
	"testing"

	"github.com/stretchr/testify/require"
)

// The JDK rejects a certificate without an issuer before it calls the client's trust manager.
func TestCertificateHasAnIssuer(t *testing.T) {
	parsed, err := x509.ParseCertificate(wrapKey(serverKey).Certificate[0])
	require.NoError(t, err)
	require.NotEmpty(t, parsed.Issuer.Names)
}

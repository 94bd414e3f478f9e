package transport

import (
	"crypto/tls"
	"crypto/x509"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/knownbug"
)

// The JDK rejects a certificate without an issuer before it calls the client's trust manager.
func TestCertificateHasAnIssuer(t *testing.T) {
	parsed, err := x509.ParseCertificate(wrapKey(serverKey).Certificate[0])
	require.NoError(t, err)
	require.NotEmpty(t, parsed.Issuer.Names)
}

func TestServerHasACertificateForAClientWithoutEd25519(t *testing.T) {
	hello := &tls.ClientHelloInfo{
		SupportedVersions: []uint16{tls.VersionTLS13},
		SignatureSchemes:  []tls.SignatureScheme{tls.ECDSAWithP256AndSHA256, tls.ECDSAWithP384AndSHA384, tls.PSSWithSHA256, tls.PSSWithSHA384, tls.PSSWithSHA512},
	}
	checkCertificates := func() (err error) {
		for _, certificate := range NewServer(serverKey).config.Certificates {
			if err = hello.SupportsCertificate(&certificate); err == nil {
				break
			}
		}
		return err
	}
	knownbug.ExpectFailure(t, "N49-7", checkCertificates())
	hello.SignatureSchemes = append(hello.SignatureSchemes, tls.Ed25519)
	require.NoError(t, checkCertificates())
}

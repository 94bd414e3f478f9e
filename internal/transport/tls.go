package transport

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"math/big"
	"sync"
	"time"

	"github.com/kaldmark-port/tallyport/record"
)

// ErrWrongKey reports a server that does not hold the pinned key.
var ErrWrongKey = errors.New("server's TLS key is not the pinned key")

// NewClientTLSConfig returns a configuration that accepts only the server that holds peerKey. With a
// nil ownKey the client is anonymous. It also suits http.Transport.TLSClientConfig.
func NewClientTLSConfig(ownKey ed25519.PrivateKey, peerKey record.PublicKey) *tls.Config {
	config := newTLSConfig(ownKey)
	config.InsecureSkipVerify = true // VerifyConnection replaces the chain, name and expiry checks.
	config.VerifyConnection = func(state tls.ConnectionState) error { return CheckPeerKey(&state, peerKey) }
	return config
}

// CheckPeerKey returns ErrWrongKey unless the other side of a handshake presented expected.
func CheckPeerKey(state *tls.ConnectionState, expected record.PublicKey) error {
	if key, _ := GetPeerKey(state); key != expected || key == (record.PublicKey{}) {
		return fmt.Errorf("%w: got %s, expected %s", ErrWrongKey, key, expected)
	}
	return nil
}

// GetPeerKey returns the Ed25519 key that the other side of a handshake presented, if any.
func GetPeerKey(state *tls.ConnectionState) (record.PublicKey, bool) {
	if state != nil && len(state.PeerCertificates) > 0 {
		if key, ok := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey); ok {
			return record.PublicKey(key), true
		}
	}
	return record.PublicKey{}, false
}

func newTLSConfig(ownKey ed25519.PrivateKey) *tls.Config {
	config := &tls.Config{
		MinVersion:             tls.VersionTLS13,
		SessionTicketsDisabled: true,
		// Otherwise a new connection's first 128 KiB take one system call per 1 to 16 KiB.
		DynamicRecordSizingDisabled: true,
	}
	if ownKey != nil {
		config.Certificates = []tls.Certificate{wrapKey(ownKey)}
	}
	return config
}

// certificates holds the result of wrapKey by public key. A server has one key, and dials thousands of times.
var certificates sync.Map

// wrapKey returns the self-signed X.509 container that TLS needs around a key.
func wrapKey(key ed25519.PrivateKey) tls.Certificate {
	if cached, found := certificates.Load(record.GetPublicKey(key)); found {
		return cached.(tls.Certificate)
	}
	template := &x509.Certificate{
		SerialNumber: big.NewInt(1),
		Subject:      pkix.Name{CommonName: "tallyport"}, // It is also the issuer, which RFC 5280 requires.
		NotBefore:    time.Unix(0, 0),
		NotAfter:     time.Date(9999, time.December, 31, 23, 59, 59, 0, time.UTC), // RFC 5280: no expiry.
	}
	encoded, err := x509.CreateCertificate(nil, template, template, key.Public(), key)
	if err != nil {
		panic(fmt.Sprintf("transport: self-signing the TLS key: %v", err))
	}
	wrapped := tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: key}
	certificates.Store(record.GetPublicKey(key), wrapped)
	return wrapped
}

package gateway

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"os"
	"sync"
	"time"

	"github.com/kaldmark-port/tallyport/internal/config"
)

// selfSignedYears is the validity of the certificate of CreateTLSFiles. Devices trust that certificate itself, so each would need a renewal.
const selfSignedYears = 20

// CreateTLSFiles writes a key and a self-signed certificate for hosts, which are names or IP addresses. The key is on
// the curve P-256, which mbedTLS, Java and browsers all support.
func CreateTLSFiles(certificatePath, keyPath string, hosts []string) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: hosts[0], Organization: []string{"Tallyport gateway"}},
		// A device without a battery starts its clock in 1970.
		NotBefore: time.Unix(0, 0), NotAfter: time.Now().AddDate(selfSignedYears, 0, 0),
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}, BasicConstraintsValid: true,
	}
	for _, host := range hosts {
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		}
		template.DNSNames = append(template.DNSNames, host) // mbedTLS before 3.5 compares an IP address only with these.
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return err
	}
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	return errors.Join(config.ReplaceFile(keyPath, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}), 0o600),
		config.ReplaceFile(certificatePath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), 0o644))
}

// newTLSConfig serves the configured certificate, and a renewed one without a restart.
func (g *gateway) newTLSConfig() (*tls.Config, error) {
	var (
		mutex     sync.Mutex
		current   *tls.Certificate
		loadedPEM []byte
		checkedAt time.Time
	)
	loadFiles := func() error {
		checkedAt = time.Now()
		certificatePEM, err := os.ReadFile(g.config.HTTP.CertificateFile)
		if err != nil || current != nil && bytes.Equal(certificatePEM, loadedPEM) {
			return err
		}
		loaded, err := tls.LoadX509KeyPair(g.config.HTTP.CertificateFile, g.config.HTTP.KeyFile)
		if err != nil {
			return fmt.Errorf("%s with %s: %w", g.config.HTTP.CertificateFile, g.config.HTTP.KeyFile, err)
		}
		current, loadedPEM = &loaded, certificatePEM
		return nil
	}
	return &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		mutex.Lock()
		defer mutex.Unlock()
		if time.Since(checkedAt) >= fileCheckInterval {
			if err := loadFiles(); err != nil {
				g.logger.Warn("still serving the previous TLS certificate", "error", err)
			}
		}
		return current, nil
	}}, loadFiles()
}

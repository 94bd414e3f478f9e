package config

import (
	"cmp"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/url"
	"strings"
	"time"
)

const (
	defaultSettleTime   = 2 * time.Second
	defaultMQTTClientID = "tallyport-gateway"
	defaultTopicPrefix  = "tallyport"
)

var defaultBrokerPorts = map[string]string{"mqtt": "1883", "mqtts": "8883"}

// GatewayHTTP is the [http] table. Without a ListenAddress, the gateway serves no HTTP.
type GatewayHTTP struct {
	ListenAddress   string `toml:"listen_address,omitempty"`
	CertificateFile string `toml:"certificate_file,omitempty"`
	KeyFile         string `toml:"key_file,omitempty"`
	// Plaintext serves HTTP without TLS, for a gateway behind a proxy.
	Plaintext bool `toml:"plaintext,omitempty"`
}

func (h *GatewayHTTP) load(d *document) {
	if *h == (GatewayHTTP{}) {
		return
	}
	if d.requireKey("http.listen_address", h.ListenAddress) {
		d.checkKey("http.listen_address", ValidateAddress(h.ListenAddress))
	}
	if !h.Plaintext {
		d.requireKey("http.certificate_file", h.CertificateFile)
		d.requireKey("http.key_file", h.KeyFile)
		h.CertificateFile, h.KeyFile = d.resolvePath(h.CertificateFile), d.resolvePath(h.KeyFile)
	} else if h.CertificateFile != "" || h.KeyFile != "" {
		d.checkKey("http.plaintext", errors.New("true excludes certificate_file and key_file"))
	}
}

// GatewayDirectory is the [directory] table. Without a Path, the gateway watches none.
type GatewayDirectory struct {
	Path string `toml:"path,omitempty"`
	// SettleTime is how long a file must stay unchanged.
	SettleTime Duration `toml:"settle_time,omitzero"`
}

func (w *GatewayDirectory) load(d *document) {
	if d.lines["directory"] > 0 || *w != (GatewayDirectory{}) {
		d.requireKey("directory.path", w.Path)
		w.Path, w.SettleTime.Duration = d.resolvePath(w.Path), cmp.Or(w.SettleTime.Duration, defaultSettleTime)
	}
}

// GatewayMQTT is the [mqtt] table.
type GatewayMQTT struct {
	BrokerURL    string `toml:"broker_url,omitempty"`
	Username     string `toml:"username,omitempty"`
	PasswordFile string `toml:"password_file,omitempty"`
	CAFile       string `toml:"ca_file,omitempty"`
	ClientID     string `toml:"client_id,omitempty"`
	TopicPrefix  string `toml:"topic_prefix,omitempty"`
}

// Broker is what a GatewayMQTT refers to.
type Broker struct {
	// URL has a port.
	URL      *url.URL
	Password []byte
	// RootCAs is nil for those of the system.
	RootCAs *x509.CertPool
}

// ParseBrokerURL accepts mqtt://HOST[:PORT] and mqtts://HOST[:PORT], and adds the default port.
func ParseBrokerURL(text string) (*url.URL, error) {
	parsed, err := url.Parse(strings.TrimSuffix(text, "/"))
	if err != nil || defaultBrokerPorts[parsed.Scheme] == "" || parsed.Hostname() == "" || *parsed != (url.URL{Scheme: parsed.Scheme, Host: parsed.Host}) {
		return nil, errors.New("expected mqtt://HOST:PORT or mqtts://HOST:PORT, without a user or a path") // text may hold a password.
	}
	parsed.Host = net.JoinHostPort(parsed.Hostname(), cmp.Or(parsed.Port(), defaultBrokerPorts[parsed.Scheme]))
	return parsed, ValidateAddress(parsed.Host)
}

func (m *GatewayMQTT) load(d *document) *Broker {
	if *m == (GatewayMQTT{}) {
		return nil
	}
	m.ClientID, m.TopicPrefix = cmp.Or(m.ClientID, defaultMQTTClientID), cmp.Or(strings.TrimSuffix(m.TopicPrefix, "/"), defaultTopicPrefix)
	if strings.ContainsAny(m.TopicPrefix, "+#$\x00") {
		d.checkKey("mqtt.topic_prefix", fmt.Errorf("expected topic levels without +, # or $, got %.80q", m.TopicPrefix))
	}
	broker := new(Broker)
	var err error
	if broker.URL, err = ParseBrokerURL(m.BrokerURL); !d.checkKey("mqtt.broker_url", err) {
		return nil
	}
	// Only the broker authenticates devices, and one that admits an anonymous gateway would admit anyone.
	if d.requireKey("mqtt.username", m.Username) && d.requireKey("mqtt.password_file", m.PasswordFile) {
		content, err := readSecretFile(d.resolvePath(m.PasswordFile))
		d.checkKey("mqtt.password_file", err)
		broker.Password = []byte(strings.TrimRight(string(content), "\r\n"))
	}
	broker.RootCAs = d.loadRootCAs("mqtt.ca_file", m.CAFile, broker.URL.Scheme == "mqtts")
	return broker
}

// loadRootCAs returns the certificates at path, which is the value of key, or nil if that is empty.
func (d *document) loadRootCAs(key, path string, usesTLS bool) *x509.CertPool {
	if path == "" {
		return nil
	}
	content, err := readTextFile(d.resolvePath(path))
	pool := x509.NewCertPool()
	if err == nil && !pool.AppendCertsFromPEM(content) {
		err = fmt.Errorf("%s holds no PEM certificate", path)
	} else if !usesTLS {
		err = errors.New("the URL's scheme uses no TLS")
	}
	d.checkKey(key, err)
	return pool
}

package config

import (
	"cmp"
	"crypto/x509"
	"errors"
	"fmt"
	"net/url"

	"github.com/kaldmark-port/tallyport/record"
)

const maxWebhookBatchSize = 256

// WebhookFile is one [[webhooks]] table.
type WebhookFile struct {
	// Name identifies the stored cursor.
	Name            string `toml:"name"`
	URL             string `toml:"url"`
	ReaderDirectory string `toml:"reader_directory"`
	TokenFile       string `toml:"token_file,omitempty"`
	CAFile          string `toml:"ca_file,omitempty"`
	// FirstCursor applies until a cursor is stored.
	FirstCursor string `toml:"first_cursor,omitempty"`
	Kernel      string `toml:"kernel,omitempty"`
	DeviceName  string `toml:"device_name,omitempty"`
	Reference   string `toml:"reference,omitempty"`
	BatchSize   uint32 `toml:"batch_size,omitempty"`
}

// Webhook is a validated WebhookFile, with its defaults applied and its files loaded.
type Webhook struct {
	WebhookFile
	// Token is empty without a TokenFile, and RootCAs nil without a CAFile.
	Token   string
	RootCAs *x509.CertPool
}

func (d *document) loadWebhooks(files []WebhookFile) (webhooks []Webhook) {
	names := map[string]bool{}
	for index, file := range files {
		prefix, webhook := fmt.Sprintf("webhooks.%d.", index), Webhook{WebhookFile: file}
		if d.checkKey(prefix+"name", record.ValidateName(file.Name)) && names[file.Name] {
			d.checkKey(prefix+"name", fmt.Errorf("an earlier webhook is also named %s", file.Name))
		}
		parsed, err := url.Parse(file.URL)
		if err != nil || parsed.Scheme != "https" && parsed.Scheme != "http" || parsed.Hostname() == "" {
			d.checkKey(prefix+"url", errors.New("expected a URL that starts with https:// or http://")) // The value may hold a secret.
		} else {
			webhook.RootCAs = d.loadRootCAs(prefix+"ca_file", file.CAFile, parsed.Scheme == "https")
		}
		if file.TokenFile != "" {
			webhook.Token, err = loadToken(d.resolvePath(file.TokenFile))
			d.checkKey(prefix+"token_file", err)
		}
		d.requireKey(prefix+"reader_directory", file.ReaderDirectory)
		d.checkKey(prefix+"batch_size", requireAtMost(file.BatchSize, maxWebhookBatchSize))
		webhook.ReaderDirectory, webhook.BatchSize = d.resolvePath(file.ReaderDirectory), cmp.Or(file.BatchSize, 1)
		webhooks, names[file.Name] = append(webhooks, webhook), true
	}
	return webhooks
}

package config

import (
	"errors"
	"fmt"
	"net/url"
)

// Tracing is the [tracing] table of a seat, worker or gateway. The zero value exports nothing.
type Tracing struct {
	// Endpoint is off by default because it needs a collector. Set it to see where jobs spend their time, for well under
	// 2% of CPU time. See journal/job-tracing.md.
	Endpoint string `toml:"endpoint,omitempty"`
	// SampleRatio is nil for the default.
	SampleRatio *float64 `toml:"sample_ratio,omitempty"`
}

func (t Tracing) validate(d *document) {
	if t.Endpoint != "" {
		_, err := ParseTracingEndpoint(t.Endpoint)
		d.checkKey("tracing.endpoint", err)
	}
	if t.SampleRatio != nil && t.Endpoint == "" {
		d.checkKey("tracing.sample_ratio", errors.New("needs tracing.endpoint"))
	} else if t.SampleRatio != nil {
		d.checkKey("tracing.sample_ratio", ValidateSampleRatio(*t.SampleRatio))
	}
}

// ValidateSampleRatio requires a share of the jobs that is not empty.
func ValidateSampleRatio(ratio float64) error {
	if ratio > 0 && ratio <= 1 {
		return nil
	}
	return fmt.Errorf("expected a number above 0 and at most 1, got %v", ratio)
}

// ParseTracingEndpoint returns the URL to which spans are posted. An endpoint without a path gets that of OTLP.
func ParseTracingEndpoint(endpoint string) (string, error) {
	parsed, err := url.Parse(endpoint)
	if err != nil || parsed.Scheme != "http" && parsed.Scheme != "https" || parsed.Hostname() == "" {
		return "", fmt.Errorf("expected the URL of an OTLP/HTTP collector, such as \"http://localhost:4318\", got %.80q", endpoint)
	}
	if parsed.User != nil || parsed.RawQuery != "" {
		return "", errors.New("the URL must have no credentials and no query; set OTEL_EXPORTER_OTLP_HEADERS instead")
	}
	if parsed.Path == "" || parsed.Path == "/" {
		parsed.Path = "/v1/traces"
	}
	return parsed.String(), nil
}

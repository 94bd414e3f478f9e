package config

import (
	"net"
	"strings"

	"github.com/kaldmark-port/tallyport/record"
)

const variablePrefix = "TALLYPORT_"

// Setting is a key of a configuration file that a flag or an environment variable can override.
type Setting struct {
	Flag string
	// Usage is the flag's help text.
	Usage string
	// Validate checks the syntax of a value.
	Validate func(string) error
}

// The settings.
var (
	ListenAddress     = &Setting{"listen-address", "the `HOST:PORT` to listen on", ValidateAddress}
	OperatorAddress   = &Setting{"operator-address", "the `HOST:PORT` of the seat's operator endpoint", ValidateAddress}
	PolicyAddress     = &Setting{"policy-address", "the `HOST:PORT` of the external placement policy", ValidateAddress}
	AdvertisedAddress = &Setting{"advertised-address", "the `IP:PORT` that devices and other workers dial", ValidateAddress}
	SeatAddress       = &Setting{"seat-address", "the `HOST:PORT` of the owner's seat", ValidateAddress}
	MetricsAddress    = &Setting{"metrics-address", "the `HOST:PORT` for metrics and probes", ValidateAddress}
	WorkerName        = &Setting{"worker-name", "the `NAME` under which the worker's key is enrolled", record.ValidateName}
	BrokerURL         = &Setting{"broker-url", "the MQTT broker's `URL`", validateWith(ParseBrokerURL)}
	TracingEndpoint   = &Setting{"tracing-endpoint", "the `URL` of an OTLP/HTTP collector", validateWith(ParseTracingEndpoint)}
)

// The settings of each server.
var (
	SeatSettings    = []*Setting{ListenAddress, OperatorAddress, PolicyAddress, TracingEndpoint}
	WorkerSettings  = []*Setting{WorkerName, AdvertisedAddress, ListenAddress, SeatAddress, MetricsAddress, TracingEndpoint}
	GatewaySettings = []*Setting{ListenAddress, MetricsAddress, BrokerURL, TracingEndpoint}
)

func validateWith[T any](parse func(string) (T, error)) func(string) error {
	return func(text string) error {
		_, err := parse(text)
		return err
	}
}

// GetVariable returns the name of the setting's environment variable.
func (s *Setting) GetVariable() string {
	return variablePrefix + strings.ToUpper(strings.ReplaceAll(s.Flag, "-", "_"))
}

// Override replaces a value of the file.
type Override struct {
	Value string
	// Source is the flag or variable, which an error about Value names in place of the file.
	Source string
}

// Overrides may be nil.
type Overrides map[*Setting]Override

// applyOverride replaces value, which belongs to key, if overrides has setting.
func (d *document) applyOverride(overrides Overrides, setting *Setting, key string, value *string) {
	if override, ok := overrides[setting]; ok {
		*value, d.sources[key] = override.Value, override.Source
	}
}

// removeIPv4Brackets lets one template, such as "[$(HOST_IP)]:7100", serve both address families.
func removeIPv4Brackets(address string) string {
	if host, port, err := net.SplitHostPort(address); err == nil {
		return net.JoinHostPort(host, port)
	}
	return address
}

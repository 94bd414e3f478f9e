package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/provision"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/manifest"
)

// parseConfigFlags writes a configuration of owner2 with the further keys in text, and returns its flags.
func parseConfigFlags(t *testing.T, text string, settings []*config.Setting, arguments ...string) *configFlags {
	directory := t.TempDir()
	consortium := testconsortium.New(func(definition *manifest.Definition) {
		_, err := provision.CreateOwnerKeys(directory, &definition.Owners[2])
		require.NoError(t, err)
	})
	require.NoError(t, config.WriteManifest(filepath.Join(directory, manifestFileName), consortium.Manifest))
	path, flags, command := filepath.Join(directory, "node.toml"), new(configFlags), new(cobra.Command)
	require.NoError(t, os.WriteFile(path, []byte("manifest = 'consortium.toml'\nowner = 'owner2'\n"+text), 0o644))
	flags.registerFlags(command, "server", settings...)
	require.NoError(t, command.ParseFlags(append(arguments, "--config", path)))
	return flags
}

func TestFlagOverridesVariableWhichOverridesFile(t *testing.T) {
	const text = "name = 'rack-1'\nkey_file = 'seat-tls.key'\nadvertised_address = '127.0.0.1:1'\nseat_address = 'seat:1'\nmetrics_address = ':1'\n"
	t.Setenv("TALLYPORT_ADVERTISED_ADDRESS", "[127.0.0.2]:2")
	t.Setenv("TALLYPORT_SEAT_ADDRESS", "seat:2")
	t.Setenv("TALLYPORT_METRICS_ADDRESS", "")
	t.Setenv("TALLYPORT_WORKER_NAME", "rack-2")
	t.Setenv("TALLYPORT_TRACING_ENDPOINT", "http://collector:2")
	worker, err := loadConfig(t.Context(), parseConfigFlags(t, text, config.WorkerSettings, "--seat-address", "seat:3"), config.Loader.LoadWorker)
	require.NoError(t, err)
	require.Equal(t, []string{"127.0.0.2:2", "127.0.0.2:2", "seat:3", ":1", "rack-2", "http://collector:2"},
		[]string{worker.AdvertisedAddress, worker.ListenAddress, worker.GetSeatAddress(), worker.MetricsAddress, worker.Name, worker.Tracing.Endpoint})
}

func TestSeatAndGatewayTakeEachOfTheirFlags(t *testing.T) {
	const text = "signing_key_file = 'seat-signing.key'\ntls_key_file = 'seat-tls.key'\ndata_directory = 'data'\noperator_token_file = 'operator.token'\nplacement.policy = 'external'\n"
	seat, err := parseConfigFlags(t, text, config.SeatSettings,
		"--listen-address=:1", "--operator-address=:2", "--policy-address=policy:3", "--tracing-endpoint=http://collector:4").loadSeat(t.Context())
	require.NoError(t, err)
	seat, err = seat.SelectEpoch(seat.Manifest)
	require.NoError(t, err)
	require.Equal(t, []string{":1", ":2", "policy:3", "http://collector:4"}, []string{seat.ListenAddress, seat.OperatorAddress, seat.Placement.ExternalAddress, seat.Tracing.Endpoint})

	gateway, err := parseConfigFlags(t, "http.plaintext = true\nmqtt = {username = 'a', password_file = 'operator.token'}\n", config.GatewaySettings,
		"--listen-address=:1", "--metrics-address=:2", "--broker-url=mqtt://broker:3", "--tracing-endpoint=http://collector:4").loadGateway(t.Context())
	require.NoError(t, err)
	require.Equal(t, []string{":1", ":2", "broker:3", "http://collector:4"}, []string{gateway.HTTP.ListenAddress, gateway.MetricsAddress, gateway.Broker.URL.Host, gateway.Tracing.Endpoint})
}

func TestInvalidOverrideNamesItsSource(t *testing.T) {
	flags := parseConfigFlags(t, "name = 'rack-1'\nkey_file = 'seat-tls.key'\n", config.WorkerSettings)
	for value, expected := range map[string]string{
		"":               "node.toml: advertised_address: set this key, --advertised-address or TALLYPORT_ADVERTISED_ADDRESS",
		"$(HOST_IP):1":   "TALLYPORT_ADVERTISED_ADDRESS: expected host:port",
		"192.0.2.1:7100": "TALLYPORT_ADVERTISED_ADDRESS: advertised_address: worker address 192.0.2.1:7100 is outside",
	} {
		t.Setenv("TALLYPORT_ADVERTISED_ADDRESS", value)
		overrides, err := flags.readOverrides()
		if err == nil {
			_, err = config.Loader{Overrides: overrides}.LoadWorker(flags.path)
		}
		require.ErrorContains(t, err, expected)
	}
}

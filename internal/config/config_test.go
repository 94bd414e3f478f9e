package config_test

import (
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/provision"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

const seatText = `manifest = "consortium.toml"
owner = "owner2"
signing_key_file = "seat-signing.key"
tls_key_file = "seat-tls.key"
data_directory = "data"
operator_token_file = "operator.token"
`

const workerText = `manifest = "consortium.toml"
owner = "owner2"
name = "rack-1"
key_file = "seat-tls.key"
advertised_address = "127.0.0.1:7100"
`

// writeOwnerDirectory returns a directory with the manifest and the keys of owner2.
func writeOwnerDirectory(t *testing.T) string {
	directory := t.TempDir()
	consortium := testconsortium.New(func(definition *manifest.Definition) {
		_, err := provision.CreateOwnerKeys(directory, &definition.Owners[2])
		require.NoError(t, err)
	})
	require.NoError(t, config.WriteManifest(filepath.Join(directory, "consortium.toml"), consortium.Manifest))
	return directory
}

func writeText(t *testing.T, directory, text string) string {
	path := filepath.Join(directory, "node.toml")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o644))
	return path
}

func TestSeatDefaults(t *testing.T) {
	directory := writeOwnerDirectory(t)
	seat, err := config.LoadSeat(writeText(t, directory, seatText))
	require.NoError(t, err)
	require.Equal(t, record.Owner(2), seat.Owner)
	require.Equal(t, filepath.Join(directory, "data"), seat.DataDirectory)
	require.Equal(t, "127.0.0.1:7002", seat.ListenAddress)
	require.Equal(t, "127.0.0.1:7070", seat.OperatorAddress)
	require.Equal(t, seat.Manifest.Owners[2].SeatSigningKey, record.GetPublicKey(seat.SigningKey))
	require.NotEmpty(t, seat.OperatorToken)
}

func TestSeatFileRoundTrip(t *testing.T) {
	path := filepath.Join(writeOwnerDirectory(t), "seat.toml")
	file := provision.NewSeatFile("consortium.toml", "owner2")
	file.MinRoundTime.Duration = 1500 * time.Microsecond
	file.Placement = config.Placement{Policy: "external", ExternalAddress: "127.0.0.1:9000", TimeBudget: config.Duration{Duration: time.Millisecond}}
	file.Log = config.Log{Level: slog.LevelDebug, Format: "json"}
	require.NoError(t, file.Write(path))
	seat, err := config.LoadSeat(path)
	require.NoError(t, err)
	require.Equal(t, file.MinRoundTime.Duration, seat.MinRoundTime)
	require.Equal(t, file.Placement, seat.Placement)
	require.Equal(t, file.Log, seat.Log)
}

func TestWindowsEncodings(t *testing.T) {
	directory := writeOwnerDirectory(t)
	crlfText := strings.ReplaceAll(seatText, "\n", "\r\n")
	utf16Text, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(crlfText)
	require.NoError(t, err)
	for _, text := range []string{crlfText, "\ufeff" + crlfText, utf16Text} {
		seat, err := config.LoadSeat(writeText(t, directory, text))
		require.NoError(t, err)
		require.Equal(t, record.Owner(2), seat.Owner)
	}
}

func TestSeatErrorsNameLineAndKey(t *testing.T) {
	directory := writeOwnerDirectory(t)
	replace := func(old, replacement string) string { return strings.Replace(seatText, old, replacement, 1) }
	for expected, text := range map[string]string{
		`node.toml:7: unknown key "listen"`:                       seatText + `listen = ":1"`,
		`node.toml:8: unknown key "log.colour"`:                   seatText + "[log]\ncolour = true",
		`node.toml:2: owner: cannot decode TOML integer`:          replace(`"owner2"`, "2"),
		`node.toml:2: owner: owner "customs" is not in`:           replace("owner2", "customs"),
		`node.toml:7: min_round_time: expected a non-negative`:    seatText + `min_round_time = "5"`,
		`node.toml:7: min_round_time: value 2s is above`:          seatText + `min_round_time = "2s"`,
		`node.toml:7: listen_address: expected host:port`:         seatText + `listen_address = "7000"`,
		`node.toml:8: log.level: slog: level string "loud"`:       seatText + "[log]\nlevel = \"loud\"",
		`node.toml:9: log.format: expected "text" or "json"`:      seatText + "[log]\n# comment\nformat = \"xml\"",
		`node.toml:7: placement.external_address: expected host`:  seatText + "[placement]\npolicy = \"external\"",
		`node.toml:8: placement.extra_replicas: value 3 is`:       seatText + "[placement]\nextra_replicas = 3",
		`node.toml:8: placement.extra_replicas: value -1 is`:      seatText + "[placement]\nextra_replicas = -1",
		`node.toml:3: signing_key_file: public key is`:            replace("seat-signing.key", "seat-tls.key"),
		`node.toml:3: signing_key_file: key file must be outside`: replace(`"data"`, `"."`),
		`node.toml: data_directory: required key is missing`:      replace(`data_directory = "data"`, ""),
		`node.toml:1: manifest: read the manifest`:                replace("consortium.toml", "absent.toml"),
		`node.toml:7: unknown key "OWNER"`:                        seatText + `OWNER = "owner2"`,
		`node.toml:7: unknown key "log.Format"`:                   seatText + `log = {Format = "json"}`,
		`node.toml:7: placement.policy: placement policy`:         seatText + `placement.policy = "load_aware"`,
		`node.toml:8: placement.time_budget: `:                    seatText + "[placement]\ntime_budget = 5\nextra_replicas = 1",
		`node.toml:8: tracing.endpoint: expected the URL`:         seatText + "[tracing]\nendpoint = \"localhost:4318\"",
		`node.toml:7: tracing.endpoint: the URL must have no`:     seatText + `tracing.endpoint = "https://user:secret@collector.example"`,
		`node.toml:7: tracing.sample_ratio: needs`:                seatText + "tracing.sample_ratio = 0.5",
		`node.toml:9: tracing.sample_ratio: expected a number`:    seatText + "[tracing]\nendpoint = \"http://localhost\"\nsample_ratio = 0",
		`node.toml:7: `: seatText + "owner = \"owner2\"",
	} {
		_, err := config.LoadSeat(writeText(t, directory, text))
		require.ErrorContains(t, err, expected)
	}
}

func TestWorker(t *testing.T) {
	directory := writeOwnerDirectory(t)
	worker, err := config.LoadWorker(writeText(t, directory, workerText))
	require.NoError(t, err)
	require.Equal(t, runtime.GOMAXPROCS(0), worker.Slots)
	require.Equal(t, "127.0.0.1:7100", worker.ListenAddress)
	require.Equal(t, "127.0.0.1:7002", worker.SeatAddress)

	for expected, text := range map[string]string{
		"node.toml:5: advertised_address: worker address 192.0.2.1:7100 is outside": strings.Replace(workerText, "127.0.0.1", "192.0.2.1", 1),
		"node.toml:6: input_memory_mib: 1048576 bytes cannot hold":                  workerText + "input_memory_mib = 1",
		"node.toml:6: slots: ": workerText + "slots = -1",
	} {
		_, err := config.LoadWorker(writeText(t, directory, text))
		require.ErrorContains(t, err, expected)
	}
}

func TestKeyFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "node.key")
	key, err := config.CreateKey(path)
	require.NoError(t, err)
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.Equal(t, fs.FileMode(0o600), info.Mode())

	_, err = config.CreateKey(path)
	require.ErrorIs(t, err, fs.ErrExist)
	loaded, err := config.LoadKey(path)
	require.NoError(t, err)
	require.Equal(t, key, loaded)

	require.NoError(t, os.WriteFile(path, []byte("not a key"), 0o600))
	_, err = config.LoadKey(path)
	require.ErrorContains(t, err, "not an Ed25519 private key")
	require.NoError(t, os.Chmod(path, 0o644))
	_, err = config.LoadKey(path)
	require.ErrorContains(t, err, "chmod 600")
}

func encodeManifest(t testing.TB, m *manifest.Manifest) string {
	path := filepath.Join(t.TempDir(), "consortium.toml")
	require.NoError(t, config.WriteManifest(path, m))
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(content)
}

func TestManifestRoundTrip(t *testing.T) {
	m, _, err := provision.ApproveManifest(testconsortium.New().Manifest, testconsortium.DeriveKey("owner3 root"))
	require.NoError(t, err)
	text := encodeManifest(t, m)
	require.Equal(t, 1, strings.Count(text, "approval"))
	parsed, err := config.ParseManifest("m.toml", []byte(text))
	require.NoError(t, err)
	require.Equal(t, m.Definition, parsed.Definition)

	_, err = config.ParseManifest("m.toml", []byte(strings.Replace(text, "contracted_slots = 64", "contracted_slots = 65", 1)))
	require.ErrorContains(t, err, "owner owner3: approval does not match")
	_, err = config.ParseManifest("m.toml", []byte(strings.Replace(text, "127.0.0.1:7004", "nowhere", 1)))
	require.Regexp(t, `^m.toml:\d+: owners.4.seat_address: expected host:port`, err.Error())
}

func FuzzParseManifest(f *testing.F) {
	f.Add(encodeManifest(f, testconsortium.New().Manifest))
	f.Add("format_version = 1\n[[owners]]\nname = 'a'\n[owners.x]\na.b = [1, {c = 2}]")
	f.Fuzz(func(t *testing.T, text string) {
		m, err := config.ParseManifest("m.toml", []byte(text))
		if err != nil {
			require.ErrorContains(t, err, "m.toml")
			return
		}
		parsed, err := config.ParseManifest("m.toml", []byte(encodeManifest(t, m)))
		require.NoError(t, err)
		require.Equal(t, m.Definition, parsed.Definition)
	})
}

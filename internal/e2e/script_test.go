package e2e

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/rogpeppe/go-internal/testscript"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/certificate"
	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/ledger"
	"github.com/kaldmark-port/tallyport/internal/localcluster"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/record"
)

// runScripts runs the scripts in directory. They have these commands beyond the standard ones:
//
//	exit CODE tallyport ARGUMENT...    runs the binary and requires the exit code
//	replace FILE OLD NEW OUTPUT        copies FILE with its first OLD replaced
//	capture NAME                       sets the variable NAME to the last standard output
func runScripts(t *testing.T, directory string, variables ...string) {
	testscript.Run(t, testscript.Params{
		Dir: directory,
		Setup: func(environment *testscript.Env) error {
			environment.Setenv("PATH", filepath.Dir(executable)+string(os.PathListSeparator)+environment.Getenv("PATH"))
			environment.Vars = append(environment.Vars, variables...)
			return nil
		},
		Cmds: map[string]func(*testscript.TestScript, bool, []string){
			"exit":    runWithExitCode,
			"replace": replaceText,
			"capture": func(script *testscript.TestScript, _ bool, arguments []string) {
				script.Setenv(arguments[0], strings.TrimSpace(script.ReadFile("stdout")))
			},
		},
	})
}

func runWithExitCode(script *testscript.TestScript, _ bool, arguments []string) {
	exitCode, err := 0, script.Exec(arguments[1], arguments[2:]...)
	if exitError, ok := errors.AsType[*exec.ExitError](err); ok {
		exitCode, err = exitError.ExitCode(), nil
	}
	script.Check(err)
	if strconv.Itoa(exitCode) != arguments[0] {
		script.Fatalf("exit code is %d, expected %s", exitCode, arguments[0])
	}
}

func replaceText(script *testscript.TestScript, _ bool, arguments []string) {
	content := script.ReadFile(arguments[0])
	if !strings.Contains(content, arguments[1]) {
		script.Fatalf("%s does not contain %q", arguments[0], arguments[1])
	}
	script.Check(os.WriteFile(script.MkAbs(arguments[3]), []byte(strings.Replace(content, arguments[1], arguments[2], 1)), 0o644))
}

func TestOfflineScripts(t *testing.T) {
	t.Parallel()
	runScripts(t, "testdata/offline", "PROOFS="+writeProofs(t))
}

// writeProofs returns a directory with a manifest, and with proofs that an honest cluster would not
// produce on demand: failure.json, and an archive with evidence and an unassigned outcome.
func writeProofs(t *testing.T) string {
	directory, consortium := t.TempDir(), testconsortium.New()
	m := consortium.Manifest
	require.NoError(t, config.WriteManifest(filepath.Join(directory, "consortium.toml"), m))

	request := record.Request{JobID: record.JobID{Device: record.DeviceID{Owner: 1, Name: "camera"}, Sequence: 7}, Kernel: "plate-read", KernelVersion: 1}
	outcome := &record.Outcome{JobID: request.JobID, RequestDigest: m.ID().Hash(&request), Status: record.StatusDeadlineExceeded}
	proven := record.Proven[*record.Outcome]{Record: outcome, Inclusion: consortium.NewEntry(nil, outcome).ProveRecord(m.ID(), 0)}
	content, err := certificate.Marshal(m, &record.Certificate{Request: request, Outcome: proven})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "failure.json"), content, 0o644))

	evidence := &record.Evidence{Kind: record.EvidenceConflictingCheckpoints, Accused: 0}
	for clockMs := range uint64(2) {
		signed := consortium.SignCheckpoint(record.Checkpoint{Height: 9, ClockMs: clockMs, RecordCount: 1})
		signed.Signatures = signed.Signatures[:1]
		evidence.Checkpoints = append(evidence.Checkpoints, signed)
	}

	store, err := ledger.Open(vfs.Default, filepath.Join(directory, "archive"), m, ledger.Options{})
	require.NoError(t, err)
	require.NoError(t, errors.Join(store.Append(consortium.NewEntry(nil, evidence, outcome)), store.Close()))
	return directory
}

// TestClusterScripts shares one cluster among scripts, each of which enrolls its own devices.
func TestClusterScripts(t *testing.T) {
	c := startCluster(t, localcluster.Spec{EditWorker: localcluster.EnableKeptInputs})
	runScripts(t, "testdata/cluster", "CLUSTER="+c.Directory, "MANIFEST="+c.GetManifestPath())
}

package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/seat/deviceapi/deviceapitest"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/internal/testnetwork"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

var cameraPrincipal = record.Principal{Role: record.RoleDevice, Name: "camera"}

// runWithDeviceSession runs test in fake time, with a session whose standard output is a *strings.Builder.
func runWithDeviceSession(t *testing.T, test func(*testing.T, *deviceapitest.Consortium, *deviceSession)) {
	synctest.Test(t, func(t *testing.T) {
		consortium, directory := deviceapitest.Start(t), t.TempDir()
		identity, err := client.CreateIdentity(directory, consortium.Manifest, cameraPrincipal)
		require.NoError(t, err)
		consortium.Log.SetKey(cameraPrincipal, identity.GetPublicKey())
		s := &session{client.New(consortium.Manifest, client.Options{Dialer: consortium.Network}), consortium.Manifest, identity}
		defer s.Close()
		device, err := s.OpenDevice(t.Context(), directory)
		require.NoError(t, err)
		out := &console{stdout: new(strings.Builder), stderr: io.Discard}
		test(t, consortium, &deviceSession{s, &deviceFlags{credentialFlags: credentialFlags{directory: directory}, asJSON: true}, out, device, nil, map[string]bool{}})
	})
}

func requireExitCode(t *testing.T, expected int, err error) {
	t.Helper()
	coded, _ := errors.AsType[codedError](err)
	require.Equal(t, expected, coded.code, err)
}

func TestPendingJobSetsTheExitCodeBeforeALaterRefusal(t *testing.T) {
	runWithDeviceSession(t, func(t *testing.T, consortium *deviceapitest.Consortium, s *deviceSession) {
		path := filepath.Join(t.TempDir(), "input")
		require.NoError(t, os.WriteFile(path, make([]byte, 100_000), 0o600))
		consortium.Network.SetLink(consortium.Workers[0].Endpoint.Address, deviceapitest.Link{Paused: true})
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		err := (&submitOptions{job: client.Job{Kernel: "cold-chain"}}).submitBatch(ctx, s, []string{path, path})
		require.Regexp(t, "(?s)has no outcome yet.*was refused", err.Error())
		requireExitCode(t, exitError, err)
	})
}

func TestOutboxDoesNotStallWhileLaterJobsEnd(t *testing.T) {
	runWithDeviceSession(t, func(t *testing.T, consortium *deviceapitest.Consortium, s *deviceSession) {
		job, stalledAt := client.Job{Kernel: "cold-chain", Input: []byte("input")}, make(chan time.Time, 1)
		consortium.Log.SetRunDelay(time.Hour)
		_, err := s.device.Start(job)
		require.NoError(t, err)
		go func() {
			waitForOutboxStall(t.Context(), s.out, s.device, s.manifest)
			stalledAt <- time.Now()
		}()
		time.Sleep(time.Second)
		consortium.Log.SetRunDelay(outboxStallTimeout / 2)
		for range 3 {
			_, err := s.device.Run(t.Context(), job)
			require.NoError(t, err)
		}
		require.WithinDuration(t, time.Now().Add(outboxStallTimeout), <-stalledAt, 2*time.Second)
	})
}

// slowWriter is a pipe whose reader takes delay for each write.
type slowWriter struct{ delay time.Duration }

func (w slowWriter) Write(data []byte) (int, error) {
	time.Sleep(w.delay)
	return len(data), nil
}

func TestOutboxDoesNotStallWhileItsOutputIsReadSlowly(t *testing.T) {
	for name, writeOutput := range map[string]func(*console){
		"blocked result": func(out *console) { require.NoError(t, out.printJSON("result")) },
		"blocked log":    func(out *console) { out.logf("progress") },
		"results between polls": func(out *console) {
			out.stdout = io.Discard
			for range 3 {
				time.Sleep(outboxStallTimeout / 2)
				out.printf("result")
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithDeviceSession(t, func(t *testing.T, _ *deviceapitest.Consortium, s *deviceSession) {
				s.out.stdout, s.out.stderr = slowWriter{2 * outboxStallTimeout}, slowWriter{2 * outboxStallTimeout}
				stalledAt := make(chan time.Time, 1)
				go func() {
					waitForOutboxStall(t.Context(), s.out, s.device, s.manifest)
					stalledAt <- time.Now()
				}()
				time.Sleep(time.Second / 2)
				writeOutput(s.out)
				expected := time.Now().Add(outboxStallTimeout)
				// A progress message is no advance.
				time.Sleep(outboxStallTimeout / 2)
				s.out.stderr = io.Discard
				s.out.logf("progress")
				require.WithinDuration(t, expected, <-stalledAt, 2*time.Second)
			})
		})
	}
}

func TestJobThatStaysInTheOutboxIsReportedOnce(t *testing.T) {
	runWithDeviceSession(t, func(t *testing.T, consortium *deviceapitest.Consortium, s *deviceSession) {
		handle, err := s.device.Submit(t.Context(), client.Job{Kernel: "cold-chain", Cost: time.Second})
		require.NoError(t, err)
		consortium.Log.SetKey(cameraPrincipal, record.PublicKey{})
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		err = s.finishOutbox(ctx, []*client.Handle{handle}, s.printOutcome)
		require.Equal(t, 1, strings.Count(err.Error(), "is revoked"), err)
	})
}

func TestFailedWriteOfAResultIsAnError(t *testing.T) {
	full, err := os.OpenFile("/dev/full", os.O_WRONLY, 0)
	require.NoError(t, err)
	defer full.Close()
	for _, printResult := range []func(*console){func(out *console) { out.printf("result") }, func(out *console) { out.printTable(table{{"result"}}) }} {
		command := newCommand("print", "", cobra.NoArgs, func(_ context.Context, out *console, _ []string) error {
			printResult(out)
			return nil
		})
		command.SetOut(full)
		requireExitCode(t, exitError, command.RunE(command, nil))
	}
}

func TestTimeoutCoversStandardInput(t *testing.T) {
	m, directory := testconsortium.New().Manifest, t.TempDir()
	manifestPath := filepath.Join(directory, "consortium.toml")
	_, err := client.CreateIdentity(directory, m, cameraPrincipal)
	require.NoError(t, errors.Join(err, config.WriteManifest(manifestPath, m)))
	reader, writer := io.Pipe()
	defer writer.Close()
	defer time.AfterFunc(20*time.Second, func() { writer.CloseWithError(errors.New("the command ignored --timeout")) }).Stop()
	command := newSubmitCommand()
	command.SetIn(reader)
	command.SilenceErrors, command.SilenceUsage = true, true
	command.SetArgs([]string{"--manifest", manifestPath, "--device", directory, "--kernel", "cold-chain", "--timeout", "1ns", "-"})
	require.ErrorIs(t, command.ExecuteContext(t.Context()), context.DeadlineExceeded)
}

func TestJobIDFinishesAJobThatIsThenRenumbered(t *testing.T) {
	runWithDeviceSession(t, func(t *testing.T, consortium *deviceapitest.Consortium, s *deviceSession) {
		job := client.Job{Kernel: "cold-chain", Input: []byte("input")}
		offline := client.New(consortium.Manifest, client.Options{Dialer: testnetwork.New()})
		device, err := offline.OpenDevice(t.Context(), s.directory)
		require.NoError(t, err)
		_, err = device.Start(job)
		require.NoError(t, err)
		offline.Close()
		gateway := client.New(consortium.Manifest, client.Options{Dialer: consortium.Network})
		defer gateway.Close()
		device, err = gateway.NewDevice(s.identity)
		require.NoError(t, err)
		_, err = device.Run(t.Context(), client.Job{Kernel: "cold-chain"})
		require.NoError(t, err)

		require.NoError(t, (&submitOptions{job: job, jobID: "owner0/camera/1"}).runJobs(t.Context(), s))
		require.Contains(t, fmt.Sprint(s.out.stdout), "owner0/camera/2")
	})
}

func TestJobThatMayHaveRunHasTheExitCodeOfAnInconclusiveRead(t *testing.T) {
	_, err := describeSubmitError(testconsortium.New().Manifest, errors.Join(client.ErrInconclusive, client.ErrArchived))
	requireExitCode(t, exitRefused, err)
}

// addWordCountKernel returns a manifest whose epochs each add one version of the user's kernel word-count.
func addWordCountKernel(versionCount uint16) *manifest.Manifest {
	current := testconsortium.New()
	for version := uint16(1); version <= versionCount; version++ {
		entry := &record.LedgerEntry{SignedCheckpoint: record.SignedCheckpoint{Checkpoint: record.Checkpoint{Height: uint64(version) << 20}}}
		current, _ = current.Enact(entry, func(d *manifest.Definition) {
			added := d.Kernels[0]
			added.Name, added.Version, added.Digest, added.MemoryMiB, added.Vectors = "word-count", version, record.Digest{byte(version)}, 64, []record.Digest{{1}}
			d.Kernels = append(d.Kernels, added)
		})
	}
	return current.Manifest
}

// replaceClient gives the session, but not its device, a client of m.
func (s *deviceSession) replaceClient(consortium *deviceapitest.Consortium, m *manifest.Manifest) (closeClient func()) {
	s.session = &session{client.New(m, client.Options{Dialer: consortium.Network}), m, s.identity}
	return s.Close
}

func TestBatchWaitsForKernelVersionsOnce(t *testing.T) {
	runWithDeviceSession(t, func(t *testing.T, consortium *deviceapitest.Consortium, s *deviceSession) {
		for _, seat := range consortium.Seats {
			consortium.Network.SetLink(seat.Address, deviceapitest.Link{Paused: true})
		}
		defer s.replaceClient(consortium, addWordCountKernel(1))()
		paths := make([]string, 12)
		for index := range paths {
			paths[index] = filepath.Join(t.TempDir(), "input")
			require.NoError(t, os.WriteFile(paths[index], make([]byte, 1+index), 0o600))
		}
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		startedAt := time.Now()
		require.NoError(t, (&submitOptions{job: client.Job{Kernel: "word-count"}}).checkBatch(ctx, s.out, s.session, paths))
		require.LessOrEqual(t, time.Since(startedAt), time.Second)
	})
}

func TestRetryFetchesKernelVersions(t *testing.T) {
	for knownVersionCount := range uint16(2) {
		runWithDeviceSession(t, func(t *testing.T, consortium *deviceapitest.Consortium, s *deviceSession) {
			for _, seat := range consortium.Seats {
				seat.SetFaults(deviceapitest.Faults{EpochProofs: addWordCountKernel(2)})
			}
			defer s.replaceClient(consortium, addWordCountKernel(knownVersionCount))()
			err := retryJobs(t.Context(), s, []client.StoredJob{{Name: "missing", Request: &record.Request{Kernel: "word-count"}}})
			require.ErrorIs(t, err, client.ErrNotFound)
			require.EqualValues(t, 2, s.GetManifest().Epoch)
		})
	}
}

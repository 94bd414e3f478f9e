package client_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/internal/knownbug"
	"github.com/kaldmark-port/tallyport/internal/seat/deviceapi/deviceapitest"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// amendManifest returns the fixture's manifest after one amendment for each of edits. The seats go on signing in epoch 0.
func amendManifest(edits ...func(*manifest.Definition)) *manifest.Manifest {
	current := testconsortium.New()
	for index, edit := range edits {
		current, _ = current.Enact(&record.LedgerEntry{SignedCheckpoint: record.SignedCheckpoint{Checkpoint: record.Checkpoint{Height: uint64(index+1) << 20}}}, edit)
	}
	return current.Manifest
}

func (f *fixture) newClientOf(m *manifest.Manifest, dialer client.Dialer) *client.Client {
	created := client.New(m, client.Options{Dialer: dialer})
	f.t.Cleanup(created.Close)
	return created
}

func retireAllSigningKeys(d *manifest.Definition) {
	for seat := range d.Owners {
		d.Owners[seat].SeatSigningKey = record.GetPublicKey(testconsortium.DeriveKey(fmt.Sprint("rotated ", seat)))
	}
}

func TestFreshReaderRejectsOneSeatsForgeryUnderRetiredKeys(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		job := f.newJob()
		job.Reference = "box"
		id, reader := f.runJob(f.newDevice(f.client, 0, "camera"), job).JobID, f.enroll(0, record.RoleReader, "analyst")
		honest := faults{LacksJobs: true, EpochProofs: amendManifest(retireAllSigningKeys)}
		f.applyScenario(seatScenario{faults: honest, link: deviceapitest.Link{Delay: 100 * time.Millisecond}}, 1, 2, 3, 4, 5, 6)
		_, err := f.newClientOf(f.CopyFoundingManifest(), f.Network).GetJob(f.newContext(time.Minute), reader, id, client.ReadOptions{})
		require.ErrorIs(t, err, client.ErrNotFound)
		states, err := f.newClientOf(f.CopyFoundingManifest(), f.Network).FindJobs(f.newContext(time.Minute), reader, job.Reference, 0)
		require.NoError(t, err)
		require.Empty(t, states)
	})
}

func TestFreshReaderBesidePausedSeatsUsesTheProofThatItHasReceived(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		id, reader := f.runJob(f.newDevice(f.client, 0, "camera"), f.newJob()).JobID, f.enroll(0, record.RoleReader, "analyst")
		honest := faults{LacksJobs: true, EpochProofs: amendManifest(retireAllSigningKeys)}
		f.applyScenario(seatScenario{faults: honest, link: deviceapitest.Link{Delay: 10 * time.Millisecond}}, 1, 2, 3)
		f.applyScenario(seatScenario{link: deviceapitest.Link{Paused: true}}, 4, 5, 6)
		_, err := f.newClientOf(f.CopyFoundingManifest(), f.Network).GetJob(f.newContext(time.Minute), reader, id, client.ReadOptions{})
		require.ErrorIs(t, err, client.ErrInconclusive)
	})
}

func TestFreshReaderWaitsForSilentSeatsOnlyOnce(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		id, reader := f.runJob(f.newDevice(f.client, 0, "camera"), f.newJob()).JobID, f.enroll(0, record.RoleReader, "analyst")
		f.applyScenario(seatScenario{faults: faults{EpochProofs: amendManifest(func(*manifest.Definition) {})}}, 0, 1, 2, 3)
		f.applyScenario(seatScenario{link: deviceapitest.Link{Paused: true}}, 4, 5, 6)
		startTime := time.Now()
		_, err := f.newClientOf(f.CopyFoundingManifest(), f.Network).GetJob(f.newContext(time.Minute), reader, id, client.ReadOptions{})
		require.NoError(t, err)
		require.Less(t, time.Since(startTime), 3*time.Second, "the read waited for two polls")
	})
}

func TestFreshDeviceRejectsOneSeatsForgeryUnderRetiredKeys(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		f.applyScenario(seatScenario{faults: faults{EpochProofs: amendManifest(retireAllSigningKeys)}, link: deviceapitest.Link{Delay: 100 * time.Millisecond}}, 1, 2, 3, 4, 5, 6)
		f.Seats[0].SetFaults(faults{RewriteAnswers: func(answers []deviceprotocol.Answer) []deviceprotocol.Answer {
			for index, answer := range answers {
				if answer.Kind == deviceprotocol.AnswerOutcome {
					logged, _ := f.Log.FindJob(record.JobID{Device: record.DeviceID{Name: "camera"}, Sequence: 1})
					answers[index].Certificate = f.forgeCertificate(logged.Ack.Record.Request)
				}
			}
			return answers
		}})
		f.runJob(f.newDevice(f.newClientOf(f.CopyFoundingManifest(), f.Network), 0, "camera"), f.newJob())
	})
}

func TestResumedJobOfAnEndedEpochIsNotArchivedWhileSeatsProveIt(t *testing.T) {
	for holderCount, edit := range map[int]func(*manifest.Definition){2: func(*manifest.Definition) {}, 3: retireAllSigningKeys} {
		t.Run(fmt.Sprint(holderCount), func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				directory := f.createDirectory()
				job := f.abandonJob(directory)
				old := f.copyDirectory(directory)
				f.runProcess(directory)
				f.applyScenario(seatScenario{faults: faults{ClaimsPruned: true}}, 3, 4, 5, 6)
				f.applyScenario(seatScenario{link: deviceapitest.Link{Down: holderCount == 2}}, 0)
				for range 10 { // Each device asks the seats in a random order.
					device, err := f.newClientOf(amendManifest(edit), f.Network).OpenDevice(t.Context(), f.copyDirectory(old))
					require.NoError(t, err)
					f.collectJob(f.resumeJobs(device, 1)[0], job)
				}
			})
		})
	}
}

type dialerFunc func(context.Context, string) (net.Conn, error)

func (d dialerFunc) Dial(ctx context.Context, address string) (net.Conn, error) {
	return d(ctx, address)
}

// moveSeats returns a dialer for which the first count seats answer only at the addresses of an amendment.
func (f *fixture) moveSeats(count int, seatFaults faults) client.Dialer {
	formatAddress := func(seat int) string { return fmt.Sprint("127.0.0.1:", 7200+seat) }
	seatFaults.EpochProofs = amendManifest(func(d *manifest.Definition) {
		for seat := range count {
			d.Owners[seat].SeatAddress = formatAddress(seat)
		}
	})
	f.applyScenario(seatScenario{faults: seatFaults}, 0, 1, 2, 3, 4, 5, 6)
	return dialerFunc(func(ctx context.Context, address string) (net.Conn, error) {
		for index, seat := range f.Seats[:count] {
			if address == seat.Address {
				return nil, syscall.ECONNREFUSED
			} else if address == formatAddress(index) {
				return f.Network.Dial(ctx, seat.Address)
			}
		}
		return f.Network.Dial(ctx, address)
	})
}

func TestReadsFollowMovedSeats(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		job := f.newJob()
		job.Reference = "box"
		result, reader := f.runJob(f.newDevice(f.client, 0, "camera"), job), f.enroll(0, record.RoleReader, "analyst")
		for _, movedCount := range []int{3, 1} {
			dialer := f.moveSeats(movedCount, faults{KeptInput: job.Input})
			_, searchError := f.newClientOf(f.CopyFoundingManifest(), dialer).FindJobs(f.newContext(time.Minute), reader, job.Reference, 0)
			_, inputError := f.newClientOf(f.CopyFoundingManifest(), dialer).FetchInput(f.newContext(time.Minute), reader, &result.Certificate.Request)
			_, jobError := f.newClientOf(f.CopyFoundingManifest(), dialer).GetJob(f.newContext(time.Minute), reader, result.JobID, client.ReadOptions{Seat: new(record.Owner(0))})
			require.Equal(t, make([]error, 3), []error{searchError, inputError, jobError})
		}
	})
}

func TestFirstJobUsesAnAddedKernelVersion(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		device := f.newDevice(f.newClientOf(f.CopyFoundingManifest(), f.Network), 0, "camera")
		var edits []func(*manifest.Definition)
		for version := uint16(1); version <= 2; version++ {
			edits = append(edits, addWordCountKernel(version))
			f.applyScenario(seatScenario{faults: faults{EpochProofs: amendManifest(edits...)}}, 0, 1, 2, 3, 4, 5, 6)
			time.Sleep(time.Second)
			job := f.newJob()
			job.Kernel = "word-count"
			require.Equal(t, version, f.runJob(device, job).Certificate.Request.KernelVersion)
		}
	})
}

func addWordCountKernel(version uint16) func(*manifest.Definition) {
	return func(d *manifest.Definition) {
		added := d.Kernels[0]
		added.Name, added.Version, added.Digest, added.MemoryMiB, added.Vectors = "word-count", version, record.Digest{byte(version)}, 64, []record.Digest{{1}}
		d.Kernels = append(d.Kernels, added)
	}
}

func TestFetchAmendmentsFindsAKernelVersionOnADistantLinkOrBesidePausedSeats(t *testing.T) {
	for name, links := range map[string][2]deviceapitest.Link{
		"round trip of 1.2 s": {{Delay: 600 * time.Millisecond}, {Delay: 600 * time.Millisecond}},
		"round trip of 2 s":   {{Delay: time.Second}, {Delay: time.Second}},
		"three paused seats":  {{}, {Paused: true}},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				amended := faults{EpochProofs: amendManifest(addWordCountKernel(1), addWordCountKernel(2))}
				f.applyScenario(seatScenario{faults: amended, link: links[0]}, 0, 1, 2, 3)
				f.applyScenario(seatScenario{faults: amended, link: links[1]}, 4, 5, 6)
				process := f.newClientOf(amendManifest(addWordCountKernel(1)), f.Network)
				require.NoError(t, process.FetchAmendments(f.newContext(time.Minute), client.Job{Kernel: "word-count"}))
				require.EqualValues(t, 2, process.GetManifest().Epoch)
			})
		})
	}
}

func TestFetchAmendmentsWaitsLongForASilentLinkOnlyOnce(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.applyScenario(seatScenario{link: deviceapitest.Link{Paused: true}}, 0, 1, 2, 3, 4, 5, 6)
		process, startTime := f.newClientOf(amendManifest(addWordCountKernel(1)), f.Network), time.Now()
		for range 4 {
			require.NoError(t, process.FetchAmendments(f.newContext(time.Minute), client.Job{Kernel: "word-count"}))
		}
		require.LessOrEqual(t, time.Since(startTime), 7500*time.Millisecond, "4.5 s for the first call, and 1 s for each other")
	})
}

func TestResubmitReturnsTheOriginalOfARetiredKernel(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		job := f.newJob()
		f.runJob(f.newCamera(), job)
		amended := amendManifest(func(d *manifest.Definition) {
			d.Kernels = slices.DeleteFunc(d.Kernels, func(kernel manifest.Kernel) bool { return kernel.Name == job.Kernel })
		})
		device := f.newDevice(f.newClientOf(amended, f.Network), cameraPrincipal.Owner, cameraPrincipal.Name)
		f.resubmitJob(device, 1, job)
		_, err := device.Resubmit(f.newContext(time.Minute), newCameraJobID(2), job)
		require.ErrorIs(t, err, client.ErrInvalidJob)
		f.requireCameraHead(1)
	})
}

func TestFirstJobUsesRaisedLimits(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		setLimits := func(maxInputBytes, maxCostMs uint32) func(*manifest.Definition) {
			return func(d *manifest.Definition) {
				for index := range d.Kernels {
					d.Kernels[index].MaxInputBytes, d.Kernels[index].MaxCostMs = maxInputBytes, maxCostMs
				}
			}
		}
		f.applyScenario(seatScenario{faults: faults{EpochProofs: amendManifest(setLimits(100, 500), setLimits(200, 1000))}}, 0, 1, 2, 3, 4, 5, 6)
		for index, job := range []client.Job{f.newJobOfSize(200), {Kernel: "cold-chain", Cost: time.Second}} {
			f.runJob(f.newDevice(f.newClientOf(amendManifest(setLimits(100, 500)), f.Network), 0, fmt.Sprint("camera-", index)), job)
		}
	})
}

func TestNewcomersDeviceOpensWithoutItsEpochProofs(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		directory, amended := t.TempDir(), amendManifest(testconsortium.ReplaceOwner(cameraPrincipal.Owner, "rail"))
		_, err := client.CreateIdentity(directory, amended, cameraPrincipal)
		require.NoError(t, err)
		require.NoError(t, os.Remove(filepath.Join(directory, "epochs.json")))
		f.applyScenario(seatScenario{faults: faults{EpochProofs: amended}}, 0, 1, 2, 3, 4, 5, 6)
		_, err = f.newClientOf(f.CopyFoundingManifest(), f.Network).OpenDevice(t.Context(), directory)
		require.NoError(t, err)
	})
}

func TestReadsUseANewcomersName(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		founding := amendManifest(testconsortium.ReplaceOwner(2, "rail")).FindEpoch(0)
		reader, id := f.enroll(2, record.RoleReader, "analyst"), record.JobID{Device: record.DeviceID{Owner: 2, Name: "gate"}, Sequence: 1}
		var request atomic.Value
		dialer := f.serveHandler(func(writer http.ResponseWriter, received *http.Request) {
			body, _ := io.ReadAll(received.Body)
			request.Store(string(body))
			writer.WriteHeader(http.StatusNotFound)
		})
		_, err := f.newClientOf(founding, dialer).GetJob(f.newContext(time.Minute), reader, id, client.ReadOptions{Seat: new(record.Owner(0))})
		require.Error(t, err)
		require.Contains(t, request.Load(), "rail/gate/1")
		_, err = f.newClientOf(founding, dialer).GetJob(f.newContext(time.Minute), reader, id, client.ReadOptions{Seat: new(record.Owner(2))})
		require.ErrorContains(t, err, "seat rail")
	})
}

func TestReadsFollowSeatsWhoseFormerAddressesAreSilent(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		job := f.newJob()
		job.Reference = "box"
		result, reader := f.runJob(f.newDevice(f.client, 0, "camera"), job), f.enroll(0, record.RoleReader, "analyst")
		refusing := f.moveSeats(3, faults{})
		dialer := dialerFunc(func(ctx context.Context, address string) (net.Conn, error) {
			socket, err := refusing.Dial(ctx, address)
			if errors.Is(err, syscall.ECONNREFUSED) {
				socket, _ = net.Pipe()
				return socket, nil
			}
			return socket, err
		})
		_, err := f.newClientOf(f.CopyFoundingManifest(), dialer).FindJobs(f.newContext(8*time.Second), reader, job.Reference, 0)
		require.NoError(t, err)
		_, err = f.newClientOf(f.CopyFoundingManifest(), dialer).GetJob(f.newContext(8*time.Second), reader, result.JobID, client.ReadOptions{Seat: new(record.Owner(0))})
		require.NoError(t, err)
	})
}

const raisedMinCostMs = 700

func raiseMinCost(d *manifest.Definition) {
	for index := range d.Kernels {
		d.Kernels[index].MinCostMs = raisedMinCostMs
	}
}

func TestRetryUsesARaisedMinimumCost(t *testing.T) {
	runWithDeadline(t, func(t *testing.T, f *fixture) {
		directory, job := f.createDirectory(), f.newJob()
		process, device := f.openProcess(directory)
		name := f.failJob(device, job)
		process.Close()
		device, err := f.newClientOf(amendManifest(raiseMinCost), f.Network).OpenDevice(t.Context(), directory)
		require.NoError(t, err)
		handle, err := device.Retry(name, nil)
		require.NoError(t, err)
		require.EqualValues(t, raisedMinCostMs, f.collectJob(handle, job).Certificate.Request.CostMs)
	})
}

// checkFirstDefaultCost raises the minimum cost, and returns an error if the first job of a new client is below it.
func (f *fixture) checkFirstDefaultCost(dialer client.Dialer) error {
	for _, seat := range f.Seats {
		seat.SetFaults(faults{EpochProofs: amendManifest(raiseMinCost)})
	}
	device, job := f.newDevice(f.newClientOf(f.CopyFoundingManifest(), dialer), 0, "camera"), f.newJob()
	job.Cost = 0
	if costMs := f.runJob(device, job).Certificate.Request.CostMs; costMs < raisedMinCostMs {
		return fmt.Errorf("the default cost is %d ms, below the minimum of %d", costMs, raisedMinCostMs)
	}
	return nil
}

func TestFirstJobUsesARaisedMinimumCost(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		knownbug.ExpectFailure(t, "N13-12", f.checkFirstDefaultCost(f.Network))
	})
}

func TestFirstJobUsesARaisedMinimumCostAtALongRoundTrip(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		knownbug.ExpectFailure(t, "N29-1", f.checkFirstDefaultCost(f.newLink(20, time.Second)))
	})
}

func TestTokenOfAPredecessorKeepsItsName(t *testing.T) {
	directory, amended := t.TempDir(), amendManifest(testconsortium.ReplaceOwner(cameraPrincipal.Owner, "rail"))
	_, err := client.CreateIdentity(directory, amendManifest(), cameraPrincipal)
	require.NoError(t, err)
	identity, err := client.LoadIdentity(directory, amended)
	require.NoError(t, err)
	require.Regexp(t, "^owner2/device/camera/", identity.FormatToken(amended, 0))
	newcomer, err := client.CreateIdentity(t.TempDir(), amended, cameraPrincipal)
	require.NoError(t, err)
	require.Regexp(t, "^rail/device/camera/", newcomer.FormatToken(amended.FindEpoch(0), 0))
}

func TestDefaultCostDoesNotWaitForTheSeats(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		process, job, startedAt := f.newLink(20, time.Minute).newClient(client.Options{}), f.newJob(), time.Now()
		job.Cost = 0
		require.NoError(t, process.FetchAmendments(f.newContext(time.Second), job))
		require.Zero(t, time.Since(startedAt))
	})
}

func TestOverlappingSubmitCallsKeepTheirOrder(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		device, ctx := f.newDevice(f.newLink(20, 200*time.Millisecond).newClient(client.Options{}), 0, "camera"), f.newContext(time.Minute)
		handles, errs := make([]*client.Handle, 20), make([]error, 20)
		var calls sync.WaitGroup
		for index := range handles {
			job := f.newJob()
			job.Cost = 0
			calls.Go(func() { handles[index], errs[index] = device.Submit(ctx, job) })
			time.Sleep(30 * time.Millisecond)
		}
		calls.Wait()
		for index, handle := range handles {
			require.NoError(t, errs[index])
			require.EqualValues(t, index+1, handle.GetJobID().Sequence)
		}
	})
}

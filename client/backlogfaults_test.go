package client_test

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/internal/knownbug"
	"github.com/kaldmark-port/tallyport/internal/lab/uplink"
	"github.com/kaldmark-port/tallyport/internal/seat/deviceapi/deviceapitest"
	"github.com/kaldmark-port/tallyport/internal/seat/intake"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/record"
)

func TestRefusedRequestThatIsInTheLogPrecedesAGatewaysBacklog(t *testing.T) {
	runWithDeadline(t, func(_ *testing.T, f *fixture) {
		f.client = f.newLink(2, 0).newClient(client.Options{})
		jobs := f.startSizedLoad(repeatSizes(60, 200_000), 0, f.newDevices(60)...)
		time.Sleep(2 * time.Second)
		// The seat logs one request, and then refuses it for lack of a quorum.
		f.Seats[0].SetFaults(faults{RewriteAnswers: func(answers []deviceprotocol.Answer) []deviceprotocol.Answer {
			for index, answer := range answers {
				if answer.Ack != nil {
					answers[index] = deviceprotocol.Answer{Kind: deviceprotocol.AnswerRefused, Tag: answer.Tag, RetryAfterMs: 4000}
					f.setAllVerdicts(intake.Verdict{Code: intake.Refused, RetryAfter: 4 * time.Second})
					time.AfterFunc(50*time.Millisecond, func() { f.setAllVerdicts(intake.Verdict{}) })
				}
			}
			return answers
		}})
		f.finishLoad(jobs)
	})
}

func TestRelayCrashFailsNoJobOfABacklog(t *testing.T) {
	for _, crashTime := range []time.Duration{7 * time.Second, 10 * time.Second, 11 * time.Second, 11800 * time.Millisecond} {
		t.Run(crashTime.String(), func(t *testing.T) {
			runWithDeadline(t, func(_ *testing.T, f *fixture) {
				f.Log.SetPullDelay(time.Second)
				f.client = f.newLink(2, 0).newClient(client.Options{})
				jobs := f.startSizedLoad(repeatSizes(4, 1_500_000), 0, f.newDevices(1)...)
				time.Sleep(crashTime)
				f.Network.SetLink(f.Workers[0].Endpoint.Address, deviceapitest.Link{Down: true})
				f.Log.AddReplica(jobs[1].handle.GetJobID(), 3, record.ReasonWorkerDown)
				f.finishLoad(jobs)
			})
		})
	}
}

func TestUploadThatMeetsItsDeadlineKeepsItsConnection(t *testing.T) {
	runWithDeadline(t, func(t *testing.T, f *fixture) {
		link, device := f.newCongestedDevice()
		link.setRoundTrip(200 * time.Millisecond)
		t.Logf("added latency: %s", f.finishLoad(f.startSizedLoad([]int{5_600_000}, 0, device)))
	})
}

func TestBacklogSurvivesASlowdownOfAFastUplink(t *testing.T) {
	for _, mbitPerSecond := range []float64{40, 100} {
		t.Run(fmt.Sprint(mbitPerSecond), func(t *testing.T) {
			runWithDeadline(t, func(_ *testing.T, f *fixture) {
				f.finishLoad(f.startBacklogBeforeSlowdown(mbitPerSecond, 2))
			})
		})
	}
}

func (f *fixture) startBacklogBeforeSlowdown(mbitPerSecond, slowMbitPerSecond float64) []*trackedJob {
	link := f.newLink(mbitPerSecond, 20*time.Millisecond)
	jobs := f.startSizedLoad(repeatSizes(18, photoBytes), 0, f.newDevice(link.newClient(client.Options{}), 0, "camera"))
	f.finishLoad(jobs[:3])
	link.setRate(slowMbitPerSecond)
	return jobs
}

// The seat moves the device's home, refuses jobs and reports lost workers, as it does on a starved machine.
func TestBacklogCrossesASlowUplinkOnceDespiteMovesAndOutageReports(t *testing.T) {
	runWithDeadline(t, func(t *testing.T, f *fixture) {
		const photoCount = 7
		link := uplink.New(f.Network, 2)
		f.client = f.newClientOf(f.Manifest, link)
		device := f.newDevice(f.client, 0, "camera")
		f.runJob(device, f.newJob())
		otherWorker := f.Workers[6].Endpoint
		otherWorker.Worker = record.WorkerID{Index: 1}
		var ackCount atomic.Int32
		f.Seats[0].SetFaults(faults{RewriteAnswers: func(answers []deviceprotocol.Answer) (rewritten []deviceprotocol.Answer) {
			for _, answer := range answers {
				if answer.Ack != nil && ackCount.Add(1) > 1 {
					rewritten = append(rewritten, deviceprotocol.Answer{Kind: deviceprotocol.AnswerRelay, Tag: answer.Tag, Relay: &otherWorker})
					if ackCount.Load()%2 == 0 {
						continue // Another seat delivers the ack after a timeout.
					}
					answer = deviceprotocol.Answer{Kind: deviceprotocol.AnswerRefused, Tag: answer.Tag}
				}
				rewritten = append(rewritten, answer)
			}
			return rewritten
		}})
		jobs := f.startSizedLoad(repeatSizes(photoCount, photoBytes), 0, device)
		for _, tracked := range jobs[1:] {
			f.getEntrySeat(tracked)
			f.Log.AddReplica(tracked.handle.GetJobID(), 3, record.ReasonWorkerDown)
		}
		f.finishLoad(jobs)
		sentBytes, _ := link.GetByteCounts()
		require.Greater(t, int(sentBytes), photoCount*photoBytes)
		require.Less(t, int(sentBytes), photoCount*photoBytes+240_000)
		require.Zero(t, f.Workers[6].ReceivedBytes.Load())
		require.EqualValues(t, photoCount+1, f.client.GetStats().Uploads)
	})
}

// Each client releases its one input, and together they need 32 s of the link.
func TestManyClientsOnOneLinkFailNoAcceptedJob(t *testing.T) {
	runWithDeadline(t, func(t *testing.T, f *fixture) {
		link := f.newLink(2, 0)
		var jobs []*trackedJob
		for index := range 10 {
			jobs = append(jobs, f.startSizedLoad([]int{800_000}, 100*time.Millisecond, f.newDevice(link.newClient(client.Options{}), 0, fmt.Sprint("camera-", index)))...)
		}
		knownbug.ExpectFailure(t, "K7", f.findFailedJob(jobs))
	})
}

// The released inputs need over 30 s of the slowed link.
func TestBacklogSurvivesAHundredfoldSlowdown(t *testing.T) {
	runWithDeadline(t, func(t *testing.T, f *fixture) {
		knownbug.ExpectFailure(t, "K15", f.findFailedJob(f.startBacklogBeforeSlowdown(100, 1)))
	})
}

func (f *fixture) findFailedJob(jobs []*trackedJob) error {
	for index, tracked := range jobs {
		result, err := tracked.handle.Collect(f.newContext(time.Minute))
		require.NoError(f.t, err)
		if result.Status != record.StatusCertified {
			return fmt.Errorf("accepted job %d ended as %s", index, result.Status)
		}
	}
	return nil
}

// dialerNetwork is a Network whose outgoing connections use dialer.
type dialerNetwork struct {
	transport.Network
	dialer client.Dialer
}

func (n dialerNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	return n.dialer.Dial(ctx, address)
}

func TestInputCrossesALongRoundTripOnce(t *testing.T) {
	for _, roundTrip := range []time.Duration{1100 * time.Millisecond, 2 * time.Second} {
		t.Run(roundTrip.String(), func(t *testing.T) {
			runWithDeadline(t, func(t *testing.T, f *fixture) {
				const inputBytes = 250_000
				link := uplink.New(dialerNetwork{f.Network, f.newLink(1000, roundTrip)}, 2)
				process := f.newClientOf(f.Manifest, link)
				defer process.Close()
				device, err := process.OpenDevice(t.Context(), f.createDirectory())
				require.NoError(t, err)
				f.runJob(device, f.newJobOfSize(inputBytes))
				sentBytes, _ := link.GetByteCounts()
				require.Greater(t, int(sentBytes), inputBytes)
				require.Less(t, int(sentBytes), inputBytes+240_000)
				require.EqualValues(t, 1, process.GetStats().Uploads)
			})
		})
	}
}

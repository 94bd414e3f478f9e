package load

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/kaldmark-port/tallyport/certificate"
	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/internal/gen/devicev1"
	"github.com/kaldmark-port/tallyport/internal/gen/devicev1/devicev1connect"
	"github.com/kaldmark-port/tallyport/internal/lab/faults"
	"github.com/kaldmark-port/tallyport/internal/lab/history"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// sampleSize is about how many jobs, spread evenly over the trace, all shards together probe.
	sampleSize = 200
	// minSampleStride keeps the probes of a short trace from outweighing its jobs.
	minSampleStride     = 8
	maxConcurrentProbes = 16
	probeTimeout        = 5 * time.Second
	probeOutcomeWaitMs  = 3000
	// recoveryTimeout is how long a seat may take after the run to catch up and answer.
	recoveryTimeout = time.Minute
	probeRetryDelay = 50 * time.Millisecond
)

type sampledJob struct {
	index, row uint32
	request    record.Request
}

// prober resubmits and reads a sample of the jobs. The SDK would answer a resubmission with a read,
// so the prober signs the original request for another seat and calls Submit itself.
type prober struct {
	generator  *Generator
	stride     uint32
	acked      chan sampledJob
	reader     *client.Client
	verifier   *certificate.Verifier
	transports [record.OwnerCount]*http.Transport

	mutex sync.Mutex
	// sample and probes are guarded by mutex.
	sample []sampledJob
	probes []history.Probe
}

func newProber(g *Generator) *prober {
	m := g.Layout.Manifest
	stride := max(minSampleStride, len(g.Trace.Rows)/sampleSize)
	p := &prober{generator: g, stride: uint32(stride), acked: make(chan sampledJob, len(g.Trace.Rows)/stride+1), verifier: certificate.NewVerifier(m)}
	p.reader = client.New(m, client.Options{ConnectionsPerSeat: 1})
	for seat := range p.transports {
		tlsConfig := transport.NewClientTLSConfig(nil, record.PublicKey{})
		// The devices' clients share m, and add each new epoch to it.
		tlsConfig.VerifyConnection = func(state tls.ConnectionState) error {
			return transport.CheckPeerKey(&state, m.GetLatest().Owners[seat].SeatTLSKey)
		}
		p.transports[seat] = &http.Transport{
			ForceAttemptHTTP2: true, TLSHandshakeTimeout: probeTimeout, TLSClientConfig: tlsConfig,
			DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
				return transport.Connect(ctx, transport.TCP{}, address)
			},
		}
	}
	return p
}

func (p *prober) close() {
	p.reader.Close()
	for _, current := range p.transports {
		current.CloseIdleConnections()
	}
}

// offerJob takes each acked job, once.
func (p *prober) offerJob(index, row uint32, request *record.Request) {
	if row%p.stride != 0 {
		return
	}
	job := sampledJob{index, row, *request}
	p.acked <- job // It has room for the whole sample.
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.sample = append(p.sample, job)
}

// resubmitDuringRun sends each sampled job, while it is open, and one earlier job to random seats.
func (p *prober) resubmitDuringRun(ctx context.Context) {
	var group errgroup.Group
	group.SetLimit(4 * maxConcurrentProbes)
	var earlier []sampledJob
	for {
		select {
		case <-ctx.Done():
			_ = group.Wait() // The probes hold the errors.
			return
		case job := <-p.acked:
			earlier = append(earlier, job)
			for _, probed := range []sampledJob{job, earlier[rand.N(len(earlier))]} {
				group.TryGo(func() error {
					seat := rand.N(record.Owner(record.OwnerCount))
					state, err := p.resubmitJob(ctx, probed, seat)
					p.recordProbe(history.Probe{Kind: history.ProbeResubmit, Row: probed.row, Seat: seat}, state, err)
					return nil
				})
			}
		}
	}
}

func (p *prober) getIdentity(job sampledJob) client.Identity {
	return p.generator.devices[p.generator.Trace.Rows[job.row].Device].GetIdentity()
}

func (p *prober) resubmitJob(ctx context.Context, job sampledJob, seat record.Owner) (*client.JobState, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	m := p.generator.Layout.Manifest
	signature := m.ID().Sign(p.getIdentity(job).Key, &record.Submission{RequestDigest: m.ID().Hash(&job.request), EntrySeat: seat})
	httpClient := &http.Client{Transport: p.transports[seat], CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	service := devicev1connect.NewDeviceServiceClient(httpClient, "https://"+m.Owners[seat].SeatAddress, connect.WithReadMaxBytes(deviceprotocol.MaxResponseBytes))
	response, err := service.Submit(ctx, &devicev1.SubmitRequest{Request: codec.Append(nil, &job.request), Signature: signature[:], WaitMs: probeOutcomeWaitMs})
	if err != nil {
		return nil, err
	}
	return p.verifyProof(response.GetJob().GetProof(), job.request.JobID)
}

// verifyProof accepts any request under id, so that a second one shows up as another assignment.
func (p *prober) verifyProof(proof []byte, id record.JobID) (*client.JobState, error) {
	var answers deviceprotocol.AnswerBatch
	if err := codec.Decode(proof, &answers); err != nil {
		return nil, err
	}
	if len(answers) == 0 || answers[0].Kind != deviceprotocol.AnswerFullAck || answers[0].Ack.Record.Request.JobID != id {
		return nil, errors.New("the answer has no ack of the job")
	}
	state := &client.JobState{Ack: answers[0].Ack}
	err := p.verifier.VerifyRecord(state.Ack.Record, &state.Ack.Inclusion)
	if last := &answers[len(answers)-1]; err == nil && last.Kind == deviceprotocol.AnswerOutcome {
		last.Restore(&state.Ack.Record.Request, p.generator.Layout.Manifest.ID().Hash(&state.Ack.Record.Request))
		state.Result, err = &client.Result{Certificate: last.Certificate}, p.verifier.VerifyCertificate(last.Certificate)
	}
	return state, err
}

func (p *prober) readJob(ctx context.Context, job sampledJob, seat record.Owner) (*client.JobState, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	return p.reader.GetJob(ctx, p.getIdentity(job), job.request.JobID, client.ReadOptions{Seat: &seat})
}

func (p *prober) recordProbe(probe history.Probe, state *client.JobState, err error) {
	if id := p.generator.Layout.Manifest.ID(); err != nil {
		probe.Error = fmt.Sprintf("%.300s", err)
	} else {
		probe.Assignment = history.ComputeFingerprint(id, state.Ack.Record, &state.Ack.Checkpoint.Checkpoint)
		if probe.HasOutcome = state.Result != nil; probe.HasOutcome {
			outcome := &state.Result.Certificate.Outcome
			probe.Outcome = history.ComputeFingerprint(id, outcome.Record, &outcome.Checkpoint.Checkpoint)
		}
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.probes = append(p.probes, probe)
}

// probeAfterRun has every running honest seat read and resubmit the sample, and returns all probes. If ctx
// ends first, it leaves out those without an answer, for which no seat is to blame.
func (p *prober) probeAfterRun(ctx context.Context) []history.Probe {
	if ctx.Err() == nil {
		p.probeSeats(ctx)
	}
	return slices.DeleteFunc(p.probes, func(probe history.Probe) bool { return ctx.Err() != nil && probe.Error != "" })
}

func (p *prober) probeSeats(ctx context.Context) {
	g := p.generator
	ended := slices.DeleteFunc(p.sample, func(job sampledJob) bool { return g.jobs[job.index].Status == 0 })
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	p.reader.UpdateManifest(ctx)
	var seats sync.WaitGroup
	for _, seat := range faults.ListRecoveredSeats(g.Faults, g.load.EndTime, g.Trace.GetDuration()) {
		seats.Go(func() { p.probeSeat(ctx, seat, ended) })
	}
	seats.Wait()
}

func (p *prober) probeSeat(ctx context.Context, seat record.Owner, jobs []sampledJob) {
	if err := retryUntilDone(ctx, probeRetryDelay, func() error { return p.requireCaughtUp(ctx, seat) }); err != nil {
		p.generator.Logger.Warn("a seat has not caught up", "seat", seat, "error", err)
	}
	var group errgroup.Group
	group.SetLimit(maxConcurrentProbes)
	for _, job := range jobs {
		for kind, ask := range map[history.ProbeKind]func(context.Context, sampledJob, record.Owner) (*client.JobState, error){
			history.ProbeRead: p.readJob, history.ProbeResubmit: p.resubmitJob,
		} {
			group.Go(func() error {
				var state *client.JobState
				err := retryUntilDone(ctx, probeRetryDelay, func() (err error) {
					state, err = ask(ctx, job, seat)
					return err
				})
				p.recordProbe(history.Probe{Kind: kind, Row: job.row, Seat: seat, AfterRun: true}, state, err)
				return nil
			})
		}
	}
	_ = group.Wait() // The probes hold the errors.
}

func (p *prober) requireCaughtUp(ctx context.Context, seat record.Owner) error {
	status, err := p.reader.GetSeatStatus(ctx, seat)
	if expected := p.generator.load.MaxHeight; err == nil && (status.Height < expected || status.MissingHeights > 0) {
		err = fmt.Errorf("phase is %s, height is %d of %d, and %d heights are missing", status.Phase, status.Height, expected, status.MissingHeights)
	}
	return err
}

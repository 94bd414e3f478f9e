package byzantine

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"time"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/lab/faults"
	"github.com/kaldmark-port/tallyport/internal/precisetimer"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	floodDeviceCount = 64
	// floodJobsPerPoll is 2,000 jobs a second.
	floodJobsPerPoll = 20
	// maxOpenFloodJobs bounds the jobs without an outcome, refused ones included.
	maxOpenFloodJobs    = 4096
	floodCostLevelCount = 6
	floodInputBytes     = 1024
	// withheldInputBytes lets maxOpenFloodJobs fit into the 32 KiB that the SDK releases without any upload.
	withheldInputBytes  = 8
	enrollRetryInterval = 100 * time.Millisecond
)

var errExcludedAddress = errors.New("a flooding device does not connect to this address")

// jobFlooder submits valid jobs through the SDK.
type jobFlooder struct {
	seat         *faultySeat
	flood        *behavior
	devicePrefix string
	jobsPerPoll  int64
	// uploads is whether the devices can reach workers.
	uploads       bool
	usesLeastCost bool
	// createInput returns the input of the jobs whose cost is the kernel's highest, halved costLevel times.
	createInput func(costLevel int) []byte
}

// newJobFlooder implements the part of flood that submits jobs and never uploads their inputs.
func newJobFlooder(s *faultySeat) jobFlooder {
	return jobFlooder{
		seat: s, flood: s.newBehavior(faults.Flood), devicePrefix: "flood", jobsPerPoll: floodJobsPerPoll,
		createInput: func(int) []byte { return make([]byte, withheldInputBytes) },
	}
}

// listJobs returns a job of each cost level. Long jobs fill the cost limits, and short ones what remains of them.
func (f jobFlooder) listJobs() (jobs []client.Job) {
	kernel := &f.seat.Manifest.Kernels[0]
	for costLevel := range floodCostLevelCount {
		cost := time.Duration(max(kernel.MaxCostMs>>costLevel, kernel.MinCostMs)) * time.Millisecond
		if f.usesLeastCost {
			cost = time.Duration(max(kernel.MinCostMs, 1)) * time.Millisecond
		}
		jobs = append(jobs, client.Job{Kernel: kernel.Name, Cost: cost, Input: f.createInput(costLevel)})
	}
	return jobs
}

func (f jobFlooder) run(ctx context.Context) {
	if !f.flood.isConfigured() {
		return
	}
	identities, jobs := f.seat.enrollDevices(ctx, f.devicePrefix, floodDeviceCount), f.listJobs()
	for precisetimer.SleepUnlessCanceled(ctx, pollInterval) {
		if !f.flood.isActive() {
			continue
		}
		if err := f.submitJobs(ctx, identities, jobs); err != nil {
			f.seat.Logger.Error("the flood of jobs stopped", "error", err)
			return
		}
	}
}

// submitJobs returns when the flood is no longer active. Closing the client ends its retries.
func (f jobFlooder) submitJobs(ctx context.Context, identities []client.Identity, jobs []client.Job) error {
	flooder := client.New(f.seat.Manifest, client.Options{Dialer: f, ConnectionsPerSeat: 1})
	defer flooder.Close()
	devices := make([]*client.Device, len(identities))
	for index, identity := range identities {
		var err error
		if devices[index], err = flooder.NewDevice(identity); err != nil {
			return err
		}
	}
	var openCount atomic.Int64
	observeEvent := func(observed client.Event) { f.countEvent(&observed, &openCount) }
	for f.flood.isActive() && precisetimer.SleepUnlessCanceled(ctx, pollInterval) {
		for range min(f.jobsPerPoll, maxOpenFloodJobs-openCount.Load()) {
			if f.flood.findFault(event{key: rand.Uint64()}) == nil {
				continue
			}
			job := jobs[rand.IntN(len(jobs))]
			job.Observer = observeEvent
			if _, err := devices[rand.IntN(len(devices))].Start(job); err == nil {
				openCount.Add(1)
			}
		}
	}
	return nil
}

func (f jobFlooder) countEvent(observed *client.Event, openCount *atomic.Int64) {
	switch observed.Kind {
	case client.EventAck:
		if f.flood.countVariant("acked_job"); !f.uploads {
			f.seat.hasFloodAck.Store(true)
		}
	case client.EventOutcome:
		if openCount.Add(-1); observed.Result.Status == record.StatusCertified {
			f.flood.countVariant("certified_job")
		}
	case client.EventError:
		openCount.Add(-1)
	}
}

// Dial implements client.Dialer. With a victim, it reaches only the victim's seat.
func (f jobFlooder) Dial(ctx context.Context, address string) (net.Conn, error) {
	reachable := f.uploads
	for owner := range record.Owner(record.OwnerCount) {
		if f.seat.Manifest.Owners[owner].SeatAddress == address {
			reachable = f.flood.isAimedAt(owner)
		}
	}
	if reachable {
		return transport.TCP{}.Dial(ctx, address)
	}
	<-ctx.Done() // A dial that fails at once is repeated at once, on cores that honest processes share.
	return nil, errExcludedAddress
}

// enrollDevices enrolls count devices named prefix-N. It retries until that succeeds or ctx ends.
func (s *faultySeat) enrollDevices(ctx context.Context, prefix string, count int) []client.Identity {
	identities := make([]client.Identity, count)
	enrollments := make([]record.Enrollment, count)
	for index := range identities {
		// The keys follow from the seat's, so that a restart enrolls the same ones.
		principal := record.Principal{Owner: s.Owner, Role: record.RoleDevice, Name: fmt.Sprintf("%s-%d", prefix, index)}
		key := ed25519.NewKeyFromSeed(ed25519.Sign(s.SigningKey, []byte(principal.Name))[:ed25519.SeedSize])
		identities[index] = client.Identity{Principal: principal, Key: key}
		enrollments[index] = record.Enrollment{Principal: principal, Key: record.GetPublicKey(key)}
	}
	for s.Layout.Enroll(ctx, enrollments) != nil {
		if !precisetimer.SleepUnlessCanceled(ctx, enrollRetryInterval) {
			break
		}
	}
	return identities
}

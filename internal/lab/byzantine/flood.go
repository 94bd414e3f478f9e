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
	floodInputBytes     = 1024
	enrollRetryInterval = 100 * time.Millisecond
)

var errNoUpload = errors.New("a flooding device connects only to seats")

// jobFlooder implements the part of flood that submits valid jobs and never uploads their inputs.
type jobFlooder struct {
	seat  *faultySeat
	flood *behavior
}

func newJobFlooder(s *faultySeat) jobFlooder { return jobFlooder{s, s.newBehavior(faults.Flood)} }

func (f jobFlooder) run(ctx context.Context) {
	if !f.flood.isConfigured() {
		return
	}
	identities := f.seat.enrollDevices(ctx, "flood", floodDeviceCount)
	for precisetimer.SleepUnlessCanceled(ctx, pollInterval) {
		if !f.flood.isActive() {
			continue
		}
		if err := f.submitJobs(ctx, identities); err != nil {
			f.seat.Logger.Error("the flood of jobs stopped", "error", err)
			return
		}
	}
}

// submitJobs returns when the flood is no longer active. Closing the client ends its retries.
func (f jobFlooder) submitJobs(ctx context.Context, identities []client.Identity) error {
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
	kernel := &f.seat.Manifest.Kernels[0]
	job := client.Job{Kernel: kernel.Name, Input: make([]byte, floodInputBytes), Observer: func(observed client.Event) {
		switch observed.Kind {
		case client.EventAck:
			f.flood.countVariant("acked_job")
			f.seat.hasFloodAck.Store(true)
		case client.EventOutcome, client.EventError:
			openCount.Add(-1)
		}
	}}
	for f.flood.isActive() && precisetimer.SleepUnlessCanceled(ctx, pollInterval) {
		for range min(floodJobsPerPoll, maxOpenFloodJobs-openCount.Load()) {
			if f.flood.findFault(event{key: rand.Uint64()}) == nil {
				continue
			}
			// Long jobs fill the cost limits, and short ones what remains of them.
			job.Cost = time.Duration(max(kernel.MaxCostMs>>rand.IntN(6), kernel.MinCostMs)) * time.Millisecond
			if _, err := devices[rand.IntN(len(devices))].Start(job); err == nil {
				openCount.Add(1)
			}
		}
	}
	return nil
}

// Dial implements client.Dialer. It reaches no worker, and with a victim only the victim's seat.
func (f jobFlooder) Dial(ctx context.Context, address string) (net.Conn, error) {
	for owner := range record.Owner(record.OwnerCount) {
		if f.seat.Manifest.Owners[owner].SeatAddress == address && f.flood.isAimedAt(owner) {
			return transport.TCP{}.Dial(ctx, address)
		}
	}
	<-ctx.Done() // A dial that fails at once is repeated at once, on cores that honest processes share.
	return nil, errNoUpload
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

package order

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/pprof"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/consensus"
	"github.com/kaldmark-port/tallyport/internal/engine"
	"github.com/kaldmark-port/tallyport/internal/lab/faultnet"
	"github.com/kaldmark-port/tallyport/internal/lab/faults"
	"github.com/kaldmark-port/tallyport/internal/lab/hostclock"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/internal/worker/rawsocket"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	walName = "wal"
	// A seat's live heap is a few MB here, so the default of 100 would collect many times a second.
	gcPercent        = 800
	memoryLimitBytes = 1 << 30
)

// seat is the state of one seat process.
type seat struct {
	application
	network *faultnet.Network
	mesh    *transport.Mesh
	server  *transport.Server
	engine  *engine.Engine
}

// runSeat runs a seat until input ends.
func runSeat(ctx context.Context, input io.Reader, output io.Writer) error {
	decoder := gob.NewDecoder(input)
	var settings seatConfig
	if err := decoder.Decode(&settings); err != nil {
		return fmt.Errorf("reading the seat's configuration from standard input: %w", err)
	}
	tuneRuntime()
	s, err := newSeat(&settings, output)
	if err != nil {
		return err
	}
	listener, err := s.network.Listen(settings.Addresses[settings.Owner])
	if err != nil {
		return errors.Join(err, s.engine.Close())
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	startTimes := make(chan time.Time, 1)
	go func() {
		defer cancel()
		var start time.Duration
		if decoder.Decode(&start) == nil {
			startTimes <- hostclock.ConvertToTime(start)
			_, _ = io.Copy(io.Discard, input)
		}
	}()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return s.engine.Run(ctx) })
	group.Go(func() error { return s.server.Serve(ctx, listener) })
	group.Go(func() error { return s.storePositions(ctx) })
	group.Go(func() error { return s.measureUsage(ctx, startTimes) })
	s.mesh.Run(ctx)
	return group.Wait()
}

// tuneRuntime gives the seat a seventh of the host, unless the environment says otherwise.
// journal/engine-latency.md has the gain of each setting.
func tuneRuntime() {
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(max(2, runtime.GOMAXPROCS(0)/record.OwnerCount))
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
		debug.SetMemoryLimit(memoryLimitBytes)
	}
}

func newSeat(settings *seatConfig, output io.Writer) (*seat, error) {
	consortium, owner, logger := settings.buildConsortium(), settings.Owner, slog.New(slog.NewTextHandler(os.Stderr, nil))
	s := new(seat)
	s.config, s.positions = settings, make(chan []byte, 1)
	s.schedule = faults.NewSchedule(settings.Options.Faults, faults.NewSeatTarget(owner), settings.Options.Duration)
	var outputMutex sync.Mutex
	encoder := gob.NewEncoder(output)
	s.emit = func(event seatEvent) error {
		outputMutex.Lock()
		defer outputMutex.Unlock()
		return encoder.Encode(event)
	}
	s.network = faultnet.New(rawsocket.Network{}, s.schedule)
	s.mesh = transport.NewMesh(consortium.Manifest, owner, consortium.TLSKeys[owner], s.network, logger)
	s.server = transport.NewServer(consortium.TLSKeys[owner])
	s.server.Handle(transport.MeshProtocol, s.mesh.Accept)
	s.server.Handle(requestProtocol, s.receiveRequests)
	position, err := os.ReadFile(settings.formatSeatPath(owner, positionName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	s.engine, err = engine.New(engine.Config{
		Manifest: consortium.Manifest, Owner: owner, SigningKey: consortium.SigningKeys[owner],
		FS: vfs.Default, Directory: settings.formatSeatPath(owner, walName), Peers: s.mesh, Position: position,
		Application: &s.application, MinRoundDuration: settings.Options.MinRoundDuration, BurstRounds: consensus.JobBurstRounds, Logger: logger,
	})
	s.notifyPayload = s.engine.NotifyPayload
	return s, err
}

func (s *seat) receiveRequests(ctx context.Context, conn *transport.Conn) {
	conn.GetLease().Authenticate(transport.AccountExempt)
	buffer := make([]byte, maxFrameBytes)
	for {
		_, bodyBytes, err := conn.ReceiveHeader(maxFrameBytes)
		if err != nil || bodyBytes%requestBytes != 0 || conn.ReceiveBody(buffer[:bodyBytes]) != nil {
			return
		}
		s.queueRequests(ctx, buffer[:bodyBytes])
	}
}

// storePositions keeps the WAL as long as a real seat does: back to the position before the newest.
func (s *seat) storePositions(ctx context.Context) error {
	var previous []byte
	for {
		select {
		case position := <-s.positions:
			if err := config.ReplaceFile(s.config.formatSeatPath(s.config.Owner, positionName), position, 0o600); err != nil {
				return err
			}
			if err := errors.Join(s.engine.ReportSnapshot(position), s.engine.Prune(previous)); err != nil {
				return err
			}
			previous = position
		case <-ctx.Done():
			return nil
		}
	}
}

// measureUsage starts the fault schedule, and reports the counters over the measured load.
func (s *seat) measureUsage(ctx context.Context, startTimes <-chan time.Time) error {
	var start time.Time
	select {
	case start = <-startTimes:
	case <-ctx.Done():
		return nil
	}
	s.schedule.SetStart(start)
	sleepUntil(ctx, start)
	if s.config.Options.Profile {
		file, err := os.Create(s.config.formatOutputPath("pprof"))
		if err != nil {
			return err
		}
		defer file.Close()
		if err := pprof.StartCPUProfile(file); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	usage, firstTime, firstCPUTime := &usageEvent{Before: s.engine.GetStats()}, time.Now(), readCPUTime()
	sleepUntil(ctx, start.Add(s.config.Options.Duration))
	usage.After, usage.Elapsed, usage.CPUTime = s.engine.GetStats(), time.Since(firstTime), readCPUTime()-firstCPUTime
	usage.FaultCounts = s.network.GetCounts()
	usage.FaultCounts[faults.Slow] = s.slowedCount.Load()
	return s.emit(seatEvent{Usage: usage})
}

func readCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // Fails only for other arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// sleepUntil reports whether deadline came before ctx ended.
func sleepUntil(ctx context.Context, deadline time.Time) bool {
	select {
	case <-time.After(time.Until(deadline)):
		return true
	case <-ctx.Done():
		return false
	}
}

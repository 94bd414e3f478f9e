// Package gateway submits jobs for devices that have no SDK. docs/gateway.md is its manual.
//
// Each source of jobs authenticates a device, calls acceptJob, and acknowledges the job only once package outbox has
// stored it or its result. Only that package talks to the port, through the SDK's public API.
package gateway

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/epochs"
	"github.com/kaldmark-port/tallyport/internal/gateway/outbox"
	"github.com/kaldmark-port/tallyport/internal/precisetimer"
)

// epochStoreInterval is how often the proofs of new amendments are stored.
const epochStoreInterval = 10 * time.Second

// Options holds what a configuration file does not.
type Options struct {
	Logger *slog.Logger
	// Tracer, if not nil, gets the steps of sampled jobs.
	Tracer client.Tracer
	// FS holds the data directory, and Dialer connects to the port. Each may be nil for the operating system's.
	FS     vfs.FS
	Dialer client.Dialer
	// StalledSeconds is that of outbox.Options.
	StalledSeconds int64
}

type gateway struct {
	config     *config.Gateway
	logger     *slog.Logger
	client     *client.Client
	devices    *Registry
	outbox     *outbox.Outbox
	metrics    *metrics
	fileSystem vfs.FS
	// lastManifestPoll is nil before the first.
	lastManifestPoll atomic.Pointer[manifestPoll]
	unstoredJobs     unstoredJobs
	feedLimiter      feedLimiter
	// inboxes maps a device's name to its *inbox.
	inboxes sync.Map
}

// Run serves until ctx ends. It then stores the open jobs, which the next call continues.
func Run(ctx context.Context, settings *config.Gateway, options Options) error {
	if options.FS == nil {
		options.FS = vfs.Default
	}
	g := &gateway{config: settings, logger: options.Logger, devices: NewRegistry(settings), metrics: newMetrics(), fileSystem: options.FS}
	services := g.listServices()
	if len(services) == 0 {
		return errors.New("the configuration has nothing to serve; add an [http], [directory], [mqtt] or [[webhooks]] table")
	}
	clientOptions := client.Options{Dialer: options.Dialer, Logger: options.Logger, Tracer: options.Tracer}
	g.client = client.New(settings.Consortium, clientOptions)
	defer g.client.Close()
	var err error
	if g.outbox, err = outbox.Open(outbox.Options{
		FS: options.FS, Directory: settings.DataDirectory, Client: g.client, LoadIdentity: g.devices.LoadIdentity, Logger: options.Logger,
		NewClient:        func() *client.Client { return client.New(g.client.GetManifest(), clientOptions) },
		InputMemoryBytes: int64(settings.InputMemoryMiB) << 20, MinFreeBytes: uint64(settings.MinFreeMiB) << 20, Retention: settings.Retention.Duration,
		MaxOpenJobs: int(settings.MaxOpenJobs), MaxDeviceOpenJobs: int(settings.MaxDeviceOpenJobs), StalledSeconds: options.StalledSeconds,
	}); err != nil {
		return err
	}
	g.logger.Info("the gateway has started", "data_directory", settings.DataDirectory, "open_jobs", g.outbox.GetStats().OpenCount)
	if settings.MetricsAddress != "" {
		services = append(services, g.serveMetrics)
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, serve := range services {
		group.Go(func() error { return serve(ctx) })
	}
	group.Go(func() error { g.followCatalog(ctx); return nil })
	g.storeEpochs(ctx)
	return errors.Join(group.Wait(), g.outbox.Close())
}

// listServices returns the configured sources of jobs and the webhooks. Each returns once its context has ended and it no longer uses the outbox.
func (g *gateway) listServices() (services []func(context.Context) error) {
	if g.config.HTTP.ListenAddress != "" {
		services = append(services, g.serveHTTP)
	}
	if g.config.Directory.Path != "" {
		services = append(services, g.watchDirectory)
	}
	if g.config.Broker != nil {
		services = append(services, g.serveMQTT)
	}
	for _, webhook := range g.config.Webhooks {
		services = append(services, func(ctx context.Context) error { return g.runWebhook(ctx, &webhook) })
	}
	return services
}

// storeEpochs keeps a restarted gateway from trusting retired keys. It returns when ctx ends.
func (g *gateway) storeEpochs(ctx context.Context) {
	for storedEpoch, isRunning := uint32(0), true; isRunning; {
		isRunning = precisetimer.SleepUnlessCanceled(ctx, epochStoreInterval)
		m := g.client.GetManifest()
		if m.Epoch == storedEpoch {
			continue
		}
		if err := epochs.SaveFile(g.fileSystem, g.config.DataDirectory, m); err != nil {
			g.logger.Warn("cannot store the proofs of amendments", "error", err)
		} else {
			storedEpoch = m.Epoch
		}
	}
}

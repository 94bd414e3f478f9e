package gateway

import (
	"context"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/precisetimer"
	"github.com/kaldmark-port/tallyport/manifest"
)

const (
	// catalogInterval is how soon the gateway follows a release or a rollback. No job waits for that, also during an outage.
	catalogInterval = time.Second
	// manifestInterval is how soon an idle gateway learns of an amendment, or of the first user's kernel.
	manifestInterval = 10 * time.Second
	// amendmentTimeout bounds the search for an amendment or a release that allows a job.
	amendmentTimeout = time.Second
)

// manifestPoll is an ended search for amendments and releases.
type manifestPoll struct {
	startedAt time.Time
	// isConclusive is false if too few seats answered to rule out a further one.
	isConclusive bool
}

// followCatalog keeps the manifest and the default versions of the users' kernels current, until ctx ends.
func (g *gateway) followCatalog(ctx context.Context) {
	for polledAt := time.Now(); ctx.Err() == nil; precisetimer.SleepUnlessCanceled(ctx, catalogInterval) {
		kernels := g.client.GetManifest().ListKernels()
		if index := slices.IndexFunc(kernels, func(kernel manifest.Kernel) bool { return kernel.IsUserKernel() }); index >= 0 {
			_ = g.fetchKernel(ctx, client.Job{Kernel: kernels[index].Name}) // The next round tries again.
		}
		if time.Since(polledAt) >= manifestInterval {
			polledAt = time.Now()
			g.confirmManifest(ctx, polledAt)
		}
	}
}

// confirmManifest reports whether the known manifest has all amendments and releases from before since. It reuses a later poll.
func (g *gateway) confirmManifest(ctx context.Context, since time.Time) bool {
	poll := g.lastManifestPoll.Load()
	if poll == nil || poll.startedAt.Before(since) {
		ctx, cancel := context.WithTimeout(ctx, amendmentTimeout)
		defer cancel()
		poll = &manifestPoll{startedAt: time.Now()}
		poll.isConclusive = g.fetchKernel(ctx, client.Job{}) == nil // No manifest allows this job, so the client asks the seats.
		g.lastManifestPoll.Store(poll)
	}
	return poll.isConclusive
}

// fetchKernel has the error of client.Client.FetchAmendments. It also stores the catalog, so that the next process can submit the
// stored jobs before it reaches a seat.
func (g *gateway) fetchKernel(ctx context.Context, job client.Job) error {
	pollError := g.client.FetchAmendments(ctx, job)
	if err := config.WriteCatalogFile(g.config.DataDirectory, g.client.GetManifest()); err != nil {
		g.logger.Warn("storing the catalog of kernels failed", "error", err)
	}
	return pollError
}

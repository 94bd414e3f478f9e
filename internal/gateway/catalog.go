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

// catalogInterval is how soon the gateway follows a release or a rollback. No job waits for that, also during an outage.
const catalogInterval = time.Second

// followCatalog keeps the default versions of the users' kernels current, until ctx ends. It asks nothing while it knows no such kernel.
func (g *gateway) followCatalog(ctx context.Context) {
	for ; ctx.Err() == nil; precisetimer.SleepUnlessCanceled(ctx, catalogInterval) {
		kernels := g.client.GetManifest().ListKernels()
		if index := slices.IndexFunc(kernels, func(kernel manifest.Kernel) bool { return kernel.IsUserKernel() }); index >= 0 {
			g.fetchKernel(ctx, client.Job{Kernel: kernels[index].Name})
		}
	}
}

// fetchKernel also stores the catalog, so that the next process can submit the stored jobs before it reaches a seat.
func (g *gateway) fetchKernel(ctx context.Context, job client.Job) {
	g.client.FetchKernel(ctx, job)
	if err := config.WriteCatalogFile(g.config.DataDirectory, g.client.GetManifest()); err != nil {
		g.logger.Warn("storing the catalog of kernels failed", "error", err)
	}
}

package relay

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// setOfferingWorkers lets only workers offer the model's kernel. The others offer another version.
func (p *port) setOfferingWorkers(workers ...record.WorkerID) {
	requested, other := manifest.Kernel{Name: "k", Digest: record.Digest{1}}, manifest.Kernel{Name: "k", Version: 2, Digest: record.Digest{2}}
	kernels := relayprotocol.Kernels{Catalog: manifest.Catalog{{Kernel: other}, {Kernel: requested}}}
	for owner := range kernels.Offers {
		kernels.Offers[owner] = slices.Repeat([]payload.KernelOffers{payload.KernelOffers("").Add(other.Digest)}, workersPerOwner)
	}
	for _, id := range workers {
		kernels.Offers[id.Owner][id.Index] = payload.KernelOffers("").Add(requested.Digest)
	}
	p.relay.Directory.SetKernels(&kernels)
}

func TestOnlyWorkersWithTheKernelVersionGetOffers(t *testing.T) {
	for _, workers := range [][]record.WorkerID{
		{{Owner: 0}, {Owner: 2, Index: 3}, {Owner: 6, Index: 1}},
		{{Owner: 0, Index: 2}, {Owner: 2, Index: 3}, {Owner: 6, Index: 1}},
		{{Owner: 1}, {Owner: 3, Index: 2}, {Owner: 3, Index: 3}, {Owner: 4, Index: 1}, {Owner: 5}},
	} {
		forEachSeed(t, func(p *port) {
			p.setOfferingWorkers(workers...)
			require.True(t, p.relay.Directory.HasEnoughOffers(&record.Request{Kernel: "k"}))
			p.getVerdict = func(id record.WorkerID, _ *relayprotocol.PeerMessage) relayprotocol.Verdict {
				require.Contains(t, workers, id)
				return relayprotocol.Accepted
			}
			p.submitSteadily(jobCount)
			require.Len(t, p.runUntilIdle(), jobCount)
		})
	}
	p := newPort(t, 1)
	p.setOfferingWorkers(record.WorkerID{}, record.WorkerID{Index: 1}, record.WorkerID{Owner: 1})
	require.False(t, p.relay.Directory.HasEnoughOffers(&record.Request{Kernel: "k"}))
	require.True(t, p.relay.Directory.HasEnoughOffers(&record.Request{Kernel: "built-in"}))
}

package seat

import (
	"context"

	"github.com/kaldmark-port/tallyport/internal/jobtrace"
	"github.com/kaldmark-port/tallyport/internal/worker/query"
	"github.com/kaldmark-port/tallyport/record"
)

func (s *seat) newQueryClient() query.Client {
	return query.Client{Network: s.options.Network, TLSKey: s.epoch.Load().config.TLSKey}
}

// fetchInput asks every own worker that ever ran and is not revoked, since a job's records may be pruned.
func (s *seat) fetchInput(ctx context.Context, digest record.Digest, inputBytes int) ([]byte, error) {
	var workers []query.Worker
	for _, worker := range s.state.ListWorkers(s.config.Owner) {
		if worker.Address != "" && worker.TLSKey != (record.PublicKey{}) {
			workers = append(workers, query.Worker{Name: worker.Name, Endpoint: worker.Endpoint})
		}
	}
	return s.dispatcher.GuardInputQuery(digest, func() ([]byte, error) {
		return s.newQueryClient().FetchInput(ctx, workers, digest, inputBytes)
	})
}

// fetchEvents makes a client for each call, since an amendment can change the TLS key.
func (s *seat) fetchEvents(ctx context.Context, worker record.Endpoint, requestDigest record.Digest) []jobtrace.Event {
	return s.newQueryClient().FetchEvents(ctx, worker, requestDigest)
}

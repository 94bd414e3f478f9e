package deviceapi

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/internal/gen/devicev1"
	"github.com/kaldmark-port/tallyport/internal/ledger"
	"github.com/kaldmark-port/tallyport/record"
)

// An owner has one search at a time, and the next starts after a pause as long as the last one took.
// Searches do not use the owner's time for lookups, which its devices need for their outcomes.
const (
	// maxSearchWait is how long a search waits for its turn before it is refused.
	maxSearchWait = 2 * time.Second
	// maxSearchCharge keeps a pause of the process from being charged to an owner in full.
	maxSearchCharge = 10 * time.Second
	// searchBytesPerSecond lengthens the pause, and so bounds the rate of an owner's responses.
	searchBytesPerSecond = 2 << 20
	// maxSearchedAcks bounds the memory of a search that skips pruned jobs.
	maxSearchedAcks = 4 * deviceprotocol.MaxFindLimit
	// maxListBytes leaves room for the job that exceeds it.
	maxListBytes = deviceprotocol.MaxResponseBytes * 7 / 8
)

// FindJobs lists a reader's own owner's jobs with a reference, newest first.
func (s service) FindJobs(ctx context.Context, message *devicev1.FindJobsRequest) (*devicev1.FindJobsResponse, error) {
	query, err := s.authorizeScopedDownload(getCall(ctx))
	reference, limit := message.GetReference(), cmp.Or(message.GetLimit(), deviceprotocol.DefaultFindLimit)
	switch {
	case err != nil:
		return nil, err
	case query.Principal.Role != record.RoleReader:
		return nil, newError(connect.CodePermissionDenied, "only a reader may search by reference, and %s is a %s", query.Principal.Name, query.Principal.Role)
	case reference == "" || len(reference) > record.MaxReferenceBytes:
		return nil, newError(connect.CodeInvalidArgument, "reference has %d bytes, expected 1 to %d", len(reference), record.MaxReferenceBytes)
	case limit > deviceprotocol.MaxFindLimit:
		return nil, newError(connect.CodeInvalidArgument, "limit is %d, expected at most %d", limit, deviceprotocol.MaxFindLimit)
	}
	refusal := s.waitForFinality(ctx)
	if refusal != nil && !message.GetAllowIncomplete() {
		return nil, refusal
	}
	response, err := s.searchInTurn(ctx, &query, reference, int(limit))
	if err == nil && response.Incomplete && !message.GetAllowIncomplete() {
		err = ledger.ErrMissing
	}
	if err != nil {
		return nil, convertHintToError(s.explainLookupError(err))
	}
	response.Incomplete = response.Incomplete || refusal != nil
	return response, nil
}

// searchInTurn is searchLedger within the limit of the reader's owner.
func (s *Server) searchInTurn(ctx context.Context, query *deviceprotocol.Query, reference string, limit int) (*devicev1.FindJobsResponse, error) {
	turn := s.limits.searchTurns[query.Principal.Owner]
	select {
	case turn <- struct{}{}:
	case <-time.After(maxSearchWait):
		return nil, errLookupLimit
	case <-ctx.Done():
		return nil, errLookupLimit
	}
	start := time.Now()
	response, err := s.searchLedger(ctx, query, reference, limit)
	pause := min(time.Since(start), maxSearchCharge) + time.Duration(proto.Size(response))*time.Second/searchBytesPerSecond
	time.AfterFunc(pause, func() { <-turn })
	return response, err
}

// searchLedger lists the stored jobs, and states which others the list may lack. A job with a stored assignment and
// a pruned outcome does not count toward limit, so the search is repeated with more acks until the list is full.
func (s *Server) searchLedger(ctx context.Context, query *deviceprotocol.Query, reference string, limit int) (*devicev1.FindJobsResponse, error) {
	for ackLimit := limit + 1; ; ackLimit *= 2 {
		response, isFinal, err := s.searchNewestAcks(ctx, query, reference, limit, ackLimit)
		// PrunedHeight is not below the ack of a skipped job, so it covers the older acks that stay unsearched.
		if err != nil || isFinal || ackLimit >= maxSearchedAcks {
			return response, err
		}
	}
}

// searchNewestAcks lists at most limit jobs of the newest ackLimit acks. isFinal is false if older acks may extend the list.
func (s *Server) searchNewestAcks(ctx context.Context, query *deviceprotocol.Query, reference string, limit, ackLimit int) (_ *devicev1.FindJobsResponse, isFinal bool, _ error) {
	stored := s.config.Ledger
	acks, earlierGaps, err := s.findCoveredAcks(ctx, query, reference, ackLimit)
	if err != nil {
		return nil, false, err
	}
	joinEpoch := s.config.Manifest.GetLatest().GetJoinEpoch(query.Principal.Owner)
	acks = slices.DeleteFunc(acks, func(ack *record.Ack) bool { return ack.Checkpoint.Checkpoint.Epoch < joinEpoch })
	response, listBytes := new(devicev1.FindJobsResponse), 0
	var oldestHeight uint64 // It stays 0 unless the list is truncated.
	for _, ack := range acks {
		job, err := stored.FindJob(ack.Record.Request.JobID)
		if errors.Is(err, ledger.ErrPruned) && ctx.Err() == nil {
			continue // PrunedHeight covers it.
		}
		if response.Truncated = len(response.Jobs) == limit || listBytes > maxListBytes || ctx.Err() != nil; response.Truncated {
			oldestHeight = ack.Checkpoint.Checkpoint.Height
			break
		}
		if errors.Is(err, ledger.ErrNotFound) {
			job = &ledger.Job{Ack: ack, Incomplete: true} // Its segment was lost just now.
		} else if err != nil {
			return nil, false, err
		}
		response.Jobs, response.Incomplete = append(response.Jobs, s.describeJob(job)), response.Incomplete || job.Incomplete
		listBytes += proto.Size(response.Jobs[len(response.Jobs)-1])
	}
	for _, gap := range slices.Concat(earlierGaps, stored.ListGaps()) {
		response.Incomplete = response.Incomplete || gap.Last > oldestHeight
	}
	for _, pruned := range stored.ListPruned() {
		response.PrunedHeight = pruned.Last
	}
	return response, response.Truncated || len(acks) < ackLimit, nil
}

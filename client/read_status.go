package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/gen/devicev1"
	"github.com/kaldmark-port/tallyport/internal/gen/devicev1/devicev1connect"
	"github.com/kaldmark-port/tallyport/record"
)

// Status is one seat's view of the consortium. Nothing in it is proven.
type Status struct {
	ConsortiumID string `json:"consortium_id"`
	// Seat is the owner of the seat whose view this is.
	Seat string `json:"seat"`
	// Ready is true if that seat accepts new requests.
	Ready bool `json:"ready"`
	// Phase is "upgrading", "joining", "starting", "recovering", "catching_up", "stalled" or "ready".
	Phase string `json:"phase"`
	// WaitingFor names the owners whose answers a starting or recovering seat waits for.
	WaitingFor []string `json:"waiting_for"`
	// Epoch counts the amendments since the founding.
	Epoch uint32 `json:"epoch"`
	// Height is that of the newest final checkpoint.
	Height  uint64 `json:"height"`
	Round   uint64 `json:"round"`
	ClockMs uint64 `json:"clock_ms"`
	// MissingHeights counts the ledger entries that the seat has yet to backfill.
	MissingHeights uint64 `json:"missing_heights"`
	OpenJobs       uint64 `json:"open_jobs"`
	// Owners is in the manifest's order.
	Owners []OwnerStatus `json:"owners"`
	// KernelAgreements has the manifest's kernels, in its order, and then the released ones.
	KernelAgreements []KernelAgreement `json:"kernel_agreements"`
}

// OwnerStatus describes one owner's seat, workers and devices.
type OwnerStatus struct {
	Name string `json:"name"`
	// Reachable is true if this owner's seat answered the client. Phase and Height are its own answer.
	Reachable bool   `json:"reachable"`
	Phase     string `json:"phase"`
	Height    uint64 `json:"height"`
	// Build and RulesVersion are its own answer too. A seat with rules version 1 does not name its build.
	Build        string `json:"build"`
	RulesVersion uint32 `json:"rules_version"`
	// WorkerLinks is its own answer too.
	WorkerLinks []WorkerLink `json:"worker_links"`
	// Connected is true if the seat whose view this is has a connection to this owner's seat.
	Connected bool `json:"connected"`
	// Round is that of this owner's newest block, which is LagRounds behind the newest of all.
	Round     uint64 `json:"round"`
	LagRounds uint64 `json:"lag_rounds"`
	// WorkersUp and Slots are 0 while this owner's seat is silent, since its workers then cannot vote.
	WorkersUp       uint32 `json:"workers_up"`
	WorkersEnrolled uint32 `json:"workers_enrolled"`
	Slots           uint32 `json:"slots"`
	ContractedSlots uint32 `json:"contracted_slots"`
	// OpenRuns and OpenCostMs are the unfinished work on this owner's workers.
	OpenRuns   uint64 `json:"open_runs"`
	OpenCostMs uint64 `json:"open_cost_ms"`
	// OpenJobs counts the open jobs of this owner's devices.
	OpenJobs uint64 `json:"open_jobs"`
	// Standing is how each owner's workers have served this owner's devices, in the manifest's order.
	Standing []Standing `json:"standing"`
	// EvidenceCount is the number of evidence records against this owner.
	EvidenceCount uint64 `json:"evidence_count"`
	// Throttled is true while this owner's new jobs are best-effort or penalized.
	Throttled bool `json:"throttled"`
}

// Standing is one cell of the standing matrix.
type Standing struct {
	// Score is the mean delay of a run in milliseconds. Higher is worse.
	Score   float64 `json:"score"`
	Suspect bool    `json:"suspect"`
}

// GetStatus asks every seat, and returns the view of the one with the median height, which is
// between those of two honest seats if five answer. It fails only if no seat answers.
func (c *Client) GetStatus(ctx context.Context) (*Status, error) {
	return c.fetchStatus(ctx, c.listSeats(0))
}

// GetSeatStatus returns the view of one seat.
func (c *Client) GetSeatStatus(ctx context.Context, seat record.Owner) (*Status, error) {
	if err := codec.Validate(&seat); err != nil {
		return nil, fmt.Errorf("seat: %w", err)
	}
	return c.fetchStatus(ctx, []record.Owner{seat})
}

func (c *Client) fetchStatus(ctx context.Context, seats []record.Owner) (*Status, error) {
	known := c.GetManifest()
	question := poll[*devicev1.Status]{seats: seats}
	question.ask = func(ctx context.Context, seat devicev1connect.DeviceServiceClient, _ bool) (*devicev1.Status, error) {
		response, err := seat.GetStatus(ctx, new(devicev1.GetStatusRequest))
		return response.GetStatus(), err
	}
	replies, err := question.run(ctx, c, func(replies []reply[*devicev1.Status]) time.Duration {
		switch answerCount := len(listValues(replies)); {
		case len(replies) == len(seats):
			return noGrace
		case answerCount >= record.Quorum:
			return quorumGrace
		case answerCount >= record.VoteQuorum:
			return minorityGrace
		}
		return unlimitedGrace
	})
	if err != nil {
		return nil, err
	}
	failure := errors.New("timeout")
	replies = slices.DeleteFunc(replies, func(current reply[*devicev1.Status]) bool {
		failure = cmp.Or(current.err, failure)
		return current.err != nil
	})
	if len(replies) == 0 {
		return nil, fmt.Errorf("no seat answered: %w", failure)
	}
	slices.SortFunc(replies, func(first, second reply[*devicev1.Status]) int {
		return cmp.Or(cmp.Compare(first.value.GetHeight(), second.value.GetHeight()), cmp.Compare(first.seat, second.seat))
	})
	median := replies[len(replies)/2]
	if median.value.GetEpoch() > known.Epoch && c.fetchEpochs(ctx, median.seat, known) {
		return c.fetchStatus(ctx, seats) // Seats may have moved.
	}
	if len(median.value.GetKernelAgreements()) > len(c.GetManifest().ListKernels()) {
		poll, _ := c.startCatalogPoll(maxKernelAge)
		waitForEnd(ctx, poll)
	}
	status := c.convertStatus(median.seat, median.value)
	status.KernelAgreements = combineKernelAgreements(c.GetManifest(), listValues(replies), min(len(seats), record.MaxFaultyOwners+1))
	for _, current := range replies {
		owner := &status.Owners[current.seat]
		owner.Reachable, owner.Phase, owner.Height = true, sanitizeText(current.value.GetPhase()), current.value.GetHeight()
		owner.WorkerLinks = convertWorkerLinks(current.value.GetWorkerLinks(), int(c.GetManifest().Owners[current.seat].MaxWorkers))
		owner.Build, owner.RulesVersion = sanitizeText(current.value.GetBuild()), max(current.value.GetRulesVersion(), 1)
	}
	return status, nil
}

// getElement returns list[index], or nil, whose protobuf getters return zeros.
func getElement[T any](list []*T, index int) *T {
	if index < len(list) {
		return list[index]
	}
	return nil
}

// convertStatus gives a seat's message the shape that the manifest implies, whatever the seat sent.
func (c *Client) convertStatus(seat record.Owner, message *devicev1.Status) *Status {
	status := &Status{
		ConsortiumID: c.manifest.ID().String(), Seat: c.GetManifest().Owners[seat].Name, Ready: message.GetReady(), Phase: sanitizeText(message.GetPhase()),
		WaitingFor: []string{}, Epoch: message.GetEpoch(), Height: message.GetHeight(), Round: message.GetRound(), ClockMs: message.GetClockMs(),
		MissingHeights: message.GetMissingHeights(), OpenJobs: message.GetOpenJobs(),
	}
	for index, owner := range c.GetManifest().Owners {
		if slices.Contains(message.GetWaitingFor(), owner.Name) {
			status.WaitingFor = append(status.WaitingFor, owner.Name)
		}
		stated := getElement(message.GetOwners(), index)
		converted := OwnerStatus{
			Name: owner.Name, Connected: stated.GetConnected(), Round: stated.GetRound(), LagRounds: stated.GetLagRounds(),
			WorkersUp: stated.GetWorkersUp(), WorkersEnrolled: stated.GetWorkersEnrolled(), Slots: stated.GetSlots(), ContractedSlots: owner.ContractedSlots,
			OpenRuns: stated.GetOpenRuns(), OpenCostMs: stated.GetOpenCostMs(), OpenJobs: stated.GetOpenJobs(), EvidenceCount: stated.GetEvidenceCount(),
			Throttled: stated.GetThrottled(),
		}
		for column := range record.OwnerCount {
			cell := getElement(stated.GetStanding(), column)
			standing := Standing{Score: cell.GetScore(), Suspect: cell.GetSuspect()}
			if math.IsNaN(standing.Score) || math.IsInf(standing.Score, 0) {
				standing.Score = 0 // JSON has no such number.
			}
			converted.Standing = append(converted.Standing, standing)
		}
		status.Owners = append(status.Owners, converted)
	}
	return status
}

// WorkerLink describes one worker's link to its own seat.
type WorkerLink struct {
	Worker string `json:"worker"`
	// State is "healthy" or "down". A seat of an earlier release may also say "slow" or "unreachable".
	State string `json:"state"`
	// Deprecated: Seats no longer measure links, so these are 0. Read the worker's metrics instead.
	ReceivedBytesPerSecond, SentBytesPerSecond, BytesInFlight uint64 `json:"-"`
	// Deprecated: It is 0.
	ProbeMs float64 `json:"-"`
}

func convertWorkerLinks(messages []*devicev1.WorkerLink, maxCount int) []WorkerLink {
	links := make([]WorkerLink, min(len(messages), maxCount))
	for index, message := range messages[:len(links)] {
		links[index] = WorkerLink{Worker: sanitizeText(message.GetWorker()), State: sanitizeText(message.GetState())}
	}
	return links
}

package seat

import (
	"context"
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/gen/devicev1"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/precisetimer"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/internal/seat/operator"
)

// This file serves the catalog of users' kernels, and takes the owner's approvals into the log.

const (
	approvalTimeout      = 30 * time.Second
	approvalPollInterval = 10 * time.Millisecond
	// approvalRepeatInterval separates the proposals of one change, since a payload can be lost.
	approvalRepeatInterval = time.Second
)

var approvalNames = []string{payload.NotApproved: "", payload.Approved: "approved", payload.ApprovedOnRequest: "on_request"}

// listKernels returns nil unless the seat is ready.
func (s *seat) listKernels(includesOffers bool) *devicev1.ListKernelsResponse {
	catalog := s.config.Manifest.GetCatalog()
	if catalog == nil || s.monitor.getPhase() != operator.PhaseReady {
		return nil
	}
	response := &devicev1.ListKernelsResponse{Catalog: codec.Append(nil, &catalog), Epoch: s.config.Manifest.GetLatest().Epoch}
	if !includesOffers {
		return response
	}
	var offers []scheduler.KernelOffer
	s.state.ReadScheduler(func(state *scheduler.Scheduler) { offers = state.ListKernelOffers() })
	for _, offer := range offers {
		version := &devicev1.KernelVersion{
			Name: offer.Name, Version: uint32(offer.Version), Digest: offer.Digest.String(), Released: offer.CanRun, Pinned: offer.IsPinned, Default: offer.IsDefault,
		}
		for owner, state := range offer.States {
			version.Owners = append(version.Owners, &devicev1.KernelOffer{Approval: approvalNames[state], Workers: uint32(offer.WorkerCounts[owner])})
		}
		response.Versions = append(response.Versions, version)
	}
	return response
}

// listOwnKernels returns the versions that the owner has approved, and the others that can run.
func (s *seat) listOwnKernels() (kernels []operator.Kernel) {
	s.state.ReadScheduler(func(state *scheduler.Scheduler) {
		owner, offers := s.config.Owner, state.ListKernelOffers()
		approvals, _ := state.GetApprovals(owner)
		for _, offer := range offers {
			listed := operator.Kernel{
				Approval: payload.Approval{Kernel: offer.Kernel, State: offer.States[owner]}, CanRun: offer.CanRun, IsDefault: offer.IsDefault, IsPinned: offer.IsPinned,
				OfferingWorkerCount: offer.WorkerCounts[owner], UpWorkerCount: state.GetStatus().Owners[owner].UpWorkerCount,
			}
			if index := slices.IndexFunc(approvals, func(own payload.Approval) bool { return own.Kernel.Digest == offer.Digest }); index >= 0 {
				listed.Source = approvals[index].Source
			}
			if listed.CanRun || listed.State != payload.NotApproved {
				kernels = append(kernels, listed)
			}
		}
	})
	return kernels
}

// approveKernel returns once the log has approval in effect.
func (s *seat) approveKernel(ctx context.Context, approval *payload.Approval) error {
	ctx, cancel := context.WithTimeout(ctx, approvalTimeout)
	defer cancel()
	var proposedAt time.Time
	var proposedRevision uint32
	for {
		var approvals []payload.Approval
		var revision uint32
		var err error
		s.state.ReadScheduler(func(state *scheduler.Scheduler) {
			approvals, revision = state.GetApprovals(s.config.Owner)
			err = state.CheckApproval(s.config.Owner, approval)
		})
		// Even a change without effect takes a revision, so that none of an abandoned call can follow it.
		if err != nil || !proposedAt.IsZero() && revision != proposedRevision && isInEffect(approval, approvals) {
			return err
		}
		if revision != proposedRevision || time.Since(proposedAt) >= approvalRepeatInterval {
			proposedAt, proposedRevision = time.Now(), revision
			s.mempool.QueueApprovalChange(payload.ApprovalChange{Approval: *approval, Revision: revision})
		}
		if !precisetimer.SleepUnlessCanceled(ctx, approvalPollInterval) {
			return fmt.Errorf("the log did not confirm the change within %s; it may still take effect", approvalTimeout)
		}
	}
}

func isInEffect(approval *payload.Approval, approvals []payload.Approval) bool {
	for _, logged := range approvals {
		if logged.Kernel.Name == approval.Kernel.Name && logged.Kernel.Version == approval.Kernel.Version {
			return reflect.DeepEqual(&logged, approval)
		}
	}
	return approval.State == payload.NotApproved
}

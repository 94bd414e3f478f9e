package cli

import (
	"context"
	"errors"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/epochs"
	"github.com/kaldmark-port/tallyport/internal/revocation"
	"github.com/kaldmark-port/tallyport/internal/seat/operator"
	"github.com/kaldmark-port/tallyport/internal/transport"
)

// revokeAtOtherSeats handles a revocation if the own seat is not ready, and a quorum of seats answers.
func (o *enrollOptions) revokeAtOtherSeats(ctx context.Context, out *console, seatConfig *config.Seat) (response operator.EnrollResponse, isHandled bool, _ error) {
	if !o.request.Revoke {
		return response, false, nil
	}
	if status, err := getSeatStatus(ctx, seatConfig); err == nil && isReady(status) {
		return response, false, nil
	}
	out.logf("the seat of %s is not ready, so the revocation goes to the other seats", seatConfig.OwnerName)
	epochs.PollSeats(ctx, seatConfig.Manifest)
	current, err := seatConfig.SelectEpoch(seatConfig.Manifest.GetLatest())
	if err != nil {
		return response, true, err
	}
	var names []string
	for _, entry := range o.request.Entries {
		names = append(names, entry.Name)
	}
	client := revocation.Client{Manifest: current.Manifest, Owner: current.Owner, SigningKey: current.SigningKey, Network: transport.TCP{}}
	counts, err := client.Revoke(ctx, o.request.Role, names)
	if errors.Is(err, revocation.ErrNoQuorum) && counts == (revocation.Counts{}) {
		out.logf("%s", err)
		return response, false, nil
	}
	return operator.EnrollResponse{Changed: counts.Changed, Unchanged: counts.Unchanged}, true, err
}

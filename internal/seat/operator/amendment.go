package operator

import (
	"context"
	"fmt"
	"net/http"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/record"
)

const amendmentsPath = "/v1/amendments"

type amendmentRequest struct {
	// Amendment is the encoding of a record.SignedAmendment.
	Amendment []byte `json:"amendment"`
}

// ProposeAmendment returns once the seat has checked signed, and has queued it for its next block.
func (c *Client) ProposeAmendment(ctx context.Context, signed *record.SignedAmendment) error {
	return c.callEndpoint(ctx, http.MethodPost, amendmentsPath, &amendmentRequest{codec.Append(nil, signed)}, new(struct{}))
}

func (c *Config) proposeAmendment(ctx context.Context, request *amendmentRequest) (response struct{}, _ error) {
	signed := new(record.SignedAmendment)
	if err := codec.Decode(request.Amendment, signed); err != nil {
		return response, statusError{http.StatusBadRequest, fmt.Errorf("amendment: %w", err)}
	}
	if status := c.Backend.GetStatus(); status.Phase != PhaseReady {
		return response, statusError{http.StatusServiceUnavailable, fmt.Errorf("the seat is %s, expected %s", status.Phase, PhaseReady)}
	} else if epoch := signed.Amendment.Epoch; epoch > status.Epoch+1 {
		return response, statusError{http.StatusServiceUnavailable, fmt.Errorf("the seat is in epoch %d, expected epoch %d", status.Epoch, epoch-1)}
	}
	return response, c.ProposeAmendment(ctx, signed)
}

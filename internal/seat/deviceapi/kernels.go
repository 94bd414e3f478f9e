package deviceapi

import (
	"context"
	"errors"

	"connectrpc.com/connect"

	"github.com/kaldmark-port/tallyport/internal/gen/devicev1"
)

// ListKernels returns the seat's catalog of users' kernels.
func (s service) ListKernels(_ context.Context, request *devicev1.ListKernelsRequest) (*devicev1.ListKernelsResponse, error) {
	if response := s.config.ListKernels(request.GetIncludeOffers()); response != nil {
		return response, nil
	}
	return nil, connect.NewError(connect.CodeUnavailable, errors.New("the seat is not ready"))
}

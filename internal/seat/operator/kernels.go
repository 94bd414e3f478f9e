package operator

import (
	"context"
	"fmt"
	"net/http"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/payload"
)

const kernelsPath = "/v1/kernels"

// Kernel is one version of a user's kernel, as it concerns the seat's owner.
type Kernel struct {
	payload.Approval
	// CanRun is true if the manifest pins the version, or five owners have released it.
	CanRun, IsDefault, IsPinned        bool
	OfferingWorkerCount, UpWorkerCount int
}

// ListKernels returns the versions that the owner has approved, and the others that can run.
func (c *Client) ListKernels(ctx context.Context) (kernels []Kernel, err error) {
	err = c.callEndpoint(ctx, http.MethodGet, kernelsPath, nil, &kernels)
	return kernels, err
}

// ApproveKernel returns once the log has approval in effect. A retry is safe.
func (c *Client) ApproveKernel(ctx context.Context, approval payload.Approval) error {
	return c.callEndpoint(ctx, http.MethodPost, kernelsPath, &approval, new(struct{}))
}

func (c *Config) requireReady() error {
	if phase := c.Backend.GetStatus().Phase; phase != PhaseReady {
		return statusError{http.StatusServiceUnavailable, fmt.Errorf("the seat is %s, expected %s", phase, PhaseReady)}
	}
	return nil
}

func (c *Config) serveKernels(writer http.ResponseWriter, _ *http.Request) {
	if err := c.requireReady(); err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		return
	}
	WriteJSON(writer, c.ListKernels())
}

func (c *Config) approveKernel(ctx context.Context, approval *payload.Approval) (response struct{}, _ error) {
	if err := codec.Validate(approval); err != nil {
		return response, statusError{http.StatusBadRequest, fmt.Errorf("approval: %w", err)}
	} else if err := c.requireReady(); err != nil {
		return response, err
	}
	return response, c.ApproveKernel(ctx, approval)
}

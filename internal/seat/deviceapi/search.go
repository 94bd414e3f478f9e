package deviceapi

import (
	"cmp"
	"context"
	"errors"

	"connectrpc.com/connect"

	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/internal/gen/devicev1"
	"github.com/kaldmark-port/tallyport/internal/ledger"
	"github.com/kaldmark-port/tallyport/record"
)

// GetDeviceHead returns a device's newest request, with its proof if this seat has one.
func (s service) GetDeviceHead(ctx context.Context, message *devicev1.GetDeviceHeadRequest) (*devicev1.GetDeviceHeadResponse, error) {
	query, err := s.authorizeCall(getCall(ctx).request)
	if err != nil {
		return nil, err
	}
	if query.JobID, err = s.config.Manifest.ParseJobID(message.GetDevice() + "/1"); err != nil {
		return nil, newError(connect.CodeInvalidArgument, "device %.200q must have the form owner/device, with an owner of the manifest", message.GetDevice())
	}
	if query.JobID.Device.Owner != query.Principal.Owner {
		return nil, newError(connect.CodePermissionDenied, "%s", verdictOtherOwner.Reason)
	}
	if s.isStale() {
		return nil, newRefusal(staleRetryAfter, "the seat is catching up")
	}
	sequence, digest := s.config.Backend.GetDeviceHead(query.JobID.Device)
	response := &devicev1.GetDeviceHeadResponse{Sequence: sequence, RequestDigest: digest.String()}
	if query.JobID.Sequence = sequence; sequence > 0 {
		if job, err := s.waitForJob(ctx, query, 0); err == nil {
			response.Job = s.describeJob(job)
		}
	}
	return response, nil
}

// FindJobs lists a reader's own owner's jobs with a reference, newest first.
func (s service) FindJobs(ctx context.Context, message *devicev1.FindJobsRequest) (*devicev1.FindJobsResponse, error) {
	query, err := s.authorizeCall(getCall(ctx).request)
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
	var acks []*record.Ack
	err = errLookupLimit
	s.limits.runLookup(query.Principal.Owner, func() {
		acks, err = s.config.Ledger.FindByReference(query.Principal.Owner, reference, int(limit))
	})
	if err != nil {
		return nil, convertHintToError(s.explainLookupError(err))
	}
	response := new(devicev1.FindJobsResponse)
	for _, ack := range acks {
		job, err := s.findJob(ack.Record.Request.JobID)
		if errors.Is(err, ledger.ErrNotFound) {
			job = &ledger.Job{Ack: ack}
		} else if err != nil {
			return nil, convertHintToError(s.explainLookupError(err))
		}
		response.Jobs = append(response.Jobs, s.describeJob(job))
	}
	return response, nil
}

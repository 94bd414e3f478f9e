package client

import (
	"context"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/kaldmark-port/tallyport/internal/gen/devicev1"
	"github.com/kaldmark-port/tallyport/record"
)

// This file tests the uplink's rate before a large input bypasses the relays.

const (
	// A seat must receive 1/sampleDivisor of an input's size within sampleTimeout. The input then takes at most 16 s of its job's 25 s.
	sampleDivisor = 4
	sampleTimeout = 4 * time.Second
	// maxPaddingBytes is below a seat's limit for one call.
	maxPaddingBytes          = 128 << 10
	maxConcurrentSampleCalls = 4
)

// checkUplinkRate reports whether the uplink would deliver inputBytes within a job's deadline. It measures at the first seat that answers.
func (c *Client) checkUplinkRate(owner record.Owner, inputBytes int) bool {
	for _, seat := range c.listSeats(owner) {
		// With HTTP/1.1, a timeout closes the connection, so the rest of the sample delays no read.
		connections := c.newTransport(seat)
		connections.Protocols, connections.MaxConnsPerHost, connections.TLSClientConfig.NextProtos = new(http.Protocols), 0, []string{"http/1.1"}
		connections.Protocols.SetHTTP1(true)
		defer connections.CloseIdleConnections()
		service := newServiceClient(c.GetManifest().Owners[seat].SeatAddress, connections)
		ctx, cancel := context.WithTimeout(c.ctx, sampleTimeout)
		err := sendPadding(ctx, service, 0)
		if cancel(); err == nil {
			return sendSample(c.ctx, service, inputBytes/sampleDivisor) == nil
		}
	}
	return false
}

func sendSample(ctx context.Context, service serviceClient, sampleBytes int) error {
	ctx, cancel := context.WithTimeout(ctx, sampleTimeout)
	defer cancel()
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(maxConcurrentSampleCalls)
	for offset := 0; offset < sampleBytes; offset += maxPaddingBytes {
		calls.Go(func() error { return sendPadding(ctx, service, min(sampleBytes-offset, maxPaddingBytes)) })
	}
	return calls.Wait()
}

// sendPadding makes a public call with paddingBytes in an unknown field, which a seat of any release reads and ignores.
func sendPadding(ctx context.Context, service serviceClient, paddingBytes int) error {
	request := new(devicev1.GetStatusRequest)
	request.ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, protowire.MaxValidNumber, protowire.BytesType), make([]byte, paddingBytes)))
	_, err := service.GetStatus(ctx, request)
	return err
}

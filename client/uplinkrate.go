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
	// maxSampleRoundTrip is the longest supported round trip.
	maxSampleRoundTrip = 2 * time.Second
	// sampleOpenTimeout covers the round trips of TCP, TLS and one call.
	sampleOpenTimeout = 4 * maxSampleRoundTrip
	// sampleRoundTripCount round trips are added to sampleTimeout, for TCP's slow start and the last response.
	sampleRoundTripCount = 2
)

// checkUplinkRate reports whether the uplink would deliver inputBytes within a job's deadline. It measures at the first seat that answers.
func (c *Client) checkUplinkRate(owner record.Owner, inputBytes int) bool {
	for _, seat := range c.listSeats(owner) {
		// With HTTP/1.1, a timeout closes the connection, so the rest of the sample delays no read.
		connections := c.newTransport(seat)
		connections.Protocols, connections.MaxConnsPerHost, connections.TLSClientConfig.NextProtos = new(http.Protocols), 0, []string{"http/1.1"}
		connections.Protocols.SetHTTP1(true)
		connections.MaxIdleConnsPerHost = maxConcurrentSampleCalls
		defer connections.CloseIdleConnections()
		service := newServiceClient(c.GetManifest().Owners[seat].SeatAddress, connections)
		sampleBytes := inputBytes / sampleDivisor
		if roundTrip, err := openSampleConnections(c.ctx, service, min(1+sampleBytes/maxPaddingBytes, maxConcurrentSampleCalls)); err == nil {
			return sendSample(c.ctx, service, sampleBytes, sampleTimeout+sampleRoundTripCount*roundTrip) == nil
		}
	}
	return false
}

// openSampleConnections makes connectionCount concurrent calls, so that the sample's duration includes no handshake. It returns the round trip of a further call.
func openSampleConnections(ctx context.Context, service serviceClient, connectionCount int) (time.Duration, error) {
	openContext, cancel := context.WithTimeout(ctx, sampleOpenTimeout)
	defer cancel()
	var calls errgroup.Group
	for range connectionCount {
		calls.Go(func() error { return sendPadding(openContext, service, 0) })
	}
	if err := calls.Wait(); err != nil {
		return 0, err
	}
	startedAt := time.Now()
	err := sendSample(ctx, service, 1, sampleTimeout)
	return min(time.Since(startedAt), maxSampleRoundTrip), err
}

func sendSample(ctx context.Context, service serviceClient, sampleBytes int, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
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

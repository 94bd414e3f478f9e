package devices

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"net"
	"net/http"

	"connectrpc.com/connect"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/gen/devicev1"
	"github.com/kaldmark-port/tallyport/internal/gen/devicev1/devicev1connect"
	"github.com/kaldmark-port/tallyport/internal/kernel"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/record"
)

func newHTTPClient(network transport.Network, serverKey record.PublicKey) *http.Client {
	return &http.Client{Transport: &http.Transport{
		TLSClientConfig: transport.NewClientTLSConfig(nil, serverKey),
		DialContext:     func(ctx context.Context, _, address string) (net.Conn, error) { return network.Dial(ctx, address) },
	}}
}

// runHTTPJob submits JSON, uploads and fetches the certificate file, over new HTTP/1.1 connections to
// the seat and the relay. It verifies no proof.
func (e *experiment) runHTTPJob(ctx context.Context, network transport.Network, identity client.Identity) error {
	m := e.cluster.Manifest
	seat, seatURL := newHTTPClient(network, m.Owners[0].SeatTLSKey), "https://"+m.Owners[0].SeatAddress
	defer seat.CloseIdleConnections()
	request := &record.Request{
		JobID: record.JobID{Device: record.DeviceID{Name: identity.Principal.Name}, Sequence: 1}, Kernel: kernelName, KernelVersion: 1,
		CostMs: kernel.MinCostMs, InputDigest: sha256.Sum256(e.input), InputBytes: uint32(len(e.input)),
	}
	digest := m.ID().Hash(request)
	signature := m.ID().Sign(identity.Key, &record.Submission{RequestDigest: digest})
	service := devicev1connect.NewDeviceServiceClient(seat, seatURL, connect.WithProtoJSON())
	response, err := service.Submit(ctx, &devicev1.SubmitRequest{Request: codec.Append(nil, request), Signature: signature[:]})
	if err != nil {
		return err
	}
	var relayKey record.PublicKey
	endpoint := response.GetJob().GetRelay()
	if err := relayKey.UnmarshalText([]byte(endpoint.GetTlsKey())); err != nil {
		return fmt.Errorf("TLS key of the relay: %w", err)
	}
	relay := newHTTPClient(network, relayKey)
	defer relay.CloseIdleConnections()
	if err := sendRequest(ctx, relay, http.MethodPut, fmt.Sprintf("https://%s/v1/inputs/%s", endpoint.GetAddress(), digest), "", e.input); err != nil {
		return err
	}
	url := fmt.Sprintf("%s/v1/certificates/%s?wait_ms=30000", seatURL, m.FormatJobID(request.JobID))
	return sendRequest(ctx, seat, http.MethodGet, url, identity.FormatToken(m, 0), nil)
}

// sendRequest reads and discards the response, which must be a success.
func sendRequest(ctx context.Context, httpClient *http.Client, method, url, token string, body []byte) error {
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode >= http.StatusMultipleChoices {
		return fmt.Errorf("%s %s: status %s", method, url, response.Status)
	}
	_, err = io.Copy(io.Discard, response.Body)
	return err
}

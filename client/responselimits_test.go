package client_test

import (
	"bytes"
	"context"
	"net"
	"net/http"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// serveResponse returns a dialer whose connections lead to a server with the key of seat 0 and a fixed response.
func (f *fixture) serveResponse(status int, contentType string, body []byte) client.Dialer {
	return f.serveHandler(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Type", contentType)
		writer.WriteHeader(status)
		_, _ = writer.Write(body)
	})
}

// serveHandler is serveResponse with a handler.
func (f *fixture) serveHandler(handler http.HandlerFunc) client.Dialer {
	server := transport.NewServer(f.TLSKeys[0])
	server.HandleHTTP(handler)
	listener, err := f.Network.Listen("127.0.0.1:0")
	require.NoError(f.t, err)
	go func() { _ = server.Serve(f.t.Context(), listener) }()
	return dialerFunc(func(ctx context.Context, _ string) (net.Conn, error) {
		return f.Network.Dial(ctx, listener.Addr().String())
	})
}

func encodeField(number protowire.Number, content []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), content)
}

// The test is not parallel, because it measures the allocations of the process.
func TestLyingSeatCannotMakeAReadAllocateMuchMemory(t *testing.T) {
	const elementCount = deviceprotocol.MaxResponseBytes / 4
	repeatField := func(number protowire.Number, count int) []byte { return bytes.Repeat(encodeField(number, nil), count) }
	getJob := func(ctx context.Context, c *client.Client, reader client.Identity) error {
		_, err := c.GetJob(ctx, reader, newCameraJobID(1), client.ReadOptions{Seat: new(record.Owner(0))})
		return err
	}
	for name, test := range map[string]struct {
		status      int
		contentType string
		body        []byte
		read        func(context.Context, *client.Client, client.Identity) error
	}{
		"replicas":      {http.StatusOK, "application/proto", encodeField(1, repeatField(7, elementCount)), getJob},
		"error details": {http.StatusBadRequest, "application/json", append(append([]byte(`{"details":[`), bytes.Repeat([]byte("{},"), elementCount)...), "{}]}"...), getJob},
		"worker links": {http.StatusOK, "application/proto", encodeField(1, repeatField(30, elementCount)), func(ctx context.Context, c *client.Client, _ client.Identity) error {
			_, err := c.GetSeatStatus(ctx, 0)
			return err
		}},
		"jobs": {http.StatusOK, "application/proto", repeatField(1, elementCount), func(ctx context.Context, c *client.Client, reader client.Identity) error {
			_, err := c.FindJobs(ctx, reader, "box", 0)
			return err
		}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newFixture(t)
				c := f.newClientOf(f.Manifest, f.serveResponse(test.status, test.contentType, test.body))
				var before, after runtime.MemStats
				runtime.ReadMemStats(&before)
				err := test.read(f.newContext(time.Millisecond), c, f.enroll(0, record.RoleReader, "analyst"))
				runtime.ReadMemStats(&after)
				require.Less(t, after.Mallocs-before.Mallocs, uint64(elementCount/10))
				require.Error(t, err)
			})
		})
	}
}

func TestStatusListsWorkersUpToTheAmendedLimit(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		amended := amendManifest(func(d *manifest.Definition) { d.Owners[0].MaxWorkers++ })
		limit := int(amended.Owners[0].MaxWorkers)
		dialer := f.serveResponse(http.StatusOK, "application/proto", encodeField(1, bytes.Repeat(encodeField(30, nil), limit+1)))
		status, err := f.newClientOf(amended.FindEpoch(0), dialer).GetSeatStatus(t.Context(), 0)
		require.NoError(t, err)
		require.Len(t, status.Owners[0].WorkerLinks, limit)
	})
}

package e2e

import (
	"context"
	"flag"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/kernel"
	"github.com/kaldmark-port/tallyport/internal/kernel/sample"
	"github.com/kaldmark-port/tallyport/internal/lab/uplink"
	"github.com/kaldmark-port/tallyport/internal/localcluster"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/record"
)

var backlogPhotoCount = flag.Int("backlog-photos", 7, "the number of photos of 1.2 MB to send at 2 Mbit/s; 6 outlast a job's deadline")

// remoteManifestName is the manifest whose seat addresses are those of the proxy.
const remoteManifestName = "remote.toml"

// linkProxy is a device's link on loopback. Its connections share one uplink.
type linkProxy struct {
	*uplink.Link
	roundTrip time.Duration
	// offline closes each new connection.
	offline atomic.Bool
}

// listen returns an address whose connections lead to target.
func (p *linkProxy) listen(t *testing.T, target string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	context.AfterFunc(t.Context(), func() { _ = listener.Close() })
	go func() {
		for device, err := listener.Accept(); err == nil; device, err = listener.Accept() {
			go func() {
				defer device.Close()
				if p.offline.Load() {
					return
				}
				time.Sleep(p.roundTrip) // The TCP handshake.
				if server, err := p.Dial(t.Context(), target); err == nil {
					go p.copyWithDelay(server, device)
					p.copyWithDelay(device, server)
				}
			}()
		}
	}()
	return listener.Addr().String()
}

func (p *linkProxy) copyWithDelay(destination, source net.Conn) {
	type segment struct {
		data  []byte
		dueAt time.Time
	}
	segments := make(chan segment, 256)
	go func() {
		defer close(segments)
		for {
			data := make([]byte, 16<<10)
			byteCount, err := source.Read(data)
			if err != nil {
				return
			}
			segments <- segment{data[:byteCount], time.Now().Add(p.roundTrip / 2)}
		}
	}()
	defer destination.Close()
	for next := range segments {
		time.Sleep(time.Until(next.dueAt))
		_, _ = destination.Write(next.data) // The copy in the other direction closes source.
	}
}

// startRemoteCluster puts the proxy before the seats of remoteManifestName, and before the relay of owner 0.
// That owner has one worker. On a busy machine the seat would take one of two for slow or silent, and the device
// would then rightly upload to the other as well.
func startRemoteCluster(t *testing.T, mbitPerSecond float64, roundTrip time.Duration) (*testCluster, *linkProxy) {
	proxy := &linkProxy{Link: uplink.New(transport.TCP{}, mbitPerSecond), roundTrip: roundTrip}
	c := startCluster(t, localcluster.Spec{WorkerCount: record.OwnerCount, EditWorker: func(node localcluster.Node, file *config.WorkerFile) {
		if node.Owner == 0 {
			file.ListenAddress, file.AdvertisedAddress = node.Address, proxy.listen(t, node.Address)
		}
	}})
	content, err := os.ReadFile(c.GetManifestPath())
	require.NoError(t, err)
	var replacements []string
	for _, seat := range c.Nodes[:record.OwnerCount] {
		replacements = append(replacements, seat.Address, proxy.listen(t, seat.Address))
	}
	require.NoError(t, os.WriteFile(filepath.Join(c.Directory, remoteManifestName), []byte(strings.NewReplacer(replacements...).Replace(string(content))), 0o644))
	return c, proxy
}

// requireSentOnce shows that no input was repeated, and that none has bypassed the proxy without a cause. A starved
// worker or seat is one: the device then uploads to the replicas, which have no proxy.
func (c *testCluster) requireSentOnce(proxy *linkProxy, inputBytes int) {
	sentBytes, _ := proxy.GetByteCounts()
	outageCount := 0
	for _, name := range []string{"worker_silences_total", `extensions_total{reason="worker_down"}`, `extensions_total{reason="seat_silent"}`} {
		outageCount += c.readCounter(0, "tallyport_seat_"+name)
	}
	c.t.Logf("the proxy carried %d bytes for %d bytes of input, with %d reported outages", sentBytes, inputBytes, outageCount)
	require.Less(c.t, int(sentBytes), inputBytes+240_000)
	if outageCount == 0 {
		require.Greater(c.t, int(sentBytes), inputBytes)
	}
}

func (c *testCluster) writePhoto(seed uint64, sizeBytes int) (path string, inputBytes int) {
	path, photo := filepath.Join(c.Directory, fmt.Sprint("photo-", seed)), sample.Generate(kernel.DamageCheck, seed, sizeBytes)
	require.NoError(c.t, os.WriteFile(path, photo, 0o644))
	return path, len(photo)
}

func (c *testCluster) runRemoteCommand(arguments ...string) commandResult {
	return runCommand(c.ctx, c.Directory, append(arguments, "--manifest", remoteManifestName, "--json")...)
}

func TestBacklogIsCertifiedThroughASlowLink(t *testing.T) {
	c, proxy := startRemoteCluster(t, 2, 100*time.Millisecond)
	totalBytes := 0
	proxy.offline.Store(true)
	for index := range *backlogPhotoCount {
		path, inputBytes := c.writePhoto(uint64(index), 1_200_000)
		totalBytes += inputBytes
		c.runRemoteCommand("submit", "--device", "device", "--kernel", kernel.DamageCheck, "--timeout", "100ms", path).requireExitCode(t, 75)
	}
	proxy.offline.Store(false)
	startedAt := time.Now()
	resumed := c.runRemoteCommand("submit", "--device", "device", "--resume").requireExitCode(t, 0)
	t.Logf("%d photos took %s", *backlogPhotoCount, time.Since(startedAt))
	require.Equal(t, *backlogPhotoCount, strings.Count(resumed.stdout, `"status":"certified"`))
	require.Contains(t, resumed.stderr, "the outbox holds "+strconv.Itoa(*backlogPhotoCount))
	c.requireSentOnce(proxy, totalBytes)
}

func TestCommandsWorkAtALongRoundTrip(t *testing.T) {
	t.Parallel()
	for _, roundTrip := range []time.Duration{1100 * time.Millisecond, 2 * time.Second} {
		t.Run(roundTrip.String(), func(t *testing.T) {
			c, proxy := startRemoteCluster(t, 2, roundTrip)
			path, inputBytes := c.writePhoto(1, 250_000)
			startedAt := time.Now()
			id := c.runRemoteCommand("submit", "--device", "device", "--kernel", kernel.DamageCheck, "--reference", "MSKU1234565", path).requireExitCode(t, 0).parseJob(t).JobID
			t.Logf("submit took %s", time.Since(startedAt))
			c.requireSentOnce(proxy, inputBytes)
			reads := [][]string{{"job", "get", "--device", "device", id}, {"job", "find", "--device", "reader", "--reference", "MSKU1234565"}, {"status"}}
			for index, result := range runConcurrently(len(reads), func(index int) commandResult { return c.runRemoteCommand(reads[index]...) }) {
				require.Contains(t, result.requireExitCode(t, 0).stdout, []string{id, id, `"ready":true`}[index])
			}
		})
	}
}

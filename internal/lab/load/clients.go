package load

import (
	"fmt"
	"runtime"

	"github.com/kaldmark-port/tallyport/certificate"
	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/lab/uplink"
	"github.com/kaldmark-port/tallyport/internal/lab/workload"
	"github.com/kaldmark-port/tallyport/record"
)

// jobsPerSecondPerConnection is the rate above which an owner's gateway opens another connection.
const jobsPerSecondPerConnection = 4000

// ClientMode says which devices share a client and its connections. It implements pflag.Value.
type ClientMode string

const (
	// ClientsPerDevice gives each device its own client.
	ClientsPerDevice ClientMode = "per-device"
	// ClientsGateway gives each owner one client.
	ClientsGateway ClientMode = "gateway"
)

// String implements pflag.Value.
func (m *ClientMode) String() string { return string(*m) }

// Type implements pflag.Value.
func (*ClientMode) Type() string { return "per-device|gateway" }

// Set implements pflag.Value.
func (m *ClientMode) Set(text string) error {
	if *m = ClientMode(text); *m != ClientsPerDevice && *m != ClientsGateway {
		return fmt.Errorf("expected %s or %s", ClientsPerDevice, ClientsGateway)
	}
	return nil
}

// selectDefaultClientMode goes by the size of the inputs, because a trace does not name its profile.
func (g *Generator) selectDefaultClientMode() ClientMode {
	if g.UplinkMbitPerSecond > 0 || g.meanInputBytes >= workload.MinRealInputBytes {
		return ClientsPerDevice
	}
	return ClientsGateway
}

// createGateways adds each owner's shared client.
func (g *Generator) createGateways() {
	var jobCounts [record.OwnerCount]float64
	for _, job := range g.jobs {
		jobCounts[g.Trace.Rows[job.Row].Owner]++
	}
	options := client.Options{
		Dialer: uplink.AddRoundTrip(&g.network, g.DeviceRoundTrip), DirectUpload: g.DirectUpload, Verifier: certificate.NewVerifier(g.Layout.Manifest),
		Tracer: g.Recording.GetExporter(),
	}
	for owner, jobCount := range jobCounts {
		rate := jobCount / max(1, g.Trace.GetDuration().Seconds())
		options.ConnectionsPerSeat = min(1+int(rate/jobsPerSecondPerConnection), runtime.GOMAXPROCS(0))
		g.connectionCounts[owner], g.clients = options.ConnectionsPerSeat, append(g.clients, client.New(g.Layout.Manifest, options))
	}
}

// assignClient returns the client for one more device of owner. A device's own client shares nothing,
// so it verifies every signature itself.
func (g *Generator) assignClient(owner record.Owner) *client.Client {
	if g.ClientMode == ClientsGateway {
		return g.clients[owner]
	}
	network := uplink.AddRoundTrip(&g.network, g.DeviceRoundTrip)
	if g.UplinkMbitPerSecond > 0 {
		network = uplink.New(network, g.UplinkMbitPerSecond)
	}
	own := client.New(g.Layout.Manifest, client.Options{Dialer: network, ConnectionsPerSeat: 1, DirectUpload: g.DirectUpload, Tracer: g.Recording.GetExporter()})
	g.clients = append(g.clients, own)
	return own
}

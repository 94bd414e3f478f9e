package seat

import (
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/consensus"
	"github.com/kaldmark-port/tallyport/internal/engine"
	"github.com/kaldmark-port/tallyport/internal/jobtrace"
	"github.com/kaldmark-port/tallyport/internal/seat/carrier"
	"github.com/kaldmark-port/tallyport/internal/seat/deviceapi"
	"github.com/kaldmark-port/tallyport/internal/seat/dispatch"
	"github.com/kaldmark-port/tallyport/internal/seat/replica"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/internal/worker/rawsocket"
	"github.com/kaldmark-port/tallyport/placement"
)

// Options adjust a run of a seat. The zero value runs the product.
type Options struct {
	// Logger defaults to one that discards.
	Logger *slog.Logger
	// Tracer, if not nil, gets the steps of sampled jobs.
	Tracer jobtrace.Exporter
	// MarkRecovering distrusts the data directory even if it is whole, as after a restore from a backup.
	MarkRecovering bool

	// The remaining fields replace or wrap the seat's parts, for tests and the lab.

	FS                  vfs.FS
	Network             transport.Network
	WrapPeers           func(transport.Peers) transport.Peers
	WrapPolicy          func(placement.Policy) placement.Policy
	WrapApplication     func(engine.Application) engine.Application
	WrapDeviceBackend   func(deviceapi.Backend) deviceapi.Backend
	WrapAnswerWriter    func(deviceapi.AnswerWriter) deviceapi.AnswerWriter
	WrapDispatchBackend func(dispatch.Backend) dispatch.Backend
	WrapSigner          func(consensus.Signer) consensus.Signer
	WrapApplier         func(replica.Applier) replica.Applier
	CarrierInterceptor  carrier.Interceptor
	// ExtraProtocols holds further handlers of the seat's port, by ALPN name.
	ExtraProtocols map[string]transport.Handler
	// InspectEpoch gets each epoch's configuration before its parts are built.
	InspectEpoch func(*config.Seat)
	// InspectEngine gets each epoch's engine before it runs.
	InspectEngine func(*engine.Engine)
}

func (o *Options) applyDefaults() {
	if o.Logger == nil {
		o.Logger = slog.New(slog.DiscardHandler)
	}
	if o.FS == nil {
		o.FS = vfs.Default
	}
	if o.Network == nil {
		o.Network = GetDefaultNetwork()
	}
}

// GetDefaultNetwork returns the default of Options.Network. A seat never computes for long without a system
// call, so it does not need the monitor thread to be woken by its sockets (journal/idle-cluster.md).
func GetDefaultNetwork() transport.Network { return rawsocket.Network{} }

func applyWrapper[T any](part T, wrapper func(T) T) T {
	if wrapper == nil {
		return part
	}
	return wrapper(part)
}

package seat

import (
	"context"
	"errors"
	"net/http"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/kaldmark-port/tallyport/internal/gen/devicev1"
	"github.com/kaldmark-port/tallyport/internal/gen/devicev1/devicev1connect"
	"github.com/kaldmark-port/tallyport/internal/ledger"
	"github.com/kaldmark-port/tallyport/internal/seat/metrics"
	"github.com/kaldmark-port/tallyport/internal/seat/operator"
	"github.com/kaldmark-port/tallyport/internal/seat/upgrade"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/record"
)

// maxStatusRequestBytes leaves room for an empty message in any encoding.
const maxStatusRequestBytes = 1 << 10

// upgradeDirectory returns once the data directory has this program's rules.
func (s *seat) upgradeDirectory(ctx context.Context) error {
	directory, err := InspectDirectory(s.config, s.options)
	if err != nil {
		return err
	}
	defer directory.Close()
	if !directory.IsUpgraded() {
		if err := s.serveUpgrade(ctx, directory); err != nil {
			return err
		}
		s.options.Logger.Info("upgraded the data directory", "rules_version", directory.Rules.Version, "base_height", directory.Rules.BaseHeight)
	}
	s.announcement, s.signedHeight = directory.GetAnnouncement(), directory.GetSignedHeight()
	return nil
}

// serveUpgrade runs directory.Upgrade, and meanwhile serves only the seat's announcement, status and metrics.
func (s *seat) serveUpgrade(ctx context.Context, directory *upgrade.Directory) error {
	listener, operatorListener, err := s.openListeners()
	if err != nil {
		return err
	}
	backend := upgradingBackend{s.newStatus(operator.PhaseUpgrading)}
	backend.status.Height = directory.Rules.BaseHeight
	mux, procedure := http.NewServeMux(), devicev1connect.DeviceServiceGetStatusProcedure
	mux.Handle(procedure, connect.NewUnaryHandlerSimple(procedure, backend.serveStatus, connect.WithReadMaxBytes(maxStatusRequestBytes)))
	mux.HandleFunc("/", func(writer http.ResponseWriter, _ *http.Request) {
		http.Error(writer, errUpgrading.Error(), http.StatusServiceUnavailable)
	})
	server := transport.NewServer(s.config.TLSKey)
	server.Handle(upgrade.Protocol, directory.GetAnnouncement().ServeConn)
	server.HandleHTTP(mux)
	operatorConfig := operator.Config{
		Owner: s.config.Owner, Address: s.config.OperatorAddress, Token: s.config.OperatorToken, Backend: backend, Ledger: backend,
		Gatherer: metrics.NewStatusRegistry(backend.status), Logger: s.options.Logger,
	}

	ctx, stopServing := context.WithCancel(ctx)
	defer stopServing()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return server.Serve(ctx, listener) })
	group.Go(func() error { return server.ServePlainHTTP(ctx, operatorListener, operator.NewHandler(operatorConfig)) })
	group.Go(func() error {
		defer stopServing()
		return directory.Upgrade(ctx, s.sync)
	})
	return group.Wait()
}

func (s *seat) reportRefusedPeers(ctx context.Context) {
	upgrade.ReportRefusedPeers(ctx, s.sync, s.announcement, s.mesh.IsConnected)
}

var errUpgrading = errors.New("the seat is upgrading; its log says what it waits for")

// upgradingBackend implements operator.Backend and operator.Ledger without any state.
type upgradingBackend struct{ status *devicev1.Status }

func (b upgradingBackend) serveStatus(context.Context, *devicev1.GetStatusRequest) (*devicev1.GetStatusResponse, error) {
	return &devicev1.GetStatusResponse{Status: b.status}, nil
}

func (b upgradingBackend) GetStatus() operator.Status { return convertOperatorStatus(b.status) }

func (upgradingBackend) GetPrincipalKey(record.Principal) (record.PublicKey, bool) {
	return record.PublicKey{}, false
}

func (upgradingBackend) Enroll(context.Context, []record.Enrollment) error { return errUpgrading }

func (upgradingBackend) Seal() error { return errUpgrading }

func (upgradingBackend) Archive(context.Context, vfs.FS, string) (ledger.Summary, error) {
	return ledger.Summary{}, errUpgrading
}

func (upgradingBackend) Prune(context.Context, vfs.FS, string, uint64) (ledger.Summary, error) {
	return ledger.Summary{}, errUpgrading
}

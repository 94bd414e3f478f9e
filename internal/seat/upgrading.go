package seat

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/gen/devicev1"
	"github.com/kaldmark-port/tallyport/internal/gen/devicev1/devicev1connect"
	"github.com/kaldmark-port/tallyport/internal/ledger"
	"github.com/kaldmark-port/tallyport/internal/precisetimer"
	"github.com/kaldmark-port/tallyport/internal/seat/deviceapi"
	"github.com/kaldmark-port/tallyport/internal/seat/metrics"
	"github.com/kaldmark-port/tallyport/internal/seat/operator"
	"github.com/kaldmark-port/tallyport/internal/seat/statesync"
	"github.com/kaldmark-port/tallyport/internal/seat/upgrade"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// maxStatusRequestBytes leaves room for an empty message in any encoding.
	maxStatusRequestBytes = 1 << 10
	upgradeRetryAfter     = time.Second
	// baseJoinDelay is upgrade.Directory.BaseJoinDelay.
	baseJoinDelay = 5 * time.Second
)

// upgradeDirectory returns once a data directory of epoch 0 has this program's rules. It fails with errOtherRules
// if only a later epoch can have them.
func (s *seat) upgradeDirectory(ctx context.Context, epochConfig *config.Seat) (isConverted bool, err error) {
	directory, err := InspectDirectory(epochConfig, s.options)
	if err != nil {
		return false, err
	}
	defer directory.Close()
	if directory.NeedsAmendment() {
		return false, fmt.Errorf("%w: no amendment has enacted rules version %d; until one has, start the previous build", errOtherRules, manifest.RulesVersion)
	}
	s.predatesEpochs = directory.PredatesEpochs()
	directory.PrepareWrite, directory.BaseJoinDelay = s.createSignedEpoch, baseJoinDelay
	if isConverted = !directory.IsUpgraded(); isConverted {
		if err := s.serveUpgrade(ctx, epochConfig, directory); err != nil {
			return false, err
		}
		s.options.Logger.Info("upgraded the data directory", "rules_version", directory.Rules.Version, "base_height", directory.Rules.BaseHeight)
	}
	s.announcement, s.signedHeight = directory.GetAnnouncement(), directory.GetSignedHeight()
	return isConverted, nil
}

// createSignedEpoch gives a whole directory of f4794be its signed epoch. That build cannot sign in a later one.
func (s *seat) createSignedEpoch() error {
	laterPaths, err := s.directory.listLaterWALs()
	if err != nil || !s.predatesEpochs || len(laterPaths) > 0 {
		return err
	}
	return s.directory.raiseSignedEpoch(0)
}

// serveUpgrade runs directory.Upgrade, and meanwhile serves only the seat's announcement, status and metrics, and a
// base that it has converted. It fails if epoch 0 has ended, since the seat then needs a snapshot of a later one.
func (s *seat) serveUpgrade(ctx context.Context, epochConfig *config.Seat, directory *upgrade.Directory) error {
	listener, err := s.openListener(epochConfig)
	if err != nil {
		return err
	}
	defer listener.Close()
	backend := upgradingBackend{s.newStatus(operator.PhaseUpgrading)}
	backend.status.Height = directory.Rules.BaseHeight
	server := transport.NewServer(epochConfig.TLSKey)
	server.Handle(upgrade.Protocol, directory.ServeAnnouncement)
	server.HandleHTTP(backend.newDeviceHandler())
	if directory.HasConverted() {
		seatLedger, err := s.openLedger()
		if err != nil {
			return err
		}
		defer seatLedger.Close()
		server.Handle(upgrade.ConvertedProtocol, directory.ServeAnnouncement)
		server.Handle(statesync.Protocol, statesync.NewServer(s.snapshots, seatLedger).ServeConn)
	}
	return s.serveStatusDuring(ctx, epochConfig.Manifest, server, backend.status,
		func(ctx context.Context) error { return directory.Upgrade(ctx, s.newSyncClient(epochConfig)) },
		func(ctx context.Context) error { return server.Serve(ctx, listener) },
		func(ctx context.Context) error {
			select {
			case <-ctx.Done():
				return nil
			case <-epochConfig.Manifest.Superseded():
				return errOtherRules
			}
		})
}

// serveStatusDuring runs main for a seat that has no state yet. Meanwhile it runs others, follows the epochs
// after that of m, and serves status on the operator endpoint.
func (s *seat) serveStatusDuring(ctx context.Context, m *manifest.Manifest, server *transport.Server, status *devicev1.Status, main task, others ...task) error {
	listener, err := s.openOperatorListener()
	if err != nil {
		return err
	}
	defer listener.Close()
	backend := upgradingBackend{status}
	handler := operator.NewHandler(operator.Config{
		Owner: s.config.Owner, Address: s.config.OperatorAddress, Token: s.config.OperatorToken, Backend: backend, Ledger: backend,
		Gatherer: metrics.NewStatusRegistry(status), StatusPage: backend.newPageHandler(), Logger: s.options.Logger,
	})
	group, ctx := errgroup.WithContext(ctx)
	stopServing := startTasks(ctx, group, append(others,
		func(ctx context.Context) error { return server.ServePlainHTTP(ctx, listener, handler) },
		adaptTask(func(ctx context.Context) { s.exchangeProofs(ctx, m, func(record.Owner) bool { return false }) }))...)
	err = main(ctx)
	stopServing()
	return cmp.Or(group.Wait(), err)
}

// getAnnouncement returns what the seat says about its rules in the epoch of m.
func (s *seat) getAnnouncement(m *manifest.Manifest) upgrade.Announcement {
	if m.Epoch == 0 {
		return s.announcement
	}
	return upgrade.Announcement{RulesVersion: m.RulesVersion, Settled: true, BaseHeight: m.GetBaseHeight()}
}

func (s *seat) reportRefusedPeers(ctx context.Context, run *epochRun) {
	// Peers enter an epoch at slightly different times.
	if m := run.config.Manifest; m.Epoch == 0 || precisetimer.SleepUnlessCanceled(ctx, 2*lingerDuration) {
		upgrade.ReportRefusedPeers(ctx, run.application.Sync, s.getAnnouncement(m), run.mesh.IsConnected)
	}
}

var errUpgrading = errors.New("the seat is upgrading or joining; its log says what it waits for")

// upgradingBackend implements operator.Backend and operator.Ledger without any state.
type upgradingBackend struct{ status *devicev1.Status }

func (b upgradingBackend) newDeviceHandler() http.Handler {
	mux, procedure := http.NewServeMux(), devicev1connect.DeviceServiceGetStatusProcedure
	mux.Handle(procedure, connect.NewUnaryHandlerSimple(procedure, b.serveStatus, connect.WithReadMaxBytes(maxStatusRequestBytes)))
	mux.Handle("/", deviceapi.NewRefusalHandler(upgradeRetryAfter, errUpgrading.Error()))
	return mux
}

// newPageHandler replaces the status page by one that names the phase, and reloads itself until that phase ends.
func (b upgradingBackend) newPageHandler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("/{$}", func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Type", "text/plain; charset=utf-8")
		writer.Header().Set("Cache-Control", "no-store")
		writer.Header().Set("Refresh", "2")
		_, _ = fmt.Fprintf(writer, "The seat of %s is in the phase %s, and accepts no jobs. Its log says what it waits for.\n", b.status.Seat, b.status.Phase)
	})
	return mux
}

func (b upgradingBackend) serveStatus(context.Context, *devicev1.GetStatusRequest) (*devicev1.GetStatusResponse, error) {
	return &devicev1.GetStatusResponse{Status: b.status}, nil
}

func (b upgradingBackend) GetStatus() operator.Status { return convertOperatorStatus(b.status) }

func (upgradingBackend) Enroll(context.Context, []record.Enrollment, operator.KeyCheck) error {
	return errUpgrading
}

func (upgradingBackend) Seal() error { return errUpgrading }

func (upgradingBackend) Archive(context.Context, vfs.FS, string) (ledger.Summary, error) {
	return ledger.Summary{}, errUpgrading
}

func (upgradingBackend) Prune(context.Context, vfs.FS, string, uint64) (ledger.Summary, error) {
	return ledger.Summary{}, errUpgrading
}

package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/precisetimer"
	"github.com/kaldmark-port/tallyport/internal/seat"
	"github.com/kaldmark-port/tallyport/internal/seat/operator"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/manifest"
)

const (
	probeTimeout     = 3 * time.Second
	keyProofTimeout  = 30 * time.Second
	seatPollInterval = 250 * time.Millisecond
)

func newSeatCommand() *cobra.Command {
	initCommand := newSeatSubcommand("init", "Create the data directory of a seat, before the consortium first starts", initSeat)
	initCommand.Long = `Create the empty, trusted data directory of a seat. Every owner runs this once, before any seat starts.

It needs all 7 approvals in the manifest, and refuses if a seat reports that the log is live: a seat
that forgets what it signed counts as a liar. After the first start, use "tallyport seat recover".`
	recoverCommand := newSeatSubcommand("recover", "Rebuild a lost or restored data directory from the other seats", recoverSeat)
	recoverCommand.Long = `Rebuild a lost, corrupt or restored data directory from the other seats, and print the progress.

It runs the seat until the seat has signed again and its ledger has no gap, and then exits. The seat
no longer trusts its disk, so it needs answers from 5 seats that are not recovering themselves.
If the seat is already running and recovers by itself, the command only prints its progress.
Stop any other running seat first.`
	return newGroup("seat", "Initialize, run, recover and upgrade a seat", initCommand, newSeatSubcommand("run", "Run a seat", runSeat), recoverCommand,
		newSeatSubcommand("stage", "Rehearse an upgrade to this binary, and make the seat switch to it when an amendment says so", stageBinary))
}

func newSeatSubcommand(name, short string, run func(context.Context, *console, *config.Seat) error) *cobra.Command {
	var flags configFlags
	command := newCommand(name+" --config FILE", short, cobra.NoArgs, func(ctx context.Context, out *console, _ []string) error {
		seatConfig, err := flags.loadSeat(ctx)
		if errors.Is(err, config.ErrUnprovenKey) && (name == "run" || name == "recover") {
			out.logf("waiting up to %s for another seat: %v", keyProofTimeout, err)
			seatConfig, err = waitForKeyProof(ctx, &flags)
		}
		if err != nil {
			return err
		}
		if err := requireApprovals(seatConfig.Manifest.FindEpoch(0)); err != nil {
			return err
		}
		return executeStagedBinary(run(ctx, out, seatConfig))
	})
	flags.registerFlags(command, "seat", config.SeatSettings...)
	return command
}

// waitForKeyProof lets a wiped seat with rotated keys start before its peers.
func waitForKeyProof(ctx context.Context, flags *configFlags) (*config.Seat, error) {
	ctx, cancel := context.WithTimeout(ctx, keyProofTimeout)
	defer cancel()
	for {
		seatConfig, err := flags.loadSeat(ctx)
		if !errors.Is(err, config.ErrUnprovenKey) || !precisetimer.SleepUnlessCanceled(ctx, seatPollInterval) {
			return seatConfig, err
		}
	}
}

func newOperatorClient(seatConfig *config.Seat) *operator.Client {
	return operator.NewClient(seatConfig.OperatorAddress, seatConfig.OperatorToken)
}

func runSeat(ctx context.Context, out *console, seatConfig *config.Seat) error {
	return runWithLogger(out, seatConfig.Log, func(logger *slog.Logger) error {
		return runTracedSeat(ctx, seatConfig, seat.Options{Logger: logger})
	})
}

func initSeat(ctx context.Context, out *console, seatConfig *config.Seat) error {
	if _, err := seatConfig.Manifest.FindOwnerInAnyEpoch(seatConfig.OwnerName); err != nil {
		return initJoiningSeat(ctx, out, seatConfig)
	}
	if err := requireUnstartedLog(ctx, seatConfig.Manifest, transport.TCP{}); err != nil {
		return err
	}
	if err := seat.Init(seatConfig); err != nil {
		return err
	}
	out.printf("initialized %s for consortium %s; no reachable seat reports a live log", seatConfig.DataDirectory, seatConfig.Manifest.ID())
	return nil
}

func getSeatStatus(ctx context.Context, seatConfig *config.Seat) (operator.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	status, err := newOperatorClient(seatConfig).GetStatus(ctx)
	if expected := seatConfig.OwnerName; err == nil && status.Owner != expected {
		err = fmt.Errorf("operator_address belongs to the seat of %s, expected %s", status.Owner, expected)
	}
	return status, err
}

var errTrustedDisk = errors.New("the seat is already running and trusts its data directory, so nothing was recovered; " +
	"if that directory is a restored copy, stop the seat now and repeat this command")

func recoverSeat(ctx context.Context, out *console, seatConfig *config.Seat) error {
	if status, err := getSeatStatus(ctx, seatConfig); err == nil {
		if status.TrustsDisk {
			return errTrustedDisk
		} else if status.RulesVersion < manifest.RulesVersion && status.Phase != operator.PhaseRecovering {
			return fmt.Errorf("the seat is already running with rules version %d, and does not report whether it trusts its data directory; "+
				"if that directory is a restored copy, stop the seat now and run this command with the seat's own binary", status.RulesVersion)
		}
		out.logf("the seat is already running; printing its progress")
		return waitForRecovery(ctx, out, seatConfig, false)
	}
	ctx, stopSeat := context.WithCancel(ctx)
	defer stopSeat()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		return runWithLogger(out, seatConfig.Log, func(logger *slog.Logger) error {
			return runTracedSeat(ctx, seatConfig, seat.Options{Logger: logger, MarkRecovering: true})
		})
	})
	group.Go(func() error {
		defer stopSeat()
		return waitForRecovery(ctx, out, seatConfig, true)
	})
	if err := group.Wait(); err != nil {
		return err
	}
	out.printf("the seat has stopped; start it with \"tallyport seat run\"")
	return nil
}

func waitForRecovery(ctx context.Context, out *console, seatConfig *config.Seat, isOwnSeat bool) error {
	// The seat opens its ledger before its operator endpoint, which can take long.
	var targetHeight uint64
	hasOpenedWAL := false
	progress := newLogQueue(out.stderr, seatConfig.Log)
	defer progress.Close()
	status, err := waitForSeat(ctx, &console{stderr: progress}, seatConfig, math.MaxInt64, func(status operator.Status) bool {
		hasOpenedWAL = hasOpenedWAL || status.Phase != operator.PhaseJoining && status.Phase != operator.PhaseUpgrading
		// A seat is ready before the checkpoints that it has replayed are final.
		if targetHeight == 0 && isReady(status) {
			targetHeight = status.AppliedHeight
		}
		return status.TrustsDisk && !isOwnSeat || isReady(status) && status.Height >= targetHeight && status.MissingHeights == 0
	})
	if err != nil && !hasOpenedWAL {
		return fmt.Errorf(`recovery was interrupted, and the seat may still trust its data directory; repeat this command before "tallyport seat run": %w`, err)
	} else if err != nil {
		return fmt.Errorf("recovery was interrupted, and continues at the seat's next start: %w", err)
	} else if status.TrustsDisk && !isOwnSeat {
		return errTrustedDisk // A seat that was upgrading or joining had not opened its WAL.
	}
	out.printf("recovered at height %d", status.Height)
	return nil
}

func isReady(status operator.Status) bool { return status.Phase == operator.PhaseReady }

// waitForSeat prints each change of the seat's status until condition holds. It fails when ctx ends,
// or when the seat has not answered for answerTimeout.
func waitForSeat(ctx context.Context, out *console, seatConfig *config.Seat, answerTimeout time.Duration, condition func(operator.Status) bool) (operator.Status, error) {
	lastLine, lastAnswerTime := "no answer", time.Now()
	for {
		status, err := getSeatStatus(ctx, seatConfig)
		if err == nil && condition(status) || err != nil && time.Since(lastAnswerTime) > answerTimeout {
			return status, err
		}
		if err == nil {
			lastAnswerTime = time.Now()
			if line := formatSeatProgress(status); line != lastLine {
				out.logf("%s", line)
				lastLine = line
			}
		}
		select {
		case <-ctx.Done():
			return status, fmt.Errorf("the seat's last status is %q: %w", lastLine, ctx.Err())
		case <-time.After(seatPollInterval):
		}
	}
}

func formatSeatProgress(status operator.Status) string {
	line := fmt.Sprintf("seat is %s: height %d, %d heights to backfill", status.Phase, status.Height, status.MissingHeights)
	if isReady(status) && status.MissingHeights > 0 {
		line += ` (if the other seats have pruned them, run "tallyport ledger prune" with an archive)`
	}
	if len(status.WaitingFor) > 0 {
		line += "; waiting for " + strings.Join(status.WaitingFor, ", ")
	}
	var disconnected []string
	for _, peer := range status.Peers {
		if !peer.Connected && peer.Owner != status.Owner {
			disconnected = append(disconnected, peer.Owner)
		}
	}
	if len(disconnected) > 0 {
		line += "; not connected to " + strings.Join(disconnected, ", ")
	}
	return line
}

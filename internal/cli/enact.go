package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/epochs"
	"github.com/kaldmark-port/tallyport/internal/precisetimer"
	"github.com/kaldmark-port/tallyport/internal/seat/operator"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// epochSwitchDelay is how long a quorum may still report an epoch that one seat has ended.
	epochSwitchDelay = 2 * time.Second
	// seatRestartTimeout is how long a failed proposal waits for a quorum of seats to answer.
	seatRestartTimeout = 15 * time.Second
)

type enactOptions struct {
	configFlags    configFlags
	timeout        time.Duration
	allowsUnstaged bool
}

func newManifestSubmitCommand() *cobra.Command {
	var o enactOptions
	command := newCommand("submit --config FILE AMENDMENT...", "Enact a signed amendment through an owner's seat", cobra.MinimumNArgs(1), o.run)
	command.Long = `Propose a signed amendment through this owner's seat, and wait until the log has enacted it.
Several files must be separately signed copies of one amendment. Repeating the command is safe.`
	o.configFlags.registerOperatorFlags(command)
	addTimeoutFlag(command, &o.timeout, enactTimeout)
	command.Flags().BoolVar(&o.allowsUnstaged, "allow-unstaged", false, "enact new rules although up to 2 seats have not staged them, and will stop")
	return command
}

func (o *enactOptions) run(ctx context.Context, out *console, paths []string) error {
	ctx, cancel := context.WithTimeout(ctx, o.timeout)
	defer cancel()
	seatConfig, err := o.configFlags.loadSeat(ctx)
	if err != nil {
		return err
	}
	draft, err := mergeDrafts(seatConfig.Manifest, paths)
	if err != nil {
		return err
	}
	m, epoch := seatConfig.Manifest, draft.Next.Epoch
	for proposalTime := (time.Time{}); ; precisetimer.SleepUnlessCanceled(ctx, seatPollInterval) {
		hellos := epochs.PollSeats(ctx, m)
		if enacted := m.FindEpoch(epoch); enacted != nil {
			return reportEnactment(out, enacted, draft)
		} else if ctx.Err() != nil && proposalTime.IsZero() {
			return fmt.Errorf("the amendment was not proposed: %w", errors.Join(ctx.Err(), err))
		} else if ctx.Err() != nil {
			return fmt.Errorf("the log has not enacted the amendment yet, but still may: %w", errors.Join(ctx.Err(), err))
		} else if time.Since(proposalTime) < proposeInterval {
			continue
		}
		if err = o.checkStaging(draft, hellos); err == nil {
			err = newOperatorClient(seatConfig).ProposeAmendment(ctx, &draft.SignedAmendment)
		}
		if operator.IsUnavailable(err) {
			continue // The seat may still be starting, or entering the previous amendment's epoch.
		}
		// A later proposal can fail just because the seats are switching.
		if err != nil && proposalTime.IsZero() {
			if waitForConcurrentEnactment(ctx, func() (int, bool) {
				answerCount := len(epochs.PollSeats(ctx, m))
				return answerCount, m.FindEpoch(epoch) != nil
			}) {
				return reportEnactment(out, m.FindEpoch(epoch), draft)
			}
			return err
		}
		proposalTime = time.Now()
	}
}

// waitForConcurrentEnactment follows a failed first proposal, and reports whether another command has enacted the epoch.
// Seats fail requests while they switch epochs, and answer no poll while they execute a staged binary.
func waitForConcurrentEnactment(ctx context.Context, pollSeats func() (answerCount int, isEnacted bool)) bool {
	for startTime := time.Now(); ; {
		elapsed := time.Since(startTime)
		answerCount, isEnacted := pollSeats()
		if isEnacted {
			return true
		}
		isConclusive := answerCount >= record.Quorum && elapsed >= epochSwitchDelay
		if isConclusive || elapsed >= seatRestartTimeout || !precisetimer.SleepUnlessCanceled(ctx, seatPollInterval) {
			return false
		}
	}
}

func mergeDrafts(m *manifest.Manifest, paths []string) (merged *config.Draft, _ error) {
	for _, path := range paths {
		draft, err := config.LoadDraft(path, m)
		if err != nil {
			return nil, err
		}
		if merged = cmp.Or(merged, draft); draft.Next.GetDigest() != merged.Next.GetDigest() {
			return nil, fmt.Errorf("%s and %s are different amendments", paths[0], path)
		}
		for _, signature := range draft.Signatures {
			merged.AddSignature(signature)
		}
	}
	return merged, merged.Previous.RequireSigners(merged.Next, merged.Signatures)
}

// checkStaging keeps an upgrade from stopping the port.
func (o *enactOptions) checkStaging(draft *config.Draft, hellos map[record.Owner]epochs.Hello) error {
	version := draft.Next.RulesVersion
	if version <= max(draft.Previous.RulesVersion, findRulesInForce(hellos)) {
		return nil
	}
	var unstaged []string
	for seat, owner := range draft.Previous.Owners {
		if hellos[record.Owner(seat)].StagedRulesVersion != version {
			unstaged = append(unstaged, owner.Name)
		}
	}
	if len(unstaged) == 0 || o.allowsUnstaged && len(unstaged) <= record.MaxFaultyOwners {
		return nil
	}
	return fmt.Errorf(`the seats of %s do not report a staged binary with rules version %d; each owner runs "tallyport seat stage" with it, `+
		"and --allow-unstaged goes ahead without up to %d seats", strings.Join(unstaged, ", "), version, record.MaxFaultyOwners)
}

func reportEnactment(out *console, enacted *manifest.Manifest, draft *config.Draft) error {
	if enacted.GetDigest() != draft.Next.GetDigest() {
		return fmt.Errorf("the log has enacted another amendment for epoch %d, %s; draft this one again", enacted.Epoch, enacted.GetDigest())
	}
	out.printf("enacted: epoch %d starts after height %d", enacted.Epoch, enacted.GetBaseHeight())
	return nil
}

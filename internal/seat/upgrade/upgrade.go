// Package upgrade takes a seat from the rules of f4794be to those of this program, before it signs anything.
//
// The block DAG and the WAL continue unchanged, so package recovery still prevents two blocks in one
// round. What changes is the function from commits to checkpoints, above one snapshot: the base.
//
// A seat is settled on the newest snapshot that it has or a peer serves, if that has no jobs, and its WAL is whole, and
// idle beyond it (consensus.Tail). If record.Quorum seats are settled on one height, no seat has signed a higher checkpoint.
//
// Invariants:
//   - A seat converts a base only if its WAL is whole and shows that it has signed no higher checkpoint, and only
//     after a quorum has announced that base, or an honest seat has converted it.
//   - Any other seat joins with a final snapshot of the new rules, above every height that it can have signed.
//   - Until then it writes nothing, so the previous build can start again.
//   - Each of its writes is atomic, and it signs only after the one that makes the previous build exit at its start.
//   - Only seats with equal rules and base connect (transport.FormatMeshProtocol).
package upgrade

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"github.com/kaldmark-port/tallyport/internal/executor"
	"github.com/kaldmark-port/tallyport/internal/precisetimer"
	"github.com/kaldmark-port/tallyport/internal/seat/statesync"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// The delay between attempts doubles from minRetryDelay to maxRetryDelay.
const (
	minRetryDelay = 50 * time.Millisecond
	maxRetryDelay = time.Second
)

// Upgrade returns nil once the seat may start under d.Rules. The caller must serve the announcement
// meanwhile. peers supplies the seat's identity, network and logger.
func (d *Directory) Upgrade(ctx context.Context, peers *statesync.Client) error {
	logRate := rate.Sometimes{Interval: logInterval}
	var loggedAnswers [record.OwnerCount]Announcement
	baseJoinTime := time.Now().Add(d.BaseJoinDelay)
	for delay := minRetryDelay; !d.isCurrent; delay = min(2*delay, maxRetryDelay) {
		answers := queryPeers(ctx, peers, Protocol, func(record.Owner) bool { return false })
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if answers[peers.Owner] = d.GetAnnouncement(); HasQuorum(answers, answers[peers.Owner]) {
			break
		}
		mayJoinBase := !time.Now().Before(baseJoinTime)
		if err := d.fetchSnapshot(ctx, peers, mayJoinBase); err != nil {
			return err
		}
		if d.isCurrent || (mayJoinBase || d.HasConverted()) && d.canJoinBase(ctx, peers, answers) {
			break
		}
		if answers != loggedAnswers {
			loggedAnswers, logRate = answers, rate.Sometimes{Interval: logInterval}
		}
		logRate.Do(func() { d.logProgress(peers, answers) })
		precisetimer.SleepUnlessCanceled(ctx, delay)
	}
	return d.writeFiles()
}

// canJoinBase reports whether an honest seat has converted this seat's base, and this seat has signed nothing else above it.
func (d *Directory) canJoinBase(ctx context.Context, peers *statesync.Client, answers [record.OwnerCount]Announcement) bool {
	if !d.HasConverted() && (d.distrustCause != nil || d.Rules.BaseHeight != d.height || d.computeSignedHeight(d.Rules) > d.height) {
		return false
	}
	own := d.GetAnnouncement()
	own.Settled = true
	conversions := queryPeers(ctx, peers, ConvertedProtocol, func(peer record.Owner) bool { return answers[peer] != own })
	if d.HasConverted() {
		conversions[peers.Owner] = own
	}
	return countAnswers(conversions, own) > record.MaxFaultyOwners
}

func countAnswers(answers [record.OwnerCount]Announcement, expected Announcement) int {
	return len(slices.DeleteFunc(answers[:], func(answer Announcement) bool { return answer != expected }))
}

// HasQuorum reports whether record.Quorum of answers are settled on the base of candidate.
func HasQuorum(answers [record.OwnerCount]Announcement, candidate Announcement) bool {
	return candidate.Settled && countAnswers(answers, candidate) >= record.Quorum
}

// fetchSnapshot takes the peers' snapshot if it is a newer base, or if the seat can join with it. It stores nothing.
func (d *Directory) fetchSnapshot(ctx context.Context, peers *statesync.Client, mayJoinBase bool) error {
	snapshot, _ := peers.FetchSnapshot(ctx, d.height) // It fails while no peer runs the log or has converted.
	if snapshot == nil || snapshot.GetEpoch() > 0 {
		return nil
	}
	_, rules, _, err := executor.ParseSnapshot(snapshot.Body)
	switch {
	case err != nil:
	case rules.Version == FirstRulesVersion && mayJoinBase && !d.isMarked():
		d.fetched = snapshot
		_, err = d.useSnapshot(snapshot)
		if err == nil {
			d.published.Store(new(d.GetAnnouncement()))
		}
	case rules.Version == manifest.RulesVersion:
		if d.joinHeight = d.computeSignedHeight(rules); snapshot.Entry.Checkpoint.Height >= d.joinHeight {
			d.Rules, d.isCurrent, d.height, d.fetched = rules, true, snapshot.Entry.Checkpoint.Height, snapshot
		}
	}
	return err
}

func (d *Directory) logProgress(peers *statesync.Client, answers [record.OwnerCount]Announcement) {
	logger := peers.Logger.With("rules_version", d.Rules.Version)
	if d.Obstacle != nil {
		logger = logger.With("cannot_convert", d.Obstacle)
	}
	if d.joinHeight != 0 || slices.ContainsFunc(answers[:], func(answer Announcement) bool { return HasQuorum(answers, answer) }) {
		logger.Info("the other seats have upgraded; waiting for their next snapshot", "min_height", d.joinHeight)
		return
	}
	var states []string
	for owner, answer := range answers {
		states = append(states, fmt.Sprintf("%s %s", peers.Manifest.Owners[owner].Name, answer))
	}
	logger.Warn("the upgrade waits until 5 seats run this build and are settled on one height; this seat writes and signs nothing",
		"seats", strings.Join(states, ", "), "if_fewer_are_settled", Remedy)
}

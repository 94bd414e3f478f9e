// Package upgrade takes a seat from earlier rules to those of this program, before it signs anything.
//
// The block DAG and the WAL continue unchanged, so package recovery still prevents two blocks in one
// round. What changes is the function from commits to checkpoints, above one snapshot: the base.
//
// A seat is settled on its snapshot if that has no jobs, and its WAL is whole, and idle beyond it
// (consensus.Tail). If record.Quorum seats are settled on one height, no seat has signed a higher checkpoint.
//
// Invariants:
//   - A seat converts its own snapshot only after a quorum, itself included, has announced that base.
//   - Any other seat joins with a final snapshot of the new rules, above every height that it can have signed.
//   - Until then it writes nothing, so the previous build can start again.
//   - Each of its writes is atomic, and each makes the previous build exit at its start.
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
	for delay := minRetryDelay; !d.isCurrent; delay = min(2*delay, maxRetryDelay) {
		answers, own := queryPeers(ctx, peers, func(record.Owner) bool { return false }), d.GetAnnouncement()
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if answers[peers.Owner] = own; HasQuorum(answers, own) {
			return d.writeMarker(own.BaseHeight)
		}
		if err := d.fetchSnapshot(ctx, peers); err != nil {
			return err
		}
		if d.isCurrent {
			break
		}
		if answers != loggedAnswers {
			loggedAnswers, logRate = answers, rate.Sometimes{Interval: logInterval}
		}
		logRate.Do(func() { d.logProgress(peers, answers) })
		precisetimer.SleepUnlessCanceled(ctx, delay)
	}
	return d.writeMarker(d.computeSignedHeight(d.Rules))
}

// HasQuorum reports whether record.Quorum of answers are settled on the base of candidate.
func HasQuorum(answers [record.OwnerCount]Announcement, candidate Announcement) bool {
	matching := slices.DeleteFunc(answers[:], func(answer Announcement) bool { return answer != candidate })
	return candidate.Settled && len(matching) >= record.Quorum
}

// fetchSnapshot stores the peers' snapshot and sets d.isCurrent, if the seat can join with it.
func (d *Directory) fetchSnapshot(ctx context.Context, peers *statesync.Client) error {
	snapshot, _ := peers.FetchSnapshot(ctx, 0) // It fails until a peer has converted.
	if snapshot == nil {
		return nil
	}
	_, rules, _, err := executor.ParseSnapshot(snapshot.Body)
	if err != nil || rules.Version != manifest.RulesVersion {
		return err
	}
	if d.joinHeight = d.computeSignedHeight(rules); snapshot.Entry.Checkpoint.Height < d.joinHeight {
		return nil
	}
	d.Rules, d.Obstacle, d.isCurrent = rules, nil, true
	return d.snapshots.Save(snapshot)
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

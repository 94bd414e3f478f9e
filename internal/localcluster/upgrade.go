package localcluster

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/seat"
	"github.com/kaldmark-port/tallyport/internal/seat/upgrade"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// PrepareUpgrade enacts this program's rules in a directory that needs an amendment for them. It fails without
// a change if the seats, once started, would wait forever.
func (l *Layout) PrepareUpgrade(ctx context.Context) error {
	if l.Manifest.RulesVersion == manifest.RulesVersion || IsRunning(l.Directory) {
		return nil
	}
	var seats []*seat.Stopped
	for _, node := range l.Nodes[:record.OwnerCount] {
		seatConfig, err := config.LoadSeat(l.GetConfigPath(node))
		if err != nil {
			return err
		}
		stopped, err := seat.OpenStopped(seatConfig)
		if err != nil {
			return err
		}
		defer stopped.Close()
		if seats = append(seats, stopped); stopped.GetManifest().RulesVersion >= manifest.RulesVersion {
			return nil
		}
	}
	needsAmendment, err := true, error(nil)
	if !slices.ContainsFunc(seats, func(stopped *seat.Stopped) bool { return stopped.Config.Manifest.GetLatest().Epoch > 0 }) {
		needsAmendment, err = l.inspectFirstEpoch(seats)
	}
	if err != nil || !needsAmendment {
		return err
	}
	if err := l.enactRules(ctx, seats); err != nil {
		return fmt.Errorf("%s needs an upgrade to rules version %d, which failed: %w; run it with the previous build, leave it idle for 40 s, stop it, and start this build again",
			l.Directory, manifest.RulesVersion, err)
	}
	return nil
}

// inspectFirstEpoch fails if seats have the rules of f4794be, and no quorum of them is settled.
func (l *Layout) inspectFirstEpoch(seats []*seat.Stopped) (needsAmendment bool, _ error) {
	var announcements [record.OwnerCount]upgrade.Announcement
	var states []string
	for owner, stopped := range seats {
		directory, err := seat.InspectDirectory(stopped.Config, seat.Options{})
		if err != nil {
			return false, err
		}
		own := directory.GetAnnouncement()
		announcements[owner], states = own, append(states, fmt.Sprintf("%s %s", l.Nodes[owner].GetName(), own))
		if err := directory.Close(); err != nil || directory.NeedsAmendment() || directory.HasConverted() || upgrade.HasQuorum(announcements, own) {
			return directory.NeedsAmendment(), err
		}
	}
	return false, fmt.Errorf("%s needs an upgrade to rules version %d, but fewer than %d seats are settled on one height (%s); nothing was changed; %s",
		l.Directory, manifest.RulesVersion, record.Quorum, strings.Join(states, ", "), upgrade.Remedy)
}

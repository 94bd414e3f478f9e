package localcluster

import (
	"fmt"
	"strings"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/seat"
	"github.com/kaldmark-port/tallyport/internal/seat/upgrade"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// CheckUpgrade fails if the seats, once started, would wait forever for a quorum to settle. It changes no data.
func (l *Layout) CheckUpgrade() error {
	if l.Manifest.RulesVersion == manifest.RulesVersion || IsRunning(l.Directory) {
		return nil
	}
	var announcements [record.OwnerCount]upgrade.Announcement
	var states []string
	for _, node := range l.Nodes[:record.OwnerCount] {
		seatConfig, err := config.LoadSeat(l.GetConfigPath(node))
		if err != nil || seatConfig.Manifest.Epoch > 0 {
			return err
		}
		directory, err := seat.InspectDirectory(seatConfig, seat.Options{})
		if err != nil {
			return err
		}
		own := directory.GetAnnouncement()
		announcements[node.Owner], states = own, append(states, fmt.Sprintf("%s %s", node.GetName(), own))
		if err := directory.Close(); err != nil || directory.IsUpgraded() || upgrade.HasQuorum(announcements, own) {
			return err
		}
	}
	return fmt.Errorf("%s needs an upgrade to rules version %d, but fewer than %d seats are settled on one height (%s); nothing was changed; %s",
		l.Directory, manifest.RulesVersion, record.Quorum, strings.Join(states, ", "), upgrade.Remedy)
}

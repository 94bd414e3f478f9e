package scheduler

import (
	"iter"

	"github.com/kaldmark-port/tallyport/record"
)

// ListDevices yields the name and state of each device or reader, by role, that owner ever enrolled.
func (s *Scheduler) ListDevices(owner record.Owner, role record.Role) iter.Seq2[string, Device] {
	return func(yield func(string, Device) bool) {
		for _, listed := range s.directories[owner].principals {
			if listed.role == role && !listed.isReserved && !yield(listed.name, listed.Device) {
				return
			}
		}
	}
}

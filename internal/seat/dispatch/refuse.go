package dispatch

import "github.com/kaldmark-port/tallyport/record"

// SetWorkersRefused sets whether the worker keys among enrollments get no link, although the log has them. It closes their links.
func (d *Dispatcher) SetWorkersRefused(enrollments []record.Enrollment, isRefused bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, enrollment := range enrollments {
		if enrollment.Principal.Role == record.RoleWorker {
			d.isKeyRefused[enrollment.Key] = isRefused
		}
	}
	for _, l := range d.links {
		if d.isKeyRefused[l.key] {
			_ = l.conn.Close()
			d.deleteLinkLocked(l)
		}
	}
	d.notifyChange()
}

package scheduler

import "github.com/kaldmark-port/tallyport/record"

// IsExcluded reports whether the capacity leaves out the workers of owner.
func (s *Scheduler) IsExcluded(owner record.Owner) bool { return s.isExcluded[owner] }

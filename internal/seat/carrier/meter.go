package carrier

import (
	"sync"
	"time"

	"github.com/kaldmark-port/tallyport/record"
)

// An entry of a rival's relay holds a token until the log takes it. maxTokens covers what the busiest owner has in flight
// while a pass takes 500 ms: 4,800 jobs a second, each a request and three votes.
// The duplicates of honest failovers are lost, so an entry that the log takes returns tokensPerEntry, and time returns tokensPerSecond.
const (
	maxTokens       = 16384
	tokensPerEntry  = 1.125
	tokensPerSecond = 1000
)

// meter bounds what each owner's relays make a seat check and propose in vain. Its zero value is ready, and it is safe
// for concurrent use.
type meter struct {
	mutex  sync.Mutex
	owners [record.OwnerCount]struct {
		spentTokens float64
		refilledAt  time.Time
	}
}

// takeTokens reports whether owner had count tokens.
func (m *meter) takeTokens(owner record.Owner, count int, now time.Time) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	account := &m.owners[owner]
	account.spentTokens, account.refilledAt = max(account.spentTokens-tokensPerSecond*now.Sub(account.refilledAt).Seconds(), 0), now
	if account.spentTokens+float64(count) > maxTokens {
		return false
	}
	account.spentTokens += float64(count)
	return true
}

func (m *meter) returnTokens(counts *[record.OwnerCount]uint32) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for owner, count := range counts {
		m.owners[owner].spentTokens = max(m.owners[owner].spentTokens-tokensPerEntry*float64(count), 0)
	}
}

package carrier

import (
	"sync"
	"time"

	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/scheduler/budget"
	"github.com/kaldmark-port/tallyport/record"
)

// An entry of a rival's relay holds a token until the log takes it. maxTokens covers what the busiest owner has in flight
// while a pass takes 500 ms: 4,800 jobs a second, each a request and three votes.
// The duplicates of honest failovers are lost, so an entry that the log takes returns tokensPerEntry, and time returns tokensPerSecond.
const (
	maxTokens       = 16384
	tokensPerEntry  = 1.125
	tokensPerSecond = 1000
	// A request holds a further token for each bytesPerToken of its optional fields, since every seat stores it even if the log skips it.
	bytesPerToken = 256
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

func computeRequestTokens(request *record.Request) float64 {
	return 1 + float64(budget.CountOptionalBytes(request))/bytesPerToken
}

// computeTokens counts a vote once. The vote budget prices its output.
func computeTokens(entries *payload.Payload) float64 {
	count := float64(len(entries.Votes))
	for _, batch := range entries.RelayBatches {
		count += float64(len(batch.Hedges))
		for index := range batch.Submissions {
			count += computeRequestTokens(&batch.Submissions[index].Request)
		}
	}
	return count
}

// takeTokens reports whether owner had count tokens.
func (m *meter) takeTokens(owner record.Owner, count float64, now time.Time) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	account := &m.owners[owner]
	account.spentTokens, account.refilledAt = max(account.spentTokens-tokensPerSecond*now.Sub(account.refilledAt).Seconds(), 0), now
	if account.spentTokens+count > maxTokens {
		return false
	}
	account.spentTokens += count
	return true
}

func (m *meter) returnTokens(counts *[record.OwnerCount]float64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for owner, count := range counts {
		m.owners[owner].spentTokens = max(m.owners[owner].spentTokens-tokensPerEntry*count, 0)
	}
}

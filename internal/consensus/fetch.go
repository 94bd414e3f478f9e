package consensus

import (
	"container/heap"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/record"
)

const (
	minFetchRetryInterval = 16 * time.Millisecond
	// A block that an honest seat provably holds is retried more often than one that may not exist.
	maxHeldFetchDoublings     = 4
	maxUnprovenFetchDoublings = 8
)

// fetchTimer is obsolete if its block has arrived or has another fetchTime.
type fetchTimer struct {
	time    time.Duration
	missing *pendingBlock
}

// fetchQueue is a min-heap by time.
type fetchQueue []fetchTimer

func (q fetchQueue) Len() int                    { return len(q) }
func (q fetchQueue) Less(first, second int) bool { return q[first].time < q[second].time }
func (q fetchQueue) Swap(first, second int)      { q[first], q[second] = q[second], q[first] }
func (q *fetchQueue) Push(timer any)             { *q = append(*q, timer.(fetchTimer)) }
func (q *fetchQueue) Pop() any {
	last := len(*q) - 1
	(*q)[last], *q = fetchTimer{}, (*q)[:last]
	return nil
}

func (c *Core) setFetchTime(missing *pendingBlock, fetchTime time.Duration) {
	missing.fetchTime = fetchTime
	heap.Push(&c.fetchQueue, fetchTimer{fetchTime, missing})
}

// scheduleFetch is called when a missing block gains a holder. A block of the current rounds is
// usually on its way from its author, so its fetch waits for a part of a round.
func (c *Core) scheduleFetch(missing *pendingBlock) {
	// A fetchTime of 0 means that none is set.
	fetchTime := c.now.Monotonic + 1
	author := missing.reference.Author
	if missing.askedPeers != 0 || c.connected.contains(author) && c.peers[author].round < missing.reference.Round {
		fetchTime += c.pacer.getLeaderTimeout() / 4
	}
	if missing.fetchTime == 0 || fetchTime < missing.fetchTime {
		c.setFetchTime(missing, fetchTime)
	}
}

// fetchMissingBlocks sends the requests that are due, batched by peer.
func (c *Core) fetchMissingBlocks() {
	var requests [record.OwnerCount][]record.BlockReference
	for len(c.fetchQueue) > 0 {
		timer := c.fetchQueue[0]
		isObsolete := timer.missing.isFetchEnded || timer.missing.fetchTime != timer.time
		if !isObsolete && timer.time > c.now.Monotonic+1 {
			c.wakeAt(timer.time)
			break
		}
		heap.Pop(&c.fetchQueue)
		if isObsolete {
			continue
		}
		if seat, found := c.chooseFetchPeer(timer.missing); found {
			requests[seat] = append(requests[seat], timer.missing.reference)
		}
	}
	for seat := range c.connected.all() {
		for references := range slices.Chunk(requests[seat], maxFetchReferences) {
			c.stats.FetchRequests++
			c.sendMessage(newSeatSet(seat), &Message{Kind: KindFetchRequest, references: references})
		}
	}
}

// chooseFetchPeer asks each holder once, in quick succession, and then all peers in turn, with
// backoff. It sets the next fetch time.
func (c *Core) chooseFetchPeer(missing *pendingBlock) (seat record.Owner, found bool) {
	now, timeout := c.now.Monotonic, c.pacer.getLeaderTimeout()
	candidates := missing.holders & c.connected &^ missing.askedPeers
	if c.isBehind() && missing.reference.Round > c.dag.quorumRound {
		// Ranges bring this block faster.
		candidates = 0
	} else if candidates == 0 {
		candidates = c.connected
		missing.retryCount++
	}
	if candidates != 0 {
		seat, found = candidates.findNext(missing.lastPeer), true
		missing.lastPeer = seat
		missing.askedPeers.add(seat)
	}
	if found && missing.holders&c.connected&^missing.askedPeers != 0 {
		c.setFetchTime(missing, now+timeout/2)
		return seat, found
	}
	maxDoublings := maxUnprovenFetchDoublings
	if missing.holders.hasHonestSeat() {
		maxDoublings = maxHeldFetchDoublings
	}
	// Retries are aligned to their interval, so that invented references share few requests.
	interval := minFetchRetryInterval << min(missing.retryCount, maxDoublings)
	c.setFetchTime(missing, (now + timeout + interval).Truncate(interval))
	return seat, found
}

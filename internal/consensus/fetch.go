package consensus

import (
	"cmp"
	"container/heap"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/record"
)

const (
	minFetchRetryInterval = 16 * time.Millisecond
	maxFetchDoublings     = 4
	// retrySpacing is the mean time between two retries for one holder. So invented parents cost the
	// peers a bounded rate of requests, and delay no other holder's blocks.
	retrySpacing = time.Millisecond
	// A missing block that is historyRounds below the quorum round is requested with its ancestors.
	historyRounds = 8
)

type fetchTimer struct {
	time    time.Duration
	missing *pendingBlock
}

// isObsolete reports whether the block has arrived, is no longer needed or has another fetchTime.
func (t fetchTimer) isObsolete() bool {
	return !t.missing.needsFetch() || t.missing.fetchTime != t.time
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

// removeObsoleteTimers also releases the retries that those timers reserved. Invented parents can come faster
// than they are retried, so their timers would otherwise lie ever further ahead, and never leave the queue.
func (c *Core) removeObsoleteTimers() {
	c.fetchQueue = slices.DeleteFunc(c.fetchQueue, fetchTimer.isObsolete)
	heap.Init(&c.fetchQueue)
	var reservedDurations [record.OwnerCount]time.Duration
	for _, timer := range c.fetchQueue {
		for seat := range timer.missing.holders.all.all() {
			reservedDurations[seat] += retrySpacing
		}
	}
	for seat, duration := range reservedDurations {
		c.retryTimes[seat] = min(c.retryTimes[seat], c.now.Monotonic+duration)
	}
}

// scheduleFetch is called when a missing block gains a holder. A block of the current rounds is
// usually on its way from its author, so its first request waits for a part of the leader timeout.
func (c *Core) scheduleFetch(missing *pendingBlock) {
	// A time of 0 means that none is set.
	fetchTime := c.now.Monotonic + 1
	missing.missingTime = cmp.Or(missing.missingTime, fetchTime)
	if author := missing.reference.Author; missing.askedPeers != 0 {
		fetchTime = max(fetchTime, missing.requestTime+c.getHolderInterval(missing))
	} else if c.connected.contains(author) && c.peers[author].round < missing.reference.Round {
		fetchTime += c.pacer.leaderTimeout / 4
	}
	if missing.fetchTime == 0 || fetchTime < missing.fetchTime {
		c.setFetchTime(missing, fetchTime)
	}
}

// getHolderInterval returns the time between the requests to two holders of a block. For a block of the current
// rounds, three are asked at once, since two may not answer. Otherwise the last one has its own round trip, or
// an honest peer's if that is shorter.
func (c *Core) getHolderInterval(missing *pendingBlock) time.Duration {
	if !missing.askedPeers.hasHonestSeat() && !c.isHistory(missing) {
		return 0
	}
	return min(c.peers[missing.lastPeer].roundTrip.getResponseTimeout(), c.pacer.responseTimeout)
}

func (c *Core) isHistory(missing *pendingBlock) bool {
	return missing.reference.Round+historyRounds <= c.dag.quorumRound
}

// getWaitDuration returns for how long other blocks have waited for an arriving one, if that has held up
// a leader or the round. A colluder that alone links the block early should cause no relay.
func (c *Core) getWaitDuration(reference record.BlockReference) time.Duration {
	missing := c.pending.byReference[reference]
	if missing == nil || missing.header != nil || c.isBehind() {
		return 0
	}
	round := c.dag.quorumRound + 1
	authors := c.dag.getAuthors(round)
	for author := range allSeats.all() {
		if c.pending.findHeader(record.BlockReference{Round: round, Author: author}) != nil {
			authors.add(author)
		}
	}
	if !authors.isQuorum() && missing.holders.signers&^c.position.demotions.getDemoted(round)&^newSeatSet(reference.Author) == 0 {
		return 0
	}
	return c.now.Monotonic - cmp.Or(missing.missingTime, c.now.Monotonic)
}

// restartFetch asks the holders of a block once more, starting now.
func (c *Core) restartFetch(missing *pendingBlock) {
	missing.askedPeers, missing.retryCount = 0, 0
	c.setFetchTime(missing, c.now.Monotonic+1)
}

// fetchMissingBlocks sends the requests that are due, batched by peer.
func (c *Core) fetchMissingBlocks() {
	var dueBlocks [record.OwnerCount][]*pendingBlock
	for len(c.fetchQueue) > 0 {
		timer := c.fetchQueue[0]
		isObsolete := timer.isObsolete()
		if !isObsolete && timer.time > c.now.Monotonic+1 {
			c.wakeAt(timer.time)
			break
		}
		heap.Pop(&c.fetchQueue)
		if isObsolete {
			continue
		}
		if seat, found := c.chooseFetchPeer(timer.missing); found {
			dueBlocks[seat] = append(dueBlocks[seat], timer.missing)
		}
	}
	for seat := range c.connected.all() {
		if len(dueBlocks[seat]) > 0 {
			sortSignedFirst(dueBlocks[seat], seat)
			c.requestBlocks(seat, c.listFetchReferences(dueBlocks[seat]), c.findHistoryAuthors(dueBlocks[seat]))
		}
	}
}

// sortSignedFirst moves the blocks in the history of seat's own blocks to the front. A response ends at its size
// limit, and the other blocks may be twins that are refused each time.
func sortSignedFirst(dueBlocks []*pendingBlock, seat record.Owner) {
	getRank := func(missing *pendingBlock) int {
		if missing.holders.signers.contains(seat) {
			return 0
		}
		return 1
	}
	slices.SortStableFunc(dueBlocks, func(first, second *pendingBlock) int { return getRank(first) - getRank(second) })
}

func (c *Core) requestBlocks(seat record.Owner, references []record.BlockReference, historyAuthors seatSet) {
	for chunk := range slices.Chunk(references, c.config.Limits.ResponseBlocks) {
		c.stats.FetchRequests++
		c.sendMessage(newSeatSet(seat), &Message{Kind: KindFetchRequest, references: chunk, historyAuthors: historyAuthors})
	}
}

// findHistoryAuthors returns the authors of what may be a long private chain, which would otherwise
// take a round trip for each block on the way down.
func (c *Core) findHistoryAuthors(dueBlocks []*pendingBlock) (authors seatSet) {
	for _, missing := range dueBlocks {
		if missing.header == nil && c.isHistory(missing) {
			authors.add(missing.reference.Author)
			authors.add(missing.children[0].reference.Author)
		}
	}
	return authors
}

// listFetchReferences returns dueBlocks, and then the nearest descendants that lack their payloads. Those
// would otherwise take a round trip each on the way up.
func (c *Core) listFetchReferences(dueBlocks []*pendingBlock) (references []record.BlockReference) {
	for index := 0; index < len(dueBlocks); index++ {
		entry := dueBlocks[index]
		if entry.block == nil {
			references = append(references, entry.reference)
		}
		for _, child := range entry.children {
			if entry.header == nil || len(dueBlocks) >= c.config.Limits.ResponseBlocks {
				break
			}
			if !slices.Contains(dueBlocks, child) {
				dueBlocks = append(dueBlocks, child)
			}
		}
	}
	return references
}

// isFetchDeferred reports whether a range will bring the block sooner, or its payload would be dropped.
func (c *Core) isFetchDeferred(missing *pendingBlock) bool {
	if missing.header != nil {
		return !c.canStorePayload(missing.reference, missing.holders.all)
	}
	return c.isBehind() && missing.reference.Round > c.dag.quorumRound && c.findFirstHeader(missing.reference) == nil
}

// chooseFetchPeer asks each holder once, and then all peers in turn, with
// backoff. Their responses also make them holders, which can prove a twin. It sets the next fetch time.
func (c *Core) chooseFetchPeer(missing *pendingBlock) (seat record.Owner, found bool) {
	now := c.now.Monotonic
	candidates := missing.holders.all & c.connected &^ missing.askedPeers
	if c.isFetchDeferred(missing) {
		candidates = 0
	} else if candidates == 0 {
		candidates = c.connected
		missing.retryCount++
	}
	if candidates != 0 {
		seat, found = candidates.findNext(missing.lastPeer), true
		missing.lastPeer, missing.requestTime = seat, now
		// A peer that becomes a holder later must be asked again, or faulty seats could name a block before they release it.
		missing.askedPeers |= newSeatSet(seat) & missing.holders.all
	}
	if found && missing.holders.all&c.connected&^missing.askedPeers != 0 {
		c.setFetchTime(missing, now+1+c.getHolderInterval(missing))
		return seat, found
	}
	// Retries are aligned to their interval, so that invented references share few requests.
	interval := minFetchRetryInterval << min(missing.retryCount, maxFetchDoublings)
	c.setFetchTime(missing, (max(now+c.pacer.responseTimeout, c.reserveRetry(missing.holders.all)) + interval).Truncate(interval))
	return seat, found
}

// reserveRetry returns the time of the next retry of the holder that has the earliest one.
func (c *Core) reserveRetry(holders seatSet) time.Duration {
	earliest := c.config.Owner
	for seat := range holders.all() {
		if !holders.contains(earliest) || c.retryTimes[seat] < c.retryTimes[earliest] {
			earliest = seat
		}
	}
	c.retryTimes[earliest] = max(c.retryTimes[earliest], c.now.Monotonic) + retrySpacing
	return c.retryTimes[earliest]
}

// receiveFetchResponse asks source at once for what did not fit, if the rest was of use.
func (c *Core) receiveFetchResponse(source record.Owner, response *Message) {
	isUseful := false
	for index, block := range response.Blocks {
		entry := c.pending.byReference[block.Reference]
		wasNeeded := entry != nil && entry.needsFetch()
		c.receiveBlock(arrival{block: block, source: source, isSourcesFirst: response.twinMask>>index&1 == 0})
		isUseful = isUseful || wasNeeded && !entry.needsFetch()
	}
	for _, reference := range response.references {
		if omitted := c.pending.byReference[reference]; isUseful && omitted != nil && omitted.needsFetch() && omitted.holders.all.contains(source) {
			c.stats.OmittedBlocks++
			omitted.askedPeers.remove(source)
			c.setFetchTime(omitted, c.now.Monotonic+1)
		}
	}
}

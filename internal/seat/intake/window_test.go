package intake

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/knownbug"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/record"
)

// signCheapChain returns requests that cannot run, which admission therefore never refuses.
func signCheapChain(count int) []Request {
	return signRequests(count, record.Request{Kernel: "unknown", KernelVersion: 1}, 0)
}

func TestWindowHoldsRequestsUntilEarlierOnesAreFinal(t *testing.T) {
	runHarness(t, nil, func(t *testing.T, h *harness) {
		chain := signCheapChain(2 * minWindow)
		admit := func(requests []Request) int {
			count := h.Window.Reserve(t.Context(), 0, len(requests), time.Now().Add(time.Second))
			h.submit(requests[:count]...)
			h.Window.Release(0, count)
			return count
		}
		require.Equal(t, minWindow, admit(chain))
		require.Zero(t, admit(chain[minWindow:]))
		require.EqualValues(t, minWindow, h.GetStats().Verdicts[Refused])

		h.commitMempool()
		time.Sleep(20 * targetDelay)
		h.commit(nil)
		granted := make(chan int, 1)
		go func() { granted <- admit(chain[minWindow:]) }()
		synctest.Wait()
		require.Empty(t, granted, "logged, but not final")
		h.Window.MarkFinal(h.height)
		require.Equal(t, minWindow, <-granted)

		h.SetOutage("stalled")
		require.Equal(t, 1, h.Window.Reserve(t.Context(), 0, 1, time.Now()), "Submit gives the reason of an outage")
	})
}

// Under overload, commits are few and each holds all that an owner had in flight.
func TestWindowShrinksIfItIsOrderedInBursts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, size := new(Window), 10*minWindow
		for range 20 {
			time.Sleep(4 * targetDelay)
			w.addCommit(&scheduler.Result{Skips: make([]scheduler.Skip, size)}, loggedBatch{}, ownerCounts{}, 4*targetDelay)
			size = w.Reserve(t.Context(), 0, 1<<20, time.Now())
			w.Release(0, size)
		}
		require.Less(t, size, 2*minWindow)
	})
}

func TestOtherSeatsTakeOverAtOnceUnlessTheLogIsSlow(t *testing.T) {
	for delay, expected := range map[time.Duration]int{targetDelay / 5: minWindow, targetDelay: minGrant} {
		w := &Window{seat: 1}
		w.addCommit(&scheduler.Result{Skips: make([]scheduler.Skip, 1200)}, loggedBatch{}, ownerCounts{}, delay)
		require.Equal(t, expected, w.Reserve(t.Context(), 0, 1000, time.Now()))
	}
}

func TestReservationsWithoutAdmissionDoNotCloseTheWindow(t *testing.T) {
	w := new(Window)
	for range 100 {
		require.Positive(t, w.Reserve(t.Context(), 0, minWindow, time.Now()))
	}
}

// logModel is seven windows before a log that takes baseDelay, and orders capacity requests a second.
type logModel struct {
	windows [record.OwnerCount]Window
	// backlogs holds, by entry seat, the requests of each device owner that wait for room.
	backlogs, unordered [record.OwnerCount]ownerCounts
	queue               []modelRequest
	// orderedCounts and maxDelay cover the second half of a run.
	orderedCounts       ownerCounts
	maxDelay, lastDelay time.Duration
	// refusalCounts covers the whole run. It counts the requests that waited longer than a seat allows, for room or for the log.
	refusalCounts ownerCounts
}

type modelRequest struct {
	seat, owner record.Owner
	admittedAt  time.Time
}

const (
	modelCapacity  = 50_000
	modelBaseDelay = 40 * time.Millisecond
	modelStep      = 10 * time.Millisecond
	modelSeconds   = 10
	// modelWindowWait is the device API's timeout for a reservation.
	modelWindowWait = 700 * time.Millisecond
)

// simulateLog offers rates[seat][owner] requests a second. The seats from firstLiar on have no window, and
// fill the log's queue up to a second. The log orders laterCapacity requests a second in the second half of the run.
func simulateLog(t *testing.T, rates [record.OwnerCount]ownerCounts, firstLiar record.Owner, laterCapacity int) *logModel {
	m := new(logModel)
	synctest.Test(t, func(t *testing.T) {
		const stepsPerSecond = int(time.Second / modelStep)
		capacity := modelCapacity
		for step := range modelSeconds * stepsPerSecond {
			if step == modelSeconds*stepsPerSecond/2 {
				m.orderedCounts, m.maxDelay, capacity = ownerCounts{}, 0, laterCapacity
			}
			for index := range record.OwnerCount * record.OwnerCount {
				seat, owner := record.Owner(index/record.OwnerCount), record.Owner(index%record.OwnerCount)
				m.windows[seat].seat = seat
				m.backlogs[seat][owner] += rates[seat][owner] / stepsPerSecond
				count := min(m.backlogs[seat][owner], max(modelCapacity-len(m.queue), 0), modelCapacity/stepsPerSecond/2)
				if seat < firstLiar {
					count = m.windows[seat].Reserve(t.Context(), owner, m.backlogs[seat][owner], time.Now())
					m.windows[seat].Release(owner, count)
				}
				m.backlogs[seat][owner], m.unordered[seat][owner] = m.backlogs[seat][owner]-count, m.unordered[seat][owner]+count
				if m.backlogs[seat][owner] > rates[seat][owner]*int(modelWindowWait/modelStep)/stepsPerSecond {
					m.refusalCounts[owner] += rates[seat][owner] / stepsPerSecond
				}
				m.windows[seat].setUnordered(m.unordered[seat])
				m.queue = append(m.queue, slices.Repeat([]modelRequest{{seat, owner, time.Now()}}, count)...)
			}
			time.Sleep(modelStep)
			m.commitRequests(capacity / stepsPerSecond)
		}
	})
	return m
}

// runLogModel is simulateLog at a constant capacity.
func runLogModel(t *testing.T, rates [record.OwnerCount]ownerCounts, firstLiar record.Owner) (ratesServed ownerCounts, maxDelay time.Duration) {
	m := simulateLog(t, rates, firstLiar, modelCapacity)
	for owner, count := range m.orderedCounts {
		ratesServed[owner] = count / (modelSeconds / 2)
	}
	t.Logf("rates %v, delay %s", ratesServed, m.maxDelay)
	return ratesServed, m.maxDelay
}

func (m *logModel) commitRequests(maxCount int) {
	var result scheduler.Result
	for ; len(result.Records) < maxCount && len(m.queue) > 0 && time.Since(m.queue[0].admittedAt) >= modelBaseDelay; m.queue = m.queue[1:] {
		request := m.queue[0]
		result.Records = append(result.Records, &record.Assignment{Request: record.Request{JobID: record.JobID{Device: record.DeviceID{Owner: request.owner}}}, EntrySeat: request.seat})
		m.unordered[request.seat][request.owner]--
		m.orderedCounts[request.owner]++
		m.lastDelay = time.Since(request.admittedAt)
		m.maxDelay = max(m.maxDelay, m.lastDelay)
		if m.lastDelay > answerTimeout {
			m.refusalCounts[request.owner]++
		}
	}
	for seat := range m.windows {
		m.windows[seat].addCommit(&result, loggedBatch{}, m.unordered[seat], m.lastDelay)
	}
}

func (c *ownerCounts) sum() (total int) {
	for _, count := range c {
		total += count
	}
	return total
}

func offerAtOwnSeats(ownerRates ownerCounts) (rates [record.OwnerCount]ownerCounts) {
	for owner, rate := range ownerRates {
		rates[owner][owner] = rate
	}
	return rates
}

func TestWindowKeepsTheLogFullAndItsDelayShort(t *testing.T) {
	served, delay := runLogModel(t, offerAtOwnSeats(ownerCounts{80_000, 20_000, 20_000, 20_000, 20_000, 20_000, 20_000}), record.OwnerCount)
	require.InEpsilon(t, modelCapacity, served.sum(), 0.01)
	require.InEpsilon(t, slices.Max(served[:]), slices.Min(served[:]), 0.1)
	require.Less(t, delay, 2*targetDelay)
}

func TestOwnerThatFloodsEverySeatGetsOnlyTheSpareCapacity(t *testing.T) {
	offered := ownerCounts{0, 4800, 1200, 1200, 1200, 1200, 1200}
	rates := offerAtOwnSeats(offered)
	for seat := range rates {
		rates[seat][0] = modelCapacity
	}
	served, delay := runLogModel(t, rates, record.OwnerCount)
	require.InEpsilonSlice(t, offered[1:], served[1:], 0.02)
	require.InEpsilon(t, modelCapacity, served.sum(), 0.01)
	require.Less(t, delay, 2*targetDelay)
}

func TestOwnerWithoutASeatIsServedByTheOthers(t *testing.T) {
	rates := offerAtOwnSeats(ownerCounts{0, 1200, 1200, 1200, 1200, 1200, 1200})
	for seat := 1; seat < record.OwnerCount; seat++ {
		rates[seat][0] = 800
	}
	served, _ := runLogModel(t, rates, record.OwnerCount)
	require.Equal(t, 4800, served[0])
}

func TestSeatsThatFillTheLogDoNotShrinkTheOthersWindows(t *testing.T) {
	offered := ownerCounts{4800, 1200, 1200, 1200, 1200, modelCapacity, modelCapacity}
	served, delay := runLogModel(t, offerAtOwnSeats(offered), 5)
	require.Greater(t, delay, 3*targetDelay)
	require.InEpsilonSlice(t, offered[:5], served[:5], 0.05, "the growing queue holds a few percent")
}

// countRefusalsBesideFlood counts those of six owners that each offer 90% of an equal share of laterCapacity.
func countRefusalsBesideFlood(t *testing.T, floodedSeatCount, laterCapacity int) int {
	rate := laterCapacity / record.OwnerCount * 9 / 10
	rates := offerAtOwnSeats(ownerCounts{0, rate, rate, rate, rate, rate, rate})
	for seat := range floodedSeatCount {
		rates[seat][0] = 2 * modelCapacity
	}
	refusalCounts := simulateLog(t, rates, record.OwnerCount, laterCapacity).refusalCounts
	require.Equal(t, floodedSeatCount > 0, refusalCounts[0] > 0)
	return refusalCounts.sum() - refusalCounts[0]
}

func TestFloodOfTheSeatsRefusesNoOwnerWithinItsShare(t *testing.T) {
	for _, floodedSeatCount := range []int{1, record.OwnerCount} {
		require.Zero(t, countRefusalsBesideFlood(t, floodedSeatCount, modelCapacity))
		require.Zero(t, countRefusalsBesideFlood(t, floodedSeatCount, modelCapacity/2))
	}
}

// A flood keeps targetDelay of requests in the log's queue, which take answerTimeout at a quarter of the capacity.
func TestFloodOfSeatsThatSlowDownRefusesNoOwnerWithinItsShare(t *testing.T) {
	require.Zero(t, countRefusalsBesideFlood(t, 0, modelCapacity/4))
	var violation error
	if count := countRefusalsBesideFlood(t, 1, modelCapacity/4); count > 0 {
		violation = fmt.Errorf("%d requests of the other owners are refused", count)
	}
	knownbug.ExpectFailure(t, "K8", violation)
}

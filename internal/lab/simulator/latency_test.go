package simulator

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/consensus"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// environment describes the links and disks of a latency model. CPU time is part of the jitter.
type environment struct {
	name                   string
	minLatency, maxLatency time.Duration
	jitter                 time.Duration
	duration               time.Duration
	minRoundDuration       time.Duration
}

var (
	loopback     = environment{"loopback", 100 * time.Microsecond, 150 * time.Microsecond, 80 * time.Microsecond, 4 * time.Second, 0}
	distance     = environment{"distance", 10 * time.Millisecond, 10 * time.Millisecond, 300 * time.Microsecond, 30 * time.Second, 0}
	uneven       = environment{"uneven", 2 * time.Millisecond, 15 * time.Millisecond, 300 * time.Microsecond, 30 * time.Second, 0}
	environments = []environment{
		loopback, distance, uneven,
		{"hosts", time.Millisecond, 1700 * time.Microsecond, 200 * time.Microsecond, 8 * time.Second, 0},
		{"peak", time.Millisecond, 1700 * time.Microsecond, 200 * time.Microsecond, 15 * time.Second, 5 * time.Millisecond},
		{"wan", time.Millisecond, 40 * time.Millisecond, time.Millisecond, 80 * time.Second, 0},
		{"overloaded", 100 * time.Microsecond, 150 * time.Microsecond, 5 * time.Millisecond, 30 * time.Second, 0},
	}
)

// Besides the behaviors, a model's two faulty seats can be killed or slow.
const (
	faultKilled Behavior = "Killed"
	faultSlow   Behavior = "Slow"
)

// orderModel measures consensus alone: requests arrive at honest seats, and are timed to the third
// honest seat's commit. The faults begin when the measurement does.
type orderModel struct {
	environment  environment
	leaderCount  uint8
	fault        Behavior
	faultyOwners [2]record.Owner
	// slowDelay is the delay of faultSlow; 0 selects 20 link latencies.
	slowDelay time.Duration
	// maxSpikeDelay, if positive, bounds a random delay that honest seats' messages occasionally have.
	maxSpikeDelay time.Duration
	// stutteringOwners are honest, and run for stutterRunDuration in each stutterPeriod. They get no requests.
	stutteringOwners []record.Owner
	// areFaultyRestricted makes the honest seats restrict the faulty ones, as after a junk entry of each.
	areFaultyRestricted bool

	submitTimes    []time.Duration
	commitCounts   []int
	latencies      []time.Duration
	lastCommitTime time.Duration
	maxCommitGap   time.Duration
}

// orderApplication's payload is a list of request indexes.
type orderApplication struct {
	*process
	model  *orderModel
	queued []byte
}

func (*orderApplication) getPosition() []byte                             { return nil }
func (*orderApplication) reportEquivocation([2]*record.SignedBlockHeader) {}
func (*orderApplication) fetchSnapshot()                                  {}

func (a *orderApplication) takePayload(int, bool) (payload []byte) {
	payload, a.queued = a.queued, nil
	return payload
}

func (a *orderApplication) applyCommit(commit *consensus.Commit) {
	model, now := a.model, a.simulation.now
	for _, block := range commit.Blocks {
		if slices.Contains(model.faultyOwners[:], a.owner) || slices.Contains(model.faultyOwners[:], block.Header.Author) {
			continue
		}
		for encoded := range slices.Chunk(block.Payload, 4) {
			index := binary.BigEndian.Uint32(encoded)
			if model.commitCounts[index]++; model.commitCounts[index] == record.VoteQuorum {
				model.latencies = append(model.latencies, now-model.submitTimes[index])
				model.maxCommitGap, model.lastCommitTime = max(model.maxCommitGap, now-model.lastCommitTime), now
			}
		}
	}
}

func (m *orderModel) run(seed uint64) *simulation {
	s := newSimulation(seed)
	s.consortium = testconsortium.New(func(definition *manifest.Definition) { definition.LeadersPerRound = m.leaderCount })
	s.minRoundDuration = m.environment.minRoundDuration
	if m.stutteringOwners != nil {
		s.burstRounds = consensus.JobBurstRounds
	}
	s.drawSyncDuration = func() time.Duration { return s.drawDuration(200*time.Microsecond, 500*time.Microsecond) }
	s.newApplication = func(p *process) application { return &orderApplication{process: p, model: m} }
	s.network.setLatencies(m.environment.minLatency, m.environment.maxLatency)
	s.network.jitter = m.environment.jitter
	for _, member := range s.nodes {
		member.start()
	}
	s.runFor(time.Second)
	m.submitRequests(s, m.environment.duration/20, 500)
	m.latencies, m.maxCommitGap = nil, 0
	m.startFaults(s)
	m.submitRequests(s, m.environment.duration, 10_000)
	s.runFor(2 * time.Second)
	for _, member := range s.nodes {
		if member.process != nil {
			member.stop(false)
		}
	}
	slices.Sort(m.latencies)
	return s
}

func (m *orderModel) submitRequests(s *simulation, duration time.Duration, count int) {
	for range count {
		s.runFor(time.Duration(s.random.ExpFloat64() * float64(duration) / float64(count)))
		if m.maxSpikeDelay > 0 && s.random.IntN(100) == 0 {
			m.drawSpikeDelays(s)
		}
		entry := drawElement(s, s.nodes...)
		for slices.Contains(m.faultyOwners[:], entry.owner) || slices.Contains(m.stutteringOwners, entry.owner) {
			entry = drawElement(s, s.nodes...)
		}
		entry.process.handleEvent(func() {
			target := entry.process.application.(*orderApplication)
			target.queued = binary.BigEndian.AppendUint32(target.queued, uint32(len(m.submitTimes)))
			m.submitTimes, m.commitCounts = append(m.submitTimes, s.now), append(m.commitCounts, 0)
			entry.process.core.NotifyPayload()
		})
	}
}

func (m *orderModel) drawSpikeDelays(s *simulation) {
	for _, member := range s.nodes {
		if slices.Contains(m.faultyOwners[:], member.owner) {
			continue
		}
		s.network.extraDelays[member.owner] = 0
		if s.random.IntN(12) == 0 {
			s.network.extraDelays[member.owner] = s.drawDuration(0, m.maxSpikeDelay)
		}
	}
}

const stutterPeriod, stutterRunDuration = 50 * time.Millisecond, 10 * time.Millisecond

func startStutter(member *node) {
	if s := member.simulation; member.process != nil {
		member.process.pauseTime = s.now + stutterPeriod - stutterRunDuration
		s.schedule(stutterPeriod, func() { startStutter(member) })
	}
}

func (m *orderModel) startFaults(s *simulation) {
	for _, owner := range m.stutteringOwners {
		s.schedule(time.Duration(owner)*stutterPeriod/record.OwnerCount, func() { startStutter(s.nodes[owner]) })
	}
	for _, owner := range m.faultyOwners {
		for _, member := range s.nodes {
			if m.areFaultyRestricted && !slices.Contains(m.faultyOwners[:], member.owner) {
				member.process.core.RestrictAuthor(owner, time.Hour)
			}
		}
		switch faulty := s.nodes[owner]; m.fault {
		case faultKilled:
			// The peers see no closed connection, as after a power loss.
			faulty.stop(false)
		case faultSlow:
			s.network.extraDelays[owner] = cmp.Or(m.slowDelay, 20*m.environment.maxLatency)
		default:
			faulty.adversary = &adversary{behavior: m.fault, victims: [record.OwnerCount]bool{0: true, 3: true, 6: true}}
		}
	}
}

func (m *orderModel) getPercentileMs(percent float64) float64 {
	return m.latencies[int(math.Ceil(percent/100*float64(len(m.latencies))))-1].Seconds() * 1000
}

func TestDelaySpikesDoNotMakeSeatsWaitForTwoSlowPeers(t *testing.T) {
	const slowDelay = 900 * time.Millisecond
	links := loopback
	links.jitter, links.duration, links.minRoundDuration = 800*time.Microsecond, 15*time.Second, 2500*time.Microsecond
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			model := orderModel{
				environment: links, leaderCount: manifest.DefaultLeadersPerRound, fault: faultSlow, faultyOwners: [2]record.Owner{1, 4},
				slowDelay: slowDelay, maxSpikeDelay: 60 * time.Millisecond,
			}
			require.Empty(t, model.run(seed).checker.violations)
			require.Less(t, model.maxCommitGap, slowDelay/3)
		})
	}
}

// A job passes through the log twice, and the slowest 1% meet one delay. So twice the p99 of one pass is 1.5 times a job's.
func TestTwoLiarsDoNotSlowTheLogAtADistance(t *testing.T) {
	measureP99Ms := func(t *testing.T, fault Behavior) float64 {
		model := orderModel{environment: distance, leaderCount: manifest.DefaultLeadersPerRound, fault: fault, faultyOwners: [2]record.Owner{1, 5}}
		require.Empty(t, model.run(0).checker.violations)
		return model.getPercentileMs(99)
	}
	correctP99Ms := measureP99Ms(t, BehaviorCorrect)
	for _, fault := range timingBehaviors {
		t.Run(string(fault), func(t *testing.T) {
			t.Parallel()
			require.Less(t, measureP99Ms(t, fault), 2*correctP99Ms)
		})
	}
}

// Every quorum needs the stuttering seat or a liar, so one of its pauses is the floor.
func TestRequestWaitsForOnePauseOfTheFifthHonestSeat(t *testing.T) {
	links := loopback
	links.minRoundDuration = 6 * time.Millisecond
	for _, fault := range append([]Behavior{faultKilled, BehaviorWithhold, BehaviorEquivocate}, timingBehaviors...) {
		t.Run(string(fault), func(t *testing.T) {
			t.Parallel()
			model := orderModel{
				environment: links, leaderCount: manifest.DefaultLeadersPerRound, fault: fault, faultyOwners: [2]record.Owner{1, 5}, stutteringOwners: []record.Owner{3},
			}
			require.Empty(t, model.run(0).checker.violations)
			require.NotContains(t, model.commitCounts, 0)
			require.Less(t, model.getPercentileMs(99), float64((stutterPeriod + stutterRunDuration).Milliseconds()))
		})
	}
}

func TestSlowSeatDoesNotPaceTheLogBesideTwoRestrictedOnes(t *testing.T) {
	links := loopback
	links.minRoundDuration = 6 * time.Millisecond
	model := orderModel{
		environment: links, leaderCount: manifest.DefaultLeadersPerRound, fault: BehaviorCorrect, faultyOwners: [2]record.Owner{1, 5},
		areFaultyRestricted: true, stutteringOwners: []record.Owner{3},
	}
	require.Empty(t, model.run(0).checker.violations)
	require.NotContains(t, model.commitCounts, 0)
	require.Less(t, model.getPercentileMs(90), float64((stutterPeriod / 2).Milliseconds()), "requests wait for the pauses of the slow seat")
}

var modelFaults = []Behavior{
	BehaviorCorrect, faultKilled, faultSlow, BehaviorDelay, BehaviorDelayAsLeader, BehaviorSplitAsLeader,
	BehaviorWithhold, BehaviorReleaseChain, BehaviorEquivocate, BehaviorFlood, BehaviorProbeTimeouts, BehaviorFavorAndDelay, BehaviorForwardBlocks,
}

// BenchmarkCommitLatency reports simulated times, over three choices of the two faulty seats, which
// cover all distances between them. Run it with -benchtime=1x.
func BenchmarkCommitLatency(b *testing.B) {
	measure := func(name string, template orderModel) {
		b.Run(name, func(b *testing.B) {
			var merged orderModel
			counters := Counters{}
			for seed, faultyOwners := range [][2]record.Owner{{1, 2}, {2, 4}, {1, 5}} {
				model := template
				model.faultyOwners = faultyOwners
				s := model.run(uint64(seed))
				require.Empty(b, s.checker.violations)
				require.NotContains(b, model.commitCounts, 0)
				merged.latencies, merged.maxCommitGap = append(merged.latencies, model.latencies...), max(merged.maxCommitGap, model.maxCommitGap)
				counters.Add(s.counters)
			}
			slices.Sort(merged.latencies)
			b.ReportMetric(0, "ns/op")
			if testing.Verbose() {
				b.Logf("\n%v", counters)
			}
			b.ReportMetric(merged.getPercentileMs(50), "p50-ms")
			b.ReportMetric(merged.getPercentileMs(99), "p99-ms")
			b.ReportMetric(merged.getPercentileMs(100), "max-ms")
			b.ReportMetric(merged.maxCommitGap.Seconds()*1000, "gap-ms")
			b.ReportMetric(float64(counters["RelayedBlocks"])/float64(counters["ProposedBlocks"]), "relays/block")
		})
	}
	for _, links := range environments {
		for _, leaderCount := range []uint8{1, 2, 3, 7} {
			for _, fault := range modelFaults {
				measure(fmt.Sprintf("%s/leaders=%d/%s", links.name, leaderCount, fault), orderModel{environment: links, leaderCount: leaderCount, fault: fault})
			}
		}
	}
	for _, duration := range []time.Duration{250 * time.Microsecond, 500 * time.Microsecond, 2 * time.Millisecond, 5 * time.Millisecond} {
		links := loopback
		links.minRoundDuration = duration
		measure(fmt.Sprintf("min-round/%v", duration), orderModel{environment: links, leaderCount: manifest.DefaultLeadersPerRound, fault: BehaviorCorrect})
	}
}

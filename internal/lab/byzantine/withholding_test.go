package byzantine

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/record"
)

func TestCostlyJobsAreTheSameShareOfAnyTrace(t *testing.T) {
	const jobCount = 20_000
	for _, test := range []struct{ baseMs, spanMs, minCostlyMs uint32 }{{50, 1, 50}, {50, 100, 140}, {10_000, 10_000, 19_000}} {
		random, window, costlyCount := rand.New(rand.NewPCG(1, 1)), new(costWindow), 0
		for index := range jobCount {
			costMs, key := test.baseMs+random.Uint32N(test.spanMs), random.Uint64()
			if window.addJob(costMs, key); window.isCostly(costMs, key) && index >= costWindowJobCount {
				require.GreaterOrEqual(t, costMs, test.minCostlyMs)
				costlyCount++
			}
		}
		require.InEpsilon(t, jobCount*costlyPercent/100, costlyCount, 0.15, "%+v", test)
	}
}

// The modelled log judges a withheld vote judgmentDelay runs later, and suspects an owner above suspectScore.
func TestGaugeStaysJustBelowAnUnknownThreshold(t *testing.T) {
	const attacker, victim, judgmentDelay, runCount = 2, 0, 40, 20_000
	for _, rules := range []struct{ suspectScore, missScore int64 }{{500_000, 160_000}, {500_000, 4000}, {30_000, 1000}} {
		gauge, scores, peakScore := &suspicionGauge{owner: attacker}, map[record.Owner]int64{}, int64(0)
		isWithheld := map[record.Owner]map[int]bool{attacker: {}, victim: {}}
		for run := range runCount {
			var digest record.Digest
			binary.BigEndian.PutUint64(digest[:], uint64(run))
			for _, owner := range []record.Owner{attacker, victim} {
				if scores[owner] -= scores[owner] / 500; isWithheld[owner][run-judgmentDelay] {
					scores[owner] += rules.missScore
				}
				gauge.observeRow(owner, standingCell{scores[owner], scores[owner] > rules.suspectScore}, func(pending record.Digest) bool {
					return int(binary.BigEndian.Uint64(pending[:])) > run-judgmentDelay
				})
				isWithheld[owner][run] = gauge.tryWithhold(owner, digest)
			}
			peakScore = max(peakScore, scores[victim])
		}
		require.LessOrEqual(t, peakScore, rules.suspectScore, "%+v", rules)
		require.Greater(t, peakScore, rules.suspectScore*2/3, "%+v", rules)
	}
}

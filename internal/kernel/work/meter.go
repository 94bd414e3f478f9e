// Package work counts the work of one kernel run, so that the run's length and output follow from
// its cost and never from a clock.
package work

import "context"

// UnitsPerMs converts cost to work units. A unit is about 1 ns on the reference CPU named in
// docs/kernels.md. Changing this or any other unit constant changes outputs, and so requires a new
// kernel revision.
const UnitsPerMs = 1_000_000

// CombineUnits returns the charge for decoding. The cost that released SDKs compute covers baseUnits alone, and
// must keep sufficing for ordinary inputs. So extraUnits count only as far as the work would exceed 3 times the charge.
func CombineUnits(baseUnits, extraUnits int64) int64 { return max(baseUnits, (baseUnits+extraUnits)/3) }

const (
	checksumSeed       = 0xcbf29ce484222325
	checksumMultiplier = 0x9e3779b97f4a7c15
)

// Meter holds the budget, the pseudorandom sequence and the checksum of one run. It is not safe
// for concurrent use.
type Meter struct {
	remainingUnits int64
	randomState    uint64
	checksum       uint64
}

// NewMeter returns a Meter with a budget of costMs.
func NewMeter(costMs uint32) *Meter {
	return &Meter{remainingUnits: int64(costMs) * UnitsPerMs, checksum: checksumSeed}
}

// Charge subtracts units from the budget.
func (m *Meter) Charge(units int64) { m.remainingUnits -= units }

// RemainingUnits returns the unspent budget.
func (m *Meter) RemainingUnits() int64 { return m.remainingUnits }

// RunRounds spends the remaining budget on calls to round, at unitsPerRound each, and returns the
// number of calls, which is at least 1. It yields before each call.
func (m *Meter) RunRounds(ctx context.Context, unitsPerRound int64, round func()) (int64, error) {
	roundCount := max(1, m.remainingUnits/unitsPerRound)
	for range roundCount {
		if err := Yield(ctx); err != nil {
			return 0, err
		}
		round()
	}
	m.Charge(roundCount * unitsPerRound)
	return roundCount, nil
}

// DrawInt returns a pseudorandom integer in [0, limit). Every run draws the same sequence.
func (m *Meter) DrawInt(limit int) int {
	m.randomState = m.randomState*6364136223846793005 + 1442695040888963407
	return int((m.randomState >> 32) * uint64(limit) >> 32)
}

// MeasureDistance returns the sum of squared differences between a and the first len(a) elements
// of b, and folds every difference into the checksum.
//
// All kernels spend most of their budget here. The checksum's dependency chain bounds the loop's
// speed, so its duration varies little with the data or with load on a sibling hardware thread.
// A shorter chain is faster but varies 3 to 4 times as much; see journal/kernels.md.
func (m *Meter) MeasureDistance(a, b []int16) int64 {
	b = b[:len(a)]
	checksum, sum := m.checksum, int64(0)
	for index, value := range a {
		difference := int64(value) - int64(b[index])
		sum += difference * difference
		checksum = (checksum ^ uint64(difference)) * checksumMultiplier
		checksum = (checksum ^ checksum>>32) * checksumMultiplier
	}
	m.checksum = checksum
	return sum
}

package work

import (
	"fmt"
	"math/big"
)

// MaxResultBytes bounds the JSON of a result, so that an output of 1024 bytes can add its revision.
const MaxResultBytes = 1024 - len(`,"revision":99`)

// Summary is the part of every result that depends on all the work of the run.
type Summary struct {
	Rounds   int64  `json:"rounds"`
	Checksum string `json:"checksum"`
}

// Summarize returns the Summary of a run that has completed roundCount rounds.
func (m *Meter) Summarize(roundCount int64) Summary {
	return Summary{Rounds: roundCount, Checksum: fmt.Sprintf("%016x", m.checksum)}
}

// ComputeRMS returns the integer root mean square of count values whose squares total sumOfSquares.
func ComputeRMS(sumOfSquares, count int64) int {
	return int(new(big.Int).Sqrt(big.NewInt(sumOfSquares / count)).Int64())
}

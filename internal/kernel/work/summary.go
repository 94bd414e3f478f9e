package work

import (
	"fmt"
	"math/big"
)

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

// Package descriptors divides the process's RLIMIT_NOFILE, so that connections never take the file
// descriptors that storage needs.
package descriptors

// maxReservedCount covers the ledger's index, its concurrent readers, the WAL and the dialed connections.
const maxReservedCount = 1024

// Budget is a division of the descriptor limit.
type Budget struct {
	// AcceptedCount is for accepted connections.
	AcceptedCount int
	// IndexCount is the part of the remainder that the ledger's index may keep open.
	IndexCount int
}

// GetBudget divides the current limit, which the Go runtime raises to the hard limit at the start.
func GetBudget() Budget {
	limit := getLimit()
	reservedCount := min(limit/4*3, maxReservedCount)
	return Budget{AcceptedCount: limit - reservedCount, IndexCount: reservedCount / 4}
}

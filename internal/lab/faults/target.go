package faults

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/kaldmark-port/tallyport/record"
)

// TargetKind is the first part of a Target's text.
type TargetKind string

// The kinds of target.
const (
	TargetSeat    TargetKind = "seat"
	TargetWorker  TargetKind = "worker"
	TargetWorkers TargetKind = "workers"
	TargetOwner   TargetKind = "owner"
	TargetAll     TargetKind = "all"
)

// indexCounts gives the number of indexes that follow each kind.
var indexCounts = map[TargetKind]int{TargetAll: 0, TargetSeat: 1, TargetWorkers: 1, TargetOwner: 1, TargetWorker: 2}

// Target is a set of processes. One of kind TargetSeat or TargetWorker also names one process.
type Target struct {
	Kind  TargetKind
	Owner record.Owner
	// WorkerIndex counts within Owner's workers.
	WorkerIndex int
}

// NewSeatTarget returns the target of owner's seat.
func NewSeatTarget(owner record.Owner) Target { return Target{Kind: TargetSeat, Owner: owner} }

// Includes reports whether process, a seat or a worker, is in the set.
func (t Target) Includes(process Target) bool {
	switch t.Kind {
	case TargetAll:
		return true
	case TargetOwner:
		return t.Owner == process.Owner
	case TargetWorkers:
		return t.Owner == process.Owner && process.Kind == TargetWorker
	default:
		return t == process
	}
}

// String returns seat:O, worker:O:I, workers:O, owner:O or all.
func (t Target) String() string {
	parts := []string{string(t.Kind), strconv.Itoa(int(t.Owner)), strconv.Itoa(t.WorkerIndex)}
	return strings.Join(parts[:1+indexCounts[t.Kind]], ":")
}

// MarshalText implements encoding.TextMarshaler.
func (t Target) MarshalText() ([]byte, error) { return []byte(t.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (t *Target) UnmarshalText(text []byte) error {
	parts := append(strings.SplitN(string(text), ":", 3), "0", "0")
	owner, _ := strconv.ParseUint(parts[1], 10, 8)
	workerIndex, _ := strconv.ParseUint(parts[2], 10, 16)
	*t = Target{Kind: TargetKind(parts[0]), Owner: record.Owner(owner), WorkerIndex: int(workerIndex)}
	if _, known := indexCounts[t.Kind]; !known || owner >= record.OwnerCount || t.String() != string(text) {
		return fmt.Errorf("target is %.40q, expected seat:O, worker:O:I, workers:O, owner:O or all, with O from 0 to %d", text, record.OwnerCount-1)
	}
	return nil
}

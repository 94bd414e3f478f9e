package order

import (
	"cmp"
	"fmt"
	"path/filepath"
	"time"

	"github.com/kaldmark-port/tallyport/internal/engine"
	"github.com/kaldmark-port/tallyport/internal/lab/faults"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// requestProtocol carries frames of requestKind, each with one or more requests.
	requestProtocol = "tallyport-order/1"
	requestKind     = 1
	maxFrameBytes   = 256 * requestBytes

	maxMinRoundDuration = 100 * time.Millisecond
)

// seatConfig is the first gob value on a seat's standard input. The second is the host time of offset
// 0, and the end of the input stops the seat.
type seatConfig struct {
	Options   Options
	Owner     record.Owner
	Addresses []string
	// DataDirectory holds one directory per seat.
	DataDirectory string
}

func (c *seatConfig) buildConsortium() *testconsortium.Consortium {
	return testconsortium.New(func(definition *manifest.Definition) {
		for owner, address := range c.Addresses {
			definition.Owners[owner].SeatAddress = address
		}
		definition.LeadersPerRound = cmp.Or(c.Options.LeadersPerRound, manifest.DefaultLeadersPerRound)
	})
}

// formatSeatPath returns a path within the directory of owner's seat.
func (c *seatConfig) formatSeatPath(owner record.Owner, name string) string {
	return filepath.Join(c.DataDirectory, fmt.Sprint(owner), name)
}

// formatOutputPath returns the path of one of this seat's files that outlive the run.
func (c *seatConfig) formatOutputPath(extension string) string {
	return filepath.Join(c.Options.OutputDirectory, fmt.Sprintf("seat-%d.%s", c.Owner, extension))
}

// seatEvent is a gob value on a seat's standard output. One field is set.
type seatEvent struct {
	Commit *commitEvent
	Usage  *usageEvent
}

// commitEvent reports that a seat applied a commit, having verified all its requests.
type commitEvent struct {
	Index    uint64
	HostTime time.Duration
	// Digest covers the commit's clock and its blocks, in order.
	Digest      record.Digest
	LeaderRound uint64
	// BlockRounds holds each author's highest round in the commit, or 0.
	BlockRounds    [record.OwnerCount]uint64
	RequestIndexes []uint32
}

// usageEvent reports the counters of one seat process over the measured load.
type usageEvent struct {
	CPUTime       time.Duration
	Elapsed       time.Duration
	Before, After engine.Stats
	// FaultCounts is the number of operations that each action affected.
	FaultCounts map[faults.Action]uint64
}

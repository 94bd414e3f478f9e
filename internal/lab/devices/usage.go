package devices

import (
	"fmt"
	"math"
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kaldmark-port/tallyport/internal/localcluster"
	"github.com/kaldmark-port/tallyport/record"
)

// Usage divides a quantity among the nodes. The own nodes are those of the devices' owner.
type Usage struct {
	OwnSeat      float64 `json:"own_seat"`
	OtherSeats   float64 `json:"other_seats"`
	OwnWorkers   float64 `json:"own_workers"`
	OtherWorkers float64 `json:"other_workers"`
}

// computeGrowth returns the growth since before, over divisor.
func (u Usage) computeGrowth(before Usage, divisor float64) Usage {
	return Usage{
		roundValue((u.OwnSeat - before.OwnSeat) / divisor), roundValue((u.OtherSeats - before.OtherSeats) / divisor),
		roundValue((u.OwnWorkers - before.OwnWorkers) / divisor), roundValue((u.OtherWorkers - before.OtherWorkers) / divisor),
	}
}

// getSeatExcess returns what the own seat uses beyond the mean of the others, which keep the same log.
func (u Usage) getSeatExcess() float64 {
	return roundValue(u.OwnSeat - u.OtherSeats/(record.OwnerCount-1))
}

func roundValue(value float64) float64 { return math.Round(1000*value) / 1000 }

func convertToMs(duration time.Duration) float64 {
	return float64(duration) / float64(time.Millisecond)
}

func (e *experiment) sumUsage(read func(pid int) (float64, error)) (Usage, error) {
	return e.combineUsage(read, func(sum, value float64) float64 { return sum + value })
}

// combineUsage calls read with the process ID of each node.
func (e *experiment) combineUsage(read func(pid int) (float64, error), combine func(float64, float64) float64) (usage Usage, err error) {
	pids := map[string]int{}
	for _, process := range e.cluster.ListProcesses() {
		pids[process.Name] = process.PID
	}
	for _, node := range e.cluster.Nodes {
		value, err := read(pids[node.GetName()])
		switch isSeat := node.Role == localcluster.RoleSeat; {
		case err != nil:
			return usage, fmt.Errorf("measuring %s, which needs Linux: %w", node.GetName(), err)
		case isSeat && node.Owner == 0:
			usage.OwnSeat = combine(usage.OwnSeat, value)
		case isSeat:
			usage.OtherSeats = combine(usage.OtherSeats, value)
		case node.Owner == 0:
			usage.OwnWorkers = combine(usage.OwnWorkers, value)
		default:
			usage.OtherWorkers = combine(usage.OtherWorkers, value)
		}
	}
	return usage, nil
}

// measureGrowth returns how much read grows during action, over divisor.
func (e *experiment) measureGrowth(read func(pid int) (float64, error), divisor float64, action func() error) (Usage, error) {
	before, err := e.sumUsage(read)
	if err != nil {
		return Usage{}, err
	}
	if err := action(); err != nil {
		return Usage{}, err
	}
	after, err := e.sumUsage(read)
	return after.computeGrowth(before, divisor), err
}

func (e *experiment) measureIdleCores() (Usage, error) {
	time.Sleep(settleTime)
	return e.measureGrowth(readCPUMs, convertToMs(idleDuration), func() error {
		time.Sleep(idleDuration)
		return nil
	})
}

// readCPUMs reads the clock that clock_getcpuclockid(3) names. /proc has a resolution of only 10 ms.
func readCPUMs(pid int) (float64, error) {
	const schedulerClock = 2
	var value unix.Timespec
	err := unix.ClockGettime(^int32(pid)<<3|schedulerClock, &value)
	return convertToMs(time.Duration(value.Nano())), err
}

// readMemoryKiB returns a reader of one field of /proc/PID/status.
func readMemoryKiB(field string) func(pid int) (float64, error) {
	return func(pid int) (value float64, _ error) {
		text, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
		if _, rest, _ := strings.Cut(string(text), field+":"); err == nil {
			_, err = fmt.Sscan(rest, &value)
		}
		return value, err
	}
}

// Package coordinator takes the processes of one run on separate machines through its phases together, and gathers
// their results.
//
// It is a barrier with a clock. Each participant runs its own command line, and learns from the Server only how far
// the others have come, and when the trace starts. No message names a program, an argument or a path.
//
// Invariants:
//   - The Server releases a phase once each participant awaits it or a later one, has failed, or is absent.
//   - A participant belongs to the one Server that gave it its ticket. Its Session ends as soon as another answers,
//     so the nodes of one run never outlive the start of the next.
//   - Times are readings of the Server's monotonic clock, so the wall clocks need not agree.
package coordinator

import "time"

// Phase is a step of a run.
type Phase int

// The phases, in order.
const (
	// PhaseJoin lasts while the participants arrive.
	PhaseJoin Phase = iota
	// PhaseLaunch begins when every host's ports are free.
	PhaseLaunch
	// PhaseWarmUp begins when the nodes are up and the devices are enrolled.
	PhaseWarmUp
	// PhaseReplay begins when every shard has warmed up. It fixes the start of the trace.
	PhaseReplay
	// PhaseProbe begins when every shard has stopped waiting for its jobs.
	PhaseProbe
	// PhaseExport begins when no shard needs the nodes.
	PhaseExport
	// PhaseEnd is reached by a participant that has delivered its results.
	PhaseEnd
)

// String returns the phase's name in logs.
func (p Phase) String() string {
	return [...]string{"join", "launch", "warm-up", "replay", "probe", "export", "end"}[min(max(p, 0), PhaseEnd)]
}

const (
	joinPath, updatePath, resultsPath = "/v1/join", "/v1/update", "/v1/results"
	ticketHeader                      = "Tallyport-Lab-Ticket"

	maxMessageBytes = 64 << 10
	maxResultsBytes = 1 << 30
	// maxHeartbeatInterval also bounds the time for which the Server holds an update.
	maxHeartbeatInterval = 5 * time.Second
	// maxIdleTime is how long either side waits for a counterpart that does not come. It lets a machine wait for its
	// files or for the previous run, and still ends every process by itself.
	maxIdleTime = 15 * time.Minute
)

// Identity names a run, and holds what its processes must agree on.
type Identity struct {
	Run string `json:"run"`
	// Secret proves a copy of the cluster directory.
	Secret []byte `json:"secret"`
	// Settings are keyed by their description. A participant may omit those that it lacks.
	Settings map[string]string `json:"settings"`
}

type joinRequest struct {
	Identity
	Name string `json:"name"`
}

// Admission is the Server's answer to a participant that joins.
type Admission struct {
	Ticket string `json:"ticket"`
	// InstanceID differs between two Servers, also of the same Identity.
	InstanceID        string        `json:"instance_id"`
	TraceDuration     time.Duration `json:"trace_duration_ns"`
	JobCount          int           `json:"job_count"`
	HeartbeatInterval time.Duration `json:"heartbeat_interval_ns"`
}

type update struct {
	Awaited Phase `json:"awaited"`
	// Blocks asks the Server to hold its answer until it releases Awaited, or for one heartbeat interval.
	Blocks        bool  `json:"blocks"`
	ProgressCount int64 `json:"progress_count"`
	// Failure says why the participant has left the run.
	Failure string `json:"failure"`
}

type state struct {
	Released Phase `json:"released"`
	// Now and, from PhaseReplay on, Start are readings of the Server's clock.
	Now   time.Duration `json:"now_ns"`
	Start time.Duration `json:"start_ns"`
	// ProgressCount is the sum over the participants.
	ProgressCount int64 `json:"progress_count"`
	// AbortReason is empty while the run continues.
	AbortReason string `json:"abort_reason"`
}

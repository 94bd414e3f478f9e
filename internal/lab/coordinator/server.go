package coordinator

import (
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/kaldmark-port/tallyport/internal/precisetimer"
)

const (
	// startNotice covers the delivery of the start to participants that are idle and wait for it.
	startNotice        = 3 * time.Second
	gatherPollInterval = 20 * time.Millisecond
	logInterval        = 10 * time.Second
	maxLoggedNames     = 8
	// heartbeatsPerTimeout lets a participant lose several heartbeats without becoming absent.
	heartbeatsPerTimeout = 6
)

// Options configures a Server.
type Options struct {
	Identity
	// Names lists the participants.
	Names         []string
	TraceDuration time.Duration
	JobCount      int
	// AbsenceTimeout is the silence after which the run continues without a participant. For one that has never
	// joined, it counts from the latest arrival, and only once two thirds have joined.
	AbsenceTimeout time.Duration
	// ResultsDirectory receives a directory for each participant.
	ResultsDirectory string
	Logger           *slog.Logger
}

type participant struct {
	// ticket is empty until the participant joins.
	ticket        string
	awaited       Phase
	seenTime      time.Time
	progressCount int64
	failure       string
}

// Server coordinates one run. It is an http.Handler, and is safe for concurrent use.
type Server struct {
	Options
	instanceID string
	origin     time.Time

	mutex sync.Mutex
	// The remaining fields are guarded by mutex.
	participants map[string]*participant
	// names is keyed by ticket.
	names       map[string]string
	arrivalTime time.Time
	state       state
	// changed is closed and replaced at each release, and at the abort.
	changed chan struct{}
}

// NewServer returns a Server in PhaseJoin.
func NewServer(options Options) *Server {
	s := &Server{
		Options: options, instanceID: rand.Text(), origin: time.Now(), arrivalTime: time.Now(),
		participants: map[string]*participant{}, names: map[string]string{}, changed: make(chan struct{}),
	}
	for _, name := range options.Names {
		s.participants[name] = new(participant)
	}
	return s
}

func (s *Server) getHeartbeatInterval() time.Duration {
	return min(s.AbsenceTimeout/heartbeatsPerTimeout, maxHeartbeatInterval)
}

// Gather returns once each participant awaits phase or a later one, has failed, or is absent.
func (s *Server) Gather(ctx context.Context, phase Phase) error {
	for logTime := time.Now().Add(logInterval); precisetimer.SleepUnlessCanceled(ctx, gatherPollInterval); {
		pending := s.listPending(phase)
		if len(pending) == 0 {
			return nil
		}
		if time.Now().After(logTime) {
			s.Logger.Info("waiting", "phase", phase, "count", len(pending), "first", strings.Join(pending[:min(len(pending), maxLoggedNames)], ","))
			logTime = logTime.Add(logInterval)
		}
	}
	return context.Cause(ctx)
}

func (s *Server) listPending(phase Phase) []string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	arrivalTimeout := maxIdleTime
	if s.state.Released > PhaseJoin || s.state.AbortReason != "" {
		arrivalTimeout = 0
	} else if 3*len(s.names) >= 2*len(s.Names) {
		arrivalTimeout = s.AbsenceTimeout
	}
	return slices.DeleteFunc(slices.Clone(s.Names), func(name string) bool {
		p := s.participants[name]
		if p.ticket == "" {
			return time.Since(s.arrivalTime) >= arrivalTimeout
		}
		return p.awaited >= phase || p.failure != "" || time.Since(p.seenTime) >= s.AbsenceTimeout
	})
}

// DescribeLoss returns why the participant with name is out of the run after Gather of phase, or "" if it is not.
func (s *Server) DescribeLoss(name string, phase Phase) string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch p := s.participants[name]; {
	case p.ticket == "":
		return name + " never joined"
	case p.failure != "":
		return fmt.Sprintf("%s failed: %s", name, p.failure)
	case p.awaited < phase:
		return fmt.Sprintf("%s fell silent after it had awaited the phase %s", name, p.awaited)
	}
	return ""
}

// Release lets the participants enter phase.
func (s *Server) Release(phase Phase) {
	s.Logger.Info("entering", "phase", phase)
	s.changeState(func(current *state) {
		if current.Released = phase; phase == PhaseReplay {
			current.Start = time.Since(s.origin) + startNotice
		}
	})
}

// Abort ends the participants' sessions with reason. They can still deliver their results.
func (s *Server) Abort(reason error) {
	s.changeState(func(current *state) { current.AbortReason = reason.Error() })
}

func (s *Server) changeState(change func(*state)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	change(&s.state)
	close(s.changed)
	s.changed = make(chan struct{})
}

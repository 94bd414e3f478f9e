package coordinator

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kaldmark-port/tallyport/internal/precisetimer"
)

const (
	retryDelay = 500 * time.Millisecond
	// requestTimeout exceeds maxHeartbeatInterval.
	requestTimeout = 15 * time.Second
	// deliveryTimeout bounds the delivery of the results, with its retries. After the session's end, the Server may be
	// gone and a user may be waiting, so lateDeliveryTimeout applies.
	deliveryTimeout, lateDeliveryTimeout = 2 * time.Minute, 8 * time.Second
	// clockSampleCount requests at a participant's arrival give it a first estimate of the Server's clock.
	clockSampleCount = 8
	maxFailureBytes  = 3000
)

// Session is one process's part in a run. It is safe for concurrent use.
type Session struct {
	Admission
	address string
	client  *http.Client
	logger  *slog.Logger
	// end cancels the context that Join returned, and stopHeartbeats the heartbeats, which outlast it.
	end            context.CancelCauseFunc
	stopHeartbeats context.CancelFunc
	ownProgress    atomic.Int64

	mutex sync.Mutex
	// The remaining fields are guarded by mutex.
	latest state
	// origin is the instant of the Server's clock reading 0, from the exchange with the shortest round trip.
	origin       time.Time
	minRoundTrip time.Duration
}

// Join waits until the Server at address is in identity's run, and joins it under name. The returned context also ends
// if the run is aborted or replaced, or the Server stays unreachable. The caller must call Finish.
func Join(ctx context.Context, address string, identity Identity, name string, logger *slog.Logger) (context.Context, *Session, error) {
	// This transport ignores proxy variables.
	s := &Session{address: address, client: &http.Client{Transport: new(http.Transport)}, logger: logger, minRoundTrip: maxIdleTime}
	body, _ := json.Marshal(joinRequest{identity, name}) // It fails for none of these types.
	if err := s.retryRequest(ctx, func(ctx context.Context) error { return s.post(ctx, joinPath, body, requestTimeout, &s.Admission) }); err != nil {
		return nil, nil, fmt.Errorf("joining the run %q: %w", identity.Run, err)
	}
	logger.Info("joined", "run", identity.Run, "name", name)
	ctx, s.end = context.WithCancelCause(ctx)
	for index := 0; index < clockSampleCount && ctx.Err() == nil; index++ {
		s.sendUpdate(ctx, update{})
	}
	var heartbeatContext context.Context
	heartbeatContext, s.stopHeartbeats = context.WithCancel(context.WithoutCancel(ctx))
	go func() {
		for precisetimer.SleepUnlessCanceled(heartbeatContext, s.HeartbeatInterval) {
			s.sendUpdate(heartbeatContext, update{})
		}
	}()
	return ctx, s, nil
}

// Await returns once the Server has released phase, or with the cause of the end of ctx, which must derive from Join's.
func (s *Session) Await(ctx context.Context, phase Phase) error {
	for ctx.Err() == nil {
		if s.sendUpdate(ctx, update{Awaited: phase, Blocks: true}) >= phase && ctx.Err() == nil {
			return nil
		}
	}
	return context.Cause(ctx)
}

// GetStart returns the instant of the trace's offset 0, or the zero time before PhaseReplay.
func (s *Session) GetStart() time.Time {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.latest.Released < PhaseReplay {
		return time.Time{}
	}
	return s.origin.Add(s.latest.Start)
}

// ShareProgress takes a count that grows while this participant's jobs advance, and returns one that grows while any participant's do.
func (s *Session) ShareProgress(ownCount int64) int64 {
	s.ownProgress.Store(ownCount)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return ownCount + s.latest.ProgressCount
}

// Finish delivers the files under directory, except those under excludedPaths, and leaves the run, with failure if
// that is not nil.
func (s *Session) Finish(ctx context.Context, failure error, directory string, excludedPaths ...string) error {
	defer s.client.CloseIdleConnections()
	defer s.end(nil)
	defer s.stopHeartbeats()
	timeout := deliveryTimeout
	if ctx.Err() != nil {
		timeout = lateDeliveryTimeout
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), timeout)
	defer cancel()
	var archive bytes.Buffer
	if err := WriteArchive(&archive, directory, excludedPaths...); err != nil {
		failure = errors.Join(failure, err)
	} else if err := s.retryRequest(ctx, func(ctx context.Context) error { return s.post(ctx, resultsPath, archive.Bytes(), timeout, nil) }); err != nil {
		return fmt.Errorf("the results remain in %s: %w", directory, err)
	}
	last := update{Awaited: PhaseEnd}
	if failure != nil {
		last.Failure = fmt.Sprintf("%.*s", maxFailureBytes, failure)
	}
	body, _ := json.Marshal(last) // It fails for none of these types.
	// The Server may stop as soon as it has this update, so a lost answer is no error.
	ctx, cancel = context.WithTimeout(context.WithoutCancel(ctx), lateDeliveryTimeout)
	defer cancel()
	_ = s.retryRequest(ctx, func(ctx context.Context) error { return s.post(ctx, updatePath, body, requestTimeout, nil) })
	return nil
}

// sendUpdate returns the released phase. It ends the session after a final error, unless ctx has ended.
func (s *Session) sendUpdate(ctx context.Context, reported update) Phase {
	reported.ProgressCount = s.ownProgress.Load()
	body, _ := json.Marshal(reported) // It fails for none of these types.
	var answer state
	var sendTime time.Time
	err := s.retryRequest(ctx, func(ctx context.Context) error {
		sendTime = time.Now()
		return s.post(ctx, updatePath, body, requestTimeout, &answer)
	})
	roundTrip := time.Since(sendTime)
	if err != nil {
		if ctx.Err() == nil {
			s.end(err)
		}
		return PhaseJoin
	}
	if answer.AbortReason != "" {
		s.end(fmt.Errorf("the coordinator aborted the run: %s", answer.AbortReason))
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if roundTrip < s.minRoundTrip {
		s.minRoundTrip, s.origin = roundTrip, sendTime.Add(roundTrip/2-answer.Now)
	}
	if answer.Now > s.latest.Now {
		s.latest = answer
	}
	return answer.Released
}

// retryRequest calls send until it succeeds or the Server refuses it for good, for at most maxIdleTime.
func (s *Session) retryRequest(ctx context.Context, send func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, maxIdleTime)
	defer cancel()
	for logTime := time.Now().Add(logInterval); ; {
		err := send(ctx)
		if refused, isRefusal := errors.AsType[*refusal](err); err == nil || isRefusal && refused.statusCode != http.StatusServiceUnavailable {
			return err
		}
		if !precisetimer.SleepUnlessCanceled(ctx, retryDelay) {
			return err
		}
		if time.Now().After(logTime) {
			s.logger.Info("waiting for the coordinator", "address", s.address, "reason", err)
			logTime = logTime.Add(6 * logInterval)
		}
	}
}

// post decodes the answer into result, unless that is nil.
func (s *Session) post(ctx context.Context, path string, body []byte, timeout time.Duration, result any) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+s.address+path, bytes.NewReader(body))
	if err != nil {
		return newRefusal(http.StatusBadRequest, "%v", err)
	}
	request.Header.Set(ticketHeader, s.Ticket)
	response, err := s.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(io.LimitReader(response.Body, maxMessageBytes))
	if err == nil && response.StatusCode != http.StatusOK {
		return newRefusal(response.StatusCode, "%s", strings.TrimSpace(string(content)))
	} else if err != nil || result == nil {
		return err
	}
	return json.Unmarshal(content, result)
}

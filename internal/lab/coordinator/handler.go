package coordinator

import (
	"context"
	"crypto/hmac"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"time"
)

// refusal is an answer other than 200.
type refusal struct {
	statusCode int
	message    string
}

func (r *refusal) Error() string { return r.message }

func newRefusal(statusCode int, format string, arguments ...any) *refusal {
	return &refusal{statusCode, fmt.Sprintf(format, arguments...)}
}

// ServeHTTP implements http.Handler.
func (s *Server) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if answer, err := s.routeRequest(request); err != nil {
		http.Error(writer, err.message, err.statusCode)
	} else {
		_ = json.NewEncoder(writer).Encode(answer) // The participant repeats its request.
	}
}

func (s *Server) routeRequest(request *http.Request) (any, *refusal) {
	decoder, ticket := json.NewDecoder(io.LimitReader(request.Body, maxMessageBytes)), request.Header.Get(ticketHeader)
	var join joinRequest
	var reported update
	switch path := request.URL.Path; {
	case path == joinPath && decoder.Decode(&join) == nil:
		return s.admitParticipant(&join)
	case path == updatePath && decoder.Decode(&reported) == nil:
		return s.answerUpdate(request.Context(), ticket, reported)
	case path == resultsPath:
		return nil, s.storeResults(ticket, io.LimitReader(request.Body, maxResultsBytes))
	}
	return nil, newRefusal(http.StatusBadRequest, "the request is not one of this coordinator's protocol")
}

// admitParticipant replaces an earlier process of the same name, such as one from before a power loss.
func (s *Server) admitParticipant(join *joinRequest) (*Admission, *refusal) {
	if join.Run != s.Run {
		return nil, newRefusal(http.StatusServiceUnavailable, "the coordinator is in the run %q", s.Run)
	}
	if !hmac.Equal(join.Secret, s.Secret) {
		return nil, newRefusal(http.StatusForbidden, "the coordinator of the run %q has another cluster directory", s.Run)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	p := s.participants[join.Name]
	if p == nil {
		return nil, newRefusal(http.StatusForbidden, "the run %q has no %.60s; compare --shards and --host with the coordinator's", s.Run, join.Name)
	}
	if p.awaited == PhaseEnd && p.failure == "" {
		return nil, newRefusal(http.StatusServiceUnavailable, "%s has finished in this run of the name %q", join.Name, s.Run)
	}
	delete(s.names, p.ticket)
	*p = participant{ticket: rand.Text(), seenTime: time.Now()}
	s.names[p.ticket], s.arrivalTime = join.Name, p.seenTime
	for key, value := range join.Settings {
		if expected := s.Settings[key]; value != expected {
			p.failure = fmt.Sprintf("%.60s is %.60q, but the coordinator's is %q", key, value, expected)
			return nil, newRefusal(http.StatusForbidden, "%s", p.failure)
		}
	}
	return &Admission{p.ticket, s.instanceID, s.TraceDuration, s.JobCount, s.getHeartbeatInterval()}, nil
}

// applyUpdate returns the name of ticket's participant.
func (s *Server) applyUpdate(ticket string, reported update) (string, *refusal) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	name, found := s.names[ticket]
	if !found {
		return "", newRefusal(http.StatusGone, "another run or process has replaced this one; the coordinator is in the run %q", s.Run)
	}
	p := s.participants[name]
	s.state.ProgressCount += max(0, reported.ProgressCount-p.progressCount)
	p.seenTime, p.awaited, p.progressCount = time.Now(), max(p.awaited, reported.Awaited), max(p.progressCount, reported.ProgressCount)
	// After an abort, every participant reports that as its failure.
	if p.failure == "" && reported.Failure != "" && s.state.AbortReason == "" {
		p.failure = reported.Failure
		s.Logger.Warn("a participant failed", "name", name, "error", p.failure)
	}
	return name, nil
}

func (s *Server) answerUpdate(ctx context.Context, ticket string, reported update) (*state, *refusal) {
	if _, err := s.applyUpdate(ticket, reported); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, s.getHeartbeatInterval())
	defer cancel()
	for {
		s.mutex.Lock()
		current, changed := s.state, s.changed
		s.mutex.Unlock()
		if !reported.Blocks || current.Released >= reported.Awaited || current.AbortReason != "" || ctx.Err() != nil {
			current.Now = time.Since(s.origin)
			return &current, nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

func (s *Server) storeResults(ticket string, archive io.Reader) *refusal {
	name, refused := s.applyUpdate(ticket, update{})
	if refused != nil {
		return refused
	}
	if err := extractArchive(filepath.Join(s.ResultsDirectory, name), archive); err != nil {
		return newRefusal(http.StatusBadRequest, "storing the results of %s: %v", name, err)
	}
	return nil
}

// Package externalpolicy asks another program for placement proposals, with one JSON call for each
// batch of jobs. docs/placement.md specifies the call.
//
// The program is trusted with nothing: a late or malformed answer gives way to the fallback policy,
// and the scheduler checks and repairs whatever is proposed.
package externalpolicy

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/placement"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// Path is the URL path of the call.
	Path = "/v1/propose"

	// After a failure the fallback answers alone for pauseFactor time budgets, so a program that
	// hangs delays about 1% of the jobs. A failure that follows a success gets no pause.
	pauseFactor = 100
	// maxResponseBytesPerJob is several times the size of a proposal that names every owner.
	maxResponseBytesPerJob = 4096
)

type request struct {
	*placement.View
	Jobs []placement.Job `json:"jobs"`
}

type response struct {
	Proposals []struct {
		RelayIndex uint16 `json:"relay_index"`
		Replicas   []struct {
			Owner record.Owner `json:"owner"`
			Index uint16       `json:"index"`
		} `json:"replicas"`
	} `json:"proposals"`
}

// Policy implements placement.Policy.
type Policy struct {
	url        string
	timeBudget time.Duration
	fallback   placement.Policy
	logger     *slog.Logger
	client     *http.Client

	consecutiveFailures int
	pausedUntil         time.Time
	fallbackJobCount    atomic.Uint64
}

// New returns a policy that calls the program at address (host:port) for at most timeBudget.
func New(address string, timeBudget time.Duration, fallback placement.Policy, logger *slog.Logger) *Policy {
	// The seat talks to address alone: it uses no proxy and follows no redirect.
	client := &http.Client{
		Transport:     &http.Transport{IdleConnTimeout: time.Minute},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	return &Policy{url: "http://" + address + Path, timeBudget: timeBudget, fallback: fallback, logger: logger, client: client}
}

// GetFallbackJobCount returns how many jobs the fallback has placed. It is safe for concurrent use.
func (p *Policy) GetFallbackJobCount() uint64 { return p.fallbackJobCount.Load() }

// Propose implements placement.Policy.
func (p *Policy) Propose(ctx context.Context, view *placement.View, jobs []placement.Job) ([]placement.Proposal, error) {
	if !time.Now().Before(p.pausedUntil) {
		proposals, err := p.callProgram(ctx, view, jobs)
		p.recordResult(err)
		if err == nil {
			return proposals, nil
		}
	}
	p.fallbackJobCount.Add(uint64(len(jobs)))
	return p.fallback.Propose(ctx, view, jobs)
}

func (p *Policy) recordResult(err error) {
	if err == nil {
		if p.consecutiveFailures > 1 {
			p.logger.Info("the external placement policy answers again")
		}
		p.consecutiveFailures = 0
		return
	}
	if p.consecutiveFailures++; p.consecutiveFailures > 1 {
		p.pausedUntil = time.Now().Add(pauseFactor * p.timeBudget)
	}
	if p.consecutiveFailures == 2 {
		p.logger.Warn("the external placement policy fails; the built-in policy answers", "error", err)
	}
}

func (p *Policy) callProgram(ctx context.Context, view *placement.View, jobs []placement.Job) ([]placement.Proposal, error) {
	ctx, cancel := context.WithTimeout(ctx, p.timeBudget)
	defer cancel()
	body, err := json.Marshal(request{view, jobs})
	if err != nil {
		return nil, err
	}
	httpRequest, err := http.NewRequestWithContext(ctx, http.MethodPost, p.url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	httpRequest.Header.Set("Content-Type", "application/json")
	httpResponse, err := p.client.Do(httpRequest)
	if err != nil {
		return nil, err
	}
	defer httpResponse.Body.Close()
	if httpResponse.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("status is %d, expected 200", httpResponse.StatusCode)
	}
	body, err = io.ReadAll(http.MaxBytesReader(nil, httpResponse.Body, int64(len(jobs))*maxResponseBytesPerJob))
	if err != nil {
		return nil, err
	}
	return decodeProposals(body, len(jobs))
}

func decodeProposals(body []byte, jobCount int) ([]placement.Proposal, error) {
	var decoded response
	if err := json.Unmarshal(body, &decoded); err != nil {
		return nil, err
	}
	if len(decoded.Proposals) != jobCount {
		return nil, fmt.Errorf("response has %d proposals for %d jobs", len(decoded.Proposals), jobCount)
	}
	proposals := make([]placement.Proposal, jobCount)
	for index, proposal := range decoded.Proposals {
		proposals[index].RelayIndex = proposal.RelayIndex
		for _, replica := range proposal.Replicas {
			proposals[index].Replicas = append(proposals[index].Replicas, record.WorkerID(replica))
		}
		if err := codec.Validate(&proposals[index]); err != nil {
			return nil, fmt.Errorf("proposal %d: %w", index, err)
		}
	}
	return proposals, nil
}

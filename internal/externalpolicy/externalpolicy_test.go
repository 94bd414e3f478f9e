package externalpolicy

import (
	"context"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/placement"
	"github.com/kaldmark-port/tallyport/record"
)

const validResponse = `{"proposals": [{"relay_index": 4, "replicas": [{"owner": 6, "index": 2}]}]}`

var fallbackProposals = []placement.Proposal{{RelayIndex: 99}}

type fixedPolicy struct{}

func (fixedPolicy) Propose(context.Context, *placement.View, []placement.Job) ([]placement.Proposal, error) {
	return fallbackProposals, nil
}

func startPolicy(t *testing.T, timeBudget time.Duration, handler http.HandlerFunc) *Policy {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return New(server.Listener.Addr().String(), timeBudget, fixedPolicy{}, slog.New(slog.DiscardHandler))
}

func proposeOneJob(t *testing.T, policy *Policy) []placement.Proposal {
	proposals, err := policy.Propose(t.Context(), &placement.View{Seat: 3}, []placement.Job{{DeviceOwner: 1, Kernel: "plate-read", CostMs: 50}})
	require.NoError(t, err)
	return proposals
}

func respondWith(body string) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(writer, body) }
}

func TestProgramGetsTheViewAndPlacesTheJob(t *testing.T) {
	requests := make(chan string, 1)
	policy := startPolicy(t, time.Minute, func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		requests <- request.URL.Path + " " + string(body)
		respondWith(validResponse)(writer, request)
	})
	require.Equal(t, []placement.Proposal{{RelayIndex: 4, Replicas: []record.WorkerID{{Owner: 6, Index: 2}}}}, proposeOneJob(t, policy))
	require.Regexp(t, `^/v1/propose {"seat":3,"owners":\[.*"jobs":\[{"device_owner":1,"kernel":"plate-read","cost_ms":50`, <-requests)
	require.Zero(t, policy.GetFallbackJobCount())
}

func TestFallbackAnswersForAFaultyProgram(t *testing.T) {
	for name, handler := range map[string]http.HandlerFunc{
		"crash":           func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) },
		"redirect":        http.RedirectHandler("/other", http.StatusTemporaryRedirect).ServeHTTP,
		"not JSON":        respondWith("ok"),
		"wrong count":     respondWith(`{"proposals": []}`),
		"unknown owner":   respondWith(strings.Replace(validResponse, "6", "7", 1)),
		"oversized reply": respondWith(validResponse + strings.Repeat(" ", maxResponseBytesPerJob)),
	} {
		t.Run(name, func(t *testing.T) {
			var callCount atomic.Int32
			policy := startPolicy(t, time.Minute, func(writer http.ResponseWriter, request *http.Request) {
				callCount.Add(1)
				handler(writer, request)
			})
			for range 10 {
				require.Equal(t, fallbackProposals, proposeOneJob(t, policy))
			}
			require.Equal(t, int32(2), callCount.Load(), "the second failure pauses the calls")
			require.Equal(t, uint64(10), policy.GetFallbackJobCount())
		})
	}
}

func TestFallbackAnswersForAProgramThatHangs(t *testing.T) {
	policy := startPolicy(t, 5*time.Millisecond, func(http.ResponseWriter, *http.Request) { <-t.Context().Done() })
	require.Equal(t, fallbackProposals, proposeOneJob(t, policy))
}

func FuzzDecodeProposals(f *testing.F) {
	f.Add([]byte(validResponse))
	f.Fuzz(func(t *testing.T, body []byte) {
		if proposals, err := decodeProposals(body, 1); err == nil {
			require.NotPanics(t, func() { codec.Append(nil, &proposals[0]) })
		}
	})
}

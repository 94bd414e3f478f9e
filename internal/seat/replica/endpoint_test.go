package replica

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/consensus"
	"github.com/kaldmark-port/tallyport/internal/ledger"
	"github.com/kaldmark-port/tallyport/internal/seat/mempool"
	"github.com/kaldmark-port/tallyport/internal/seat/operator"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/record"
)

type readyBackend struct {
	*State
	*Enroller
}

func (readyBackend) GetStatus() operator.Status { return operator.Status{Phase: operator.PhaseReady} }

// startEndpoint returns the state behind an operator endpoint, and functions that call it and advance its log.
func startEndpoint(t *testing.T) (_ *State, startCall func(context.Context, string) *httptest.ResponseRecorder, commitPayloads func()) {
	consortium := testconsortium.New()
	stored, err := ledger.Open(vfs.NewMem(), "ledger", consortium.Manifest, ledger.Options{})
	require.NoError(t, err)
	t.Cleanup(func() { _ = stored.Close() })
	state, pool := NewState(consortium.Manifest), mempool.New(consortium.Manifest, 0, consortium.SigningKeys[0], func() {})
	handler := operator.NewHandler(operator.Config{Token: "token", Backend: readyBackend{state, NewEnroller(state, pool, stored)}, CheckFormerKey: state.CheckFormerKey, Logger: slog.New(slog.DiscardHandler)})
	startCall = func(ctx context.Context, body string) *httptest.ResponseRecorder {
		request, response := httptest.NewRequestWithContext(ctx, http.MethodPost, "http://localhost/v1/enrollments", strings.NewReader(body)), httptest.NewRecorder()
		request.Header.Set("Authorization", "Bearer token")
		go handler.ServeHTTP(response, request)
		synctest.Wait()
		return response
	}
	commitPayloads = func() {
		for range 3 {
			block := &consensus.Block{Payload: pool.TakePayload(consensus.MaxPayloadBytes, false)}
			if step := state.Apply(&consensus.Commit{Blocks: []*consensus.Block{block}}); step.Entry != nil {
				step.Entry.SignedCheckpoint = consortium.SignCheckpoint(step.Entry.Checkpoint)
				require.NoError(t, stored.Append(step.Entry))
			}
			time.Sleep(2 * enrollPollInterval)
			synctest.Wait()
		}
	}
	return state, startCall, commitPayloads
}

func TestRepeatedEnrollmentDoesNotUndoAConcurrentRevocation(t *testing.T) {
	for name, isAbandoned := range map[string]bool{"confirmed": false, "abandoned": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { checkConcurrentRevocation(t, isAbandoned) })
		})
	}
}

func checkConcurrentRevocation(t *testing.T, isAbandoned bool) {
	state, startCall, commitPayloads := startEndpoint(t)
	enrollment := fmt.Sprintf(`{"role":"device","entries":[{"name":"camera","key":"%s"}]}`, record.GetPublicKey(testconsortium.DeriveKey("camera")))
	startCall(t.Context(), enrollment)
	commitPayloads()

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	startCall(ctx, `{"role":"device","revoke":true,"entries":[{"name":"camera"}]}`)
	if isAbandoned {
		cancel()
	}
	repeated := startCall(t.Context(), enrollment)
	commitPayloads()
	require.Contains(t, repeated.Body.String(), "device camera is revoked")
	key, known := state.GetPrincipalKey(record.Principal{Role: record.RoleDevice, Name: "camera"})
	require.True(t, known)
	require.Zero(t, key)
}

func TestRepeatedListDoesNotReplaceAConcurrentRevocation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		state, startCall, commitPayloads := startEndpoint(t)
		enrollment := fmt.Sprintf(`{"role":"device","replace":true,"skip_former_keys":true,"entries":[{"name":"camera","key":"%s"}]}`, record.GetPublicKey(testconsortium.DeriveKey("camera")))
		startCall(t.Context(), enrollment)
		commitPayloads()
		startCall(t.Context(), `{"role":"device","revoke":true,"entries":[{"name":"camera"}]}`)
		concurrent := startCall(t.Context(), enrollment)
		commitPayloads()
		require.Contains(t, concurrent.Body.String(), "has changed during the request")
		require.Contains(t, startCall(t.Context(), enrollment).Body.String(), `"skipped":["camera"]`)
		key, _ := state.GetPrincipalKey(record.Principal{Role: record.RoleDevice, Name: "camera"})
		require.Zero(t, key)
	})
}

func TestRequestThatTheLogWouldRejectInPartEnrollsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		state, startCall, commitPayloads := startEndpoint(t)
		enrollWorkers := func(namePrefix string, keyIndexes ...int) string {
			var entries []string
			for index, keyIndex := range keyIndexes {
				entries = append(entries, fmt.Sprintf(`{"name":"%s%d","key":"%s"}`, namePrefix, index, record.GetPublicKey(testconsortium.DeriveKey(fmt.Sprint(keyIndex)))))
			}
			response := startCall(t.Context(), `{"role":"worker","entries":[`+strings.Join(entries, ",")+`]}`)
			commitPayloads()
			return response.Body.String()
		}
		require.Contains(t, enrollWorkers("first", 0), `"changed":1`)
		var excessIndexes []int
		for index := range int(testconsortium.New().Manifest.Owners[0].MaxWorkers) {
			excessIndexes = append(excessIndexes, index+1)
		}
		for expected, keyIndexes := range map[string][]int{"rack0 and rack1 have the same key": {1, 1}, "already enrolled for worker first0": {1, 0}, "limit of": excessIndexes} {
			message := enrollWorkers("rack", keyIndexes...)
			require.Len(t, state.ListWorkers(0), 1)
			require.Contains(t, message, expected)
		}
	})
}

package coordinator

import (
	"archive/zip"
	"bytes"
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/fstest"
	"time"

	"github.com/stretchr/testify/require"
)

var discardLogger = slog.New(slog.DiscardHandler)

func newIdentity(run string) Identity {
	return Identity{Run: run, Secret: []byte("secret"), Settings: map[string]string{"--shards": "2"}}
}

// endpoint is one address, at which one Server follows another.
type endpoint struct {
	t       *testing.T
	address string
	server  atomic.Pointer[Server]
}

func newEndpoint(t *testing.T) *endpoint {
	e := &endpoint{t: t}
	listener := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) { e.server.Load().ServeHTTP(writer, request) }))
	t.Cleanup(listener.Close)
	e.address = listener.Listener.Addr().String()
	return e
}

func (e *endpoint) startServer(run string, absenceTimeout time.Duration, names ...string) *Server {
	e.server.Store(NewServer(Options{Identity: newIdentity(run), Names: names, AbsenceTimeout: absenceTimeout, ResultsDirectory: e.t.TempDir(), Logger: discardLogger}))
	return e.server.Load()
}

func (e *endpoint) join(run, name string) (context.Context, *Session) {
	ctx, session, err := Join(e.t.Context(), e.address, newIdentity(run), name, discardLogger)
	require.NoError(e.t, err)
	e.t.Cleanup(session.stopHeartbeats)
	return ctx, session
}

func startAwait(ctx context.Context, session *Session, phase Phase) <-chan error {
	result := make(chan error, 1)
	go func() { result <- session.Await(ctx, phase) }()
	return result
}

func TestTraceStartsTogetherOnceTheSlowestIsReady(t *testing.T) {
	e := newEndpoint(t)
	server := e.startServer("run", time.Hour, "early", "late")
	earlyContext, early := e.join("run", "early")
	earlyResult := startAwait(earlyContext, early, PhaseReplay)
	require.Eventually(t, func() bool { return len(server.listPending(PhaseReplay)) == 1 }, time.Minute, time.Millisecond)
	lateContext, late := e.join("run", "late")
	require.Equal(t, []string{"late"}, server.listPending(PhaseReplay))
	require.Zero(t, early.GetStart())

	lateResult := startAwait(lateContext, late, PhaseReplay)
	require.NoError(t, server.Gather(t.Context(), PhaseReplay))
	require.Empty(t, earlyResult)
	server.Release(PhaseReplay)
	require.NoError(t, errors.Join(<-earlyResult, <-lateResult))
	for _, session := range []*Session{early, late} {
		require.WithinDuration(t, server.origin.Add(server.state.Start), session.GetStart(), session.minRoundTrip/2+time.Microsecond)
	}

	early.ShareProgress(5)
	early.sendUpdate(earlyContext, update{})
	late.sendUpdate(lateContext, update{})
	require.EqualValues(t, 5, late.ShareProgress(0))
}

func TestRunContinuesWithoutLostParticipantsAndNamesThem(t *testing.T) {
	e := newEndpoint(t)
	server := e.startServer("run", 100*time.Millisecond, "failed", "silent", "missing")
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, fstest.MapFS{"load.json": {Data: []byte("partial")}, "logs/seat": {}}))
	ctx, failed := e.join("run", "failed")
	require.NoError(t, failed.Finish(ctx, errors.New("disk is full"), directory, "logs"))
	time.Sleep(2 * server.AbsenceTimeout)
	require.Equal(t, []string{"silent", "missing"}, server.listPending(PhaseLaunch), "two thirds must join")

	_, silent := e.join("run", "silent")
	silent.stopHeartbeats()
	require.NoError(t, server.Gather(t.Context(), PhaseLaunch))
	for name, expected := range map[string]string{"failed": "disk is full", "silent": "fell silent", "missing": "never joined"} {
		require.Contains(t, server.DescribeLoss(name, PhaseLaunch), expected)
	}
	require.FileExists(t, filepath.Join(server.ResultsDirectory, "failed", "load.json"))
	require.NoDirExists(t, filepath.Join(server.ResultsDirectory, "failed", "logs"))
}

func TestSessionEndsWithItsRun(t *testing.T) {
	for expected, endRun := range map[string]func(*endpoint, *Server){
		"aborted the run: no seat":    func(_ *endpoint, server *Server) { server.Abort(errors.New("no seat")) },
		"another run or process":      func(e *endpoint, _ *Server) { e.join("run", "host") },
		`is in the run "run"`:         func(e *endpoint, _ *Server) { e.startServer("run", time.Second, "host") },
		`is in the run "another run"`: func(e *endpoint, _ *Server) { e.startServer("another run", time.Second, "host") },
	} {
		e := newEndpoint(t)
		server := e.startServer("run", time.Second, "host")
		ctx, _ := e.join("run", "host")
		endRun(e, server)
		<-ctx.Done()
		require.ErrorContains(t, context.Cause(ctx), expected)
	}
}

func TestProcessOfTheNextRunWaitsForItsCoordinator(t *testing.T) {
	for _, nextRun := range []string{"first", "second"} {
		e := newEndpoint(t)
		first := e.startServer("first", time.Hour, "shard")
		ctx, finished := e.join("first", "shard")
		require.NoError(t, finished.Finish(ctx, nil, t.TempDir()))
		time.AfterFunc(retryDelay/2, func() { e.startServer(nextRun, time.Hour, "shard") })
		_, next := e.join(nextRun, "shard")
		require.NotEqual(t, first.instanceID, next.InstanceID)
		require.Empty(t, first.DescribeLoss("shard", PhaseEnd))
	}
}

func TestMismatchedProcessIsRefusedAtOnce(t *testing.T) {
	e := newEndpoint(t)
	e.startServer("run", time.Hour, "shard")
	for expected, join := range map[string]joinRequest{
		"another cluster directory": {Identity{Run: "run"}, "shard"},
		"has no shard-9":            {newIdentity("run"), "shard-9"},
		`--shards is "3"`:           {Identity{"run", []byte("secret"), map[string]string{"--shards": "3"}}, "shard"},
	} {
		_, _, err := Join(t.Context(), e.address, join.Identity, join.Name, discardLogger)
		require.ErrorContains(t, err, expected)
	}
}

func TestArchiveWritesOnlyRegularFilesInsideItsDirectory(t *testing.T) {
	for name, mode := range map[string]fs.FileMode{"../outside": 0o644, "link": fs.ModeSymlink} {
		var content bytes.Buffer
		archive, header, parent := zip.NewWriter(&content), &zip.FileHeader{Name: name}, t.TempDir()
		header.SetMode(mode)
		_, err := archive.CreateHeader(header)
		require.NoError(t, errors.Join(err, archive.Close()))
		err = extractArchive(filepath.Join(parent, "shard"), &content)
		require.NoFileExists(t, filepath.Join(parent, "outside"))
		require.Equal(t, mode == fs.ModeSymlink, err != nil, err)
	}
}

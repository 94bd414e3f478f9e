package tracing

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/otel/codes"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/sdk/trace/tracetest"

	"github.com/kaldmark-port/tallyport/internal/jobtrace"
	"github.com/kaldmark-port/tallyport/record"
)

func makeDigest(index int) record.Digest { return sha256.Sum256(fmt.Append(nil, index)) }

func startTracer(t *testing.T, exporter sdktrace.SpanExporter) (*Tracer, *jobtrace.Recorder) {
	tracer, err := New(Options{Exporter: exporter, SampleRatio: 1})
	require.NoError(t, err)
	t.Cleanup(func() { _ = tracer.Close() })
	return tracer, jobtrace.NewRecorder(tracer, 0)
}

func TestInvalidOptionsAreRefused(t *testing.T) {
	for expected, options := range map[string]Options{
		"expected the URL": {}, `got "localhost:4318"`: {Endpoint: "localhost:4318"}, "at most 1, got 25": {Endpoint: "http://localhost", SampleRatio: 25},
	} {
		_, err := New(options)
		require.ErrorContains(t, err, expected)
	}
}

func TestSpanKeepsBothEndsOfAJobThatIsRefusedOften(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		exporter := tracetest.NewInMemoryExporter()
		_, recorder := startTracer(t, exporter)
		start := time.Now()
		for range 500 {
			time.Sleep(100 * time.Millisecond)
			recorder.Record(makeDigest(1), jobtrace.Refused)
		}
		recorder.RecordCompletion(makeDigest(1), &record.Request{}, start, nil)
		end := time.Now()
		time.Sleep(2 * flushInterval)
		spans := exporter.GetSpans()
		require.Len(t, spans, 1)
		require.Equal(t, []time.Time{start, end}, []time.Time{spans[0].StartTime, spans[0].EndTime})
		require.LessOrEqual(t, len(spans[0].Events), maxSpanEventCount)
		require.Equal(t, codes.Error, spans[0].Status.Code)
		require.False(t, spans[0].Parent.IsValid())
	})
}

func TestSpanWithoutALastStepEndsAfterATimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		exporter := tracetest.NewInMemoryExporter()
		_, recorder := startTracer(t, exporter)
		recorder.Record(makeDigest(1), jobtrace.TaskSent)
		time.Sleep(maxOpenTime / 2)
		require.Empty(t, exporter.GetSpans())
		time.Sleep(maxOpenTime)
		require.Len(t, exporter.GetSpans(), 1)
	})
}

// stalledExporter stands for a collector that accepts a connection and never answers.
type stalledExporter struct {
	tracetest.NoopExporter
	release chan struct{}
}

func (e *stalledExporter) ExportSpans(ctx context.Context, _ []sdktrace.ReadOnlySpan) error {
	select {
	case <-ctx.Done():
	case <-e.release:
	}
	return ctx.Err()
}

func TestStalledCollectorBlocksNothingAndBoundsMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		exporter := &stalledExporter{release: make(chan struct{})}
		tracer, recorder := startTracer(t, exporter)
		defer close(exporter.release)
		recorder.Record(makeDigest(-1), jobtrace.Decided)
		time.Sleep(2 * flushInterval)
		start := time.Now()
		for index := range 2 * maxOpenSpanCount {
			recorder.Record(makeDigest(index), jobtrace.Decided)
		}
		require.Len(t, tracer.open, maxOpenSpanCount)
		require.Zero(t, time.Since(start))
		require.Error(t, tracer.Close())
		require.LessOrEqual(t, time.Since(start), closeTimeout)
	})
}

// BenchmarkExport times one flush of a worker's spans, and includes the collector's side of the connection.
func BenchmarkExport(b *testing.B) {
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { _, _ = io.Copy(io.Discard, request.Body) }))
	defer server.Close()
	for _, spanCount := range []int{1, 100} {
		b.Run(fmt.Sprint("spans=", spanCount), func(b *testing.B) {
			tracer, err := New(Options{Endpoint: server.URL, SampleRatio: 1})
			require.NoError(b, err)
			defer tracer.Close()
			recorder := jobtrace.NewRecorder(tracer, 0)
			for b.Loop() {
				for index := range spanCount {
					digest := record.Digest{1, 16: 1, 31: byte(index)}
					for _, kind := range []jobtrace.Kind{jobtrace.TaskReceived, jobtrace.InputReceived, jobtrace.RunQueued, jobtrace.RunStarted, jobtrace.RunEnded, jobtrace.TaskEnded} {
						recorder.Record(digest, kind)
					}
				}
				require.NoError(b, tracer.Flush(b.Context()))
			}
		})
	}
}

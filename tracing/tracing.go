// Package tracing exports the steps of sampled jobs as OpenTelemetry spans. Give its Tracer to client.Options.
// docs/monitoring.md describes the spans.
//
// Invariants:
//   - A job's trace ID and root span ID come from its request digest, so the parties' spans join without any context.
//   - A slow or absent collector delays no job. Memory is bounded, and events beyond the bound are dropped.
package tracing

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracehttp"
	"go.opentelemetry.io/otel/sdk/resource"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/trace"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/jobtrace"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// DefaultSampleRatio is that of seats and workers too.
	DefaultSampleRatio = 0.01

	flushInterval = time.Second
	// maxOpenTime ends the span of a job that has had no event for longer than a job's deadline.
	maxOpenTime       = time.Minute
	maxOpenSpanCount  = 1 << 14
	maxSpanEventCount = 64
	endEventCount     = 4
	closeTimeout      = 2 * time.Second
)

// Options configures a Tracer.
type Options struct {
	// Endpoint is the URL of an OTLP/HTTP collector, such as http://localhost:4318. Without a path it gets /v1/traces.
	// The standard OTEL_EXPORTER_OTLP_* variables give headers, certificates and compression.
	Endpoint string
	// Exporter replaces Endpoint. The Tracer shuts it down.
	Exporter sdktrace.SpanExporter
	// SampleRatio is the share of jobs to trace, at most 1. The default is DefaultSampleRatio.
	SampleRatio float64
	// Role names the spans, and follows "tallyport-" in service.name. The default is "device".
	Role string
	// Instance is service.instance.id, such as "customs/gate-3".
	Instance string
	// Logger gets a line when exports begin to fail. The default discards it.
	Logger *slog.Logger
}

// Tracer collects the events of one process, for any number of clients. It is safe for concurrent use.
type Tracer struct {
	options  Options
	provider *sdktrace.TracerProvider
	spans    trace.Tracer
	stop     context.CancelFunc
	stopped  chan struct{}

	mutex        sync.Mutex
	open         map[record.Digest]*openSpan // guarded by mutex
	droppedCount int                         // events since the last flush; guarded by mutex
}

// openSpan holds a job's events until this party is done with the job.
type openSpan struct {
	events   []jobtrace.Event
	hasEnded bool
}

// New returns a running Tracer. It connects at the first export. Call Close when done.
func New(options Options) (*Tracer, error) {
	options.SampleRatio, options.Role = cmp.Or(options.SampleRatio, DefaultSampleRatio), cmp.Or(options.Role, "device")
	if err := config.ValidateSampleRatio(options.SampleRatio); err != nil {
		return nil, fmt.Errorf("tracing sample ratio: %w", err)
	}
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	if options.Exporter == nil {
		url, err := config.ParseTracingEndpoint(options.Endpoint)
		if err != nil {
			return nil, fmt.Errorf("tracing endpoint: %w", err)
		}
		if options.Exporter, err = otlptracehttp.New(context.Background(), otlptracehttp.WithEndpointURL(url)); err != nil {
			return nil, err
		}
	}
	identity := []attribute.KeyValue{attribute.String("service.name", "tallyport-"+options.Role), attribute.Float64(SampleRatioKey, options.SampleRatio)}
	if options.Instance != "" {
		identity = append(identity, attribute.String(InstanceKey, options.Instance))
	}
	t := &Tracer{options: options, stopped: make(chan struct{}), open: map[record.Digest]*openSpan{}}
	t.provider = sdktrace.NewTracerProvider(
		sdktrace.WithResource(resource.NewSchemaless(identity...)), sdktrace.WithSampler(sdktrace.AlwaysSample()), sdktrace.WithIDGenerator(idGenerator{}),
		// Flush exports the spans that it adds, so the batcher needs no timer.
		sdktrace.WithBatcher(options.Exporter, sdktrace.WithMaxQueueSize(maxOpenSpanCount), sdktrace.WithBatchTimeout(time.Hour)),
	)
	t.spans = t.provider.Tracer("github.com/kaldmark-port/tallyport/tracing")
	ctx, stop := context.WithCancel(context.Background())
	t.stop = stop
	go t.flushPeriodically(ctx)
	return t, nil
}

// GetSampleRatio returns the share of jobs that is traced.
func (t *Tracer) GetSampleRatio() float64 { return t.options.SampleRatio }

// AddEvent takes a step of a sampled job from the SDK, a seat or a worker.
func (t *Tracer) AddEvent(requestDigest record.Digest, event jobtrace.Event) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	span := t.open[requestDigest]
	if span == nil {
		if len(t.open) == maxOpenSpanCount {
			t.droppedCount++
			return
		}
		span = &openSpan{}
		t.open[requestDigest] = span
	}
	// However often a job was refused, its span keeps both ends.
	isEnd := event.Kind == jobtrace.Submitted || event.Kind.IsLast()
	if len(span.events) >= maxSpanEventCount || len(span.events) >= maxSpanEventCount-endEventCount && !isEnd {
		return
	}
	span.events, span.hasEnded = append(span.events, event), span.hasEnded || event.Kind.IsLast()
}

func (t *Tracer) flushPeriodically(ctx context.Context) {
	defer close(t.stopped)
	ticker := time.NewTicker(flushInterval)
	defer ticker.Stop()
	for isFailing := false; ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		err := t.Flush(ctx)
		hasLoss := err != nil && ctx.Err() == nil
		if hasLoss && !isFailing {
			t.options.Logger.Warn("job traces are being lost", "error", err)
		}
		isFailing = hasLoss
	}
}

// Flush exports the spans of the jobs that this process is done with, as the Tracer does by itself each second.
// It returns an error if the export fails, or if events were dropped since the last call.
func (t *Tracer) Flush(ctx context.Context) error {
	idleTime := time.Now().Add(-maxOpenTime)
	spanCount, droppedCount := t.endSpans(func(span *openSpan) bool {
		return span.hasEnded || span.events[len(span.events)-1].Time.Before(idleTime)
	})
	if spanCount > 0 {
		if err := t.provider.ForceFlush(ctx); err != nil {
			return err
		}
	}
	if droppedCount > 0 {
		return fmt.Errorf("dropped %d events, since %d spans were waiting", droppedCount, maxOpenSpanCount)
	}
	return nil
}

// endSpans queues the selected spans for export.
func (t *Tracer) endSpans(shouldEnd func(*openSpan) bool) (spanCount, droppedCount int) {
	ended := map[record.Digest][]jobtrace.Event{}
	t.mutex.Lock()
	for requestDigest, span := range t.open {
		if shouldEnd(span) {
			ended[requestDigest] = span.events
			delete(t.open, requestDigest)
		}
	}
	droppedCount, t.droppedCount = t.droppedCount, 0
	t.mutex.Unlock()
	for requestDigest, events := range ended {
		t.queueSpan(requestDigest, events)
	}
	return len(ended), droppedCount
}

// Close exports the remaining spans, for at most 2 s. Close the clients first.
func (t *Tracer) Close() error {
	ctx, cancel := context.WithTimeout(context.Background(), closeTimeout)
	defer cancel()
	t.stop()
	<-t.stopped
	t.endSpans(func(*openSpan) bool { return true })
	return t.provider.Shutdown(ctx)
}

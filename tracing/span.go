package tracing

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"slices"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/trace"

	"github.com/kaldmark-port/tallyport/internal/jobtrace"
	"github.com/kaldmark-port/tallyport/record"
)

// The keys of attributes: of the resource, of the root span, and of an event.
const (
	InstanceKey    = "service.instance.id"
	SampleRatioKey = "tallyport.sample_ratio"

	OwnerKey      = "tallyport.owner"
	DeviceKey     = "tallyport.device"
	SequenceKey   = "tallyport.sequence"
	KernelKey     = "tallyport.kernel"
	CostMsKey     = "tallyport.cost_ms"
	InputBytesKey = "tallyport.input_bytes"

	ValueKey = "tallyport.value"
)

type rootContextKey struct{}

// idGenerator gives a root span the IDs under rootContextKey.
type idGenerator struct{}

func (idGenerator) NewIDs(ctx context.Context) (trace.TraceID, trace.SpanID) {
	root, _ := ctx.Value(rootContextKey{}).(trace.SpanContext)
	return root.TraceID(), root.SpanID()
}

func (idGenerator) NewSpanID(context.Context, trace.TraceID) (id trace.SpanID) {
	binary.BigEndian.PutUint64(id[:], rand.Uint64()|1)
	return id
}

// queueSpan turns this party's events of one job into a span. That with the job's submission is the root.
func (t *Tracer) queueSpan(requestDigest record.Digest, events []jobtrace.Event) {
	slices.SortStableFunc(events, func(a, b jobtrace.Event) int { return a.Time.Compare(b.Time) })
	root := trace.NewSpanContext(trace.SpanContextConfig{
		TraceID: trace.TraceID(requestDigest[:16]), SpanID: trace.SpanID(requestDigest[16:24]), TraceFlags: trace.FlagsSampled,
	})
	ctx, options := trace.ContextWithRemoteSpanContext(context.Background(), root), []trace.SpanStartOption{trace.WithTimestamp(events[0].Time)}
	if index := slices.IndexFunc(events, func(event jobtrace.Event) bool { return event.Request != nil }); index >= 0 {
		ctx = context.WithValue(context.Background(), rootContextKey{}, root)
		options = append(options, trace.WithAttributes(describeRequest(events[index].Request)...))
	}
	_, span := t.spans.Start(ctx, t.options.Role, options...)
	for _, event := range events {
		eventOptions := []trace.EventOption{trace.WithTimestamp(event.Time)}
		if event.Value != 0 {
			eventOptions = append(eventOptions, trace.WithAttributes(attribute.Int(ValueKey, event.Value)))
		}
		span.AddEvent(event.Kind.String(), eventOptions...)
		if event.Kind == jobtrace.Failed {
			span.SetStatus(codes.Error, "the job has no certified output")
		}
	}
	span.End(trace.WithTimestamp(events[len(events)-1].Time))
}

// describeRequest leaves out the reference and the parameters, which are the owner's business data.
func describeRequest(request *record.Request) []attribute.KeyValue {
	return []attribute.KeyValue{
		attribute.Int(OwnerKey, int(request.JobID.Device.Owner)), attribute.String(DeviceKey, request.JobID.Device.Name),
		attribute.Int64(SequenceKey, int64(request.JobID.Sequence)), attribute.String(KernelKey, request.Kernel),
		attribute.Int64(CostMsKey, int64(request.CostMs)), attribute.Int64(InputBytesKey, int64(request.InputBytes)),
	}
}

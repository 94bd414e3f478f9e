package jobtrace

import (
	"crypto/sha256"
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/trace"

	"github.com/kaldmark-port/tallyport/record"
)

func makeDigest(index int) record.Digest {
	return sha256.Sum256(binary.BigEndian.AppendUint64(nil, uint64(index)))
}

func TestSamplingAgreesWithOpenTelemetry(t *testing.T) {
	const jobCount = 20_000
	for _, ratio := range []float64{0, 0.01, 0.25, 1} {
		sampler, sampledCount := sdktrace.TraceIDRatioBased(ratio), 0
		for index := range jobCount {
			digest := makeDigest(index)
			expected := sampler.ShouldSample(sdktrace.SamplingParameters{ParentContext: t.Context(), TraceID: trace.TraceID(digest[:16])}).Decision == sdktrace.RecordAndSample
			require.Equal(t, expected, IsSampled(digest, ratio))
			if expected {
				sampledCount++
			}
		}
		require.InDelta(t, ratio*jobCount, sampledCount, ratio*jobCount/5)
	}
}

func TestHistoryKeepsTheNewestEvents(t *testing.T) {
	const historyEventCount, jobCount = 3 * chunkEventCount, 10 * chunkEventCount
	recorder := NewRecorder(nil, historyEventCount)
	for index := range jobCount {
		recorder.Record(makeDigest(index), Admitted)
		recorder.RecordValue(makeDigest(index), VoteReceived, index%7)
	}
	for index := jobCount - historyEventCount/2; index < jobCount; index++ {
		events := recorder.ListEvents(makeDigest(index))
		require.Len(t, events, 2)
		require.Equal(t, []int{int(Admitted), int(VoteReceived), index % 7}, []int{int(events[0].Kind), int(events[1].Kind), events[1].Value})
	}
	require.Empty(t, recorder.ListEvents(makeDigest(jobCount-(historyEventCount+chunkEventCount)/2-1)))
}

func TestEachKindHasItsOwnName(t *testing.T) {
	for kind := Submitted; kind <= Failed; kind++ {
		require.Equal(t, kind, ParseKind(kind.String()))
	}
	require.Zero(t, ParseKind("a_later_kind"))
}

func TestRecordingWithoutExporterOrHistoryAllocatesNothing(t *testing.T) {
	for _, recorder := range []*Recorder{nil, NewRecorder(nil, 0)} {
		require.Zero(t, testing.AllocsPerRun(10, func() { recorder.Record(makeDigest(1), Admitted) }))
		require.Empty(t, recorder.ListEvents(makeDigest(1)))
	}
}

func BenchmarkRecord(b *testing.B) {
	recorder, digest := NewRecorder(nil, 1<<17), makeDigest(1)
	for b.Loop() {
		recorder.Record(digest, Admitted)
	}
}

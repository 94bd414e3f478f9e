package e2e

import (
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/proto"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/jobtrace"
	"github.com/kaldmark-port/tallyport/internal/localcluster"
	"github.com/kaldmark-port/tallyport/record"
	"github.com/kaldmark-port/tallyport/tracing"
)

// spanCollector is an OTLP/HTTP endpoint.
type spanCollector struct {
	t     *testing.T
	mutex sync.Mutex
	spans map[string][]*tracepb.Span // by trace ID; guarded by mutex
}

func (c *spanCollector) ServeHTTP(_ http.ResponseWriter, request *http.Request) {
	body, err := io.ReadAll(request.Body)
	var message tracepb.TracesData // An export request has the same encoding.
	if err != nil || !assert.Equal(c.t, "/v1/traces", request.URL.Path) || !assert.NoError(c.t, proto.Unmarshal(body, &message)) {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, resource := range message.ResourceSpans {
		for _, span := range resource.ScopeSpans[0].Spans {
			c.spans[string(span.TraceId)] = append(c.spans[string(span.TraceId)], span)
		}
	}
}

// checkTrace requires one root with all other spans under it, and each step of a certified job.
func (c *spanCollector) checkTrace(digest record.Digest) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	counts := map[string]int{}
	for _, span := range c.spans[string(digest[:16])] {
		if span.Name == "device" {
			require.Equal(c.t, []string{string(digest[16:24]), ""}, []string{string(span.SpanId), string(span.ParentSpanId)})
		} else {
			require.Equal(c.t, digest[16:24], span.ParentSpanId)
		}
		for _, event := range span.Events {
			counts[event.Name]++
		}
	}
	for name, minCount := range map[string]int{
		"submitted": 1, "request_sent": 1, "admitted": 1, "task_sent": 3, "task_received": 3, "input_received": 3, "assigned": 1, "acked": 1, "run_queued": 3,
		"run_started": 3, "run_ended": 3, "vote_received": 3, "vote_submitted": 3, "decided": 5, "delivered": 1, "task_ended": 3, "certified": 1,
	} {
		if counts[name] < minCount {
			return fmt.Errorf("the trace has %d events %s, expected at least %d: %v", counts[name], name, minCount, counts)
		}
	}
	return nil
}

func TestAllPartiesExportTheSameJobsWithoutATraceContext(t *testing.T) {
	const sampleRatio = 0.5
	ctx := beginClusterTest(t)
	collector := &spanCollector{t: t, spans: map[string][]*tracepb.Span{}}
	server := httptest.NewServer(collector)
	defer server.Close()
	layout, err := localcluster.Create(t.TempDir(), localcluster.Spec{WorkerCount: 7})
	require.NoError(t, err)
	for _, node := range layout.Nodes {
		content, err := os.ReadFile(layout.GetConfigPath(node))
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(layout.GetConfigPath(node), fmt.Appendf(content, "\n[tracing]\nendpoint = %q\nsample_ratio = %v\n", server.URL, sampleRatio), 0o644))
	}
	cluster, err := layout.Start(ctx, localcluster.Options{Executable: executable})
	require.NoError(t, err)
	defer cluster.Stop()
	tracer, err := tracing.New(tracing.Options{Endpoint: server.URL, SampleRatio: sampleRatio})
	require.NoError(t, err)
	defer tracer.Close()
	c := &testCluster{cluster, t, ctx, client.New(layout.Manifest, client.Options{Tracer: tracer})}
	defer c.client.Close()
	device, _ := c.enrollDevice(2, "traced")

	digests := map[bool][]record.Digest{}
	for seed := uint64(0); len(digests[true]) < 2 || len(digests[false]) < 2; seed++ {
		digest := c.runJob(device, seed).Certificate.Outcome.Record.RequestDigest
		isSampled := jobtrace.IsSampled(digest, sampleRatio)
		digests[isSampled] = append(digests[isSampled], digest)
	}
	var expectedIDs []string
	for _, digest := range digests[true] {
		waitUntil(ctx, t, func() error { return collector.checkTrace(digest) })
		expectedIDs = append(expectedIDs, string(digest[:16]))
	}
	collector.mutex.Lock()
	defer collector.mutex.Unlock()
	require.ElementsMatch(t, expectedIDs, slices.Collect(maps.Keys(collector.spans)))
}

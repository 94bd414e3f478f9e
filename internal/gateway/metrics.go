package gateway

import (
	"context"
	"fmt"
	"net/http"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

const metricPrefix = "tallyport_gateway_"

// maxMetricsConnections leaves the other descriptors to devices.
const maxMetricsConnections = 64

type metrics struct {
	refusals, webhookEvents *prometheus.CounterVec
	blockedWebhooks         *prometheus.GaugeVec
	// isBrokerConnected is true while the gateway has its subscription.
	isBrokerConnected atomic.Bool
	// connectionCount counts those of devices over HTTP.
	connectionCount atomic.Int64
}

func newMetrics() *metrics {
	return &metrics{
		refusals:        prometheus.NewCounterVec(prometheus.CounterOpts{Name: metricPrefix + "refusals_total", Help: "Refused requests, files and messages."}, []string{"source", "code"}),
		webhookEvents:   prometheus.NewCounterVec(prometheus.CounterOpts{Name: metricPrefix + "webhook_events_total", Help: "Delivered events."}, []string{"webhook"}),
		blockedWebhooks: prometheus.NewGaugeVec(prometheus.GaugeOpts{Name: metricPrefix + "webhook_blocked", Help: "1 while the endpoint or the feed gives errors."}, []string{"webhook"}),
	}
}

func convertToNumber(value bool) float64 {
	if value {
		return 1
	}
	return 0
}

func (g *gateway) serveMetrics(ctx context.Context) error {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		g.metrics.refusals, g.metrics.webhookEvents, g.metrics.blockedWebhooks, prometheus.CollectorFunc(g.collectMetrics))
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	g.addHealthRoutes(mux)
	return g.runServer(ctx, &http.Server{Addr: g.config.MetricsAddress, Handler: mux}, maxMetricsConnections)
}

func (g *gateway) addHealthRoutes(mux *http.ServeMux) {
	mux.HandleFunc("GET /healthz", func(response http.ResponseWriter, _ *http.Request) { fmt.Fprintln(response, "ok") })
	mux.HandleFunc("GET /readyz", func(response http.ResponseWriter, _ *http.Request) {
		if err := g.outbox.CheckDisk(); err != nil {
			http.Error(response, err.Error(), http.StatusServiceUnavailable)
			return
		} else if g.config.Broker != nil && !g.metrics.isBrokerConnected.Load() {
			http.Error(response, "the gateway is not subscribed at its MQTT broker", http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(response, "ready")
	})
}

func (g *gateway) collectMetrics(metrics chan<- prometheus.Metric) {
	add := func(valueType prometheus.ValueType, name, help string, value float64) {
		metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc(metricPrefix+name, help, nil, nil), valueType, value)
	}
	const counter, gauge = prometheus.CounterValue, prometheus.GaugeValue
	stats, waitingFileCount := g.outbox.GetStats(), int64(0)
	for _, value := range g.inboxes.Range {
		current := value.(*inbox)
		if waitingFileCount += current.waitingFileCount.Load(); current.isBlocked.Load() || current.blockedJobCount.Load() > 0 {
			stats.BlockedDevices[current.deviceName] = true
		}
	}
	add(counter, "jobs_accepted_total", "Jobs accepted.", float64(stats.AcceptedCount))
	add(counter, "jobs_certified_total", "Jobs that ended with a certified output.", float64(stats.CertifiedCount))
	add(counter, "jobs_failed_total", "Jobs that ended without one.", float64(stats.FailedCount))
	add(counter, "jobs_restarted_total", "New IDs of jobs whose inputs did not reach the workers.", float64(stats.RestartedCount))
	add(counter, "duplicates_total", "Submissions that got the job of a known key.", float64(stats.DuplicateCount))
	add(counter, "port_refusals_total", "Refusals by seats that made a device wait.", float64(g.client.GetStats().Refusals))
	add(gauge, "open_jobs", "Jobs without a result.", float64(stats.OpenCount))
	add(gauge, "oldest_open_job_seconds", "Age of the oldest job without a result.", stats.OldestOpenAge.Seconds())
	add(gauge, "devices", "Devices that have had a job or a request since the start.", float64(stats.DeviceCount))
	add(gauge, "blocked_devices", "Devices whose next job met an error, such as a missing enrollment.", float64(len(stats.BlockedDevices)))
	add(gauge, "waiting_files", "Settled files of the watched directory that have no job.", float64(waitingFileCount))
	add(gauge, "connections", "Open HTTP connections of devices.", float64(g.metrics.connectionCount.Load()))
	add(gauge, "disk_free_bytes", "Free space of the data directory.", float64(stats.FreeBytes))
	add(gauge, "disk_min_free_bytes", "Free space below which new jobs are refused.", float64(uint64(g.config.MinFreeMiB)<<20))
	if g.config.Broker != nil {
		add(gauge, "broker_connected", "1 while the gateway is subscribed at its MQTT broker.", convertToNumber(g.metrics.isBrokerConnected.Load()))
	}
}

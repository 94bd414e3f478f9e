package worker

import (
	"fmt"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

// newMetricsHandler returns the handler of /metrics, /healthz and /readyz.
func (w *worker) newMetricsHandler() http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), prometheus.CollectorFunc(w.collectMetrics))
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /healthz", func(response http.ResponseWriter, _ *http.Request) {
		if !w.hangs.awaitLock() {
			http.Error(response, fmt.Sprintf("the worker's state has been locked for %v", hangTimeout), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(response, "ok")
	})
	mux.HandleFunc("GET /readyz", func(response http.ResponseWriter, _ *http.Request) {
		if !w.Counters.GetStats().Ready {
			http.Error(response, "the worker is draining, has no link to its seat, or is not yet up in the log", http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(response, "ready")
	})
	return mux
}

func (w *worker) collectMetrics(metrics chan<- prometheus.Metric) {
	add := func(valueType prometheus.ValueType, name, help string, value float64) {
		metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc("tallyport_worker_"+name, help, nil, nil), valueType, value)
	}
	w.history.collectMetrics(add)
	const counter, gauge = prometheus.CounterValue, prometheus.GaugeValue
	stats := w.Counters.GetStats()
	var ready float64
	if stats.Ready {
		ready = 1
	}
	add(gauge, "ready", "1 if the worker has a link to its seat, is up in the log, and is not draining.", ready)
	add(gauge, "slots", "Configured slots.", float64(w.config.Slots))
	add(gauge, "active_runs", "Slots in use.", float64(stats.ActiveRuns))
	add(gauge, "open_tasks", "Tasks whose job has no outcome yet.", float64(stats.OpenTasks))
	add(gauge, "input_memory_bytes", "Bytes of stored and arriving inputs.", float64(stats.InputMemoryBytes))
	add(gauge, "input_memory_limit_bytes", "Configured input memory.", float64(w.config.InputMemoryBytes))
	add(gauge, "connections", "Upload connections to devices and workers.", float64(stats.Connections))
	connections := w.server.GetStats()
	add(counter, "anonymous_evictions_total", "Anonymous connections closed to make room.", float64(connections.AnonymousEvictions))
	add(counter, "authenticated_evictions_total", "Authenticated connections closed to make room.", float64(connections.AuthenticatedEvictions))
	add(counter, "runs_started_total", "Kernel runs started.", float64(stats.RunsStarted))
	add(counter, "runs_completed_total", "Kernel runs that gave an output.", float64(stats.RunsCompleted))
	add(counter, "runs_canceled_total", "Kernel runs stopped because the log no longer needed them.", float64(stats.RunsCanceled))
	add(counter, "runs_failed_total", "Kernel runs that gave an error or a panic.", float64(stats.RunsFailed))
	add(counter, "suspensions_total", "Times that a run gave its slot to another run.", float64(stats.Suspensions))
	add(counter, "relayed_jobs_total", "Requests that this worker took from devices as their relay.", float64(stats.RelayedJobs))
	add(counter, "chain_failures_total", "Replicas that this relay fed itself after a forwarder failed.", float64(stats.Relay.Bypasses))
	add(counter, "hedges_total", "Runs that this relay added for late ones.", float64(stats.Relay.Hedges))
	add(counter, "refusals_total", "Requests that this relay refused with a retry-after.", float64(stats.Relay.Refusals))
	add(counter, "carrier_changes_total", "Times that this relay turned to other seats.", float64(stats.Relay.CarrierChanges))
	add(counter, "device_moves_total", "Devices that this relay sent to a faster one.", float64(stats.Relay.DeviceMoves))
	add(counter, "input_sent_bytes_total", "Input bytes sent to other workers.", float64(stats.InputBytesSent))
	add(counter, "declines_total", "Tasks declined.", float64(stats.Declines))
	add(counter, "input_received_bytes_total", "Input bytes received, duplicate and corrupt ones included.", float64(stats.InputBytesReceived))
	add(counter, "input_mismatches_total", "Transfers whose size or digest was not the request's.", float64(stats.Mismatches))
	add(counter, "pushes_total", "Inputs sent to other workers.", float64(stats.Pushes))
	add(counter, "pulls_total", "Requests for an input sent to other workers.", float64(stats.Pulls))
}

// Package metrics presents a seat's counters to Prometheus.
//
// The parts count in plain structs under the locks that they hold anyway. A scrape copies those
// structs into a Snapshot and converts it, so Prometheus costs nothing between scrapes. Label values
// come only from the manifest, fixed lists and the own workers' names, so the number of series is bounded.
package metrics

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"github.com/kaldmark-port/tallyport/internal/engine"
	"github.com/kaldmark-port/tallyport/internal/gen/devicev1"
	"github.com/kaldmark-port/tallyport/internal/histogram"
	"github.com/kaldmark-port/tallyport/internal/ledger"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/internal/seat/deviceapi"
	"github.com/kaldmark-port/tallyport/internal/seat/dispatch"
	"github.com/kaldmark-port/tallyport/internal/seat/intake"
	"github.com/kaldmark-port/tallyport/internal/transport"
)

const namePrefix = "tallyport_seat_"

// Snapshot is the state of a seat's parts at one scrape.
type Snapshot struct {
	Status      *devicev1.Status
	Engine      engine.Stats
	Connections transport.ConnectionStats
	Mesh        transport.MeshStats
	Scheduler   scheduler.Stats
	Intake      intake.Stats
	DeviceAPI   deviceapi.Stats
	Dispatch    dispatch.Stats
	Ledger      ledger.Stats
	AckLatency  histogram.Histogram
	// FallbackJobCount is zero without an external policy.
	FallbackJobCount uint64
	// Disk is zero if the file system does not report its size.
	Disk vfs.DiskUsage
}

// NewRegistry returns the Go, process and seat metrics. It calls takeSnapshot once for each scrape.
func NewRegistry(takeSnapshot func() *Snapshot) *prometheus.Registry {
	return newRegistry(func(out output) { collectSnapshot(out, takeSnapshot()) })
}

// NewStatusRegistry is NewRegistry for a seat whose parts do not run yet.
func NewStatusRegistry(status *devicev1.Status) *prometheus.Registry {
	return newRegistry(func(out output) { collectStatus(out, status) })
}

func newRegistry(collect seatCollector) *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), collect)
	return registry
}

// seatCollector describes nothing in advance, so registering it reads no part of the seat.
type seatCollector func(output)

func (seatCollector) Describe(chan<- *prometheus.Desc) {}

func (collect seatCollector) Collect(metrics chan<- prometheus.Metric) {
	collect(output{metrics: metrics})
}

func collectSnapshot(out output, snapshot *Snapshot) {
	collectStatus(out, snapshot.Status)
	collectOwners(out, snapshot)
	collectJobs(out, snapshot)
	collectKernelAgreements(out, snapshot.Status.KernelAgreements)
	collectDevices(out, snapshot)
	collectConnections(out, &snapshot.Connections)
	collectWorkers(out, &snapshot.Dispatch)
	collectWorkerLinks(out, snapshot.Status.WorkerLinks)
	collectConsensus(out, snapshot)
	collectStorage(out, snapshot)
}

// output sends metrics that share a set of labels.
type output struct {
	metrics                 chan<- prometheus.Metric
	labelNames, labelValues []string
}

// withLabel returns an output with one more label.
func (o output) withLabel(name, value string) output {
	return output{o.metrics, append([]string{name}, o.labelNames...), append([]string{value}, o.labelValues...)}
}

func (o output) addValue(valueType prometheus.ValueType, name, help string, value float64) {
	o.metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc(namePrefix+name, help, o.labelNames, nil), valueType, value, o.labelValues...)
}

func (o output) addGauge(name, help string, value float64) {
	o.addValue(prometheus.GaugeValue, name, help, value)
}

func (o output) addFlag(name, help string, isSet bool) {
	var value float64
	if isSet {
		value = 1
	}
	o.addGauge(name, help, value)
}

func (o output) addCounter(name, help string, count uint64) {
	o.addValue(prometheus.CounterValue, name, help, float64(count))
}

// addCounters adds one series for each value of a label.
func (o output) addCounters(name, help, labelName string, countsByLabel map[string]uint64) {
	for labelValue, count := range countsByLabel {
		o.withLabel(labelName, labelValue).addCounter(name, help, count)
	}
}

func (o output) addHistogram(name, help string, h *histogram.Histogram) {
	description := prometheus.NewDesc(namePrefix+name, help, o.labelNames, nil)
	o.metrics <- prometheus.MustNewConstHistogram(description, h.GetCount(), h.GetSumSeconds(), h.ComputeCumulativeCounts(), o.labelValues...)
}

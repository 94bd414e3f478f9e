// Package phases records the traces of sampled jobs and the machines' time during a lab run, and reports where the time went.
//
// Each host and each load process has a Recording, in a directory of its own. Its files hold times of the local wall
// clock. Each Recording measures that clock against the seats' machines, and Analyze moves all times to one of them.
package phases

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/spf13/pflag"

	"github.com/kaldmark-port/tallyport/internal/lab/history"
	"github.com/kaldmark-port/tallyport/internal/localcluster"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// DirectoryName holds the recordings under an output directory.
	DirectoryName = "phases"
	// HostName names the recording of a machine's seats and workers.
	HostName = "host"

	formatVersion   = 1
	headerFileName  = "recording.json"
	samplesFileName = "samples.jsonl"
	sampleInterval  = 500 * time.Millisecond
	// Each of the first samples reads the clocks, and then one in this many. Readings are most of a recording's size.
	samplesPerClockReading = 6

	// The default ratio keeps tracing under 2% of the CPU time at any rate, and its files under about 30 MB in all.
	maxDefaultRatio         = 0.125
	maxSampledJobsPerSecond = 400
	maxSampledJobCount      = 12_000
)

// Options holds the flags of a recording.
type Options struct {
	// SampleRatio is nil for the default, and 0 to trace no job.
	SampleRatio *float64
	// ClockSkew is added to each recorded time, so that a test on one machine has clocks that differ.
	ClockSkew time.Duration
}

// AddFlags defines the options' flags.
func (o *Options) AddFlags(flags *pflag.FlagSet) {
	flags.Func("sample-ratio", "`share` of the jobs to trace for the phase table, 0 for none (default: at most 0.125, 400 a second and 12,000 in all)", func(text string) error {
		if o.SampleRatio = new(float64); json.Unmarshal([]byte(text), o.SampleRatio) != nil || *o.SampleRatio < 0 || *o.SampleRatio > 1 {
			return errors.New("expected a number from 0 to 1")
		}
		return nil
	})
	flags.DurationVar(&o.ClockSkew, "clock-skew", 0, "")
	flags.Lookup("clock-skew").Hidden = true
}

// Config describes one Recording.
type Config struct {
	Options
	OutputDirectory string
	// Name is HostName, or that of a load process.
	Name   string
	Layout *localcluster.Layout
	// Nodes names the processes whose clock this is.
	Nodes []string
	// JobCount and TraceDuration, which concern all shards, give the default ratio.
	JobCount      int
	TraceDuration time.Duration
}

// header is the content of headerFileName.
type header struct {
	FormatVersion int    `json:"format_version"`
	ConsortiumID  string `json:"consortium_id"`
	// Machine is the local address from which the seats are reached.
	Machine     string        `json:"machine"`
	Nodes       []string      `json:"nodes"`
	SampleRatio float64       `json:"sample_ratio"`
	ClockSkew   time.Duration `json:"clock_skew_ns,omitempty"`
	// StartNs is the time of the trace's offset 0. Only a load process has it.
	StartNs int64 `json:"start_ns,omitempty"`
}

// sample is one line of samplesFileName.
type sample struct {
	TimeNs int64 `json:"time_ns"`
	// CPU is nil on a system without /proc/stat.
	CPU *cpuTimes `json:"cpu_s,omitempty"`
	// Clocks holds the answers of the seats' machines since the previous sample.
	Clocks map[record.Owner]clockReading `json:"clocks,omitempty"`
}

// Recording samples one machine until Stop.
type Recording struct {
	header    header
	directory string
	stop      context.CancelFunc
	group     sync.WaitGroup
}

// Start begins a recording, or continues that of a restarted host of the same cluster. The caller must call Stop.
func Start(config Config) (*Recording, error) {
	r := &Recording{directory: filepath.Join(config.OutputDirectory, DirectoryName, config.Name), header: header{
		FormatVersion: formatVersion, ConsortiumID: config.Layout.Manifest.ID().String(), Nodes: config.Nodes,
		SampleRatio: config.computeSampleRatio(), ClockSkew: config.ClockSkew,
	}}
	if earlier, err := readHeader(r.directory); err != nil || config.Name != HostName || earlier.ConsortiumID != r.header.ConsortiumID {
		if err := os.RemoveAll(r.directory); err != nil {
			return nil, err
		}
	}
	ctx, stop := context.WithCancel(context.Background())
	r.stop = stop
	clocks := startClockExchange(ctx, &r.group, config.Layout, config.Nodes, r.header.readClockNs)
	r.header.Machine = clocks.localAddress
	if err := writeHeader(r.directory, &r.header); err != nil {
		r.Stop()
		return nil, err
	}
	samples, err := os.OpenFile(filepath.Join(r.directory, samplesFileName), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		r.Stop()
		return nil, err
	}
	r.group.Go(func() { r.sampleMachine(ctx, samples, clocks) })
	return r, nil
}

func (c *Config) computeSampleRatio() float64 {
	if c.SampleRatio != nil {
		return *c.SampleRatio
	}
	sampledCount := min(maxSampledJobsPerSecond*max(c.TraceDuration.Seconds(), 1), maxSampledJobCount)
	return min(maxDefaultRatio, sampledCount/float64(max(c.JobCount, 1)))
}

func (h *header) readClockNs() int64 { return time.Now().Add(h.ClockSkew).UnixNano() }

func writeHeader(directory string, h *header) error {
	return history.WriteJSON(filepath.Join(directory, headerFileName), h)
}

func readHeader(directory string) (h header, err error) {
	path := filepath.Join(directory, headerFileName)
	content, err := os.ReadFile(path)
	if err != nil {
		return h, err
	}
	if err := json.Unmarshal(content, &h); err != nil {
		return h, fmt.Errorf("%s: %w", path, err)
	} else if h.FormatVersion != formatVersion {
		return h, fmt.Errorf("%s: format version is %d, expected %d", path, h.FormatVersion, formatVersion)
	}
	return h, nil
}

func (r *Recording) sampleMachine(ctx context.Context, output *os.File, clocks *clockExchange) {
	defer output.Close()
	ticker := time.NewTicker(sampleInterval)
	defer ticker.Stop()
	for index, isLast := 0, false; ; index++ {
		// A failed write loses a sample, and the report then says what it lacks.
		_ = json.NewEncoder(output).Encode(sample{TimeNs: r.header.readClockNs(), CPU: readCPUTimes(), Clocks: clocks.takeReadings()})
		if isLast {
			return
		}
		if index < samplesPerClockReading || index%samplesPerClockReading == 0 {
			clocks.sendRequests()
		}
		select {
		case <-ticker.C:
		case <-ctx.Done():
			isLast = true
		}
	}
}

// Stop takes a last sample and ends the recording. It may be called again.
func (r *Recording) Stop() {
	r.stop()
	r.group.Wait()
}

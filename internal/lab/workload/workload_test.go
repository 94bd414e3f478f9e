package workload

import (
	"bytes"
	"crypto/sha256"
	"io"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/lab/faults"
	"github.com/kaldmark-port/tallyport/record"
)

const header = "offset_ms,owner,device,kernel,cost_ms,input_bytes\n"

func generateTrace(t *testing.T, spec Spec) *Trace {
	var file bytes.Buffer
	rowCount, err := WriteTrace(&file, spec)
	require.NoError(t, err)
	trace, err := ParseTrace(&file, ComputeTimed)
	require.NoError(t, err)
	require.Len(t, trace.Rows, rowCount)
	return trace
}

func TestPeakProfileIsUneven(t *testing.T) {
	spec := Spec{Profile: "peak", RatePerSecond: 6000, Duration: 10 * time.Second, Seed: 3, DeviceCount: DefaultDeviceCount}
	trace := generateTrace(t, spec)
	require.Len(t, trace.Rows, 60_000)
	var costMs, inputBytes, busiestCount float64
	perSecond, perDevice := make([]int, 10), map[uint64]float64{}
	for _, row := range trace.Rows {
		require.True(t, row.GetCostMs() >= 50 && row.GetCostMs() <= 2000 && row.InputBytes >= 1000 && row.InputBytes <= 25_000)
		costMs, inputBytes = costMs+float64(row.GetCostMs()), inputBytes+float64(row.InputBytes)
		perSecond[row.Offset/time.Second]++
		perDevice[trace.Devices[row.Device].Index]++
		if row.Owner == 0 {
			busiestCount++
		}
	}
	require.InEpsilon(t, 250, costMs/60_000, 0.02)
	require.InEpsilon(t, 4000, inputBytes/60_000, 0.02)
	require.InEpsilon(t, 0.4, busiestCount/60_000, 0.02)
	require.InEpsilon(t, 1.2*6000, slices.Max(perSecond), 0.04)
	require.InEpsilon(t, 2, perDevice[0]/perDevice[record.OwnerCount], 0.1)

	require.Equal(t, trace.Checksum, generateTrace(t, spec).Checksum)
	spec.Seed++
	require.NotEqual(t, trace.Checksum, generateTrace(t, spec).Checksum)
}

func TestPortProfileHasRealSizesAndLimitsEachDevice(t *testing.T) {
	for busiestShare, expectedShare := range map[float64]float64{0: 0.4, 0.6: 0.6} {
		trace := generateTrace(t, Spec{Profile: "port", RatePerSecond: 1750, Duration: 30 * time.Second, Seed: 3, BusiestShare: busiestShare})
		require.Len(t, trace.Rows, 52_500)
		offsetsByDevice, busiestCount := map[uint64][]time.Duration{}, 0.0
		for _, row := range trace.Rows {
			require.True(t, row.InputBytes >= 200_000 && row.InputBytes <= 5_000_000)
			device := trace.Devices[row.Device].Index
			if offsetsByDevice[device] = append(offsetsByDevice[device], row.Offset); row.Owner == 0 {
				busiestCount++
			}
		}
		require.InEpsilon(t, 800_000, trace.SumInputBytes()/52_500, 0.02)
		require.InEpsilon(t, expectedShare, busiestCount/52_500, 0.02)
		require.InDelta(t, 35*125-4, slices.Max(slices.Collect(maps.Keys(offsetsByDevice))), 3)
		maxJobCount := 0
		for _, offsets := range offsetsByDevice {
			for first, offset := range offsets {
				end, _ := slices.BinarySearch(offsets, offset+time.Second+1)
				maxJobCount = max(maxJobCount, end-first)
			}
		}
		require.Equal(t, 25, maxJobCount)
	}
}

func TestBurstFactorKeepsTheMeanRate(t *testing.T) {
	spec := Spec{Profile: "peak", RatePerSecond: 3000, Duration: 12 * time.Second, Seed: 3, BurstFactor: 2.5}
	perSecond := make([]int, 12)
	for _, row := range generateTrace(t, spec).Rows {
		perSecond[row.Offset/time.Second]++
	}
	require.InEpsilon(t, 2.5*3000, slices.Max(perSecond), 0.04)
	require.InEpsilon(t, 3000, perSecond[11], 0.06)
	spec.BurstFactor = 0.5
	require.ErrorContains(t, spec.Validate(), "burst factor is 0.5, expected 1 to 10")
}

func TestShardsOfThePortHaveSimilarLoads(t *testing.T) {
	const shardCount = 7
	trace := generateTrace(t, Spec{Profile: "port", RatePerSecond: 1750, Duration: 20 * time.Second, Seed: 1})
	for shard := range shardCount {
		rowIndexes, err := trace.ListShardRows(shard, shardCount)
		require.NoError(t, err)
		require.InEpsilon(t, len(trace.Rows)/shardCount, len(rowIndexes), 0.08)
	}
}

func TestPortProfileNeedsEnoughDevices(t *testing.T) {
	_, err := WriteTrace(io.Discard, Spec{Profile: "port", RatePerSecond: 500, Duration: time.Second, DeviceCount: 7})
	require.ErrorContains(t, err, "limit of 25 jobs per second")
}

func TestGeneratedFaultsSpareTheBusiestOwner(t *testing.T) {
	for seed := range uint64(50) {
		list := GenerateFaults(seed, DefaultBehaviors)
		require.Len(t, faults.ListRecoveredSeats(list, 0, time.Second), record.Quorum)
		require.True(t, faults.IsHonest(list, 0))
	}
}

func TestInputsDiffer(t *testing.T) {
	for profile, compute := range map[string]Compute{"ceiling": ComputeTimed, "full-size": ComputeCPU} {
		trace := generateTrace(t, Spec{Profile: profile, RatePerSecond: 30, Duration: 1500 * time.Millisecond, DeviceCount: 7})
		inputs, digests := NewInputs(trace, compute), map[[32]byte]bool{}
		for index, row := range trace.Rows {
			input := inputs.GetInput(index)
			require.Len(t, input, int(row.InputBytes))
			digests[sha256.Sum256(input)] = true
		}
		require.Len(t, digests, 45)
	}
}

func TestParseTraceErrors(t *testing.T) {
	const valid = "5,1,9,plate-read,50,10\n"
	for content, expected := range map[string]string{
		header:                                        "no job",
		valid:                                         "line 1: header",
		header + "\n5,1,9\n":                          "line 3: row has 3 fields",
		header + "NaN,1,9,plate-read,50,10":           "line 2: offset_ms",
		header + "5,7,9,plate-read,50,10":             "line 2: owner",
		header + "5,1,-9,plate-read,50,10":            "line 2: device",
		header + "5,1,9,ocr,50,10":                    "line 2: kernel",
		header + "5,1,9,plate-read,-1,10":             "line 2: cost_ms",
		header + "5,1,9,plate-read,50,16777217":       "line 2: input_bytes",
		header + valid + "4.9,1,9,plate-read,50,10":   "line 3: offset_ms 4.9 is below",
		header + valid + "5,2,9,plate-read,50,10":     "line 3: device 9 has owner 2",
		header + valid + "5,1,9,\"plate-read,50,10\n": "line 3",
	} {
		_, err := ParseTrace(strings.NewReader(content), ComputeTimed)
		require.ErrorContains(t, err, expected)
	}
}

func FuzzParseTrace(f *testing.F) {
	f.Add("\ufeff" + header + "0.5, 6,\"77\",cold-chain,1e2,0\r\n\r\n")
	f.Fuzz(func(t *testing.T, content string) {
		if trace, err := ParseTrace(strings.NewReader(content), ComputeTimed); err == nil {
			for _, row := range trace.Rows {
				require.Equal(t, row.Owner, trace.Devices[row.Device].Owner)
				require.Less(t, row.Offset, trace.GetDuration())
			}
		}
	})
}

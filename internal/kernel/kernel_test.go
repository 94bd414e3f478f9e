package kernel_test

import (
	"context"
	"encoding/json"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/kernel"
	"github.com/kaldmark-port/tallyport/internal/kernel/sample"
	"github.com/kaldmark-port/tallyport/internal/kernel/work"
)

var kernelNames = []string{kernel.DamageCheck, kernel.PlateRead, kernel.ColdChain}

func newJob(name string, costMs uint32, input []byte) kernel.Job {
	return kernel.Job{Kernel: name, Version: kernel.Version, CostMs: costMs, Input: input}
}

// runJob runs job and checks the properties that every output has.
func runJob(t testing.TB, job kernel.Job) string {
	t.Helper()
	output, err := kernel.Builtin{}.Run(t.Context(), job)
	require.NoError(t, err)
	require.LessOrEqual(t, len(output), kernel.MaxOutputBytes)
	require.True(t, json.Valid(output) && utf8.Valid(output) && output[0] == '{', "output %q", output)
	return string(output)
}

func decodeOutput[Result any](t testing.TB, output string) (result Result) {
	t.Helper()
	require.NoError(t, json.Unmarshal([]byte(output), &result))
	return result
}

func TestUnknownKernelOrVersionIsAnError(t *testing.T) {
	t.Parallel()
	for _, job := range []kernel.Job{{Kernel: "other", Version: kernel.Version}, {Kernel: kernel.PlateRead, Version: 2}} {
		_, err := kernel.Builtin{}.Run(t.Context(), job)
		require.ErrorIs(t, err, kernel.ErrUnknownKernel)
	}
}

// countdownContext reports cancellation from a given call of Err onward.
type countdownContext struct {
	context.Context
	remainingCalls int
}

func (c *countdownContext) Err() error {
	if c.remainingCalls--; c.remainingCalls < 0 {
		return context.Canceled
	}
	return nil
}

// A cancellation inside a decoder must not become a rejection, which a replica would vote for.
func TestCancellationAtAnyStageIsAnError(t *testing.T) {
	t.Parallel()
	for _, file := range sample.GenerateFiles() {
		for callCount := 0; callCount < 600; callCount += 1 + callCount/2 {
			output, err := kernel.Builtin{}.Run(&countdownContext{t.Context(), callCount}, newJob(file.Kernel, kernel.MaxCostMs, file.Data))
			require.ErrorIs(t, err, context.Canceled, "%s, after %d calls", file.Name, callCount)
			require.Nil(t, output)
		}
	}
}

func TestInvalidJobsAreRejected(t *testing.T) {
	t.Parallel()
	for _, name := range kernelNames {
		input := sample.Generate(name, 1, 2000)
		withParameters := func(parameters string) kernel.Job {
			job := newJob(name, 50, input)
			job.Parameters = parameters
			return job
		}
		for code, jobs := range map[string][]kernel.Job{
			work.CodeInvalidInput:     {newJob(name, 50, nil), newJob(name, 50, []byte("%PDF-1.7\n\x00\xff"))},
			work.CodeInputTooLarge:    {newJob(name, 50, make([]byte, kernel.MaxInputBytes+1))},
			work.CodeInsufficientCost: {newJob(name, 0, input), newJob(name, 49, input)},
			work.CodeInvalidParameters: {
				newJob(name, kernel.MaxCostMs+1, input), withParameters("other=1"), withParameters("%zz"),
				withParameters("min_c=9&max_c=8"), withParameters("min_c=1&min_c=2"), withParameters("max_c=x"),
				withParameters("ignore_lines=3-1"), withParameters("ignore_columns=x"),
				withParameters("unit=rankine"), withParameters("time_zone=CET"), withParameters(strings.Repeat("<", 256)),
				withParameters("time_column=" + strings.Repeat("x", 256)),
			},
		} {
			for _, job := range jobs {
				rejection := decodeOutput[work.Rejection](t, runJob(t, job))
				require.Equal(t, code, rejection.Code, "%s with parameters %q: %s", name, job.Parameters, rejection.Message)
			}
		}
	}
}

func TestEstimateIsTheLeastSufficientCost(t *testing.T) {
	t.Parallel()
	photo, _ := sample.DrawContainer(1, 4032, 3024, 2)
	jpegPhoto := sample.EncodeJPEG(photo, 90)
	for name, input := range map[string][]byte{
		kernel.DamageCheck: jpegPhoto, kernel.PlateRead: jpegPhoto, kernel.ColdChain: sample.GenerateTemperatureLog(1, 300_000),
	} {
		costMs := kernel.EstimateCostMs(name, input)
		require.Greater(t, costMs, uint32(kernel.MinCostMs))
		require.NotContains(t, runJob(t, newJob(name, costMs, input)), `"error"`)
		rejection := decodeOutput[work.Rejection](t, runJob(t, newJob(name, costMs-1, input)))
		require.Equal(t, int64(costMs), rejection.RequiredCostMs)
	}
}

// A request that an earlier SDK signed has the cost that revision 1 estimated.
func TestCostsOfRevision1Suffice(t *testing.T) {
	t.Parallel()
	adobe := encodeJPEGSegment(0xee, append([]byte("Adobe"), 0, 100, 0, 0, 0, 0, 0)...)
	photo := encodeUniformJPEG(4032, 3024, [3]byte{0x22, 0x11, 0x11}, adobe, []byte{1, 2, 3}, 252*189*6)
	for _, job := range []kernel.Job{
		newJob(kernel.DamageCheck, 147, photo), newJob(kernel.PlateRead, 153, photo), newJob(kernel.ColdChain, 155, sample.GenerateTemperatureLog(1, 300_000)),
	} {
		assert.LessOrEqual(t, kernel.EstimateCostMs(job.Kernel, job.Input), job.CostMs, job.Kernel)
	}
}

func TestCostsOfRevision2Suffice(t *testing.T) {
	t.Parallel()
	photo, _ := sample.DrawContainer(1, 2000, 1500, 2)
	sample.AddNoise(photo, 1, 40)
	log := "Time;Temp;Unit;Humidity;Serial;Status\n" + strings.Repeat(`"13.03.2026 08:00";"4,5";"°C";"80";"A1";"OK"`+"\n", 100_000)
	for _, job := range []kernel.Job{newJob(kernel.DamageCheck, 78, sample.EncodePNG(photo)), newJob(kernel.ColdChain, 69, []byte(log))} {
		assert.LessOrEqual(t, kernel.EstimateCostMs(job.Kernel, job.Input), job.CostMs, job.Kernel)
	}
}

func TestInputBeyondMaximumCostIsRejected(t *testing.T) {
	t.Parallel()
	input := []byte(strings.Repeat("\n", kernel.MaxInputBytes))
	require.EqualValues(t, kernel.MaxCostMs, kernel.EstimateCostMs(kernel.ColdChain, input))
	output := runJob(t, newJob(kernel.ColdChain, kernel.MaxCostMs, input))
	require.Equal(t, work.CodeInputTooLarge, decodeOutput[work.Rejection](t, output).Code)
}

func FuzzRun(f *testing.F) {
	for index, name := range kernelNames {
		f.Add(uint8(index), "", sample.Generate(name, 1, 1024))
	}
	f.Add(uint8(2), "min_c=-20&max_c=-18&unit=f&date_order=dmy&clock_steps=splice", []byte("time;temp\n01/02/26 10:00;4,5\n"))
	f.Fuzz(func(t *testing.T, kernelIndex uint8, parameters string, input []byte) {
		job := newJob(kernelNames[int(kernelIndex)%len(kernelNames)], kernel.MinCostMs, input)
		job.Parameters = parameters
		require.Equal(t, runJob(t, job), runJob(t, job))
	})
}

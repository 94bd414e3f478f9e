package userkernel

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/kaldmark-port/tallyport/internal/config"
)

// TrialProcessCount is the number of processes that RunTrial starts, one after the other.
const TrialProcessCount = 3

// checkVectors runs each vector once, and returns an error unless all give their known answers.
func (p *Pool) checkVectors(ctx context.Context) error {
	for _, vector := range p.bundle.KnownAnswers {
		if output, err := p.runVector(ctx, vector); err != nil {
			return err
		} else if output != vector.Output {
			return fmt.Errorf("vector %s: the output is %s, expected %s", vector.InputFile, output, vector.Output)
		}
	}
	return nil
}

func (p *Pool) runVector(ctx context.Context, vector Vector) (string, error) {
	output, err := p.Run(ctx, &p.bundle.Kernel, vector.Parameters, vector.Input, vector.NamedInputs...)
	if err != nil {
		return "", fmt.Errorf("vector %s: %w", vector.InputFile, err)
	}
	return string(output), nil
}

// Trial is the result of running a kernel's vectors repeatedly.
type Trial struct {
	// Stats has the maxima over the processes.
	Stats
	// Results is in the order of Bundle.KnownAnswers.
	Results []VectorResult
}

// VectorResult has one element for each run of a vector.
type VectorResult struct {
	Outputs   []string
	Durations []time.Duration
}

// RunTrial runs every vector roundCount times in each of TrialProcessCount processes, as a worker would. The order is
// random, which exposes state that one run leaves to the next. Any fault is an error, even one that a worker would retry.
func RunTrial(ctx context.Context, bundle *Bundle, host config.KernelHost, roundCount int) (*Trial, error) {
	trial := &Trial{Results: make([]VectorResult, len(bundle.KnownAnswers))}
	for range TrialProcessCount {
		if err := trial.runRounds(ctx, NewPool(bundle, host), roundCount); err != nil {
			return nil, err
		}
	}
	return trial, nil
}

func (t *Trial) runRounds(ctx context.Context, pool *Pool, roundCount int) error {
	defer pool.Close()
	instance, err := pool.acquireProcess(ctx, true, pool.bundle.MemoryMiB)
	if err != nil {
		return err
	}
	pool.releaseProcess(instance)
	for round := range roundCount {
		for _, index := range rand.Perm(len(t.Results)) {
			vector, result, startTime := pool.bundle.KnownAnswers[index], &t.Results[index], time.Now()
			output, err := pool.runVector(ctx, vector)
			if err != nil {
				return err
			}
			if fault := pool.GetStats().RetriedFault; fault != nil {
				return fmt.Errorf("vector %s passes in a new process, but failed in round %d of a reused one: %w", vector.InputFile, round+1, fault)
			}
			result.Outputs, result.Durations = append(result.Outputs, output), append(result.Durations, time.Since(startTime))
		}
	}
	stats := pool.GetStats()
	t.StartDuration, t.PeakResidentBytes = max(t.StartDuration, stats.StartDuration), max(t.PeakResidentBytes, stats.PeakResidentBytes)
	return nil
}

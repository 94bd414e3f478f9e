package seat

import (
	"context"
	"errors"
	"sync"

	"golang.org/x/sync/errgroup"
)

// task is a goroutine of the seat. An error stops the seat.
type task func(context.Context) error

func adaptTask(run func(context.Context)) task {
	return func(ctx context.Context) error {
		run(ctx)
		return nil
	}
}

// startTasks runs tasks in group. stop cancels these tasks alone, and waits for them.
func startTasks(ctx context.Context, group *errgroup.Group, tasks ...task) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	running.Add(len(tasks))
	for _, run := range tasks {
		group.Go(func() error {
			defer running.Done()
			return ignoreCancellation(ctx, run(ctx))
		})
	}
	return func() {
		cancel()
		running.Wait()
	}
}

func ignoreCancellation(ctx context.Context, err error) error {
	if ctx.Err() != nil && errors.Is(err, context.Canceled) {
		return nil
	}
	return err
}

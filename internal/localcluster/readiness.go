package localcluster

import (
	"context"
	"fmt"
	"time"

	"github.com/kaldmark-port/tallyport/internal/seat/operator"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	pollInterval  = 20 * time.Millisecond
	statusTimeout = 2 * time.Second
)

// WaitUntilReady returns when every selected seat accepts jobs, is connected to its owner's workers
// and sees all workers up in the log. It fails at once if a selected node has exited.
func (c *Cluster) WaitUntilReady(ctx context.Context) error {
	names := append(c.ListNames(RoleSeat), c.ListNames(RoleWorker)...)
	for _, seat := range c.listSelected(RoleSeat) {
		ownWorkerCount := len(c.listOwnWorkers(seat.Owner))
		err := c.waitForStatus(ctx, seat.Owner, names, func(status operator.Status) bool {
			return isReady(status) && status.WorkersUp >= len(c.ListWorkers()) && status.WorkersConnected >= ownWorkerCount
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func isReady(status operator.Status) bool { return status.Phase == operator.PhaseReady }

// waitForStatus polls owner's seat until condition holds, or one of the named processes has exited.
func (c *Cluster) waitForStatus(ctx context.Context, owner record.Owner, names []string, condition func(operator.Status) bool) error {
	client, err := c.NewOperatorClient(owner)
	if err != nil {
		return err
	}
	lastAnswer := "none"
	for {
		callContext, cancel := context.WithTimeout(ctx, statusTimeout)
		status, err := client.GetStatus(callContext)
		cancel()
		if exitError := c.RequireRunning(names...); exitError != nil {
			return exitError
		}
		if err == nil {
			if condition(status) {
				return nil
			}
			lastAnswer = fmt.Sprintf("%+v", status)
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("seat:%d is not ready (log: %s; last status: %s): %w", owner, c.GetLogPath(c.Nodes[owner]), lastAnswer, ctx.Err())
		case <-time.After(pollInterval):
		}
	}
}

// RequireRunning returns an error, with the end of the log, if one of the named processes has exited.
func (c *Cluster) RequireRunning(names ...string) error {
	for _, name := range names {
		p, err := c.getProcess(name)
		if err != nil {
			return err
		}
		if !p.isRunning() {
			return fmt.Errorf("%s: %w", name, p.describeExit())
		}
	}
	return nil
}

package host

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"syscall"
	"time"

	"github.com/kaldmark-port/tallyport/internal/lab/node"
	"github.com/kaldmark-port/tallyport/internal/localcluster"
)

const (
	portPollInterval = 100 * time.Millisecond
	// listenTimeout is how long a started worker may take to listen.
	listenTimeout = time.Minute
)

// WaitForFreePorts returns once nothing listens on the addresses of the nodes that options select. A node that is left
// from an earlier run may have the same keys, so only its port tells it from the new one.
func WaitForFreePorts(ctx context.Context, layout *localcluster.Layout, options Options, logger *slog.Logger) error {
	for _, candidate := range layout.Nodes {
		if !options.isSelected(candidate) {
			continue
		}
		addresses := []string{candidate.Address}
		if candidate.Role == localcluster.RoleSeat {
			addresses = append(addresses, layout.OperatorAddresses[candidate.Owner])
		}
		for _, address := range addresses {
			if err := WaitForFreePort(ctx, address, logger); err != nil {
				return fmt.Errorf("%s: %w", candidate.GetName(), err)
			}
		}
	}
	return nil
}

// WaitForFreePort returns once address, which must be this machine's, refuses connections. It does not bind the port,
// since a trial listener can outlive its Close on a busy machine.
func WaitForFreePort(ctx context.Context, address string, logger *slog.Logger) error {
	for isFirst := true; ; isFirst = false {
		if errors.Is(tryConnection(ctx, address), syscall.ECONNREFUSED) {
			return nil
		} else if isFirst {
			logger.Info("waiting for another process to free the port", "address", address)
		}
		if !node.SleepUntil(ctx, time.Now().Add(portPollInterval)) {
			return fmt.Errorf("%s is not a free port of this machine; stop any process of an earlier run that listens there", address)
		}
	}
}

func tryConnection(ctx context.Context, address string) error {
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err == nil {
		socket.Close()
	}
	return err
}

// waitForReceivers returns once every receiver accepts connections, or says why one does not.
func (h *Host) waitForReceivers(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, listenTimeout)
	defer cancel()
	for _, current := range h.nodes {
		for {
			dialErr := tryConnection(ctx, current.Address)
			if err := h.cluster.RequireRunning(current.GetName()); err != nil {
				return err
			} else if dialErr == nil {
				break
			} else if !node.SleepUntil(ctx, time.Now().Add(portPollInterval)) {
				return fmt.Errorf("%s is running, but does not listen within %v; see its log: %w", current.GetName(), listenTimeout, dialErr)
			}
		}
	}
	return nil
}

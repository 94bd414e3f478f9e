package worker_test

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/internal/worker"
	"github.com/kaldmark-port/tallyport/internal/worker/seatlink"
	"github.com/kaldmark-port/tallyport/internal/worker/workertest"
	"github.com/kaldmark-port/tallyport/record"
)

func TestWorkerThatFailsItsSelfTestNeverDialsTheSeat(t *testing.T) {
	server := transport.NewServer(consortium.TLSKeys[0])
	server.Handle(seatlink.Protocol, func(context.Context, *transport.Conn) { t.Error("the worker dialed the seat") })
	w := workertest.NewWorker(t, consortium.Manifest, record.WorkerID{}, workertest.Serve(t, server))
	cause := errors.New("unexpected answer")
	w.Options.SelfTest = func() error { return cause }
	ctx, cancel := context.WithTimeout(t.Context(), workertest.Timeout)
	defer cancel()
	require.ErrorIs(t, worker.Run(ctx, &w.Config, w.Options), cause)
}

package cli

import (
	"context"
	"log/slog"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/gateway"
	"github.com/kaldmark-port/tallyport/internal/jobtrace"
	"github.com/kaldmark-port/tallyport/internal/seat"
	"github.com/kaldmark-port/tallyport/internal/worker"
	"github.com/kaldmark-port/tallyport/tracing"
)

// runWithTracer calls run with the tracer that settings describe, or with nil.
func runWithTracer(settings config.Tracing, role, instance string, logger *slog.Logger, run func(jobtrace.Exporter) error) error {
	if settings.Endpoint == "" {
		return run(nil)
	}
	options := tracing.Options{Endpoint: settings.Endpoint, Role: role, Instance: instance, Logger: logger}
	if settings.SampleRatio != nil {
		options.SampleRatio = *settings.SampleRatio
	}
	tracer, err := tracing.New(options)
	if err != nil {
		return err
	}
	defer tracer.Close()
	return run(tracer)
}

func runTracedSeat(ctx context.Context, seatConfig *config.Seat, options seat.Options) error {
	return runWithTracer(seatConfig.Tracing, "seat", seatConfig.OwnerName, options.Logger, func(tracer jobtrace.Exporter) error {
		options.Tracer = tracer
		return seat.Run(ctx, seatConfig, options)
	})
}

func runTracedWorker(ctx context.Context, workerConfig *config.Worker, options worker.Options) error {
	instance := workerConfig.Manifest.Owners[workerConfig.Owner].Name + "/" + workerConfig.Name
	return runWithTracer(workerConfig.Tracing, "worker", instance, options.Logger, func(tracer jobtrace.Exporter) error {
		options.Tracer = tracer
		return worker.Run(ctx, workerConfig, options)
	})
}

func runTracedGateway(ctx context.Context, gatewayConfig *config.Gateway, options gateway.Options) error {
	return runWithTracer(gatewayConfig.Tracing, "gateway", "", options.Logger, func(tracer jobtrace.Exporter) error {
		options.Tracer = tracer
		return gateway.Run(ctx, gatewayConfig, options)
	})
}

package node

import (
	"context"
	"os"
	"slices"

	"github.com/kaldmark-port/tallyport/internal/lab/byzantine"
	"github.com/kaldmark-port/tallyport/internal/lab/counters"
	"github.com/kaldmark-port/tallyport/internal/lab/faultnet"
	"github.com/kaldmark-port/tallyport/internal/lab/faults"
	"github.com/kaldmark-port/tallyport/internal/seat"
)

func (p *process) runSeat(ctx context.Context) error {
	seatConfig, err := p.layout.LoadSeatConfig(p.node.Owner)
	if err != nil {
		return err
	}
	p.logger = seatConfig.Log.NewLogger(os.Stderr)
	options := seat.Options{Logger: p.logger, Network: p.network, Tracer: p.tracer.GetExporter()}
	if slices.ContainsFunc(p.plan.Faults, func(fault faults.Fault) bool { return fault.Action == faults.Partition }) {
		partitioned := faultnet.NewPartitioned(p.network, p.layout.Manifest, p.node.Owner, p.plan.Faults, p.plan.TraceDuration)
		options.Network, p.startHandlers = partitioned, append(p.startHandlers, partitioned.SetStart)
		p.addMeter(counters.FaultPrefix+string(faults.Partition), partitioned.GetCount)
	}
	if faults.IsHonest(p.plan.Faults, p.node.Owner) {
		p.watchSanctions(&options)
	} else if err := byzantine.ConfigureSeat(ctx, p.getByzantineConfig(), seatConfig, &options); err != nil {
		return err
	}
	return p.runMonitored(ctx, func() error { return seat.Run(ctx, seatConfig, options) })
}

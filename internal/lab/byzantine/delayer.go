package byzantine

import (
	"context"
	"time"

	"github.com/kaldmark-port/tallyport/internal/consensus"
	"github.com/kaldmark-port/tallyport/internal/precisetimer"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/record"
)

// maxDelayedBlocks bounds a queue. A block beyond it is dropped, and its peer fetches it.
const maxDelayedBlocks = 4096

type delayedBlock struct {
	peers    transport.Peers
	body     []byte
	sendTime time.Time
}

// blockDelayer sends the late blocks of all epochs. It has a queue for each peer, since their delays differ.
type blockDelayer [record.OwnerCount]chan delayedBlock

// startBlockDelayer returns a delayer whose goroutines end with ctx.
func startBlockDelayer(ctx context.Context) (*blockDelayer, error) {
	d := new(blockDelayer)
	for peer := range record.Owner(record.OwnerCount) {
		timer, err := precisetimer.New()
		if err != nil {
			return nil, err
		}
		context.AfterFunc(ctx, timer.Close)
		d[peer] = make(chan delayedBlock, maxDelayedBlocks)
		go d.sendBlocks(ctx, peer, timer)
	}
	return d, nil
}

func (d *blockDelayer) queueBlock(peer record.Owner, block delayedBlock) {
	select {
	case d[peer] <- block:
	default:
	}
}

func (d *blockDelayer) sendBlocks(ctx context.Context, peer record.Owner, timer *precisetimer.Timer) {
	for {
		select {
		case <-ctx.Done():
			return
		case block := <-d[peer]:
			if remaining := time.Until(block.sendTime); remaining > 0 {
				timer.Set(remaining)
				timer.Wait()
			}
			block.peers.Send(peer, consensus.KindProposal, block.body)
		}
	}
}

package simulator

import (
	"time"

	"github.com/kaldmark-port/tallyport/internal/consensus"
	"github.com/kaldmark-port/tallyport/record"
)

// As in the engine, a read is dropped if its peer has maxQueuedReads, or maxQueuedResponses wait on its link.
const (
	maxQueuedReads     = 4
	maxQueuedResponses = 4
)

func (p *process) queueRead(read consensus.Read) {
	queue := &p.queuedReads[read.Peer]
	if len(*queue) == maxQueuedReads {
		p.simulation.counters["DroppedReads"]++
	} else if *queue = append(*queue, read); len(*queue) == 1 {
		p.startRead(read.Peer)
	}
}

// startRead serves the first queued read of peer after a delay, when the WAL may hold unsynced blocks.
func (p *process) startRead(peer record.Owner) {
	s, queue := p.simulation, &p.queuedReads[peer]
	p.schedule(s.drawSyncDuration(), func() {
		maxIdleTime := s.now + time.Duration(maxQueuedResponses*s.limits.ResponseBytes)*s.network.byteDuration
		if s.network.idleTimes[p.index][peer] > maxIdleTime {
			s.counters["DroppedReads"]++
		} else {
			envelope, err := (*queue)[0].Serve(p.disk)
			requireNoError(err)
			p.sendEnvelope(envelope)
		}
		if *queue = (*queue)[1:]; len(*queue) > 0 {
			p.startRead(peer)
		}
	})
}

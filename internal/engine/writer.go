package engine

import (
	"context"

	"github.com/kaldmark-port/tallyport/internal/consensus"
)

// pendingOutput is an output whose blocks are appended, but perhaps not synced.
type pendingOutput struct {
	consensus.Output
	// backlogBytes is the part of the backlog that the writer releases; the commits' part remains.
	backlogBytes int64
}

// runWriter carries out outputs in order. One sync covers all the outputs that queued up.
func (e *Engine) runWriter(ctx context.Context) error {
	var batch []pendingOutput
	for e.outputs.signal.wait(ctx) {
		batch = e.outputs.swapItems(batch)
		synced := false
		for index := range batch {
			output := &batch[index]
			if output.Sync && !synced {
				if err := e.wal.Sync(); err != nil {
					return err
				}
				synced = true
			}
			e.releaseOutput(&output.Output)
			e.diskSpace.addWrite(&e.config, output.backlogBytes)
			e.backlog.add(-output.backlogBytes)
			e.writerBytes.Add(-output.backlogBytes)
		}
	}
	return nil
}

func (e *Engine) releaseOutput(output *consensus.Output) {
	for _, envelope := range output.Messages {
		if envelope.Kind != consensus.KindFetchResponse || e.hasRoomForResponse(envelope.To) {
			e.config.Peers.Send(envelope.To, envelope.Kind, envelope.Body)
		}
	}
	for _, commit := range output.Commits {
		e.tasks.push(applyTask{commit: commit})
	}
	for _, read := range output.Reads {
		select {
		case e.peers[read.Peer].reads <- read:
		default: // The peer asks again.
		}
	}
	for _, headers := range output.Equivocations {
		e.backlog.add(itemOverheadBytes)
		e.tasks.push(applyTask{equivocation: headers})
	}
	if len(output.Commits)+len(output.Equivocations) > 0 {
		e.tasks.signal.notify()
	}
}

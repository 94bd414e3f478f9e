package worker

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/internal/relay"
	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/internal/scheduler/budget"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/record"
)

// This file keeps the relay's connections to the seats. That to the own seat also brings the directory, so it always
// exists. The others start with the first device, or once the own seat's directory is stale.

const (
	// After a burst of carrierDialBurst, the dials to one seat are carrierDialInterval apart. Every worker of the port may be dialing it.
	carrierDialInterval = time.Second
	carrierDialBurst    = 8
	// maxQueuedDeliveryBytes closes the connection to a seat that does not read.
	maxQueuedDeliveryBytes = 4<<20 + budget.OutputCapacityBytes
)

// carrierLink is the queue of the connection to one seat. It is guarded by worker.mutex.
type carrierLink struct {
	// conn and wake are nil while there is no connection.
	conn  *transport.Conn
	wake  chan struct{}
	queue []relay.SendToSeat
	// followsDirectory is what the seat was last told.
	followsDirectory bool
}

func (l *carrierLink) queueLocked(message relay.SendToSeat) {
	if l.wake == nil {
		return
	}
	l.queue = append(l.queue, message)
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

// maintainCarriers returns when ctx ends.
func (w *worker) maintainCarriers(ctx context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	for seat := range record.Owner(record.OwnerCount) {
		start := w.rivalSeatsNeeded
		if seat == w.config.Owner {
			start = w.ownSeatFound
		}
		group.Go(func() {
			select {
			case <-start:
				w.maintainCarrier(ctx, seat)
			case <-ctx.Done():
			}
		})
	}
}

func (w *worker) maintainCarrier(ctx context.Context, seat record.Owner) {
	dialRate := rate.NewLimiter(rate.Every(carrierDialInterval), carrierDialBurst)
	dial := func(ctx context.Context) (*transport.Conn, error) {
		if err := dialRate.Wait(ctx); err != nil {
			return nil, err
		} else if seat == w.config.Owner {
			return w.dialSeat(ctx, relayprotocol.SeatProtocol)
		}
		owner := &w.config.Manifest.GetLatest().Owners[seat]
		return transport.Dial(ctx, w.Network, owner.SeatAddress, relayprotocol.SeatProtocol, w.config.Key, owner.SeatTLSKey)
	}
	transport.MaintainConnection(ctx, dial, func(conn *transport.Conn) {
		w.Logger.Debug("carrier connection ended", "seat", seat, "error", w.serveCarrier(conn, seat))
	})
}

func (w *worker) serveCarrier(conn *transport.Conn, seat record.Owner) error {
	conn.SetMaxQueuedBytes(maxQueuedDeliveryBytes)
	if err := relayprotocol.SendOwner(conn, w.config.Owner); err != nil {
		return err
	}
	conn.EnableKeepalive(relayprotocol.KeepaliveInterval, relayprotocol.SilenceTimeout)
	wake := make(chan struct{}, 1)
	w.mutex.Lock()
	w.carriers[seat] = carrierLink{conn: conn, wake: wake}
	w.mutex.Unlock()
	var sender sync.WaitGroup
	sender.Go(func() { w.sendDeliveries(conn, seat, wake) })
	defer func() {
		_ = conn.Close()
		sender.Wait()
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.carriers[seat] = carrierLink{}
		w.relay.HandleDisconnect(w.getRelayTime(), seat)
		w.reviewDirectoryLocked()
		w.performRelayEffectsLocked()
	}()
	for {
		message, err := relayprotocol.ReceiveFromSeat(conn)
		if answers, isBatch := message.(*deviceprotocol.AnswerBatch); isBatch && err == nil {
			*answers, err = w.checkAnswers(seat, *answers)
		}
		if err != nil {
			return err
		}
		w.applySeatMessage(seat, message)
	}
}

// sendDeliveries takes all that is queued at once, so that batches grow with the load.
func (w *worker) sendDeliveries(conn *transport.Conn, seat record.Owner, wake <-chan struct{}) {
	for {
		select {
		case <-conn.Done():
			return
		case <-wake:
		}
		w.mutex.Lock()
		queue, interval := w.carriers[seat].queue, w.relay.GetDeliveryInterval()
		w.carriers[seat].queue = nil
		w.mutex.Unlock()
		for _, delivery := range relay.BuildDeliveries(w.publicKey, queue) {
			if relayprotocol.SendDelivery(conn, w.signDelivery(seat, delivery)) != nil {
				_ = conn.Close()
			}
		}
		if len(queue) > 0 {
			time.Sleep(interval)
		}
	}
}

func (w *worker) signDelivery(seat record.Owner, delivery *relayprotocol.Delivery) *relayprotocol.Delivery {
	if w.Interceptor != nil {
		w.Interceptor.EditDelivery(seat, delivery)
	}
	if delivery.Batch != nil {
		delivery.Batch.SignFor(w.config.Manifest.ID(), w.config.Key, seat)
	}
	return delivery
}

// checkAnswers restores the answers to open jobs, and drops the others. The device verifies every proof again, so the
// relay does so only for a rival seat, which it must leave if that lies.
func (w *worker) checkAnswers(seat record.Owner, answers deviceprotocol.AnswerBatch) (open deviceprotocol.AnswerBatch, _ error) {
	w.mutex.Lock()
	for _, answer := range answers {
		if request, digest := w.relay.FindRequest(answer.Tag); request != nil {
			answer.Restore(request, digest)
			open = append(open, answer)
		}
	}
	w.mutex.Unlock()
	for index := 0; index < len(open) && seat != w.config.Owner; index++ {
		if err := w.verifyAnswer(&open[index]); err != nil {
			w.requestEpochs() // The proof may be of an epoch that this worker lacks.
			return nil, err
		}
	}
	return open, nil
}

// verifyAnswer passes the kinds that the relay takes as hints.
func (w *worker) verifyAnswer(answer *deviceprotocol.Answer) error {
	switch answer.Kind {
	case deviceprotocol.AnswerAck:
		return w.verifier.VerifyRecord(answer.Ack.Record, &answer.Ack.Inclusion)
	case deviceprotocol.AnswerExtension:
		return w.verifier.VerifyRecord(answer.Extension.Record, &answer.Extension.Inclusion)
	case deviceprotocol.AnswerOutcome:
		return w.verifier.VerifyCertificate(answer.Certificate)
	case deviceprotocol.AnswerFullAck, deviceprotocol.AnswerRelay:
		return errors.New("the seat answers a query that no relay sends")
	}
	return nil
}

func (w *worker) applySeatMessage(seat record.Owner, message codec.Value) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	defer w.performRelayEffectsLocked()
	now := w.getRelayTime()
	if w.relay.HandleDirectoryMessage(now, seat, message) {
		w.config.Manifest.SetCatalog(w.relay.Directory.GetCatalog())
		w.followInputLimitLocked()
	}
	switch message := message.(type) {
	case *deviceprotocol.AnswerBatch:
		for index := range *message {
			w.relay.HandleAnswer(now, seat, &(*message)[index])
		}
	case *relayprotocol.Clock:
		w.relay.HandleClock(now, seat, message.TimeMs)
		w.reviewDirectoryLocked()
	}
	if seat != w.config.Owner {
		return
	}
	switch message := message.(type) {
	case *relayprotocol.DirectoryUpdate:
		w.armDirectoryTimerLocked()
		w.reviewDirectoryLocked()
	case *relayprotocol.PlacementSettings:
		w.relay.SetPlacement(message)
	case *relayprotocol.Proposals:
		w.relay.HandleProposals(now, *message)
	case *relayprotocol.Approvals:
		w.kernels.SetApprovals(*message)
	case *relayprotocol.Observations:
		w.relay.HandleObservations(now, *message)
	}
}

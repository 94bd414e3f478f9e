package worker

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/kaldmark-port/tallyport/internal/kernel"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/internal/worker/seatlink"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// seatSilenceTimeout is longer than the seat's timeout, since only the seat's starts a failover.
	seatSilenceTimeout = 2 * seatlink.SilenceTimeout
	// maxQueuedReportBytes holds a report on every task after a snapshot.
	maxQueuedReportBytes = 64 << 20
	// failureLogInterval spaces the log lines of a worker that cannot connect.
	failureLogInterval = 10 * time.Second
	seatQueryTimeout   = 10 * time.Second
)

// maintainSeatLink keeps a connection to the seat until ctx ends.
func (w *worker) maintainSeatLink(ctx context.Context) {
	// The first line is due after a second, so that a cluster that starts at once logs nothing.
	nextLogTime := time.Now().Add(time.Second)
	logFailure := func(err error) {
		if now := time.Now(); now.After(nextLogTime) && ctx.Err() == nil {
			nextLogTime = now.Add(failureLogInterval)
			w.Logger.Warn("no link to the seat", "address", w.config.GetSeatAddress(), "error", err)
		}
	}
	w.requestEpochs() // The manifest file may name a retired key.
	dial := func(ctx context.Context) (*transport.Conn, error) {
		conn, err := w.dialSeat(ctx, seatlink.Protocol)
		if err != nil {
			w.requestEpochs()
			logFailure(err)
		}
		return conn, err
	}
	transport.MaintainConnection(ctx, dial, func(conn *transport.Conn) { logFailure(w.serveSeat(ctx, conn)) })
}

func (w *worker) dialSeat(ctx context.Context, protocol string) (*transport.Conn, error) {
	return transport.Dial(ctx, w.Network, w.config.GetSeatAddress(), protocol, w.config.Key, w.config.Manifest.GetLatest().Owners[w.config.Owner].SeatTLSKey)
}

// querySeat runs exchange on a new connection with protocol, and closes that.
func querySeat[T any](ctx context.Context, w *worker, protocol string, exchange func(*transport.Conn) (T, error)) (answer T, err error) {
	ctx, cancel := context.WithTimeout(ctx, seatQueryTimeout)
	defer cancel()
	conn, err := w.dialSeat(ctx, protocol)
	if err != nil {
		return answer, err
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	return exchange(conn)
}

func (w *worker) serveSeat(ctx context.Context, conn *transport.Conn) error {
	conn.SetMaxQueuedBytes(maxQueuedReportBytes)
	conn.EnableKeepalive(seatlink.KeepaliveInterval, seatSilenceTimeout)
	w.mutex.Lock()
	w.sendStatusLocked(conn)
	w.mutex.Unlock()
	defer func() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.seat = nil
		w.trimEarlyOffersLocked(0)
	}()
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	startAuxiliaryConnections := sync.OnceFunc(func() {
		w.connectOwnSeat()
		group.Go(func() { w.followLogTime(ctx) })
	})
	for {
		message, err := seatlink.ReceiveFromSeat(conn)
		if err != nil {
			return err
		}
		switch message := message.(type) {
		case *seatlink.Refusal:
			return errors.New(message.Reason)
		case *seatlink.Peers:
			select {
			case w.peerLists <- message.Endpoints:
			case <-ctx.Done():
			}
		case *seatlink.Update:
			if message.Epoch > w.config.Manifest.GetLatest().Epoch {
				w.requestEpochs()
			}
			startAuxiliaryConnections()
			for _, r := range w.applyUpdate(conn, message) {
				w.claimReception(r)
			}
		}
	}
}

func (w *worker) sendStatusLocked(conn *transport.Conn) {
	status := seatlink.Status{Address: w.config.AdvertisedAddress, Slots: uint16(w.config.Slots), Draining: w.draining, KernelRevision: kernel.Revision, ProcessID: w.processID}
	status.SlowdownPercent, status.Kernels = w.slots.GetSlowdownPercent(), w.kernelOffers
	w.sentKernelOffers = w.kernelOffers
	seatlink.Send(conn, &status, 0)
}

// sendReportLocked drops report if there is no link. The next snapshot shows what the log lacks.
func (w *worker) sendReportLocked(report seatlink.Report) {
	const fixedBytes = 104
	if w.seat != nil {
		seatlink.Send(w.seat, &report, fixedBytes+len(report.Output))
	}
}

// applyUpdate returns the offers that were waiting for the update's tasks.
func (w *worker) applyUpdate(conn *transport.Conn, update *seatlink.Update) (offers []*reception) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.loggedState, w.seatEpoch = update.LoggedState, max(w.seatEpoch, update.Epoch)
	if w.seat == nil {
		w.seat = conn
		w.Logger.Info("connected to the seat", "address", w.config.GetSeatAddress(), "tasks", len(update.Tasks))
		if w.draining || w.kernelOffers != w.sentKernelOffers {
			w.sendStatusLocked(conn) // Both may have changed after the first status.
		}
	}
	if update.Snapshot {
		w.endUnlistedTasksLocked(update.Tasks)
	}
	w.applyConfirmationsLocked(update.Confirmations)
	for index := range update.Tasks {
		if message := &update.Tasks[index]; !w.replaceRelayLocked(message, update.Ended) {
			w.listTaskLocked(message, update.Snapshot)
		}
		offers = append(offers, w.early.takeOffers(update.Tasks[index].RequestDigest)...)
	}
	for _, requestDigest := range update.Ended {
		if t := w.tasks[requestDigest]; t != nil {
			w.endListedTaskLocked(t)
		}
	}
	w.hasConnected = true
	w.performRelayEffectsLocked()
	return offers
}

func (w *worker) endUnlistedTasksLocked(listed []seatlink.Task) {
	open := make(map[record.Digest]bool, len(listed))
	for index := range listed {
		open[listed[index].RequestDigest] = true
	}
	for requestDigest, t := range w.tasks {
		if !open[requestDigest] && t.isListed {
			w.endListedTaskLocked(t)
		}
	}
}

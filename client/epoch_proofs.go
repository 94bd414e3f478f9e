package client

import (
	"context"
	"crypto/tls"
	"errors"

	"github.com/kaldmark-port/tallyport/certificate"
	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/internal/epochs"
	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// This file follows amendments. The client learns of one from a proof of a later epoch, from a seat's new
// TLS key, or from an epochPoll.

var errRetiredKey = errors.New("the connection has a retired TLS key")

// GetManifest returns the manifest of the newest epoch that the client knows.
func (c *Client) GetManifest() *manifest.Manifest { return c.manifest.GetLatest() }

// UpdateManifest asks all seats for the proofs of later epochs, and then returns GetManifest. The client
// does that by itself whenever it needs to.
func (c *Client) UpdateManifest(ctx context.Context) *manifest.Manifest {
	c.getProofClient().PollSeats(ctx)
	return c.GetManifest()
}

func (c *Client) getProofClient() epochs.Client {
	return epochs.Client{Manifest: c.manifest, Network: c.network}
}

// recordDial starts an update if so many seats are unreachable that they may have moved.
func (c *Client) recordDial(seat record.Owner, err error) {
	if errors.Is(err, context.Canceled) {
		return
	} else if errors.Is(err, transport.ErrUnknownProtocol) {
		err = nil
	}
	c.mutex.Lock()
	if c.unreachable = c.unreachable.withoutSeat(seat); err != nil {
		c.unreachable = c.unreachable.withSeat(seat)
		c.roundTrip.handshakes[seat].Store(0)
	}
	unreachableCount := c.unreachable.countSeats()
	c.mutex.Unlock()
	if err != nil && unreachableCount > record.MaxFaultyOwners {
		c.startUpdate()
	}
}

func (c *Client) isUnreachable(seat record.Owner) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.unreachable.contains(seat)
}

func (c *Client) isOffline() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.unreachable == allSeats
}

// fetchEpochs gets the proofs that seat has, and reports whether the newest epoch is then later than that of known.
func (c *Client) fetchEpochs(ctx context.Context, seat record.Owner, known *manifest.Manifest) bool {
	_ = c.exchangeEpochs(ctx, seat, known) // The caller's own operation fails instead.
	return c.GetManifest() != known
}

// exchangeEpochs gets the proofs that seat has, unless the client learns of an epoch after that of known anyway.
func (c *Client) exchangeEpochs(ctx context.Context, seat record.Owner, known *manifest.Manifest) error {
	if download := c.getEpochDownload(); download != nil {
		select {
		case <-known.Superseded():
		case <-download.ctx.Done():
		case <-ctx.Done():
		}
	}
	if c.GetManifest() != known {
		return nil
	}
	_, err := c.getProofClient().ExchangeProofs(ctx, known.Owners[seat].SeatAddress)
	return err
}

// watchSeatAddress calls onMove if an epoch after m changes the address of seat, until stop is called or ctx ends.
func watchSeatAddress(ctx context.Context, m *manifest.Manifest, seat record.Owner, onMove func()) (stop func()) {
	ctx, stop = context.WithCancel(ctx)
	go func() {
		for latest := m; ctx.Err() == nil; latest = m.GetLatest() {
			if latest.Owners[seat].SeatAddress != m.Owners[seat].SeatAddress {
				onMove()
				return
			}
			select {
			case <-ctx.Done():
			case <-latest.Superseded():
			}
		}
	}()
	return stop
}

// dialSeat opens a stream to seat under its current TLS key.
func (c *Client) dialSeat(ctx context.Context, seat record.Owner, protocol string) (*transport.Conn, error) {
	for {
		m := c.GetManifest()
		dialContext, cancel := context.WithCancel(ctx)
		watchSeatAddress(dialContext, m, seat, cancel)
		stream, err := c.dialOwner(dialContext, &m.Owners[seat], protocol)
		hasMoved := dialContext.Err() != nil && ctx.Err() == nil
		if cancel(); err != nil && hasMoved {
			continue
		}
		if !errors.Is(err, transport.ErrWrongKey) || !c.fetchEpochs(ctx, seat, m) {
			c.recordDial(seat, err)
			return stream, err
		}
	}
}

func (c *Client) dialOwner(ctx context.Context, owner *manifest.Owner, protocol string) (*transport.Conn, error) {
	if protocol == relayprotocol.DiscoveryProtocol {
		return transport.DialForPublicData(ctx, c.network, owner.SeatAddress, protocol, owner.SeatTLSKey)
	}
	return transport.Dial(ctx, c.network, owner.SeatAddress, protocol, nil, owner.SeatTLSKey)
}

// newSeatTLSConfig is dialSeat's counterpart for HTTP.
func (c *Client) newSeatTLSConfig(seat record.Owner) *tls.Config {
	config := transport.NewClientTLSConfig(nil, record.PublicKey{})
	config.VerifyConnection = func(state tls.ConnectionState) error {
		for {
			m := c.GetManifest()
			if err := transport.CheckPeerKey(&state, m.Owners[seat].SeatTLSKey); err == nil || !c.fetchEpochs(c.ctx, seat, m) {
				return err
			}
		}
	}
	return config
}

func isUnknownEpoch(err error) bool {
	_, isUnknown := errors.AsType[certificate.UnknownEpochError](err)
	return isUnknown
}

// screenOldProof turns a proof of an ended epoch into a hint if retired keys can forge it, or if that epoch had
// ended before the job began. The request may really be that old, so it passes once record.VoteQuorum current seats
// have sent a proof with the same checkpoint. One that is not forgeable also passes once the other seats of a
// quorum lack the records. The caller holds the shard's mutex.
func (l *link) screenOldProof(h *Handle, answer *deviceprotocol.Answer, seatKey record.PublicKey) error {
	checkpoint, m := answer.GetCheckpoint(), l.shard.client.GetManifest()
	if checkpoint == nil || checkpoint.Epoch == m.Epoch {
		return nil
	}
	mayBeForged := epochs.IsForgeable(m, checkpoint)
	if !mayBeForged && (checkpoint.Epoch >= h.firstEpoch || h.resumed) {
		return nil
	} else if seatKey != m.Owners[l.seat].SeatTLSKey {
		return errRetiredKey
	}
	if h.oldProofFrom == nil {
		h.oldProofFrom = map[record.Checkpoint]seatSet{}
	}
	senders := h.oldProofFrom[*checkpoint].withSeat(l.seat)
	h.oldProofFrom[*checkpoint] = senders
	if answer.Kind != deviceprotocol.AnswerConflict && answer.Kind != deviceprotocol.AnswerWrongPrevious {
		h.provenBy = h.provenBy.withSeat(l.seat)
	}
	if senders.countSeats() < record.VoteQuorum && (mayBeForged || (senders|h.archivedBy|h.unknownTo).countSeats() < record.Quorum) {
		*answer = deviceprotocol.Answer{Kind: deviceprotocol.AnswerUnknown, Tag: answer.Tag}
	}
	return nil
}

// storeEpochs keeps the known proofs in the directories of devices, so that their next processes start from
// them. It returns when the Client closes.
func (c *Client) storeEpochs() {
	for isClosed := false; !isClosed; {
		isClosed = c.ctx.Err() != nil
		m := c.GetManifest()
		c.mutex.Lock()
		directories := c.epochDirectories
		c.mutex.Unlock()
		for _, directory := range directories {
			if err := config.WriteEpochFile(directory, m); err != nil {
				c.options.Logger.Warn("storing the epoch proofs failed", "error", err)
			}
		}
		select {
		case <-c.ctx.Done():
		case <-m.Superseded():
		}
	}
}

// addEpochDirectory starts storeEpochs with the first directory.
func (c *Client) addEpochDirectory(directory string) {
	defer c.storeCatalog(directory)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.epochDirectories = append(c.epochDirectories, directory); len(c.epochDirectories) == 1 && c.devices != nil {
		c.goroutines.Go(c.storeEpochs)
	}
}

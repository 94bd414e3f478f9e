package statesync

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/ledger"
	"github.com/kaldmark-port/tallyport/internal/precisetimer"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// snapshotStagger is the delay before one more peer is asked while the earlier ones continue.
	snapshotStagger = 100 * time.Millisecond
	// backfillTurn bounds one peer's turn, so that a slow liar cannot hold up the backfill.
	backfillTurn = 5 * time.Second
	// The pause after a turn without progress doubles from minBackfillPause to maxBackfillPause.
	minBackfillPause = 20 * time.Millisecond
	maxBackfillPause = 5 * time.Second
	gapPollInterval  = 500 * time.Millisecond
)

// Client fetches from the other seats.
type Client struct {
	Manifest *manifest.Manifest
	Owner    record.Owner
	TLSKey   ed25519.PrivateKey
	Network  transport.Network
	Logger   *slog.Logger

	// entryChunkLimit grows for a chunk that is one very large entry.
	snapshotLimit, entryChunkLimit sizeLimit
}

// shufflePeers returns the other seats in random order.
func (c *Client) shufflePeers() []record.Owner {
	var peers []record.Owner
	for _, index := range rand.Perm(record.OwnerCount) {
		if peer := record.Owner(index); peer != c.Owner {
			peers = append(peers, peer)
		}
	}
	return peers
}

// sendRequest sends one request to peer and passes each chunk of the answer to handleChunk.
func (c *Client) sendRequest(ctx context.Context, peer record.Owner, kind uint8, body []byte, maxChunkBytes int, handleChunk func([]byte) error) error {
	owner := &c.Manifest.Owners[peer]
	conn, err := transport.Dial(ctx, c.Network, owner.SeatAddress, Protocol, c.TLSKey, owner.SeatTLSKey)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	if err := conn.Send(kind, body); err != nil {
		return err
	}
	for {
		kind, chunk, err := receiveFrame(conn, maxChunkBytes)
		if err != nil || kind == kindEnd {
			return err
		}
		if err := handleChunk(chunk); err != nil {
			return err
		}
	}
}

// FetchSnapshot returns a verified snapshot above aboveHeight. It takes the newest of those from
// record.VoteQuorum seats, so that two liars cannot supply an outdated one.
//
// It makes one attempt. A liar can make a seat that is not behind ask, and that seat applies no commit
// meanwhile, so the snapshot that it would wait for may never exist.
func (c *Client) FetchSnapshot(ctx context.Context, aboveHeight uint64) (*Snapshot, error) {
	if snapshot := c.fetchNewestSnapshot(ctx); snapshot != nil && snapshot.Entry.Checkpoint.Height > aboveHeight {
		return snapshot, nil
	}
	return nil, fmt.Errorf("no peer sent a valid snapshot above height %d", aboveHeight)
}

func (c *Client) fetchNewestSnapshot(ctx context.Context) *Snapshot {
	var downloads sync.WaitGroup
	defer downloads.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	peers := c.shufflePeers()
	results := make(chan *Snapshot, len(peers))
	for index, peer := range peers {
		downloads.Go(func() {
			precisetimer.SleepUnlessCanceled(ctx, time.Duration(max(0, index+1-record.VoteQuorum))*snapshotStagger)
			snapshot, err := c.downloadSnapshot(ctx, peer)
			if err != nil && ctx.Err() == nil {
				c.Logger.Debug("snapshot download failed", "peer", c.Manifest.Owners[peer].Name, "error", err)
			}
			results <- snapshot
		})
	}
	var newest *Snapshot
	for answerCount, validCount := 0, 0; answerCount < len(peers) && validCount < record.VoteQuorum; answerCount++ {
		if len(peers)-answerCount == record.MaxFaultyOwners {
			// The remaining peers may be liars that send as slowly as they can.
			time.AfterFunc(frameTimeout, cancel)
		}
		if snapshot := <-results; snapshot != nil {
			validCount++
			if newest == nil || snapshot.Entry.Checkpoint.Height > newest.Entry.Checkpoint.Height {
				newest = snapshot
			}
		}
	}
	return newest
}

func (c *Client) downloadSnapshot(ctx context.Context, peer record.Owner) (*Snapshot, error) {
	var data []byte
	short, limitBytes := false, c.snapshotLimit.getBytes()
	err := c.sendRequest(ctx, peer, kindSnapshotRequest, nil, chunkBytes, func(chunk []byte) error {
		// Full chunks within frameTimeout set a minimum rate, so a liar's download ends too.
		if short {
			return errors.New("snapshot continues after a short chunk")
		}
		if len(data)+len(chunk) > limitBytes {
			c.snapshotLimit.markExceeded(peer, limitBytes)
			return fmt.Errorf("snapshot is above the current limit of %d bytes", limitBytes)
		}
		data, short = append(data, chunk...), len(chunk) < chunkBytes
		return nil
	})
	if err != nil {
		return nil, err
	}
	return decodeSnapshot(c.Manifest, data)
}

// RunBackfill fills the gaps of seatLedger until ctx ends. Peers take turns.
func (c *Client) RunBackfill(ctx context.Context, seatLedger *ledger.Ledger) {
	pause := minBackfillPause
	for turn, peers := 0, c.shufflePeers(); ctx.Err() == nil; turn++ {
		gaps := ledger.RangeSet(seatLedger.ListGaps())
		if len(gaps) == 0 {
			precisetimer.SleepUnlessCanceled(ctx, precisetimer.ComputeAlignedDelay(gapPollInterval))
			continue
		}
		peer := peers[turn%len(peers)]
		if c.backfillGaps(ctx, peer, seatLedger, gaps); ledger.RangeSet(seatLedger.ListGaps()).CountHeights() < gaps.CountHeights() {
			pause = minBackfillPause
			continue
		}
		precisetimer.SleepUnlessCanceled(ctx, pause)
		if turn%len(peers) == 0 {
			pause = min(2*pause, maxBackfillPause)
		}
	}
}

// backfillGaps gives peer one turn. The newest gap comes first, since open jobs need its entries.
func (c *Client) backfillGaps(ctx context.Context, peer record.Owner, seatLedger *ledger.Ledger, gaps []ledger.Range) {
	ctx, cancel := context.WithTimeout(ctx, backfillTurn)
	defer cancel()
	for index := len(gaps) - 1; index >= 0; index-- {
		limitBytes := c.entryChunkLimit.getBytes()
		err := c.sendRequest(ctx, peer, kindEntriesRequest, codec.Append(nil, (*heightRange)(&gaps[index])), limitBytes, func(chunk []byte) error {
			entries, err := decodeEntries(chunk)
			if err != nil || len(entries) == 0 {
				return err
			}
			return seatLedger.Backfill(entries)
		})
		if errors.Is(err, transport.ErrFrameTooLarge) {
			c.entryChunkLimit.markExceeded(peer, limitBytes)
		}
		if err != nil {
			c.Logger.Debug("backfill turn ended", "peer", c.Manifest.Owners[peer].Name, "error", err)
			return
		}
	}
}

func decodeEntries(chunk []byte) (entries []*record.LedgerEntry, err error) {
	err = codec.Decode(chunk, codec.Func(func(c *codec.Codec) {
		for c.HasInput() {
			entries = append(entries, new(record.LedgerEntry))
			entries[len(entries)-1].Code(c)
		}
	}))
	return entries, err
}

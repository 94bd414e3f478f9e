package statesync

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/kaldmark-port/tallyport/internal/precisetimer"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// snapshotStagger is the delay before one more peer is asked while the earlier ones continue.
const snapshotStagger = 100 * time.Millisecond

// Client fetches from the other seats.
type Client struct {
	Manifest *manifest.Manifest
	Owner    record.Owner
	TLSKey   ed25519.PrivateKey
	Network  transport.Network
	Logger   *slog.Logger

	// entryChunkLimit grows for a chunk that is one very large entry.
	snapshotLimit, entryChunkLimit sizeLimit
	// fragmentCounts is indexed by peer. Only the goroutine of RunBackfill uses it.
	fragmentCounts [record.OwnerCount]int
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

// sendRequest sends one request to peer and passes each chunk of the answer to handleChunk. Only the
// last may be shorter than chunkBytes, which with frameTimeout sets a minimum rate.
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
	for short := false; ; {
		kind, chunk, err := receiveFrame(conn, maxChunkBytes)
		if err != nil || kind == kindEnd {
			return err
		}
		if short {
			return fmt.Errorf("the answer continues after a chunk of less than %d bytes", chunkBytes)
		}
		short = len(chunk) < chunkBytes
		if err := handleChunk(chunk); err != nil {
			return err
		}
	}
}

// FetchSnapshot returns a verified snapshot above aboveHeight. It takes the newest of those from
// record.VoteQuorum seats, so that two liars cannot supply an outdated one. If none of them is above
// aboveHeight, it takes one more: two liars and one seat that lags could otherwise answer first each time.
//
// It makes one attempt. A liar can make a seat that is not behind ask, and that seat applies no commit
// meanwhile, so the snapshot that it would wait for may never exist.
func (c *Client) FetchSnapshot(ctx context.Context, aboveHeight uint64) (*Snapshot, error) {
	if snapshot := c.fetchNewestSnapshot(ctx, aboveHeight); snapshot != nil {
		return snapshot, nil
	}
	return nil, fmt.Errorf("no peer sent a valid snapshot above height %d", aboveHeight)
}

// RaiseSnapshotLimit doubles the size limit of a snapshot if any peer has exceeded it. That peer may be a liar,
// so the caller must know that the snapshot exists, and must call ever more rarely.
func (c *Client) RaiseSnapshotLimit() { c.snapshotLimit.doubleIfExceeded() }

func (c *Client) fetchNewestSnapshot(ctx context.Context, aboveHeight uint64) *Snapshot {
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
	requiredCount := record.Quorum - 1 // With this seat, they are a quorum.
	for answerCount, validCount := 0, 0; answerCount < len(peers) && validCount < requiredCount; answerCount++ {
		if len(peers)-answerCount == record.MaxFaultyOwners {
			// The remaining peers may be liars that send as slowly as they can.
			time.AfterFunc(frameTimeout, cancel)
		}
		if snapshot := <-results; snapshot != nil {
			validCount++
			if height := snapshot.Entry.Checkpoint.Height; height > aboveHeight {
				newest, aboveHeight, requiredCount = snapshot, height, record.VoteQuorum
			}
		}
	}
	return newest
}

func (c *Client) downloadSnapshot(ctx context.Context, peer record.Owner) (*Snapshot, error) {
	var data []byte
	limitBytes := c.snapshotLimit.getBytes()
	err := c.sendRequest(ctx, peer, kindSnapshotRequest, nil, chunkBytes, func(chunk []byte) error {
		if len(data)+len(chunk) > limitBytes {
			c.snapshotLimit.markExceeded(peer, limitBytes)
			return fmt.Errorf("snapshot is above the current limit of %d bytes", limitBytes)
		}
		data = append(data, chunk...)
		return nil
	})
	if err != nil {
		return nil, err
	}
	return decodeSnapshot(c.Manifest, data)
}

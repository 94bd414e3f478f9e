package simulator

import (
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/internal/upload"
	"github.com/kaldmark-port/tallyport/record"
)

// This file models the sending side of package upload. An input is a number of bytes, and an interrupted transfer starts again.

const (
	chunkBytes = 64 << 10
	// windowBytes is how much of a transfer may be unconfirmed.
	windowBytes = 4 * chunkBytes
)

// buffer is an input, or the prefix of one that is arriving.
type buffer struct {
	byteCount int
	isCorrupt bool
}

// transfer sends source as it grows. Only its last field is the receiver's.
type transfer struct {
	socket        *socket
	requestDigest record.Digest
	inputBytes    int
	source        *buffer
	forwardTo     []record.WorkerID
	// noForward is whether a device uploads to the replicas itself.
	noForward, isCorrupt      bool
	sentBytes, confirmedBytes int
	isFinished                bool
	// handleStatus gets the receiver's answers, or a final one for a broken connection.
	handleStatus func(transferStatus)

	received buffer
}

// The messages between a worker and a client or another worker, besides those of the product.
type (
	// peerGreeting has the key of a worker, or zero for a client.
	peerGreeting struct{ key record.PublicKey }
	chunk        struct {
		*transfer
		endOffset int
	}
	transferStatus struct {
		*transfer
		receivedBytes        int
		isFinal, isDelivered bool
	}
	receipt struct {
		requestDigest record.Digest
		isVerified    bool
	}
	pull struct{ requestDigest record.Digest }
)

// sendChunks follows the start of x, and each growth of its source.
func (x *transfer) sendChunks() {
	for !x.isFinished && x.sentBytes < x.source.byteCount && x.sentBytes-x.confirmedBytes < windowBytes {
		byteCount := min(x.source.byteCount-x.sentBytes, chunkBytes)
		if x.noForward && x.confirmedBytes == 0 && x.inputBytes > upload.MaxInlineBytes {
			// One byte stands for the offer, which a replica that has pulled the input declines.
			if byteCount = 1 - x.sentBytes; byteCount == 0 {
				return
			}
		}
		x.sentBytes += byteCount
		x.socket.transmit(chunk{x, x.sentBytes}, byteCount, 1)
	}
}

func (status transferStatus) apply() {
	if x := status.transfer; !x.isFinished {
		x.confirmedBytes, x.isFinished = status.receivedBytes, status.isFinal
		x.sendChunks()
		x.handleStatus(status)
	}
}

// uploader holds a process's connections to workers.
type uploader struct {
	program *program
	key     record.PublicKey
	peers   map[record.PublicKey]*socket
	// transfers holds the unfinished ones, and some others.
	transfers []*transfer
}

// getSocket dials unless there is a connection to peer.
func (u *uploader) getSocket(peer *record.Endpoint) *socket {
	if open := u.peers[peer.TLSKey]; open.isOpen() {
		return open
	}
	var dialed *socket
	delayCount := time.Duration(handshakeDelays)
	if u.key != (record.PublicKey{}) && u.peers[peer.TLSKey] == nil {
		delayCount = 0 // Workers connect to each other ahead of their jobs.
	}
	remote := &u.program.machine.simulation.workload.workersByKey[peer.TLSKey].host
	dialed = u.program.openSocket(remote, peerGreeting{u.key}, delayCount, func(message any) { message.(transferStatus).apply() }, func() {
		for _, x := range slices.Clone(u.transfers) {
			if x.socket == dialed {
				transferStatus{transfer: x, isFinal: true}.apply()
			}
		}
	})
	u.peers[peer.TLSKey] = dialed
	return dialed
}

func (u *uploader) sendPeerMessage(peer *record.Endpoint, message *relayprotocol.PeerMessage) {
	u.getSocket(peer).send(message)
}

// startTransfer sends x to peer. It fails once chunks stay unconfirmed for the stall timeout.
func (u *uploader) startTransfer(peer *record.Endpoint, x *transfer) {
	x.socket, u.transfers = u.getSocket(peer), append(slices.DeleteFunc(u.transfers, func(x *transfer) bool { return x.isFinished }), x)
	x.sendChunks()
	u.watchTransfer(x)
}

func (u *uploader) watchTransfer(x *transfer) {
	confirmedBytes, isAwaited := x.confirmedBytes, x.sentBytes > x.confirmedBytes
	// The product counts the bytes that the socket takes, so the wait for the own uplink is no stall.
	u.program.schedule(max(u.program.machine.idleTime-u.program.machine.simulation.now, time.Duration(0))+upload.DefaultStallTimeout, func() {
		if isAwaited && x.confirmedBytes == confirmedBytes {
			transferStatus{transfer: x, isFinal: true}.apply()
		} else if !x.isFinished {
			u.watchTransfer(x)
		}
	})
}

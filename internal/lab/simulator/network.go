package simulator

import (
	"time"

	"github.com/kaldmark-port/tallyport/internal/consensus"
	"github.com/kaldmark-port/tallyport/record"
)

// network connects the nodes. A message for an owner goes to each node of that owner, and to
// whichever process runs there when it arrives. Its arrays are indexed by sender, then receiver.
type network struct {
	simulation *simulation
	latencies  [maxNodes][maxNodes]time.Duration
	blocked    [maxNodes][maxNodes]bool
	// extraDelays apply to all that a node sends.
	extraDelays [maxNodes]time.Duration
	// jitter is the mean of an exponential extra delay.
	jitter time.Duration
	// With reorders unset, each link keeps the order of its messages, as TCP does.
	reorders     bool
	arrivalTimes [maxNodes][maxNodes]time.Duration
	// byteDuration is the inverse of each link's bandwidth, and idleTimes is when it has sent all that is queued.
	byteDuration time.Duration
	idleTimes    [maxNodes][maxNodes]time.Duration

	lossProbability      float64
	duplicateProbability float64

	// decoded caches DecodeMessage, whose result is immutable, by epoch, kind and body. It holds nil for an error.
	decoded  map[string]*consensus.Message
	verified consensus.BlockCache
}

// maxDecodedMessages bounds the cache of decoded messages.
const maxDecodedMessages = 256

// setLatencies gives each pair of nodes a one-way latency from low to high.
func (n *network) setLatencies(low, high time.Duration) {
	for first := range maxNodes {
		for second := range first {
			latency := n.simulation.drawDuration(low, high)
			n.latencies[first][second], n.latencies[second][first] = latency, latency
		}
	}
}

// send calls deliver in the process of each node of owner that the message reaches.
func (n *network) send(sender *node, owner record.Owner, byteCount int, delay time.Duration, deliver func(*process)) {
	s, epoch := n.simulation, sender.disk.walEpoch
	for _, receiver := range s.nodes {
		if receiver.owner != owner || n.blocked[sender.index][receiver.index] || s.drawChance(n.lossProbability) {
			continue
		}
		idleTime := &n.idleTimes[sender.index][receiver.index]
		*idleTime = max(*idleTime, s.now) + time.Duration(byteCount)*n.byteDuration
		for sendsCopy := true; sendsCopy; sendsCopy = s.drawChance(n.duplicateProbability) {
			arrivalTime := *idleTime + delay + n.latencies[sender.index][receiver.index] + n.extraDelays[sender.index] +
				time.Duration(s.random.ExpFloat64()*float64(n.jitter))
			if lastTime := &n.arrivalTimes[sender.index][receiver.index]; !n.reorders {
				arrivalTime = max(arrivalTime, *lastTime)
				*lastTime = arrivalTime
			}
			s.schedule(arrivalTime-s.now, func() {
				if target := receiver.process; target != nil && receiver.disk.walEpoch == epoch {
					target.handleEvent(func() { deliver(target) })
				}
			})
		}
	}
}

func (n *network) decodeEnvelope(sender *node, envelope consensus.Envelope) *consensus.Message {
	key := string(rune(sender.disk.walEpoch)) + string(rune(envelope.Kind)) + string(envelope.Body)
	message, isCached := n.decoded[key]
	if isCached {
		return message
	}
	message, err := n.verified.DecodeMessage(n.simulation.consortium.Manifest.FindEpoch(sender.disk.walEpoch), envelope.Kind, envelope.Body)
	if err == nil {
		for _, block := range message.Blocks {
			n.simulation.checker.observeSentBlock(block)
			if n.simulation.coalition != nil {
				n.simulation.coalition.addBlock(block)
			}
		}
	} else if sender.isHonest() {
		requireNoError(err)
	}
	if len(n.decoded) == maxDecodedMessages {
		clear(n.decoded)
	}
	n.decoded[key] = message
	return message
}

func (n *network) sendEnvelope(sender *node, envelope consensus.Envelope, delay time.Duration) {
	if message := n.decodeEnvelope(sender, envelope); message != nil {
		n.send(sender, envelope.To, len(envelope.Body), delay, func(receiver *process) { receiver.receive(sender.owner, message) })
	}
}

// notifyConnection tells receiver's process that its connection to peer was made or lost.
func (n *network) notifyConnection(receiver, peer *node, connected bool) {
	if target := receiver.process; target != nil && receiver.owner != peer.owner && (!connected || receiver.disk.walEpoch == peer.disk.walEpoch) {
		// An extended pause reorders a process's events, but the product's mesh reports these in order.
		order := n.simulation.eventCount
		target.schedule(n.latencies[peer.index][receiver.index], func() {
			if lastOrder := &target.connectionOrders[peer.index]; order >= *lastOrder {
				*lastOrder = order
				target.core.SetConnected(peer.owner, connected)
			}
		})
	}
}

// connectNode makes the connections of a running node that the partition allows.
func (n *network) connectNode(member *node) {
	for _, peer := range n.simulation.nodes {
		if peer.process != nil && !n.blocked[member.index][peer.index] && !n.blocked[peer.index][member.index] {
			n.notifyConnection(member, peer, true)
			n.notifyConnection(peer, member, true)
		}
	}
}

func (n *network) disconnectNode(member *node) {
	for _, peer := range n.simulation.nodes {
		n.notifyConnection(peer, member, false)
	}
}

// setPartition replaces the blocked links. If isDetected is set, their ends see the connection close.
func (n *network) setPartition(isDetected bool, isBlocked func(sender, receiver *node) bool) {
	previous := n.blocked
	nodes := n.simulation.nodes
	for _, sender := range nodes {
		for _, receiver := range nodes {
			n.blocked[sender.index][receiver.index] = isBlocked(sender, receiver)
		}
	}
	for _, isConnecting := range []bool{false, true} {
		for _, member := range nodes {
			for _, peer := range nodes {
				wasOpen := !previous[member.index][peer.index] && !previous[peer.index][member.index]
				isOpen := !n.blocked[member.index][peer.index] && !n.blocked[peer.index][member.index]
				// Only honest peers are reported lost, since the twin of a faulty one may still be reachable.
				if isOpen != wasOpen && isOpen == isConnecting && (isOpen && peer.process != nil || !isOpen && isDetected && peer.isHonest()) {
					n.notifyConnection(member, peer, isOpen)
				}
			}
		}
	}
}

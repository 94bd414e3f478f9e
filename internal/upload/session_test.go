package upload

import (
	"bytes"
	"encoding/binary"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/record"
)

// acceptingHandler accepts every offer of at most 1 MiB, and tracks those that have not ended.
type acceptingHandler struct {
	mutex sync.Mutex
	open  map[*Offer]*Buffer // Guarded by mutex.
}

func (h *acceptingHandler) HandleOffer(offer *Offer) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if offer.Inline != nil || offer.InputBytes > 1<<20 {
		offer.Finish(ErrNoRoom)
	} else if buffer := NewBuffer(offer.InputBytes); offer.Accept(buffer) {
		h.open[offer] = buffer
	}
}

func (h *acceptingHandler) HandleInput(offer *Offer, _ error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	offer.Finish(nil)
	if buffer := h.open[offer]; buffer != nil {
		buffer.Release()
		delete(h.open, offer)
	}
}

func (*acceptingHandler) HandlePull(record.Digest, record.PublicKey) error { return ErrNoInput }

func newTestNode(t *testing.T) (*Node, *acceptingHandler) {
	handler := &acceptingHandler{open: make(map[*Offer]*Buffer)}
	node := NewNode(NodeOptions{Handler: handler, ReceivedBytes: new(atomic.Uint64)})
	t.Cleanup(node.Close)
	return node, handler
}

// connectPipe returns the client's end of a connection to node, whose answers are discarded, and a
// channel that is closed when the node has closed it.
func connectPipe(node *Node) (net.Conn, <-chan struct{}) {
	client, server := net.Pipe()
	closed := make(chan struct{})
	go func() { _, _ = io.Copy(io.Discard, client) }()
	go func() {
		node.pool.serveConn(transport.NewConn(server, record.PublicKey{}), true)
		close(closed)
	}()
	return client, closed
}

func encodeFrame(kind uint8, body []byte) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{kind}, uint32(len(body))), body...)
}

const testInputBytes = MaxInlineBytes + 1

var (
	offerFrame  = encodeFrame(kindOffer, encodeMessage(&offerMessage{inputHeader: inputHeader{id: 1}, inputBytes: testInputBytes}))
	selectFrame = encodeFrame(kindSelect, encodeMessage(new(transferID(1))))

	invalidStreams = map[string][][]byte{
		"unknown kind":    {encodeFrame(99, nil)},
		"short inline":    {encodeFrame(kindInline, make([]byte, inputHeaderBytes-1))},
		"long inline":     {encodeFrame(kindInline, make([]byte, inputHeaderBytes+testInputBytes))},
		"long control":    {encodeFrame(kindPull, make([]byte, maxControlBytes+1))},
		"small offer":     {encodeFrame(kindOffer, encodeMessage(&offerMessage{inputHeader: inputHeader{id: 1}}))},
		"offer with ID 0": {encodeFrame(kindOffer, encodeMessage(&offerMessage{inputBytes: testInputBytes}))},
		"anonymous start": {encodeFrame(kindStream, encodeMessage(&streamMessage{offerMessage{inputHeader: inputHeader{id: 1}, inputBytes: testInputBytes}, StartAtOnce, nil}))},
		"repeated ID":     {offerFrame, offerFrame},
		"excess data":     {offerFrame, selectFrame, encodeFrame(kindData, make([]byte, testInputBytes+1))},
		"unknown status":  {encodeFrame(kindStatus, []byte{0, 0, 0, 1, 99, 0, 0, 0, 0})},
	}
)

func TestInvalidFrameClosesConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node, handler := newTestNode(t)
		for name, frames := range invalidStreams {
			start := time.Now()
			client, closed := connectPipe(node)
			_, _ = client.Write(bytes.Join(frames, nil))
			<-closed
			require.Zero(t, time.Since(start), name)
			require.Empty(t, handler.open, name)
		}
	})
}

func TestSilentSenderAndIdleConnectionExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node, handler := newTestNode(t)
		start := time.Now()
		_, idleClosed := connectPipe(node)
		sender, senderClosed := connectPipe(node)
		_, err := sender.Write(offerFrame)
		require.NoError(t, err)
		<-senderClosed
		require.Equal(t, senderTimeout, time.Since(start))
		synctest.Wait()
		require.Empty(t, handler.open)
		<-idleClosed
		require.Equal(t, acceptedIdleTimeout, time.Since(start))
		require.Zero(t, node.GetConnectionCount())
	})
}

func TestSenderThatIsSilentInsideAFrameExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node, _ := newTestNode(t)
		for _, kind := range []uint8{kindInline, kindData, kindOffer} {
			sender, closed := connectPipe(node)
			for _, part := range [][]byte{{kind, 0, 0, 0, 100}, {0}, {0}} {
				time.Sleep(senderTimeout - time.Second + time.Millisecond)
				_, err := sender.Write(part)
				require.NoError(t, err)
			}
			start := time.Now()
			<-closed
			require.InDelta(t, senderTimeout, time.Since(start), float64(tickInterval))
		}
	})
}

func TestExcessConnectionClosesLeastActive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node, _ := newTestNode(t)
		active, _ := connectPipe(node)
		_, idleClosed := connectPipe(node)
		time.Sleep(time.Second)
		_, err := active.Write(selectFrame)
		require.NoError(t, err)
		start := time.Now()
		for range maxSessions - 1 {
			node.pool.mutex.Lock()
			node.pool.addSessionLocked(route{}, time.Hour)
			node.pool.mutex.Unlock()
		}
		<-idleClosed
		require.Zero(t, time.Since(start))
		require.Equal(t, maxSessions, node.GetConnectionCount())
	})
}

func TestQueuedPushOutlivesReleaseOfItsBuffer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node, _ := newTestNode(t)
		peer := record.Endpoint{TLSKey: record.PublicKey{1}}
		client, server := net.Pipe()
		go node.pool.serveConn(transport.NewConn(server, peer.TLSKey), false)
		synctest.Wait()
		const inputBytes, pushCount = 100, 20
		for index := range byte(pushCount) {
			offer, buffer := Offer{RequestDigest: record.Digest{index}}, newInlineBuffer(inputBytes)
			copy(buffer.data, bytes.Repeat([]byte{index}, inputBytes))
			offer.setInline(buffer)
			node.StartPush(Push{Peer: &peer, RequestDigest: offer.RequestDigest, Input: buffer}, nil)
			buffer.Release()
		}
		receiver := transport.NewConn(client, record.PublicKey{})
		for index := range byte(pushCount) {
			_, body, err := receiver.Receive(maxFrameBytes)
			require.NoError(t, err)
			require.Equal(t, encodeInline(inputHeader{requestDigest: record.Digest{index}}, bytes.Repeat([]byte{index}, inputBytes)), body)
		}
	})
}

func TestSizeClassesFitAndNeverCollide(t *testing.T) {
	capacities := make(map[int]int)
	for size := minArrayBytes; size < 1<<31; size += size/50 + 1 {
		class, capacity := findSizeClass(size)
		require.Less(t, class, len(arrayPools))
		require.GreaterOrEqual(t, capacity, size)
		require.LessOrEqual(t, capacity, size+size/4)
		if earlier, found := capacities[class]; found {
			require.Equal(t, earlier, capacity)
		}
		capacities[class] = capacity
	}
}

func FuzzReceiveFrames(f *testing.F) {
	for _, frames := range invalidStreams {
		f.Add(bytes.Join(frames, nil))
	}
	f.Add(bytes.Join([][]byte{
		offerFrame, selectFrame, encodeFrame(kindData, []byte("part")), encodeFrame(kindCancel, encodeMessage(new(transferID(1)))),
		encodeFrame(kindData, []byte("rest")), encodeFrame(kindPull, encodeMessage(&pullMessage{id: 2})),
		encodeFrame(kindInline, encodeInline(inputHeader{id: 3}, []byte("input"))), encodeFrame(kindStatus, encodeMessage(&statusMessage{id: 1})),
	}, nil))
	f.Fuzz(func(t *testing.T, stream []byte) {
		synctest.Test(t, func(t *testing.T) {
			node, handler := newTestNode(t)
			client, closed := connectPipe(node)
			_, _ = client.Write(stream)
			_ = client.Close()
			<-closed
			require.Empty(t, handler.open)
			require.Zero(t, node.GetConnectionCount())
		})
	})
}

func TestPeerThatDoesNotReadRetainsNoBufferAndNoEarlierConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node, _ := newTestNode(t)
		peer := record.Endpoint{TLSKey: record.PublicKey{1}}
		for range 3 {
			client, server := net.Pipe()
			go node.pool.serveConn(transport.NewConn(server, peer.TLSKey), true)
			synctest.Wait()
			buffer := WrapBuffer(make([]byte, 1<<20))
			transfer := node.StartPush(Push{Peer: &peer, Input: buffer}, func(error) {})
			_, err := client.Write(encodeFrame(kindStatus, encodeMessage(&statusMessage{id: transfer.id})))
			require.NoError(t, err)
			synctest.Wait()
			require.Positive(t, transfer.sentBytes)
			transfer.Cancel()
			require.EqualValues(t, 1, buffer.referenceCount.Load())
			require.Equal(t, 1, node.GetConnectionCount())
		}
	})
}

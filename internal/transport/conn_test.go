package transport

import (
	"bytes"
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/kaldmark-port/tallyport/record"
)

// After a rejected request, net/http sleeps for 500 ms, which outlasts goleak's retries.
func TestMain(m *testing.M) {
	goleak.VerifyTestMain(m, goleak.IgnoreAnyFunction("net/http.(*conn).closeWriteAndWait"))
}

func newConnPair(t *testing.T) (sender, receiver *Conn) {
	left, right := net.Pipe()
	sender, receiver = NewConn(left, record.PublicKey{}), NewConn(right, record.PublicKey{})
	t.Cleanup(func() { _, _ = sender.Close(), receiver.Close() })
	return sender, receiver
}

func TestFramesArriveInOrder(t *testing.T) {
	sender, receiver := newConnPair(t)
	sizes := []int{0, 1, coalesceBytes - frameHeaderBytes, coalesceBytes, 3, 100_000, 0}
	for index, size := range sizes {
		require.NoError(t, sender.Send(uint8(index+1), bytes.Repeat([]byte{byte(index)}, size)))
	}
	for index, size := range sizes {
		kind, body, err := receiver.Receive(100_000)
		require.NoError(t, err)
		require.Equal(t, uint8(index+1), kind)
		require.Equal(t, bytes.Repeat([]byte{byte(index)}, size), body)
	}
	require.NoError(t, sender.Send(1, make([]byte, 11)))
	_, _, err := receiver.Receive(10)
	require.ErrorIs(t, err, ErrFrameTooLarge)
	require.ErrorIs(t, receiver.Send(1, nil), ErrFrameTooLarge)
}

func TestSendQueueIsBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sender, receiver := newConnPair(t)
		sender.SetMaxQueuedBytes(10 * frameOverheadBytes)
		for range 10 {
			require.NoError(t, sender.Send(1, nil))
		}
		require.ErrorIs(t, sender.Send(1, nil), ErrQueueFull)
		for range 10 {
			_, _, err := receiver.Receive(0)
			require.NoError(t, err)
		}
		synctest.Wait()
		require.Zero(t, sender.GetQueuedBytes())
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.ErrorIs(t, sender.SendBlocking(ctx, 1, []byte("unread")), context.DeadlineExceeded)
	})
}

func TestFramesQueuedBehindBlockingSendFollowIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sender, receiver := newConnPair(t)
		results := make(chan error, 2)
		go func() { results <- sender.SendBlocking(t.Context(), 1, nil) }()
		synctest.Wait()
		require.NoError(t, sender.Send(2, nil))
		go func() { results <- sender.SendBlocking(t.Context(), 3, nil) }()
		for expectedKind := uint8(1); expectedKind <= 3; expectedKind++ {
			kind, _, err := receiver.Receive(0)
			require.NoError(t, err)
			require.Equal(t, expectedKind, kind)
			synctest.Wait()
			require.Len(t, results, int(expectedKind+1)/2, "a blocking send must not wait for later frames")
		}
		require.NoError(t, <-results)
		require.NoError(t, <-results)
		require.Zero(t, sender.GetQueuedBytes())
	})
}

func TestKeepaliveDetectsSilenceOnlyWhileReceiving(t *testing.T) {
	for _, peerAlive := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			sender, receiver := newConnPair(t)
			if peerAlive {
				sender.EnableKeepalive(100*time.Millisecond, 0)
			}
			receiver.EnableKeepalive(100*time.Millisecond, time.Second)
			time.Sleep(time.Minute)
			require.NoError(t, receiver.Err())
			go func() { _, _, _ = receiver.Receive(0) }()
			time.Sleep(1250 * time.Millisecond)
			if peerAlive {
				require.NoError(t, receiver.Err())
			} else {
				require.ErrorIs(t, receiver.Err(), ErrSilent)
			}
		})
	}
}

// partitionedNetwork never answers a Dial that starts before healTime, like a lost SYN.
type partitionedNetwork struct {
	TCP
	healTime time.Time
}

func (n partitionedNetwork) Dial(ctx context.Context, _ string) (net.Conn, error) {
	if time.Now().Before(n.healTime) {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	socket, _ := net.Pipe()
	return socket, nil
}

func TestReconnectsSoonAfterSilentPartition(t *testing.T) {
	for outage := time.Duration(0); outage < 20*time.Second; outage += 317 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			network := partitionedNetwork{healTime: time.Now().Add(outage)}
			ctx, cancel := context.WithCancel(t.Context())
			MaintainConnection(ctx, func(ctx context.Context) (*Conn, error) {
				socket, err := Connect(ctx, network, "peer")
				return NewConn(socket, record.PublicKey{}), err
			}, func(*Conn) { cancel() })
			require.LessOrEqual(t, time.Since(network.healTime), connectInterval+maxRedialDelay)
		})
	}
}

func FuzzReceive(f *testing.F) {
	f.Add([]byte{0, 0, 0, 0, 0, 1, 0, 0, 0, 2, 'a', 'b'})
	f.Add([]byte{1, 255, 255, 255, 255})
	f.Fuzz(func(t *testing.T, input []byte) {
		sender, receiver := newConnPair(t)
		go func() {
			_, _ = sender.socket.Write(input)
			_ = sender.Close()
		}()
		for {
			kind, body, err := receiver.Receive(100)
			if err != nil {
				return
			}
			require.NotZero(t, kind)
			require.LessOrEqual(t, len(body), 100)
		}
	})
}

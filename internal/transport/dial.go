package transport

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"net"
	"time"

	"github.com/kaldmark-port/tallyport/record"
)

const (
	// connectInterval separates parallel connection attempts. The kernel repeats a lost SYN only
	// after a second or more, which would delay the recovery from a silent partition.
	connectInterval = 150 * time.Millisecond
	// One attempt in longAttemptPeriod waits for a distant peer. The others end after shortAttemptTimeout,
	// so that a silent peer takes at most 7 descriptors.
	longAttemptPeriod   = 4
	shortAttemptTimeout = 2 * connectInterval
	// connectTimeout bounds the attempts of one Dial, and so their number.
	connectTimeout   = 3 * time.Second
	handshakeTimeout = 10 * time.Second

	minRedialDelay = 10 * time.Millisecond
	maxRedialDelay = 160 * time.Millisecond
	// stableConnectionAge is how long a connection must last to reset the redial delay.
	stableConnectionAge = time.Second
)

// Dial connects to the Server at address that holds peerKey, and selects the handler of protocol.
// With a nil ownKey the client is anonymous. ctx bounds only the call, not the Conn.
func Dial(ctx context.Context, network Network, address, protocol string, ownKey ed25519.PrivateKey, peerKey record.PublicKey) (*Conn, error) {
	return dialWithConfig(ctx, network, address, protocol, NewClientTLSConfig(ownKey, peerKey))
}

// DialUnpinned is an anonymous Dial that accepts any server. It is only for data that carries its own proof.
func DialUnpinned(ctx context.Context, network Network, address, protocol string) (*Conn, error) {
	config := newTLSConfig(nil)
	config.InsecureSkipVerify, config.CurvePreferences = true, publicDataCurves
	return dialWithConfig(ctx, network, address, protocol, config)
}

// DialForPublicData is an anonymous Dial with a cheaper key exchange, which does not resist a quantum computer.
func DialForPublicData(ctx context.Context, network Network, address, protocol string, peerKey record.PublicKey) (*Conn, error) {
	config := NewClientTLSConfig(nil, peerKey)
	config.CurvePreferences = publicDataCurves
	return dialWithConfig(ctx, network, address, protocol, config)
}

// publicDataCurves omits the hybrid key share, which adds 1.2 KB in each direction.
var publicDataCurves = []tls.CurveID{tls.X25519}

func dialWithConfig(ctx context.Context, network Network, address, protocol string, config *tls.Config) (*Conn, error) {
	socket, err := Connect(ctx, network, address)
	if err != nil {
		return nil, err
	}
	config.NextProtos = []string{protocol}
	stream := tls.Client(newBatchingSocket(socket), config)
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	if err = stream.HandshakeContext(ctx); isProtocolAlert(err) || err == nil && stream.ConnectionState().NegotiatedProtocol != protocol {
		err = fmt.Errorf("%w %q; it runs another rules version or epoch, or has not finished its upgrade", ErrUnknownProtocol, protocol)
	}
	if err != nil {
		_ = socket.Close()
		return nil, fmt.Errorf("TLS handshake with %s: %w", address, err)
	}
	return newSecureConn(stream), nil
}

// Connect is network.Dial with a further parallel attempt every 150 ms while none has an answer, for
// at most 3 s and a round trip. It returns the first answer. It also suits http.Transport.DialContext.
func Connect(ctx context.Context, network Network, address string) (net.Conn, error) {
	type result struct {
		socket net.Conn
		err    error
	}
	ctx, cancel := context.WithTimeout(ctx, connectTimeout+GetRoundTrip(network))
	defer cancel()
	ticker := time.NewTicker(connectInterval)
	defer ticker.Stop()
	results := make(chan result)
	for attemptIndex := 0; ; attemptIndex++ {
		go func() {
			attemptCtx, cancelAttempt := context.WithCancel(ctx)
			defer cancelAttempt()
			if attemptIndex%longAttemptPeriod != 0 {
				defer time.AfterFunc(shortAttemptTimeout, cancelAttempt).Stop()
			}
			socket, err := network.Dial(attemptCtx, address)
			if err != nil && attemptCtx.Err() != nil {
				return
			}
			select {
			case results <- result{socket, err}:
			case <-ctx.Done():
				if err == nil {
					_ = socket.Close()
				}
			}
		}()
		select {
		case first := <-results:
			return first.socket, first.err
		case <-ctx.Done():
			return nil, fmt.Errorf("connecting to %s: %w", address, ctx.Err())
		case <-ticker.C:
		}
	}
}

// MaintainConnection calls dial and then serve, over and over, until ctx ends. It closes the Conn
// when serve returns or ctx ends. Between attempts it waits 10 to 160 ms, with backoff and jitter.
// Enable the keepalive in serve to detect a silent partition.
func MaintainConnection(ctx context.Context, dial func(context.Context) (*Conn, error), serve func(*Conn)) {
	for delay := minRedialDelay; ctx.Err() == nil; delay = min(2*delay, maxRedialDelay) {
		if conn, err := dial(ctx); err == nil {
			start := time.Now()
			serveConn(ctx, conn, serve)
			if time.Since(start) >= stableConnectionAge {
				delay = minRedialDelay
			}
		}
		select {
		case <-ctx.Done():
		case <-time.After(delay/2 + rand.N(delay/2)):
		}
	}
}

// serveConn calls serve, and closes conn when serve returns or ctx ends.
func serveConn(ctx context.Context, conn *Conn, serve func(*Conn)) {
	defer conn.closeOnCancel(ctx)()
	defer conn.Close()
	serve(conn)
}

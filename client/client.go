// Package client is the Go SDK for devices, gateways and readers. docs/sdk.md is its manual.
//
// One Client serves any number of Devices over shared connections. Invariants:
//   - Only a verified proof acks, ends or voids a job. Anything else that a seat says is a hint, and
//     changes only where and when the client asks next. The exception is a denial, such as "archived" or
//     "unauthorized", which record.Quorum seats must give.
//   - A device signs at most one request under each job ID until that request is provably void, and
//     keeps sending it until then, also after its caller has given up. A request whose predecessor is lost moves
//     to a lower ID, which excludes its former one.
//   - Each seat gets a device's unacked requests in order. New ones go to one seat; after a failover the
//     earlier seats keep theirs, and may still answer.
//   - A job has no goroutine, and a timer only at the seats. Each shard has one lock and one stream per seat or relay,
//     and signs, verifies, does I/O and calls observers outside that lock.
//
// The files are grouped by job:
//   - outbox_*: a device's chain of requests, and its directory.
//   - sending, relay* and discovery: the path of a job to its relay, around package sender.
//   - seat_*: the path of a job without a relay.
//   - read_*: questions to several seats.
//   - epoch_*: amendments and kernel releases.
package client

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kaldmark-port/tallyport/certificate"
	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/jobtrace"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/internal/upload"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// handshakeTimeout bounds the TLS handshake with a seat.
const handshakeTimeout = 10 * time.Second

// Dialer opens the TCP connections to seats and workers.
type Dialer interface {
	// Dial connects to host:port.
	Dial(ctx context.Context, address string) (net.Conn, error)
}

// Options configures a Client. The zero value suits both one device and a gateway.
type Options struct {
	// Dialer defaults to the operating system's TCP.
	Dialer Dialer
	// ConnectionsPerSeat is the number of shards among which devices are divided. A shard connects to
	// a seat only when it has a query for it. The default is one per 8 cores, and at least 1.
	ConnectionsPerSeat int
	// DirectUpload submits to the seats, and sends each input to all replicas after its ack. It needs no worker of the own owner,
	// and is off because it is slower and triples the upload. Turn it on only to bypass the relays. See journal/device-to-relay.md.
	DirectUpload bool
	// Verifier lets the clients of one process check each seat signature once instead of once each.
	// If it is nil or was made from another manifest value, the Client makes its own.
	Verifier *certificate.Verifier
	// Logger gets a line when a seat is avoided. The default discards it.
	Logger *slog.Logger
	// Tracer, if set, gets the steps of sampled jobs.
	Tracer Tracer
}

// Tracer is implemented by tracing.Tracer. A program that does not import that package links no OpenTelemetry code.
type Tracer = jobtrace.Exporter

// Stats holds a Client's counters since its start.
type Stats struct {
	// Submissions counts the requests sent, resends included; Acks, the jobs that were acked.
	Submissions, Acks uint64
	// RelayedAcks counts the acks that came through a relay, and RelayFailovers the times that a connection to a relay
	// ended with open jobs, or that a device left its relays for the seats.
	RelayedAcks, RelayFailovers uint64
	// RelayMoves counts the times that a relay sent a device to a faster one.
	RelayMoves uint64
	// Collections counts the times that an outcome was asked of a further seat.
	Collections uint64
	// Failovers counts the times that a device moved its unacked requests to another seat.
	Failovers uint64
	// Refusals counts the refusals that made a device wait.
	Refusals uint64
	// InvalidProofs counts the answers that failed verification.
	InvalidProofs uint64
	// Uploads counts the transfers started, to relays and replicas; FailedUploads, those that failed.
	Uploads, FailedUploads uint64
}

// Client connects devices and readers to one consortium. It is safe for concurrent use.
type Client struct {
	manifest *manifest.Manifest
	options  Options
	network  transport.Network
	verifier *certificate.Verifier
	recorder *jobtrace.Recorder
	shards   []*shard
	// readers, by seat, return the clients of the unary reads. Each takes 18 KB, and a device that has a relay needs none.
	readers   [record.OwnerCount]func() serviceClient
	readSlots [record.OwnerCount]chan struct{}
	// receivedBytes counts what each seat has sent on its connections for unary calls.
	receivedBytes [record.OwnerCount]atomic.Int64
	readWindow    readWindow
	// avoidedUntil is how long each seat is the last choice.
	avoidedUntil [record.OwnerCount]atomic.Int64
	startTime    time.Time

	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	closeOnce  sync.Once

	invalidProofCount atomic.Uint64
	roundTrip         roundTripEstimate
	// epochDownload is the last one that has received a new proof, or nil.
	epochDownload atomic.Pointer[epochDownload]
	// epochValidUntil is the time from which confirmEpoch waits for a poll.
	epochValidUntil atomic.Int64

	mutex   sync.Mutex
	devices map[record.DeviceID]*Device // nil after Close; guarded by mutex
	// epochDirectories are those of the devices. The list only grows, and is guarded by mutex.
	epochDirectories []string
	// uploader is nil until a job uploads without a relay. It is guarded by mutex.
	uploader *upload.Client
	// unreachable holds the seats whose last dial failed. It is guarded by mutex, like lastEpochPoll.
	unreachable   seatSet
	lastEpochPoll *epochPoll
	// The mutex of catalog is taken before mutex.
	catalog catalogState
}

// LoadManifest reads and validates a consortium's manifest file, a device's only trust anchor.
func LoadManifest(path string) (*manifest.Manifest, error) { return config.LoadManifest(path) }

// New returns a Client for the consortium of m. It connects on first use. Call Close when done.
func New(m *manifest.Manifest, options Options) *Client {
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	if options.Dialer == nil {
		options.Dialer = transport.TCP{}
	}
	if options.ConnectionsPerSeat <= 0 {
		options.ConnectionsPerSeat = max(1, runtime.GOMAXPROCS(0)/8)
	}
	if options.Verifier == nil || options.Verifier.GetManifest().FindEpoch(0) != m.FindEpoch(0) {
		options.Verifier = certificate.NewVerifier(m)
	}
	c := &Client{
		manifest: m, options: options, verifier: options.Verifier,
		startTime: time.Now(), devices: map[record.DeviceID]*Device{},
	}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	c.network, c.recorder = measuringNetwork{client: c}, jobtrace.NewRecorder(options.Tracer, 0)
	c.readWindow.freed.L = &c.readWindow.mutex
	for seat := range record.Owner(record.OwnerCount) {
		c.readers[seat] = sync.OnceValue(func() serviceClient { return newServiceClient(m.Owners[seat].SeatAddress, c.newTransport(seat)) })
		c.readSlots[seat] = make(chan struct{}, maxConcurrentReads)
	}
	for range options.ConnectionsPerSeat {
		c.shards = append(c.shards, newShard(c))
	}
	return c
}

func (c *Client) getUploader() *upload.Client {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.uploader == nil {
		c.uploader = upload.NewClient(upload.ClientOptions{Network: c.network})
	}
	return c.uploader
}

// getTime returns the monotonic time since New.
func (c *Client) getTime() time.Duration { return time.Since(c.startTime) }

// addDevice returns an error if the Client already has a Device with that name.
func (c *Client) addDevice(identity Identity, directory *outboxDirectory) (*Device, error) {
	if err := identity.validate(); err != nil {
		return nil, err
	}
	id := record.DeviceID{Owner: identity.Principal.Owner, Name: identity.Principal.Name}
	if identity.Principal.Role != record.RoleDevice {
		return nil, fmt.Errorf("%w: %s is a %s, and only a device can submit jobs", ErrUnauthorized, id.Name, identity.Principal.Role)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.devices == nil {
		return nil, ErrClosed
	}
	if c.devices[id] != nil {
		return nil, fmt.Errorf("device %s is already open in this client; share its Device", id.Name)
	}
	index := len(c.devices)
	device := &Device{shard: c.shards[index%len(c.shards)], identity: identity, id: id, directory: directory}
	device.route, device.outboxLock = newRoute(id.Owner), make(chan struct{}, 1)
	if device.deadline.target = device; directory != nil {
		device.sharedJobs = sharedJobs{lastStored: new(outbox), proxies: map[uint64]*Handle{}}
	}
	c.devices[id] = device
	return device, nil
}

// GetStats returns the counters.
func (c *Client) GetStats() Stats {
	total := Stats{InvalidProofs: c.invalidProofCount.Load()}
	for _, current := range c.shards {
		current.mutex.Lock()
		total.Submissions += current.stats.Submissions
		total.Acks += current.stats.Acks
		total.RelayedAcks += current.stats.RelayedAcks
		total.RelayFailovers += current.stats.RelayFailovers
		total.RelayMoves += current.stats.RelayMoves
		total.Collections += current.stats.Collections
		total.Failovers += current.stats.Failovers
		total.Refusals += current.stats.Refusals
		total.Uploads += current.stats.Uploads
		total.FailedUploads += current.stats.FailedUploads
		current.mutex.Unlock()
	}
	return total
}

// Close ends every open job with ErrClosed, and waits for the observers. The jobs of a device
// directory stay in its outbox. An observer must not call Close.
func (c *Client) Close() {
	c.closeOnce.Do(c.shutDown)
}

func (c *Client) shutDown() {
	c.mutex.Lock()
	devices := c.devices
	c.devices = nil
	c.mutex.Unlock()
	for _, current := range c.shards {
		current.lock()
		current.closed = true
		current.unlock()
	}
	for _, device := range devices {
		device.failAllJobs(ErrClosed)
	}
	c.cancel()
	if c.uploader != nil { // The closed shards no longer create it.
		c.uploader.Close()
	}
	c.goroutines.Wait()
	for _, device := range devices {
		unlock := device.lockOutbox()
		device.directory.close()
		device.endedJobs = nil // Their claims have ended.
		unlock()
	}
}

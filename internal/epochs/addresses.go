package epochs

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// No seat address is replicated in epoch 0: each holder of the founding manifest may edit its copy. The first amendment
// replaces all copies' addresses, so its draft takes those that the seats use.

// AddressProtocol is the ALPN name under which a seat sends one addressReport.
const AddressProtocol = "tallyport-addresses/1"

const (
	kindAddressReport uint8 = 1
	// probeTimeout bounds a seat's dials. With the dial of the seat itself, it fits pollTimeout.
	probeTimeout = pollTimeout / 2
	// reportLifetime keeps anonymous requests from making a seat dial its peers continuously.
	reportLifetime = time.Second
	maxReportBytes = record.OwnerCount * (record.MaxSeatAddressBytes + 2)
)

// addressReport has the seat addresses of one copy of the founding manifest.
type addressReport [record.OwnerCount]struct {
	address string
	// isReachable is true if the reporter has just reached that seat's TLS key at address.
	isReachable bool
}

func (r *addressReport) Code(c *codec.Codec) {
	for index := range r {
		c.Text("seat address", &r[index].address, record.MaxSeatAddressBytes)
		c.Bool(&r[index].isReachable)
	}
}

// NewAddressHandler returns the handler of AddressProtocol. It needs no credential, and reports nothing after epoch 0.
func (c Client) NewAddressHandler() transport.Handler {
	var mutex sync.Mutex
	var report []byte        // guarded by mutex
	var expiryTime time.Time // guarded by mutex
	getReport := func(ctx context.Context) []byte {
		mutex.Lock()
		defer mutex.Unlock()
		if !time.Now().Before(expiryTime) {
			report = codec.Append(nil, c.probeAddresses(ctx))
			expiryTime = time.Now().Add(reportLifetime)
		}
		return report
	}
	return func(ctx context.Context, conn *transport.Conn) {
		if c.Manifest.GetLatest().Epoch == 0 && conn.Send(kindAddressReport, getReport(ctx)) == nil {
			_ = flushFrames(ctx, conn) // The client may have closed the connection already.
		}
	}
}

func (c Client) probeAddresses(ctx context.Context) *addressReport {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	var report addressReport
	var group sync.WaitGroup
	for seat, owner := range c.Manifest.FindEpoch(0).Owners {
		group.Go(func() {
			conn, err := transport.Dial(ctx, c.Network, owner.SeatAddress, Protocol, nil, owner.SeatTLSKey)
			if report[seat].address, report[seat].isReachable = owner.SeatAddress, err == nil; err == nil {
				_ = conn.Close()
			}
		})
	}
	group.Wait()
	return &report
}

// FetchCommonAddresses returns the caller's address of each seat if record.VoteQuorum other seats reach it in epoch 0, and
// otherwise the one that most seats use. It is empty if fewer than record.VoteQuorum seats agree,
// as when they run 06d8b20. hellos is the result of PollSeats.
func (c Client) FetchCommonAddresses(ctx context.Context, hellos map[record.Owner]Hello) (addresses [record.OwnerCount]string) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	founding := c.Manifest.FindEpoch(0)
	var reports [record.OwnerCount]addressReport
	var group sync.WaitGroup
	for seat := range hellos {
		group.Go(func() { reports[seat] = c.fetchAddressReport(ctx, &founding.Owners[seat]) })
	}
	group.Wait()
	for seat, owner := range founding.Owners {
		configuredCounts, reachableCounts := map[string]int{}, map[string]int{}
		peerCount := 0 // Counts the other seats that reach the caller's address.
		for reporter, report := range reports {
			if entry := report[seat]; entry.address != "" {
				if configuredCounts[entry.address]++; entry.isReachable {
					reachableCounts[entry.address]++
					if reporter != seat && entry.address == owner.SeatAddress {
						peerCount++
					}
				}
			}
		}
		if peerCount >= record.VoteQuorum {
			addresses[seat] = owner.SeatAddress // A larger group of seats may share a private network.
			continue
		}
		addresses[seat] = selectCommonAddress(reachableCounts, owner.SeatAddress)
		// If only the caller reaches the seat, it may have moved since its peers read their manifest files.
		if _, hasAnswered := hellos[record.Owner(seat)]; addresses[seat] == "" && !hasAnswered {
			addresses[seat] = selectCommonAddress(configuredCounts, owner.SeatAddress)
		}
	}
	return addresses
}

// fetchAddressReport returns an empty report after any error.
func (c Client) fetchAddressReport(ctx context.Context, owner *manifest.Owner) (report addressReport) {
	conn, err := transport.Dial(ctx, c.Network, owner.SeatAddress, AddressProtocol, nil, owner.SeatTLSKey)
	if err != nil {
		return addressReport{}
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	if body, err := receiveFrame(conn, maxReportBytes); err != nil || codec.Decode(body, &report) != nil {
		return addressReport{}
	}
	return report
}

// selectCommonAddress returns the address with the highest count, if an honest seat has reported it. ownAddress wins a tie.
func selectCommonAddress(counts map[string]int, ownAddress string) string {
	selected := ownAddress
	for _, address := range slices.Sorted(maps.Keys(counts)) {
		if counts[address] > counts[selected] {
			selected = address
		}
	}
	if counts[selected] < record.VoteQuorum {
		return ""
	}
	return selected
}

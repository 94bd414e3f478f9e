package localcluster

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"slices"
)

// Automatic ports lie below the ephemeral range of Linux, macOS and Windows, so that no outgoing
// connection takes the port of a node that is restarting.
const (
	minAutomaticPort = 10_000
	maxAutomaticPort = 32_767
	// minAutomaticPortCount is the least number of ports worth keeping below a lowered ephemeral range.
	minAutomaticPortCount  = 4096
	ephemeralPortRangePath = "/proc/sys/net/ipv4/ip_local_port_range"
)

// countAutomaticPorts returns the size of the range from minAutomaticPort, given the content of
// ephemeralPortRangePath, in which a Linux host may have lowered the start of the ephemeral range.
func countAutomaticPorts(ephemeralRange string) int {
	end := maxAutomaticPort + 1
	var ephemeralStart int
	if _, err := fmt.Sscan(ephemeralRange, &ephemeralStart); err == nil && ephemeralStart >= minAutomaticPort+minAutomaticPortCount {
		end = min(end, ephemeralStart)
	}
	return end - minAutomaticPort
}

// PortReservation keeps other reservations, in any process, away from some loopback TCP ports. It
// holds the UDP ports of the same numbers, so it also lasts while a node is down.
type PortReservation struct {
	// Addresses holds host:port for each port.
	Addresses []string
	sockets   []io.Closer
}

// ReservePorts returns count free loopback ports.
func ReservePorts(count int) (*PortReservation, error) {
	ephemeralRange, _ := os.ReadFile(ephemeralPortRangePath) // Other systems lack the file.
	rangeSize := countAutomaticPorts(string(ephemeralRange))
	reservation := new(PortReservation)
	start := rand.N(rangeSize)
	for offset := 0; offset < rangeSize && len(reservation.Addresses) < count; offset++ {
		reservation.addIfFree(formatLoopbackAddress(minAutomaticPort + (start+offset)%rangeSize))
	}
	if found := len(reservation.Addresses); found < count {
		reservation.Release()
		return nil, fmt.Errorf("found %d of %d free ports from %d to %d; check the limit on open files", found, count, minAutomaticPort, minAutomaticPort+rangeSize-1)
	}
	return reservation, nil
}

func formatLoopbackAddress(port int) string { return fmt.Sprintf("127.0.0.1:%d", port) }

// holdPort returns nil unless address is on loopback and no reservation has it.
func holdPort(address string) io.Closer {
	if parsed, err := netip.ParseAddrPort(address); err != nil || !parsed.Addr().IsLoopback() {
		return nil
	}
	socket, err := net.ListenPacket("udp", address)
	if err != nil {
		return nil
	}
	return socket
}

func (r *PortReservation) addIfFree(address string) {
	socket := holdPort(address)
	if socket == nil {
		return
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		socket.Close()
		return
	}
	listener.Close()
	r.Addresses = append(r.Addresses, address)
	r.sockets = append(r.sockets, socket)
}

// Release ends the reservation.
func (r *PortReservation) Release() {
	for _, socket := range r.sockets {
		socket.Close()
	}
	r.sockets = nil
}

// reservePorts reserves the ports of a reopened layout. A node reports a port that is in use when it starts.
// A trial listener could outlive its Close on a busy machine, and so take the port from that node.
func (l *Layout) reservePorts() {
	if l.reservation != nil {
		return
	}
	l.reservation = new(PortReservation)
	addresses := slices.Clone(l.OperatorAddresses[:])
	for _, node := range l.Nodes {
		addresses = append(addresses, node.Address)
	}
	for _, address := range addresses {
		if socket := holdPort(address); socket != nil {
			l.reservation.sockets = append(l.reservation.sockets, socket)
		}
	}
}

func (l *Layout) releasePorts() {
	if l.reservation != nil {
		l.reservation.Release()
		l.reservation = nil
	}
}

package outbox

import (
	"slices"
	"sync"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/manifest"
)

// clientList holds Options.Client and further clients. A client has one key for each device, so a device's next key needs the next client.
type clientList struct {
	newClient func() *client.Client

	mutex sync.Mutex
	// The rest is guarded by mutex.
	clients  []*client.Client
	isClosed bool
}

// openDevice opens identity in the client with index, which is at most the number of clients.
func (l *clientList) openDevice(index int, identity client.Identity) (*client.Device, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isClosed {
		return nil, client.ErrClosed
	} else if index == len(l.clients) {
		l.clients = append(l.clients, l.newClient())
	}
	return l.clients[index].NewDevice(identity)
}

// getManifest returns the newest manifest that a client knows.
func (l *clientList) getManifest() *manifest.Manifest {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	newest := l.clients[0].GetManifest()
	for _, other := range l.clients[1:] {
		if m := other.GetManifest(); m.Epoch > newest.Epoch {
			newest = m
		}
	}
	return newest
}

func (l *clientList) close() {
	l.mutex.Lock()
	clients := slices.Clone(l.clients)
	l.isClosed = true
	l.mutex.Unlock()
	for _, opened := range clients {
		opened.Close()
	}
}

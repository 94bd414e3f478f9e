package client

import (
	"os"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/internal/sender"
)

// This file stores a device's relays. The file's modification time is when the seats have last listed them. Its methods need no lock.

// loadRelays returns the relays of the previous process, with the one that it used first. An age that is unknown counts as expired.
func (o *outboxDirectory) loadRelays() (relays relayprotocol.RelayList, age time.Duration) {
	content, _ := os.ReadFile(o.relaysPath) // Without it, the device asks a seat.
	if _, err := o.decodeFile(content, &relays); err != nil {
		return nil, 0
	}
	if info, err := os.Stat(o.relaysPath); err == nil && !info.ModTime().After(time.Now()) {
		return relays, min(time.Since(info.ModTime()), sender.MaxListAge)
	}
	return relays, sender.MaxListAge
}

func (o *outboxDirectory) saveRelays(relays relayprotocol.RelayList, listedAt time.Time) {
	if stored, _ := o.loadRelays(); !slices.Equal(relays, stored) {
		o.writeUnsyncedFile(o.relaysPath, &relays)
	}
	if os.Chtimes(o.relaysPath, time.Time{}, listedAt) != nil {
		_ = os.Remove(o.relaysPath) // The list would seem newer than it is.
	}
}

package outbox

import (
	"encoding/binary"
	"errors"
	"strings"

	"github.com/cockroachdb/pebble/v2"
)

// This file lets a source derive keys from numbers that it uses again. A new job whose derived key is taken gets another, and
// the derived key becomes an alias of that.

// KeyKind tells what a known Submission.Key means.
type KeyKind uint8

// The kinds of keys.
const (
	// KeyUnique names one job.
	KeyUnique KeyKind = iota
	// KeyDerived names the last job that was submitted with it.
	KeyDerived
	// KeyDerivedNew is a KeyDerived of a submission that repeats no other.
	KeyDerivedNew
)

func encodeAliasKey(deviceName, key string) []byte {
	return []byte(string(prefixAlias) + deviceName + "/" + key)
}

// resolveAlias returns key itself unless that is an alias.
func (s *store) resolveAlias(deviceName, key string) (string, error) {
	target, err := s.readValue(encodeAliasKey(deviceName, key))
	if errors.Is(err, ErrNotFound) {
		return key, nil
	}
	return string(target), err
}

func (s *store) writeAlias(deviceName, key, target string) error {
	return s.write(pebble.NoSync, func(batch *pebble.Batch) { _ = batch.Set(encodeAliasKey(deviceName, key), []byte(target), nil) })
}

// removeExpiredAliases deletes those whose jobs are gone.
func (o *Outbox) removeExpiredAliases() error {
	iterator, err := o.store.newIterator(prefixAlias)
	if err != nil {
		return err
	}
	for isValid := iterator.First(); isValid && err == nil && o.ctx.Err() == nil; isValid = iterator.Next() {
		deviceName, key, _ := strings.Cut(string(iterator.Key()[1:]), "/")
		err = o.getDevice(deviceName).removeExpiredAlias(key)
	}
	return errors.Join(err, iterator.Close())
}

func (d *device) removeExpiredAlias(key string) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	target, err := d.outbox.store.resolveAlias(d.name, key)
	if err != nil {
		return err
	} else if _, err := d.findJob(target); !errors.Is(err, ErrNotFound) {
		return err
	}
	return d.outbox.store.write(pebble.NoSync, func(batch *pebble.Batch) { _ = batch.Delete(encodeAliasKey(d.name, key), nil) })
}

// WritePacketID stores the number of the last MQTT message. It survives each crash that a job accepted after it survives.
func (o *Outbox) WritePacketID(packetID uint16) error {
	return o.store.write(pebble.NoSync, func(batch *pebble.Batch) {
		_ = batch.Set([]byte{prefixPacketID}, binary.BigEndian.AppendUint16(nil, packetID), nil)
	})
}

// ReadPacketID returns 0 if none is stored.
func (o *Outbox) ReadPacketID() (uint16, error) {
	value, err := o.store.readValue([]byte{prefixPacketID})
	if errors.Is(err, ErrNotFound) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	return binary.BigEndian.Uint16(value), nil
}

package fleet

import (
	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/record"
)

// Delegations holds the signatures of a worker's seat over a record.Delegation to its last two keys, the newer first.
// The older one serves the runs that were assigned before the key changed. The zero value holds none.
type Delegations [2]struct {
	key       record.PublicKey
	signature record.Signature
}

// Code lists the fields.
func (d *Delegations) Code(c *codec.Codec) {
	for index := range d {
		d[index].key.Code(c)
		d[index].signature.Code(c)
	}
}

// Add takes a verified signature.
func (d *Delegations) Add(key record.PublicKey, signature record.Signature) {
	d[1] = d[0]
	d[0].key, d[0].signature = key, signature
}

// Find returns the signature for key, or nil.
func (d *Delegations) Find(key record.PublicKey) *record.Signature {
	for index := range d {
		if d[index].key == key && key != (record.PublicKey{}) {
			return &d[index].signature
		}
	}
	return nil
}

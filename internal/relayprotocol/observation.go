package relayprotocol

import (
	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/record"
)

// MaxObservations limits one Observations.
const MaxObservations = 1 << 12

// Observation is the delay that a worker has added to RunCount runs, in all.
type Observation struct {
	Worker                      record.WorkerID
	RunCount, DelayMicroseconds uint32
}

// Observations are those of one relay, or the sums over an owner's relays.
type Observations []Observation

// Code lists the fields.
func (o *Observations) Code(c *codec.Codec) {
	codec.List(c, "observations", (*[]Observation)(o), MaxObservations, func(observation *Observation, c *codec.Codec) {
		observation.Worker.Code(c)
		c.Uint32(&observation.RunCount)
		c.Uint32(&observation.DelayMicroseconds)
	})
}

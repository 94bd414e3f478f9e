// Package priority names the classes of work, which the scheduler assigns and the workers enforce.
package priority

import "github.com/kaldmark-port/tallyport/internal/codec"

// Class orders runs at a worker. A run preempts any run of a class with a higher value.
type Class uint8

const (
	// Guaranteed work is within its device owner's share.
	Guaranteed Class = iota
	// Borrowed work is beyond that share, but within the owner's part of what the others leave unused.
	Borrowed
	// BestEffort work is beyond both.
	BestEffort
	// Penalized work is that of an owner that has lost its guarantee.
	Penalized
	// ClassCount is the number of classes.
	ClassCount
)

// Code codes the class as one byte.
func (class *Class) Code(c *codec.Codec) {
	codec.Enum(c, "priority class", class, Guaranteed, Penalized)
}

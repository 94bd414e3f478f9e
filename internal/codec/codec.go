// Package codec describes a fixed binary layout once, for both encoding and decoding.
//
// A type lists its fields in a Code method. Integers are big-endian. A byte string or list is
// preceded by its length, in the narrowest of 1, 2 or 4 bytes that holds its limit. Every value
// therefore has exactly one encoding, and Decode rejects anything else.
//
// Encoding never writes to the value, so concurrent encoders may share it.
package codec

import (
	"errors"
	"fmt"
	"sync"

	"golang.org/x/crypto/cryptobyte"
)

// ErrTruncated reports input that ends inside a field.
var ErrTruncated = errors.New("truncated input")

// Value is a type with a fixed binary layout.
type Value interface {
	Code(c *Codec)
}

// Func adapts a function to Value.
type Func func(c *Codec)

// Code calls f.
func (f Func) Code(c *Codec) { f(c) }

// Codec is the state of one encoding or decoding pass. After the first error, decoding reads nothing.
type Codec struct {
	output   []byte
	input    cryptobyte.String
	decoding bool
	err      error
}

var codecPool = sync.Pool{New: func() any { return new(Codec) }}

func run(initial Codec, value Value) Codec {
	c := codecPool.Get().(*Codec)
	*c = initial
	value.Code(c)
	final := *c
	*c = Codec{}
	codecPool.Put(c)
	return final
}

// Append appends the encoding of value to buffer. It panics if value exceeds a limit of its layout,
// so a value that was neither decoded nor built by this program must pass Validate first.
func Append(buffer []byte, value Value) []byte {
	if cap(buffer) > 0 {
		return requireEncoding(run(Codec{output: buffer}, value), value)
	}
	// A buffer that grows field by field would allocate several times the result.
	scratch := scratchPool.Get().(*[scratchBytes]byte)
	defer scratchPool.Put(scratch)
	encoded := requireEncoding(run(Codec{output: scratch[:0]}, value), value)
	if cap(encoded) > scratchBytes {
		return encoded
	}
	return append(buffer, encoded...)
}

const scratchBytes = 64 << 10

var scratchPool = sync.Pool{New: func() any { return new([scratchBytes]byte) }}

func requireEncoding(final Codec, value Value) []byte {
	if final.err != nil {
		panic(fmt.Sprintf("codec: encoding %T: %v", value, final.err))
	}
	return final.output
}

// Validate reports the first field of value that exceeds a limit of its layout.
func Validate(value Value) error {
	scratch := scratchPool.Get().(*[scratchBytes]byte)
	defer scratchPool.Put(scratch)
	return run(Codec{output: scratch[:0]}, value).err
}

// Decode fills the zero value from the whole of data. Decoded byte strings alias data.
func Decode(data []byte, value Value) error {
	rest, err := DecodePrefix(data, value)
	if len(rest) > 0 {
		return fmt.Errorf("%d trailing bytes", len(rest))
	}
	return err
}

// DecodePrefix is Decode for a value that further bytes may follow. It returns those, or none after an error.
func DecodePrefix(data []byte, value Value) (rest []byte, err error) {
	final := run(Codec{input: data, decoding: true}, value)
	return final.input, final.err
}

// Decoding reports whether this pass fills the value.
func (c *Codec) Decoding() bool { return c.decoding }

// HasInput reports whether decoding has bytes left to read. It is false after an error.
func (c *Codec) HasInput() bool { return len(c.input) > 0 }

// GetOutputLength returns the length of the buffer that encoding appends to.
func (c *Codec) GetOutputLength() int { return len(c.output) }

// Err returns the first error of this pass.
func (c *Codec) Err() error { return c.err }

// Failf ends the pass with an error, unless it already has one.
func (c *Codec) Failf(format string, arguments ...any) {
	if c.err == nil {
		c.err = fmt.Errorf(format, arguments...)
	}
	c.input = nil
}

func (c *Codec) checkRead(ok bool) {
	if !ok && c.err == nil {
		c.err, c.input = ErrTruncated, nil
	}
}

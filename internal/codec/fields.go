package codec

import (
	"encoding/binary"
	"math"
	"unicode/utf8"
)

// MaxSafeInteger is the largest integer that every JSON parser represents exactly.
const MaxSafeInteger = 1<<53 - 1

// Uint8 codes one byte.
func (c *Codec) Uint8(value *uint8) {
	if c.decoding {
		c.checkRead(c.input.ReadUint8(value))
		return
	}
	c.output = append(c.output, *value)
}

// Uint16 codes two bytes.
func (c *Codec) Uint16(value *uint16) {
	if c.decoding {
		c.checkRead(c.input.ReadUint16(value))
		return
	}
	c.output = binary.BigEndian.AppendUint16(c.output, *value)
}

// Uint32 codes four bytes.
func (c *Codec) Uint32(value *uint32) {
	if c.decoding {
		c.checkRead(c.input.ReadUint32(value))
		return
	}
	c.output = binary.BigEndian.AppendUint32(c.output, *value)
}

// Uint64 codes eight bytes.
func (c *Codec) Uint64(value *uint64) {
	if c.decoding {
		c.checkRead(c.input.ReadUint64(value))
		return
	}
	c.output = binary.BigEndian.AppendUint64(c.output, *value)
}

// SafeInteger codes eight bytes whose value is at most MaxSafeInteger.
func (c *Codec) SafeInteger(name string, value *uint64) {
	c.Uint64(value)
	if *value > MaxSafeInteger {
		c.Failf("%s is %d, above the limit of 2^53-1", name, *value)
	}
}

// Int64 codes eight bytes in two's complement.
func (c *Codec) Int64(value *int64) {
	unsigned := uint64(*value)
	c.Uint64(&unsigned)
	if c.decoding {
		*value = int64(unsigned)
	}
}

// Enum codes one byte in the range [first, last].
func Enum[T ~uint8](c *Codec, name string, value *T, first, last T) {
	number := uint8(*value)
	c.Uint8(&number)
	if T(number) < first || T(number) > last {
		c.Failf("%s is %d, outside the range %d to %d", name, number, uint8(first), uint8(last))
	} else if c.decoding {
		*value = T(number)
	}
}

// Bool codes one byte that is 0 or 1.
func (c *Codec) Bool(value *bool) {
	var number uint8
	if *value {
		number = 1
	}
	Enum(c, "boolean", &number, 0, 1)
	if c.decoding {
		*value = number == 1
	}
}

// Fixed codes exactly len(value) bytes.
func (c *Codec) Fixed(value []byte) {
	if c.decoding {
		c.checkRead(c.input.CopyBytes(value))
		return
	}
	c.output = append(c.output, value...)
}

// Length codes a length of at most limit and returns it, or 0 after an error.
func (c *Codec) Length(name string, length, limit int) int {
	var coded int
	switch {
	case limit <= math.MaxUint8:
		number := uint8(length)
		c.Uint8(&number)
		coded = int(number)
	case limit <= math.MaxUint16:
		number := uint16(length)
		c.Uint16(&number)
		coded = int(number)
	default:
		number := uint32(length)
		c.Uint32(&number)
		coded = int(number)
	}
	if c.decoding {
		length = coded
	}
	if length < 0 || length > limit {
		c.Failf("%s has length %d, above the limit of %d", name, length, limit)
	}
	if c.err != nil {
		return 0
	}
	return length
}

// Bytes codes a byte string of at most limit bytes. An empty string decodes as nil.
func (c *Codec) Bytes(name string, value *[]byte, limit int) {
	length := c.Length(name, len(*value), limit)
	if !c.decoding {
		c.output = append(c.output, *value...)
	} else if length > 0 {
		c.checkRead(c.input.ReadBytes(value, length))
		*value = (*value)[:len(*value):len(*value)]
	}
}

// Text codes valid UTF-8 of at most limit bytes.
func (c *Codec) Text(name string, value *string, limit int) {
	if c.Binary(name, value, limit); !utf8.ValidString(*value) {
		c.Failf("%s is not valid UTF-8", name)
	}
}

// minElementBytes bounds what List allocates ahead for a count that the input cannot hold.
const minElementBytes = 16

// List codes at most limit elements. An empty list decodes as nil.
func List[T any](c *Codec, name string, list *[]T, limit int, codeElement func(*T, *Codec)) {
	count := c.Length(name, len(*list), limit)
	if c.decoding && count > 0 {
		*list = make([]T, 0, min(count, len(c.input)/minElementBytes+1))
	}
	for index := 0; index < count && c.err == nil; index++ {
		if c.decoding {
			var zero T
			*list = append(*list, zero)
		}
		codeElement(&(*list)[index], c)
	}
}

// Pointer codes a value that is always present, allocating it when decoding.
func Pointer[T any](c *Codec, name string, pointer **T, codeValue func(*T, *Codec)) {
	if c.decoding {
		*pointer = new(T)
	} else if *pointer == nil {
		c.Failf("%s is missing", name)
		return
	}
	codeValue(*pointer, c)
}

// Optional codes a presence byte and then the value, if the pointer is not nil.
func Optional[T any](c *Codec, name string, pointer **T, codeValue func(*T, *Codec)) {
	present := *pointer != nil
	c.Bool(&present)
	if present {
		Pointer(c, name, pointer, codeValue)
	}
}

// Marker codes the byte marker if *isPresent, and otherwise nothing. What follows must never start with that byte.
func (c *Codec) Marker(marker uint8, isPresent *bool) {
	if c.decoding {
		*isPresent = len(c.input) > 0 && c.input[0] == marker
	}
	if *isPresent {
		c.Uint8(&marker)
	}
}

// Binary codes a string of at most limit arbitrary bytes. Unlike a slice, it keeps its struct comparable.
func (c *Codec) Binary(name string, value *string, limit int) {
	if c.decoding {
		var raw []byte
		c.Bytes(name, &raw, limit)
		*value = string(raw)
	} else {
		c.Length(name, len(*value), limit)
		c.output = append(c.output, *value...)
	}
}

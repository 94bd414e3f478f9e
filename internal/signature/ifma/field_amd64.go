//go:build !purego

package ifma

import (
	"encoding/binary"

	"golang.org/x/sys/cpu"
)

const (
	laneCount = 8
	limbBits  = 51
	limbMask  = 1<<limbBits - 1
)

// limbs is one integer modulo p = 2^255 - 19, in radix 2^51.
type limbs [5]uint64

// element holds one integer modulo p per lane, indexed by limb and then by lane. Every operation
// returns limbs below 2^51 + 2^15, and may write over its operands. The multiplier reads only 52
// bits of a limb, so multiply needs limbs below 2^52.
type element [5][laneCount]uint64

var (
	// curveD is -121665/121666, and sqrtMinusOne is 2^((p-1)/4).
	curveD       = broadcastLimbs(limbs{0x34dca135978a3, 0x1a8283b156ebd, 0x5e7a26001c029, 0x739c663a03cbb, 0x52036cee2b6ff})
	sqrtMinusOne = limbs{0x61b274a0ea0b0, 0xd5a5fc8f189d, 0x7ef5e9cbd0c60, 0x78595a6804c9e, 0x2b8324804fc1d}
	one          = broadcastLimbs(limbs{1})
)

// IsSupported reports whether this processor can run HasSmallOrderSum.
func IsSupported() bool { return cpu.X86.HasAVX512F && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512IFMA }

//go:noescape
func add(sum, a, b *element)

//go:noescape
func subtract(difference, a, b *element)

//go:noescape
func addAndSubtract(sum, difference, a, b *element)

//go:noescape
func multiply(product, a, b *element)

// selectMultiple sets each lane to table[|digit|], negated if the digit is negative.
//
//go:noescape
func selectMultiple(selected *addend, table *[9]addend, digits *[8]int8)

func broadcastLimbs(value limbs) (e element) {
	for lane := range laneCount {
		e.setLane(lane, value)
	}
	return e
}

func (e *element) setLane(lane int, value limbs) {
	for index, limb := range value {
		e[index][lane] = limb
	}
}

// decodeLimbs reads the low 255 bits of a little-endian integer.
func decodeLimbs(encoding *[32]byte) (value limbs) {
	for index := range value {
		offset := min(index*limbBits/8, len(encoding)-8)
		value[index] = binary.LittleEndian.Uint64(encoding[offset:]) >> (index*limbBits - 8*offset) & limbMask
	}
	return value
}

// reduceLane returns a lane's value in the range [0, p). The limb bound keeps that value below 2p, so
// it is at least p exactly if adding 19 carries out of bit 254.
func (e *element) reduceLane(lane int) (value limbs) {
	carry := uint64(19)
	for index := range e {
		carry = (e[index][lane] + carry) >> limbBits
	}
	carry *= 19
	for index := range e {
		carry += e[index][lane]
		value[index], carry = carry&limbMask, carry>>limbBits
	}
	return value
}

func (e *element) isLaneZero(lane int) bool { return e.reduceLane(lane) == limbs{} }

// squareAndMultiply sets result to base^(2^squareCount) * factor. result must not be factor.
func squareAndMultiply(result, base *element, squareCount int, factor *element) {
	multiply(result, base, base)
	for range squareCount - 1 {
		multiply(result, result, result)
	}
	multiply(result, result, factor)
}

// raiseToRootExponent sets result to base^((p-5)/8), which is base^(2^252 - 3). In the comments, n
// stands for base^(2^n - 1). result must not be base.
func raiseToRootExponent(result, base *element, temporary *[3]element) {
	a, b, c := &temporary[0], &temporary[1], &temporary[2]
	squareAndMultiply(a, base, 1, base) // 2
	squareAndMultiply(b, a, 2, a)       // 4
	squareAndMultiply(a, b, 1, base)    // 5
	squareAndMultiply(b, a, 5, a)       // 10
	squareAndMultiply(a, b, 10, b)      // 20
	squareAndMultiply(c, a, 20, a)      // 40
	squareAndMultiply(a, c, 10, b)      // 50
	squareAndMultiply(b, a, 50, a)      // 100
	squareAndMultiply(c, b, 100, b)     // 200
	squareAndMultiply(b, c, 50, a)      // 250
	squareAndMultiply(result, b, 2, base)
}

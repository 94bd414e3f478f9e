package signature

import "encoding/binary"

// tableShape trades memory for additions. A scalar is written in signed digits of digitBits bits. Each row of the table
// serves digitsPerRow consecutive digits, with doublings between them.
type tableShape struct{ digitBits, digitsPerRow int }

// The shapes are compared in journal/seat-cpu.md.
var (
	// smallShape has 6 KiB, and takes 64 additions and 28 doublings.
	smallShape = tableShape{4, 8}
	// largeShape has 66 KiB, and takes 43 additions and 6 doublings. Wider tables lose as much to cache misses as they save.
	largeShape = tableShape{6, 2}
	// smallBaseShape has 48 KiB and takes 64 additions, and largeBaseShape has 1.2 MiB and takes 26.
	smallBaseShape = tableShape{4, 1}
	largeBaseShape = tableShape{10, 1}
)

const (
	// scalarBits holds a reduced scalar, and the carry of its last signed digit.
	scalarBits = 254
	// maxDigitCount holds for each shape.
	maxDigitCount = 64
)

func (s tableShape) getDigitCount() int { return (scalarBits + s.digitBits - 1) / s.digitBits }
func (s tableShape) getRowCount() int {
	return (s.getDigitCount() + s.digitsPerRow - 1) / s.digitsPerRow
}
func (s tableShape) getRowLength() int { return 1 << (s.digitBits - 1) }

// table has multiples of one point P. It is immutable.
type table struct {
	shape tableShape
	// Column c of row r is (c+1) * 2^(r * digitBits * digitsPerRow) * P.
	addends []addend
}

func newTable(p point, shape tableShape) *table {
	rowPoints := make([]point, shape.getRowCount())
	for row := range rowPoints {
		if row > 0 {
			p.shiftLeft(shape.digitBits * shape.digitsPerRow)
		}
		rowPoints[row] = p
	}
	multiples := make([]point, 0, len(rowPoints)*shape.getRowLength())
	for _, step := range convertToAddends(rowPoints) {
		multiple := identity
		for range shape.getRowLength() {
			multiple.add(&step, 0)
			multiples = append(multiples, multiple)
		}
	}
	return &table{shape, convertToAddends(multiples)}
}

// splitScalar returns the digits of a reduced scalar, least significant first. None exceeds the row length in magnitude.
func (s tableShape) splitScalar(scalar *[32]byte) (digits [maxDigitCount]int16) {
	var padded [36]byte
	copy(padded[:], scalar[:])
	carry := int16(0)
	for index := range s.getDigitCount() {
		offset := index * s.digitBits
		digit := int16(binary.LittleEndian.Uint32(padded[offset/8:])>>(offset%8)&(1<<s.digitBits-1)) + carry
		carry = (digit + int16(s.getRowLength()) - 1) >> s.digitBits
		digits[index] = digit - carry<<s.digitBits
	}
	return digits
}

// addMultiple adds scalar times the table's point to sum if sign is 0, and subtracts it if sign is 1. Unless the shape
// has one digit for each row, it doubles sum, which must then be the identity.
func (t *table) addMultiple(sum *point, scalar *[32]byte, sign uint8) {
	digits, digitCount, rowLength := t.shape.splitScalar(scalar), t.shape.getDigitCount(), t.shape.getRowLength()
	var addends [maxDigitCount]*addend
	var signs [maxDigitCount]uint8
	for pass := t.shape.digitsPerRow - 1; pass >= 0; pass-- {
		count := 0
		for index, rowStart := pass, 0; index < digitCount; index, rowStart = index+t.shape.digitsPerRow, rowStart+rowLength {
			if digit := int(digits[index]); digit != 0 {
				addends[count], signs[count] = &t.addends[rowStart+max(digit, -digit)-1], uint8(digit>>16)^sign
				count++
			}
		}
		loadAddends(addends[:count])
		for index := range count {
			sum.add(addends[index], signs[index])
		}
		if pass > 0 {
			sum.shiftLeft(t.shape.digitBits)
		}
	}
}

// loadAddends reads each cache line of addends in a tight loop, so that the misses overlap. The result only keeps the
// compiler from removing the reads.
//
//go:noinline
func loadAddends(addends []*addend) (sum byte) {
	for _, q := range addends {
		sum += q.halves[0][0] + q.product[31]
	}
	return sum
}

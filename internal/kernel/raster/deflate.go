package raster

import (
	"cmp"
	"context"
	"errors"
	"math/bits"
	"slices"

	"github.com/kaldmark-port/tallyport/internal/kernel/work"
)

// Work units of starting a DEFLATE block. A few bytes can define tables that take far longer to build
// than to use, and compress/flate neither reports nor limits that.
const (
	unitsPerDeflateBlock = 50
	unitsPerDeflateCodes = 5000
	// compress/flate allocates a table for each 9-bit prefix of longer codes.
	unitsPerDeflateSubtable      = 40
	unitsPerDeflateSubtableEntry = 4
)

const (
	maxCodeBits    = 15
	lookupBits     = 9
	endOfBlock     = 256
	maxSymbolCount = 288
)

var fixedLiterals, fixedDistances = buildFixedCodes()

func buildFixedCodes() (literals, distances *huffmanCode) {
	literals, distances = new(huffmanCode), new(huffmanCode)
	literals.assignCodes(slices.Concat(slices.Repeat([]uint8{8}, 144), slices.Repeat([]uint8{9}, 112), slices.Repeat([]uint8{7}, 24), slices.Repeat([]uint8{8}, 8)))
	distances.assignCodes(slices.Repeat([]uint8{5}, 32))
	return literals, distances
}

// huffmanCode is a canonical code (RFC 1951, section 3.2.2).
type huffmanCode struct {
	// lookup holds symbol<<4 | length for the codes of up to lookupBits.
	lookup [1 << lookupBits]uint16
	// counts, firstCodes and firstIndexes are indexed by length. firstIndexes points into symbols.
	counts, firstCodes, firstIndexes [maxCodeBits + 1]int
	symbols                          [maxSymbolCount]uint16
}

// assignCodes builds the code, and returns the work of compress/flate's subtables for it.
func (h *huffmanCode) assignCodes(lengths []uint8) (units int64) {
	*h = huffmanCode{}
	for _, length := range lengths {
		h.counts[length]++
	}
	for length := 1; length < maxCodeBits; length++ {
		h.firstCodes[length+1] = (h.firstCodes[length] + h.counts[length]) << 1
		h.firstIndexes[length+1] = h.firstIndexes[length] + h.counts[length]
	}
	var ranks [maxCodeBits + 1]int
	for symbol, length := range lengths {
		if length == 0 {
			continue
		}
		h.symbols[h.firstIndexes[length]+ranks[length]] = uint16(symbol)
		index := int(bits.Reverse16(uint16(h.firstCodes[length]+ranks[length])) >> (16 - length))
		for ranks[length]++; length <= lookupBits && index < len(h.lookup); index += 1 << length {
			h.lookup[index] = uint16(symbol)<<4 | uint16(length)
		}
	}
	subtableCount, subtableBits := max(0, 1<<lookupBits-h.firstCodes[lookupBits+1]/2), int(slices.Max(lengths))-lookupBits
	if subtableBits <= 0 {
		return 0
	}
	return int64(subtableCount * (unitsPerDeflateSubtable + unitsPerDeflateSubtableEntry<<subtableBits))
}

// blockScanner finds the blocks of a zlib stream without producing their data. It accepts every stream
// that compress/flate accepts, and leaves the other checks to that.
type blockScanner struct {
	data   []byte
	buffer uint64
	// bitCount is the number of bits in buffer. It is negative after a read past the end or an invalid code.
	bitCount            int
	literals, distances huffmanCode
}

// checkDeflateBlocks rejects a zlib stream if starting its blocks takes more than maxUnits.
func checkDeflateBlocks(ctx context.Context, stream []byte, maxUnits int64) error {
	const dictionaryFlag = 1 << 13
	s, budget := blockScanner{data: stream}, work.NewBudget(ctx, maxUnits)
	if s.readBits(16)&dictionaryFlag != 0 {
		s.readBits(32)
	}
	for isFinal := false; !isFinal && s.bitCount >= 0; {
		var err error
		units := int64(unitsPerDeflateBlock)
		isFinal = s.readBits(1) == 1
		switch blockType := s.readBits(2); blockType {
		case 0:
			s.skipStoredBlock()
		case 1:
			err = s.skipSymbols(ctx, fixedLiterals, fixedDistances)
		case 2:
			units += s.readCodes()
			err = s.skipSymbols(ctx, &s.literals, &s.distances)
		default:
			s.markCorrupt()
		}
		if err = cmp.Or(err, budget.Spend(units)); errors.Is(err, work.ErrBudgetExceeded) {
			return work.Rejectf(work.CodeInputTooLarge, "PNG image has too many DEFLATE blocks for its size; save it again with another encoder")
		} else if err != nil {
			return err
		}
	}
	if s.bitCount < 0 {
		return rejectCorrupt(formatPNG)
	}
	return nil
}

func (s *blockScanner) markCorrupt() { s.data, s.bitCount = nil, -1 }

func (s *blockScanner) fillBuffer() {
	for ; s.bitCount <= 56 && len(s.data) > 0; s.bitCount += 8 {
		s.buffer, s.data = s.buffer|uint64(s.data[0])<<(s.bitCount&63), s.data[1:]
	}
}

func (s *blockScanner) readBits(count int) int {
	if s.bitCount < count {
		s.fillBuffer()
	}
	value := s.buffer & (1<<(count&63) - 1)
	s.buffer, s.bitCount = s.buffer>>(count&63), s.bitCount-count
	return int(value)
}

func (s *blockScanner) readSymbol(code *huffmanCode) int {
	if s.bitCount < maxCodeBits {
		s.fillBuffer()
	}
	if entry := code.lookup[s.buffer%(1<<lookupBits)]; entry != 0 {
		s.buffer, s.bitCount = s.buffer>>(entry&0xf), s.bitCount-int(entry&0xf)
		return int(entry >> 4)
	}
	leadingBits := int(bits.Reverse16(uint16(s.buffer)))
	for length := lookupBits + 1; length <= maxCodeBits; length++ {
		if rank := leadingBits>>(16-length) - code.firstCodes[length]; rank >= 0 && rank < code.counts[length] {
			s.readBits(length)
			return int(code.symbols[code.firstIndexes[length]+rank])
		}
	}
	s.markCorrupt()
	return 0
}

func (s *blockScanner) skipStoredBlock() {
	s.readBits(s.bitCount & 7)
	byteCount := s.readBits(32) & 0xffff
	for ; byteCount > 0 && s.bitCount > 0; byteCount-- {
		s.readBits(8)
	}
	if byteCount > len(s.data) {
		s.markCorrupt()
		return
	}
	s.data = s.data[byteCount:]
}

// readCodes reads the header of a block with dynamic codes, and returns the work of building them.
func (s *blockScanner) readCodes() int64 {
	literalCount, distanceCount, lengthCount := s.readBits(5)+257, s.readBits(5)+1, s.readBits(4)+4
	var codeLengths [19]uint8
	for _, symbol := range []int{16, 17, 18, 0, 8, 7, 9, 6, 10, 5, 11, 4, 12, 3, 13, 2, 14, 1, 15}[:lengthCount] {
		codeLengths[symbol] = uint8(s.readBits(3))
	}
	s.literals.assignCodes(codeLengths[:])
	var lengths [2 * maxSymbolCount]uint8
	for index := 0; index < literalCount+distanceCount; {
		switch symbol := s.readSymbol(&s.literals); symbol {
		case 16:
			for range 3 + s.readBits(2) {
				lengths[index], index = lengths[max(0, index-1)], index+1
			}
		case 17:
			index += 3 + s.readBits(3)
		case 18:
			index += 11 + s.readBits(7)
		default:
			lengths[index], index = uint8(symbol), index+1
		}
	}
	return unitsPerDeflateCodes + s.literals.assignCodes(lengths[:literalCount]) + s.distances.assignCodes(lengths[literalCount:][:distanceCount])
}

func (s *blockScanner) skipSymbols(ctx context.Context, literals, distances *huffmanCode) error {
	const symbolsPerYield, longestMatchSymbol = 1 << 16, 285
	for count := 0; s.bitCount >= 0; count++ {
		symbol := s.readSymbol(literals)
		if symbol == endOfBlock {
			break
		}
		if symbol > endOfBlock {
			if symbol < longestMatchSymbol {
				s.readBits(max(0, (symbol-261)/4))
			}
			s.readBits(max(0, s.readSymbol(distances)/2-1))
		}
		if count%symbolsPerYield == 0 {
			if err := work.Yield(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

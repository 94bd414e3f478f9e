package raster

import "bytes"

// zigzagOrder maps the index of a coefficient in the file to its index in a block.
var zigzagOrder = [64]uint8{
	0, 1, 8, 16, 9, 2, 3, 10, 17, 24, 32, 25, 18, 11, 4, 5, 12, 19, 26, 33, 40, 48, 41, 34, 27, 20, 13, 6, 7, 14, 21, 28,
	35, 42, 49, 56, 57, 50, 43, 36, 29, 22, 15, 23, 30, 37, 44, 51, 58, 59, 52, 45, 38, 31, 39, 46, 53, 60, 61, 54, 47, 55, 62, 63,
}

// jpegBlock holds quantized coefficients, in the order of the file.
type jpegBlock [64]int32

// band is the part of each block that a scan codes: the coefficients from start to end, without their lowest shift bits.
type band struct {
	start, end int
	shift      byte
	// A refinement adds one bit to what earlier scans coded.
	isProgressive, isRefinement bool
}

func (b band) isValid(componentCount int) bool {
	return !b.isProgressive || (b.start == 0 && b.end == 0) || (b.start > 0 && b.start <= b.end && b.end < 64 && componentCount == 1)
}

// entropyReader reads the Huffman-coded blocks of a scan (ITU-T T.81, sections F.2.2 and G.2).
type entropyReader struct {
	band
	// emptyBlockCount is the number of blocks, the current one included, that have no further new coefficient.
	emptyBlockCount int
	data            []byte
	currentByte     byte
	bitCount        int
	predictors      [4]int64
	isCorrupt       bool
}

func (r *entropyReader) readBit() int {
	if r.bitCount == 0 {
		switch {
		case len(r.data) > 0 && r.data[0] != 0xff:
			r.currentByte, r.data = r.data[0], r.data[1:]
		case len(r.data) > 1 && r.data[1] == 0:
			r.currentByte, r.data = 0xff, r.data[2:]
		default:
			r.isCorrupt = true
		}
		r.bitCount = 8
	}
	r.bitCount--
	return int(r.currentByte >> r.bitCount & 1)
}

func (r *entropyReader) readRestartMarker(index int) {
	for bytes.HasPrefix(r.data, []byte{0xff, 0xff}) { // Fill bytes may precede a marker.
		r.data = r.data[1:]
	}
	data, isPresent := bytes.CutPrefix(r.data, []byte{0xff, markerFirstRestart + byte(index%8)})
	*r = entropyReader{band: r.band, data: data, isCorrupt: !isPresent}
}

// readSymbol decodes with table, which holds the number of codes of each length and then the symbols.
func (r *entropyReader) readSymbol(table []byte) int {
	code, symbolIndex := 0, 16
	for _, codeCount := range table[:min(16, len(table))] {
		if code = code<<1 | r.readBit(); code < int(codeCount) {
			return int(table[symbolIndex+code])
		}
		code, symbolIndex = code-int(codeCount), symbolIndex+int(codeCount)
	}
	r.isCorrupt = true
	return 0
}

func (r *entropyReader) readCoefficient(bitCount int) int64 {
	value := 0
	for range bitCount {
		value = value<<1 | r.readBit()
	}
	if value < 1<<bitCount/2 {
		value -= 1<<bitCount - 1
	}
	return int64(value)
}

// readBlock adds the scan's band of the next block of channel to block.
func (r *entropyReader) readBlock(block *jpegBlock, channel int, dcTable, acTable []byte) {
	const zeroRunSymbol = 0xf0
	if r.start == 0 && r.isRefinement {
		block[0] |= int32(r.readBit()) << r.shift
	} else if r.start == 0 {
		r.predictors[channel] += r.readCoefficient(r.readSymbol(dcTable) & 0xf)
		block[0] = int32(r.predictors[channel]) << r.shift
	}
	index := max(1, r.start)
	for ; index <= r.end && r.emptyBlockCount == 0; index++ {
		symbol := r.readSymbol(acTable)
		if symbol&0xf == 0 && symbol != zeroRunSymbol {
			r.readEmptyBlockCount(symbol >> 4)
			break
		}
		value := int32(r.readCoefficient(symbol&0xf)) << r.shift
		if index = r.skipZeros(block, index, symbol>>4); index <= r.end {
			block[index] = value
		}
	}
	if r.emptyBlockCount > 0 {
		r.emptyBlockCount--
		r.skipZeros(block, index, len(block))
	}
}

func (r *entropyReader) readEmptyBlockCount(bitCount int) {
	for r.emptyBlockCount = 1; r.isProgressive && bitCount > 0; bitCount-- {
		r.emptyBlockCount = r.emptyBlockCount<<1 | r.readBit()
	}
}

// skipZeros returns the index of the zero that follows zeroCount others from index on. In a refinement,
// each nonzero coefficient on the way gets its next bit.
func (r *entropyReader) skipZeros(block *jpegBlock, index, zeroCount int) int {
	if !r.isRefinement {
		return index + zeroCount
	}
	for ; index <= r.end; index++ {
		if block[index] != 0 {
			block[index] += (block[index]>>31 | 1) * int32(r.readBit()) << r.shift
		} else if zeroCount--; zeroCount < 0 {
			break
		}
	}
	return index
}

// cosines holds 4096 * cos(index * pi / 16).
var cosines = [32]int64{
	4096, 4017, 3784, 3406, 2896, 2276, 1567, 799, 0, -799, -1567, -2276, -2896, -3406, -3784, -4017,
	-4096, -4017, -3784, -3406, -2896, -2276, -1567, -799, 0, 799, 1567, 2276, 2896, 3406, 3784, 4017,
}

// basis is indexed by frequency and position.
var basis = func() (values [8][8]int64) {
	for index := range 64 {
		frequency, x := index/8, index%8
		if values[frequency][x] = cosines[(2*x+1)*frequency%32]; frequency == 0 {
			values[frequency][x] = cosines[4]
		}
	}
	return values
}()

// transformRows returns the inverse DCT of each row of block, transposed and scaled by 2^(13-shift).
func transformRows(block [64]int64, shift int) (transposed [64]int64) {
	for index, coefficient := range &block {
		for x := 0; x < 8 && coefficient != 0; x++ {
			transposed[x*8+index/8] += coefficient * basis[index%8][x]
		}
	}
	for index, sum := range &transposed {
		transposed[index] = (sum + 1<<(shift-1)) >> shift
	}
	return transposed
}

package raster

import "bytes"

// zigzagOrder maps the index of a coefficient in the file to its index in a block.
var zigzagOrder = [64]uint8{
	0, 1, 8, 16, 9, 2, 3, 10, 17, 24, 32, 25, 18, 11, 4, 5, 12, 19, 26, 33, 40, 48, 41, 34, 27, 20, 13, 6, 7, 14, 21, 28,
	35, 42, 49, 56, 57, 50, 43, 36, 29, 22, 15, 23, 30, 37, 44, 51, 58, 59, 52, 45, 38, 31, 39, 46, 53, 60, 61, 54, 47, 55, 62, 63,
}

// entropyReader reads the Huffman-coded blocks of a sequential scan (ITU-T T.81, section F.2.2).
type entropyReader struct {
	data        []byte
	currentByte byte
	bitCount    int
	predictors  [4]int64
	isCorrupt   bool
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
	data, isPresent := bytes.CutPrefix(r.data, []byte{0xff, markerFirstRestart + byte(index%8)})
	*r = entropyReader{data: data, isCorrupt: !isPresent}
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

// readBlock returns the dequantized coefficients of the next block of channel.
func (r *entropyReader) readBlock(channel int, dcTable, acTable, quantization []byte) (block [64]int64) {
	const zeroRunSymbol = 0xf0
	r.predictors[channel] += r.readCoefficient(r.readSymbol(dcTable) & 0xf)
	block[0] = r.predictors[channel] * int64(quantization[0])
	for index := 1; index < 64; index++ {
		symbol := r.readSymbol(acTable)
		if index += symbol >> 4; index >= 64 || (symbol&0xf == 0 && symbol != zeroRunSymbol) {
			break
		}
		block[zigzagOrder[index]] = r.readCoefficient(symbol&0xf) * int64(quantization[index])
	}
	return block
}

// cosines holds 4096 * cos(index * pi / 16).
var cosines = [32]int64{
	4096, 4017, 3784, 3406, 2896, 2276, 1567, 799, 0, -799, -1567, -2276, -2896, -3406, -3784, -4017,
	-4096, -4017, -3784, -3406, -2896, -2276, -1567, -799, 0, 799, 1567, 2276, 2896, 3406, 3784, 4017,
}

// transformRows returns the inverse DCT of each row of block, transposed and scaled by 2^(13-shift).
func transformRows(block [64]int64, shift int) (transposed [64]int64) {
	for index, coefficient := range block {
		row, frequency := index/8, index%8
		for x := 0; x < 8 && coefficient != 0; x++ {
			phase := (2*x + 1) * frequency % 32
			if frequency == 0 {
				phase = 4
			}
			transposed[x*8+row] += coefficient * cosines[phase]
		}
	}
	for index, sum := range transposed {
		transposed[index] = (sum + 1<<(shift-1)) >> shift
	}
	return transposed
}

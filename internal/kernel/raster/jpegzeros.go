package raster

import (
	"bytes"
	"context"
)

// Zeros that replace lost data, as in a preallocated file or an unreadable sector, are valid Huffman codes. With optimized
// tables they also encode the uniform areas of an intact file. The difference is that a damaged scan reaches its last block
// before the end of its data, which image/jpeg ignores.

const (
	// zeroRun is the shortest run of zeros for which a file's scans are verified.
	zeroRun = "\x00\x00\x00\x00\x00\x00\x00\x00"
	// maxSurplusBytes allows a restart marker or a stuffed byte after the last block.
	maxSurplusBytes = 2
)

// verifyScans rejects a file in which zeros replace entropy-coded data. It reconstructs no samples.
func verifyScans(ctx context.Context, input []byte) error {
	return (&jpegDecoder{isVerifying: true}).decodeScans(ctx, input)
}

// isZeroFilled takes the bytes that a scan's blocks consumed, and those up to the next marker. Padding alone is no damage.
func isZeroFilled(consumed, surplus []byte) bool {
	if surplus = bytes.TrimRight(surplus, "\xff"); len(surplus) <= maxSurplusBytes {
		return false
	}
	if len(bytes.TrimLeft(surplus, "\x00")) == 0 {
		return bytes.HasSuffix(consumed, []byte(zeroRun[:2]))
	}
	return bytes.HasSuffix(consumed, []byte(zeroRun[:2])) || bytes.Contains(consumed, []byte(zeroRun))
}

// skipBlock reads past a block. A refinement's length depends on which coefficients are nonzero, so nonzeroMasks records that.
func (c *jpegComponent) skipBlock(reader *entropyReader, channel, blockIndex int) {
	var block jpegBlock
	if reader.start == 0 {
		reader.readBlock(&block, channel, c.dcTable, c.acTable)
		return
	}
	mask := c.nonzeroMasks[blockIndex]
	for index := reader.start; index <= reader.end; index++ {
		block[index] = int32(mask >> index & 1)
	}
	reader.readBlock(&block, channel, c.dcTable, c.acTable)
	for index := reader.start; index <= reader.end; index++ {
		if block[index] != 0 {
			mask |= 1 << index
		}
	}
	c.nonzeroMasks[blockIndex] = mask
}

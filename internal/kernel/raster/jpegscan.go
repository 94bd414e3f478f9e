package raster

import (
	"context"
	"image"
	"slices"

	"github.com/kaldmark-port/tallyport/internal/kernel/work"
)

// jpegComponent is one channel of a frame.
type jpegComponent struct {
	id, quantizationID byte
	factors            image.Point
	// samples covers whole MCUs. coefficients has one entry for each of its blocks, in a progressive frame only.
	samples      Plane
	coefficients []jpegBlock
	// nonzeroMasks replaces coefficients in verifyScans.
	nonzeroMasks []uint64
	// The tables are those of the component's latest scan.
	quantization     []int32
	dcTable, acTable []byte
}

// decodeScan decodes the entropy-coded data that follows the scan header d.scan.
func (d *jpegDecoder) decodeScan(ctx context.Context, data []byte) error {
	channels, reader := d.selectComponents(), &entropyReader{data: data, band: band{end: 63}}
	if tail := d.scan[len(d.scan)-3:]; d.isProgressive {
		reader.band = band{start: int(tail[0]), end: int(tail[1]), isProgressive: true, isRefinement: tail[2]>>4 != 0, shift: tail[2] & 0xf}
	}
	if channels == nil || !reader.isValid(len(channels)) {
		return rejectCorrupt(formatJPEG)
	}
	mcuCounts := d.countBlocks(image.Pt(1, 1))
	if len(channels) == 1 { // Each block that the image covers is an MCU.
		mcuCounts = d.countBlocks(d.components[channels[0]].factors)
	}
	for mcu := range mcuCounts.X * mcuCounts.Y {
		if mcu%mcuCounts.X == 0 {
			if err := work.Yield(ctx); err != nil {
				return err
			}
		}
		if d.restartInterval > 0 && mcu > 0 && mcu%d.restartInterval == 0 {
			reader.readRestartMarker(mcu/d.restartInterval - 1)
		}
		if d.decodeMCU(reader, channels, mcu%mcuCounts.X, mcu/mcuCounts.X); reader.isCorrupt {
			return rejectCorrupt(formatJPEG)
		}
	}
	if d.isVerifying && isZeroFilled(data[:len(data)-len(reader.data)], reader.data) {
		return rejectCorrupt(formatJPEG)
	}
	return nil
}

// selectComponents assigns the tables of the scan's components, and returns their indexes, or nil for an invalid header.
func (d *jpegDecoder) selectComponents() (channels []int) {
	for selector := range slices.Chunk(d.scan[1:len(d.scan)-3], 2) {
		channel := slices.IndexFunc(d.components, func(component jpegComponent) bool { return component.id == selector[0] })
		if channel < 0 || slices.Contains(channels, channel) {
			return nil
		}
		component := &d.components[channel]
		component.dcTable, component.acTable = d.huffman[selector[1]>>4], d.huffman[0x10|selector[1]&0xf]
		if component.quantization = d.quantization[component.quantizationID]; component.quantization == nil {
			return nil
		}
		channels = append(channels, channel)
	}
	return channels
}

func (d *jpegDecoder) decodeMCU(reader *entropyReader, channels []int, column, row int) {
	for _, channel := range channels {
		component, factors := &d.components[channel], image.Pt(1, 1)
		if len(channels) > 1 {
			factors = component.factors
		}
		for offset := range factors.X * factors.Y {
			blockIndex := (row*factors.Y+offset/factors.X)*component.samples.Width/8 + column*factors.X + offset%factors.X
			if d.isVerifying {
				component.skipBlock(reader, channel, blockIndex)
				continue
			}
			if d.isProgressive {
				reader.readBlock(&component.coefficients[blockIndex], channel, component.dcTable, component.acTable)
				continue
			}
			var block jpegBlock
			reader.readBlock(&block, channel, component.dcTable, component.acTable)
			component.reconstructBlock(&block, blockIndex)
		}
	}
}

func (c *jpegComponent) reconstructBlock(coefficients *jpegBlock, blockIndex int) {
	var block [64]int64
	for index, coefficient := range coefficients {
		block[zigzagOrder[index]] = int64(coefficient) * int64(c.quantization[index])
	}
	columnCount := c.samples.Width / 8
	pixels := c.samples.Pixels[8*(blockIndex/columnCount*c.samples.Width+blockIndex%columnCount):]
	for index, sample := range transformRows(transformRows(block, 10), 16) {
		pixels[index/8*c.samples.Width+index%8] = uint8(min(max(128+sample, 0), 255))
	}
}

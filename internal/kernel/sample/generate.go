package sample

import (
	"encoding/binary"
	"fmt"
	"hash/adler32"
	"hash/crc32"
	"image"

	"github.com/kaldmark-port/tallyport/internal/kernel"
)

// MinGeneratedBytes is the smallest size that Generate supports.
const MinGeneratedBytes = 1000

const (
	pngChunkOverheadBytes = 12
	// pngReservedBytes covers the PNG structure and a padding chunk that holds the seed.
	pngReservedBytes = 128
)

// Generate returns a valid input of exactly sizeBytes for the named kernel. Each seed gives
// different bytes, and up to 5 MiB a cost of kernel.MinCostMs suffices. The image or log is
// small, and padding that the kernel must skip fills the rest.
//
// It panics if kernelName is unknown or sizeBytes is outside [MinGeneratedBytes, kernel.MaxInputBytes].
func Generate(kernelName string, seed uint64, sizeBytes int) []byte {
	if sizeBytes < MinGeneratedBytes || sizeBytes > kernel.MaxInputBytes {
		panic(fmt.Sprintf("sample: sizeBytes %d is outside [%d, %d]", sizeBytes, MinGeneratedBytes, kernel.MaxInputBytes))
	}
	switch kernelName {
	case kernel.DamageCheck:
		width := 128
		for (width+1)*width*3/4 > sizeBytes-pngReservedBytes {
			width /= 2
		}
		wall, _ := DrawContainer(seed, width, width*3/4, 1)
		return encodePaddedPNG(wall, 8, seed, sizeBytes)
	case kernel.PlateRead:
		return encodePaddedPNG(DrawPlate(GenerateContainerNumber(seed), 2), 1, seed, sizeBytes)
	case kernel.ColdChain:
		return generatePaddedLog(seed, sizeBytes)
	default:
		panic(fmt.Sprintf("sample: unknown kernel %q", kernelName))
	}
}

// encodePaddedPNG writes picture, at a bitDepth of 1 or 8, in one stored DEFLATE block, followed by
// a private ancillary chunk. image/png would allocate a compressor of about 1 MB per call.
func encodePaddedPNG(picture *image.Gray, bitDepth byte, seed uint64, sizeBytes int) []byte {
	file := append(make([]byte, 0, sizeBytes), "\x89PNG\r\n\x1a\n"...)
	file = appendChunk(file, "IHDR", func(data []byte) []byte {
		data = binary.BigEndian.AppendUint32(data, uint32(picture.Rect.Dx()))
		data = binary.BigEndian.AppendUint32(data, uint32(picture.Rect.Dy()))
		return append(data, bitDepth, 0, 0, 0, 0)
	})
	file = appendChunk(file, "IDAT", func(data []byte) []byte {
		data = append(data, 0x78, 0x01, 0x01, 0, 0, 0, 0) // zlib header, final stored block, LEN, NLEN.
		start := len(data)
		data = appendScanlines(data, picture, bitDepth)
		binary.LittleEndian.PutUint16(data[start-4:], uint16(len(data)-start))
		binary.LittleEndian.PutUint16(data[start-2:], ^uint16(len(data)-start))
		return binary.BigEndian.AppendUint32(data, adler32.Checksum(data[start:]))
	})
	paddingBytes := sizeBytes - len(file) - 2*pngChunkOverheadBytes
	file = appendChunk(file, "paDd", func(data []byte) []byte { return appendPadding(data, seed, paddingBytes) })
	return appendChunk(file, "IEND", func(data []byte) []byte { return data })
}

func appendChunk(file []byte, chunkType string, appendData func([]byte) []byte) []byte {
	start := len(file)
	file = appendData(append(append(file, 0, 0, 0, 0), chunkType...))
	binary.BigEndian.PutUint32(file[start:], uint32(len(file)-start-8))
	return binary.BigEndian.AppendUint32(file, crc32.ChecksumIEEE(file[start+4:]))
}

func appendScanlines(data []byte, picture *image.Gray, bitDepth byte) []byte {
	for y := range picture.Rect.Dy() {
		row := picture.Pix[y*picture.Stride:][:picture.Rect.Dx()]
		data = append(data, 0) // Filter type None.
		if bitDepth == 8 {
			data = append(data, row...)
			continue
		}
		for x, luminance := range row {
			if x%8 == 0 {
				data = append(data, 0)
			}
			data[len(data)-1] |= luminance & 0x80 >> (x % 8)
		}
	}
	return data
}

// generatePaddedLog spreads the padding over a third column.
func generatePaddedLog(seed uint64, sizeBytes int) []byte {
	const maxRowCount = 288
	file := append(make([]byte, 0, sizeBytes), "timestamp,temperature_c,diagnostics\n"...)
	rowCount := min(maxRowCount, (sizeBytes-len(file))/(maxReadingBytes+len(",\n")+seedDigits))
	generator := newRandom(seed)
	for rowIndex := range rowCount {
		rowEnd := len(file) + (sizeBytes-len(file))/(rowCount-rowIndex)
		file = append(appendReading(file, generator, rowIndex, rowCount), ',')
		file = append(appendPadding(file, seed+uint64(rowIndex), rowEnd-len(file)-1), '\n')
	}
	return file
}

// seedDigits is the length of a seed in hexadecimal.
const seedDigits = 16

// appendPadding appends count bytes that repeat seed in hexadecimal. data must have the capacity.
func appendPadding(data []byte, seed uint64, count int) []byte {
	padding := data[len(data) : len(data)+count]
	for index := range min(count, seedDigits) {
		padding[index] = "0123456789abcdef"[seed>>(60-4*index)&0xf]
	}
	for filled := seedDigits; filled < count; filled *= 2 {
		copy(padding[filled:], padding[:filled])
	}
	return data[:len(data)+count]
}

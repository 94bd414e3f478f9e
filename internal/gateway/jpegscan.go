package gateway

import (
	"bytes"
	"encoding/binary"
)

// This file counts the coded units (MCUs) of a sequential JPEG, as ITU-T T.81 defines them. Huffman codes resynchronize, so the
// start of one photo and the end of another decode without an error, but seldom to the number of units that the header states.

// The markers of the segments that the count needs.
const (
	jpegBaselineMarker, jpegExtendedMarker = 0xc0, 0xc1
	jpegTablesMarker, jpegIntervalMarker   = 0xc4, 0xdd
	jpegFirstRestartMarker                 = 0xd0
)

// huffmanTable maps the next 16 bits to a code's length, in the high byte, and its symbol. It has 0 for an invalid code.
type huffmanTable [1 << 16]uint16

// jpegScan describes an image's first scan.
type jpegScan struct {
	// blocks has the DC and the AC table of each block in a unit.
	blocks [][2]*huffmanTable
	// intervalUnitCount is the number of units between two restart markers, or 0.
	unitCount, intervalUnitCount int
	data                         []byte
}

// hasWrongUnitCount reports whether a JPEG's data are whole units, but too many or too few. Other bytes before the end marker,
// which some cameras write, and other kinds of damage do not count.
func hasWrongUnitCount(content []byte) bool {
	scan := parseJPEGScan(content)
	if scan == nil {
		return false
	}
	rest, buffer := scan.data, make([]byte, 0, len(scan.data)+8)
	for remainingCount := scan.unitCount; remainingCount > 0; {
		expectedCount := remainingCount
		if scan.intervalUnitCount > 0 {
			expectedCount = min(expectedCount, scan.intervalUnitCount)
		}
		var interval []byte
		if interval, rest = readInterval(buffer, rest); scan.endsAtOtherCount(interval, expectedCount) {
			return true
		} else if len(rest) < 2 || rest[1]&^7 != jpegFirstRestartMarker {
			break
		}
		rest, remainingCount = rest[2:], remainingCount-expectedCount
	}
	return false
}

// readInterval appends the data before the next marker to buffer, without the stuffed bytes. rest starts with that marker.
func readInterval(buffer, data []byte) (interval, rest []byte) {
	for {
		index := bytes.IndexByte(data, 0xff)
		if index < 0 || index == len(data)-1 {
			return buffer, nil
		} else if data[index+1] != 0 {
			return append(buffer, data[:index]...), data[index:]
		}
		buffer, data = append(buffer, data[:index+1]...), data[index+2:]
	}
}

// endsAtOtherCount reports whether interval ends with the padding of a unit, and has none after expectedCount units.
func (s *jpegScan) endsAtOtherCount(interval []byte, expectedCount int) bool {
	bitCount, position, unitCount := 8*len(interval), 0, 0
	interval = append(interval, 0, 0, 0, 0)
	isAtPadding := func() bool { return position%8 == 0 || (^interval[position/8])<<(position%8) == 0 }
	for ; bitCount-position >= 8 || !isAtPadding(); unitCount++ {
		if unitCount == expectedCount && isAtPadding() {
			return false
		}
		for _, tables := range s.blocks {
			for table, coefficientIndex := tables[0], 0; coefficientIndex < 64; table = tables[1] {
				code := table[uint16(binary.BigEndian.Uint32(interval[position/8:])>>(16-position%8))]
				if position += int(code>>8 + code&15); code == 0 || position > bitCount {
					return false
				} else if coefficientIndex > 0 && code&15 == 0 && byte(code) != 0xf0 { // The end of the block.
					break
				}
				coefficientIndex += 1 + int(code>>4&15)
			}
		}
	}
	return unitCount != expectedCount && unitCount > 0
}

// parseJPEGScan returns nil unless content is a sequential JPEG with its own Huffman tables, and all components in one scan.
func parseJPEGScan(content []byte) *jpegScan {
	if !bytes.HasPrefix(content, []byte(jpegSignature)) {
		return nil
	}
	var frame []byte
	scan, tables := new(jpegScan), map[byte][]byte{}
	for rest := content[2:]; len(rest) >= 4 && rest[0] == 0xff; {
		marker, endOffset := rest[1], 2+int(binary.BigEndian.Uint16(rest[2:]))
		if endOffset < 4 || endOffset > len(rest) {
			return nil
		}
		segment := rest[4:endOffset]
		switch rest = rest[endOffset:]; {
		case marker == jpegBaselineMarker || marker == jpegExtendedMarker:
			frame = segment
		case marker == jpegIntervalMarker && len(segment) == 2:
			scan.intervalUnitCount = int(binary.BigEndian.Uint16(segment))
		case marker == jpegTablesMarker:
			splitHuffmanTables(segment, tables)
		case marker == jpegScanMarker:
			if scan.data = rest; !scan.setLayout(frame, segment, tables) {
				return nil
			}
			return scan
		}
	}
	return nil
}

// splitHuffmanTables adds each table's 16 counts and its symbols to tables, by its class and ID.
func splitHuffmanTables(segment []byte, tables map[byte][]byte) {
	for len(segment) > 17 {
		endOffset := 17
		for _, count := range segment[1:17] {
			endOffset += int(count)
		}
		if endOffset > len(segment) {
			return
		}
		tables[segment[0]], segment = segment[1:endOffset], segment[endOffset:]
	}
}

// newHuffmanTable takes a value of splitHuffmanTables, or nil for a table without codes.
func newHuffmanTable(definition []byte) *huffmanTable {
	table := new(huffmanTable)
	unfilled, symbols := table[:], definition[min(len(definition), 16):]
	for lengthIndex, count := range definition[:min(len(definition), 16)] {
		for _, symbol := range symbols[:count] {
			entries := unfilled[:min(len(unfilled), 1<<(15-lengthIndex))]
			for index := range entries {
				entries[index] = uint16(lengthIndex+1)<<8 | uint16(symbol)
			}
			unfilled = unfilled[len(entries):]
		}
		symbols = symbols[count:]
	}
	return table
}

// setLayout reads the headers of the frame and the scan, and reports whether they have the same components.
func (s *jpegScan) setLayout(frame, header []byte, tables map[byte][]byte) bool {
	if len(frame) < 9 || frame[5] > 4 || len(frame) != 6+3*int(frame[5]) || len(header) != 4+2*int(frame[5]) {
		return false
	}
	unitWidth, unitHeight := 8, 8
	for index := range int(frame[5]) {
		columnCount, rowCount, tableIDs := int(frame[7+3*index]>>4), int(frame[7+3*index]&15), header[2+2*index]
		if frame[5] == 1 {
			columnCount, rowCount = 1, 1
		}
		unitWidth, unitHeight = max(unitWidth, 8*columnCount), max(unitHeight, 8*rowCount)
		block := [2]*huffmanTable{newHuffmanTable(tables[tableIDs>>4]), newHuffmanTable(tables[0x10|tableIDs&15])}
		for range columnCount * rowCount {
			s.blocks = append(s.blocks, block)
		}
	}
	height, width := int(binary.BigEndian.Uint16(frame[1:])), int(binary.BigEndian.Uint16(frame[3:]))
	s.unitCount = ((width + unitWidth - 1) / unitWidth) * ((height + unitHeight - 1) / unitHeight)
	return len(s.blocks) > 0
}

package raster

import (
	"bytes"
	"encoding/binary"
)

const (
	orientationTag             = 0x0112
	firstTransposedOrientation = 5
	lastOrientation            = 8
	exifTypeLong               = 4
	exifEntryBytes             = 12
)

// parseOrientation returns the EXIF orientation (1 to 8) in an APP1 segment or an eXIf chunk, or 0 if it has none.
func parseOrientation(segment []byte) int {
	tiff := bytes.TrimPrefix(segment, []byte("Exif\x00\x00"))
	if len(tiff) < 8 || (string(tiff[:2]) != "II" && string(tiff[:2]) != "MM") {
		return 0
	}
	var order binary.ByteOrder = binary.BigEndian
	if tiff[0] == 'I' {
		order = binary.LittleEndian
	}
	directoryOffset := int64(order.Uint32(tiff[4:]))
	if directoryOffset+2 > int64(len(tiff)) {
		return 0
	}
	entries := tiff[directoryOffset+2:]
	for range min(int(order.Uint16(tiff[directoryOffset:])), len(entries)/exifEntryBytes) {
		value := uint32(order.Uint16(entries[8:]))
		if order.Uint16(entries[2:]) == exifTypeLong {
			value = order.Uint32(entries[8:])
		}
		if order.Uint16(entries) == orientationTag && value <= lastOrientation {
			return int(value)
		}
		entries = entries[exifEntryBytes:]
	}
	return 0
}

// applyOrientation returns stored as a viewer displays it.
func applyOrientation(stored Plane, orientation int) Plane {
	if orientation <= 1 {
		return stored
	}
	isTransposed := orientation >= firstTransposedOrientation
	mirrorsX := orientation == 2 || orientation == 3 || orientation == 7 || orientation == 8
	mirrorsY := orientation == 3 || orientation == 4 || orientation == 6 || orientation == 7
	displayed := NewPlane(stored.Width, stored.Height)
	if isTransposed {
		displayed.Width, displayed.Height = stored.Height, stored.Width
	}
	for y := range displayed.Height {
		for x := range displayed.Width {
			storedX, storedY := x, y
			if isTransposed {
				storedX, storedY = y, x
			}
			if mirrorsX {
				storedX = stored.Width - 1 - storedX
			}
			if mirrorsY {
				storedY = stored.Height - 1 - storedY
			}
			displayed.Pixels[y*displayed.Width+x] = stored.Pixels[storedY*stored.Width+storedX]
		}
	}
	return displayed
}

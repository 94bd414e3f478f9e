package gateway

import (
	"bytes"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// buildGrayJPEG returns an image of 4 units. Each 6-bit unit in data is 000001: a DC difference of 0, and the end of the block.
func buildGrayJPEG(intervalUnitCount byte, data string) []byte {
	dcTable := slices.Concat([]byte{0x00, 0, 1}, make([]byte, 14), []byte{0})
	acTable := slices.Concat([]byte{0x10, 0, 0, 0, 2}, make([]byte, 12), []byte{1, 0})
	return slices.Concat([]byte("\xff\xd8\xff\xc0\x00\x0b\x08\x00\x10\x00\x10\x01\x01\x11\x00\xff\xc4\x00\x27"), dcTable, acTable,
		[]byte{0xff, jpegIntervalMarker, 0, 4, 0, intervalUnitCount}, []byte("\xff\xda\x00\x08\x01\x01\x00\x00\x3f\x00"+data+jpegEnd))
}

func TestWholeUnitsMustMatchTheHeader(t *testing.T) {
	const oneUnit, twoUnits, threeUnits, fourUnits = "\x07", "\x04\x1f", "\x04\x10\x7f", "\x04\x10\x41"
	require.False(t, hasWrongUnitCount(buildGrayJPEG(0, fourUnits)))
	require.False(t, hasWrongUnitCount(buildGrayJPEG(0, fourUnits+oneUnit)), "extra bytes follow the padding")
	require.True(t, hasWrongUnitCount(buildGrayJPEG(0, threeUnits)))
	require.False(t, hasWrongUnitCount(buildGrayJPEG(3, threeUnits+"\xff\xd0"+oneUnit)))
	require.True(t, hasWrongUnitCount(buildGrayJPEG(2, twoUnits+"\xff\xd0"+threeUnits)))
	require.True(t, hasWrongUnitCount(buildGrayJPEG(2, oneUnit+"\xff\xd0"+twoUnits)))

	photo, err := os.ReadFile("../../samples/plate.jpg")
	require.NoError(t, err)
	for extraBytes := range 100 {
		require.False(t, hasWrongUnitCount(slices.Concat(photo[:len(photo)-2], bytes.Repeat([]byte{byte(extraBytes)}, extraBytes), []byte(jpegEnd))))
	}
}

func FuzzHasWrongUnitCount(f *testing.F) {
	f.Add(buildGrayJPEG(2, "\x04\x1f\xff\xd0\x04\x1f"))
	f.Fuzz(func(t *testing.T, content []byte) {
		original := slices.Clone(content)
		hasWrongUnitCount(content)
		require.True(t, bytes.Equal(original, content))
	})
}

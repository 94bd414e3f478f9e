package gateway

import (
	"encoding/binary"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryPrefixOfAnImageIsTruncated(t *testing.T) {
	png, err := os.ReadFile("../../samples/plate.png")
	require.NoError(t, err)
	jpeg, err := os.ReadFile("../../samples/plate.jpg")
	require.NoError(t, err)
	withThumbnail := slices.Concat(jpeg[:2], []byte("\xff\xff\xe1\x00\x0cExif\x00\x00\xff\xd8\xff\xd9"), jpeg[2:])
	for _, image := range [][]byte{png, jpeg, withThumbnail} {
		for length := 0; length < len(image); length += 1 + min(length, len(image)-length)/100 {
			require.True(t, isTruncated(image[:length]), "%d of %d bytes", length, len(image))
		}
		require.False(t, isTruncated(image))
		require.False(t, isTruncated(append(image, "a camera's trailer \xff\xda"...)))
	}
	require.False(t, isTruncated([]byte("\xff\xfet\x00i\x00m\x00e\x00")), "UTF-16 text")
}

// addImageIndex returns first with a Multi-Picture index, and then second. The index overstates the size of first by excessBytes.
func addImageIndex(order binary.AppendByteOrder, orderMark string, first, second []byte, excessBytes int) []byte {
	const segmentBytes, indexOffset = 66, 10
	index := order.AppendUint32(order.AppendUint16([]byte(orderMark), 42), 8)
	index = order.AppendUint16(order.AppendUint16(order.AppendUint16(index, 1), 0xb002), 7)
	firstBytes := len(first) + segmentBytes + excessBytes
	for _, number := range []int{32, 26, 0, 0, firstBytes, 0, 0, 0, len(second), firstBytes - indexOffset, 0} {
		index = order.AppendUint32(index, uint32(number))
	}
	return slices.Concat(first[:2], []byte("\xff\xe2\x00\x40MPF\x00"), index, first[2:], second)
}

func TestPrefixOfAnAppendedImageIsTruncated(t *testing.T) {
	image := []byte("\xff\xd8\xff\xda\x00\x02scan\xff\xd9")
	for _, content := range [][]byte{addImageIndex(binary.BigEndian, "MM", image, image, 0), addImageIndex(binary.LittleEndian, "II", image, image, 0)} {
		for length := range content {
			isFirstImage := length == len(content)-len(image) // A tool that removes the second image leaves the same bytes.
			require.Equal(t, !isFirstImage, isTruncated(content[:length]), "%d of %d bytes", length, len(content))
		}
		require.False(t, isTruncated(content))
	}
	unlisted := slices.Concat(image, image, []byte{0, 0}, image)
	for length := len(unlisted) - len(image) + 2; length < len(unlisted); length++ {
		require.True(t, isTruncated(unlisted[:length]), "%d of %d bytes", length, len(unlisted))
	}
	require.False(t, isTruncated(unlisted))
	require.False(t, isTruncated(addImageIndex(binary.BigEndian, "MM", image, nil, 100)), "an editor has kept the index")
}

func FuzzIsTruncated(f *testing.F) {
	f.Add(addImageIndex(binary.BigEndian, "MM", []byte("\xff\xd8\xff\xda\xff\xd9"), []byte("\xff\xd8\xff\xda\xff\xd9"), 0))
	f.Add([]byte("\xff\xd8\xff\xe1\x00\x00\xff\xff\xda\xff\xd9"))
	f.Fuzz(func(t *testing.T, content []byte) {
		if len(content) > 8 && !isTruncated(content) {
			require.False(t, isTruncated(append(content, 0)), "a trailer truncates nothing")
		}
	})
}

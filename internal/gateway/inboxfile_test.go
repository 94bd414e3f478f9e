package gateway

import (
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

func FuzzIsTruncated(f *testing.F) {
	f.Add([]byte("\xff\xd8\xff\xe1\x00\x00\xff\xff\xda\xff\xd9"))
	f.Fuzz(func(t *testing.T, content []byte) {
		if len(content) > 8 && !isTruncated(content) {
			require.False(t, isTruncated(append(content, 0)), "a trailer truncates nothing")
		}
	})
}

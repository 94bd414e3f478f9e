package kernel_test

import (
	"bytes"
	"encoding/binary"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/kernel"
	"github.com/kaldmark-port/tallyport/internal/kernel/raster"
)

func encodeJPEGSegment(marker byte, body ...byte) []byte {
	return append(binary.BigEndian.AppendUint16([]byte{0xff, marker}, uint16(len(body)+2)), body...)
}

// encodeUniformJPEG returns a baseline JPEG whose blocks take 2 bits each. scanned lists the component IDs of its one scan.
func encodeUniformJPEG(width, height int, factors [3]byte, extraSegment []byte, scanned []byte, blockCount int) []byte {
	table := slices.Concat([]byte{1}, make([]byte, 15), []byte{0})
	scan := []byte{byte(len(scanned))}
	for _, id := range scanned {
		scan = append(scan, id, 0)
	}
	return slices.Concat([]byte{0xff, 0xd8}, extraSegment,
		encodeJPEGSegment(0xdb, append([]byte{0}, bytes.Repeat([]byte{1}, 64)...)...),
		encodeJPEGSegment(0xc0, 8, byte(height>>8), byte(height), byte(width>>8), byte(width), 3, 1, factors[0], 0, 2, factors[1], 0, 3, factors[2], 0),
		encodeJPEGSegment(0xc4, slices.Concat([]byte{0x00}, table, []byte{0x10}, table)...),
		encodeJPEGSegment(0xda, append(scan, 0, 63, 0)...), make([]byte, blockCount/4+1), []byte{0xff, 0xd9})
}

// An Adobe segment with transform 0 makes image/jpeg convert to RGBA, whatever the component IDs.
func TestAdobeJPEGStaysWithinDecodedLimit(t *testing.T) {
	const width, height = 16384, 9808
	adobe := encodeJPEGSegment(0xee, append([]byte("Adobe"), 0, 100, 0, 0, 0, 0, 0)...)
	input := encodeUniformJPEG(width, height, [3]byte{0x42, 0x11, 0x11}, adobe, []byte{1, 2, 3}, 10*width/32*height/16)
	costMs := kernel.EstimateCostMs(kernel.DamageCheck, input)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	start := time.Now()
	output, err := kernel.Builtin{}.Run(t.Context(), kernel.Job{Kernel: kernel.DamageCheck, Version: 1, CostMs: costMs, Input: input})
	runtime.ReadMemStats(&after)
	require.NoError(t, err)
	allocatedBytes := after.TotalAlloc - before.TotalAlloc
	t.Logf("input %d bytes, cost %d ms, duration %v, allocated %d MiB, output %s", len(input), costMs, time.Since(start), allocatedBytes>>20, output)
	require.Less(t, allocatedBytes, uint64(raster.MaxDecodedBytes+16<<20))
}

// The expected output is that of Go 1.26. Run it with each toolchain.
func TestOutputIsIndependentOfToolchain(t *testing.T) {
	input := encodeUniformJPEG(64, 64, [3]byte{0x22, 0x21, 0x11}, nil, []byte{1, 2, 3}, 16*7)
	output, err := kernel.Builtin{}.Run(t.Context(), kernel.Job{Kernel: kernel.DamageCheck, Version: 1, CostMs: 50, Input: input})
	require.NoError(t, err)
	t.Logf("%s, input %d bytes: %s", runtime.Version(), len(input), output)
	require.JSONEq(t, `{"error":"JPEG image is corrupt or uses an unsupported encoding","code":"invalid_input","revision":5}`, string(output))
}

func TestCameraAndPrintJPEGsAreRead(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"mjpeg-frame.jpg", "cmyk-subsampled.jpg"} {
		require.Contains(t, runJob(t, newJob(kernel.PlateRead, 50, readFile(t, "testdata/"+name))), `"text":"CSQU3054383"`, name)
	}
}

// libjpeg and zlib encoded one picture in each layout, so this checks the self-test's digests independently.
func TestEveryLayoutDecodesToItsSourcePicture(t *testing.T) {
	t.Parallel()
	for _, path := range listFiles(t, "selftest/decode/*") {
		input := readFile(t, path)
		header, err := raster.Inspect(input)
		require.NoError(t, err, path)
		plane, err := header.Decode(t.Context(), input, raster.MaxSide)
		require.NoError(t, err, path)
		require.Len(t, plane.Pixels, 37*27)
		for offset, luminance := range plane.Pixels {
			x, y := offset%plane.Width-24, offset/plane.Width-20
			require.InDelta(t, 40+4*max(x, -x)+3*max(y, -y), luminance, 8, "%s, pixel %d", path, offset)
		}
	}
}

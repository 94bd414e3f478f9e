package deviceapi

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/knownbug"
)

// throttledWriter is a response on a link with a constant rate.
type throttledWriter struct {
	*httptest.ResponseRecorder
	bytesPerSecond int
	deadline       time.Time
}

func (w *throttledWriter) SetWriteDeadline(deadline time.Time) error {
	w.deadline = deadline
	return nil
}

func (w *throttledWriter) Write(data []byte) (int, error) {
	duration := time.Duration(len(data)) * time.Second / time.Duration(w.bytesPerSecond)
	if duration > time.Until(w.deadline) {
		return 0, os.ErrDeadlineExceeded
	}
	time.Sleep(duration)
	return w.ResponseRecorder.Write(data)
}

func TestFileDownloadTimesOutOnlyIfItStalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		file := bytes.Repeat([]byte("proof"), 1<<20)
		for bytesPerSecond, expectedBytes := range map[int]int{16_000: len(file), 100: 0} {
			writer := &throttledWriter{ResponseRecorder: httptest.NewRecorder(), bytesPerSecond: bytesPerSecond}
			current := &call{ResponseWriter: writer, request: &http.Request{}}
			current.setDeadline(time.Now().Add(unaryTimeout))
			current.writeFile(file)
			require.Equal(t, expectedBytes, writer.Body.Len())
			require.True(t, bytes.HasPrefix(file, writer.Body.Bytes()))
			require.GreaterOrEqual(t, current.responseBytes, len(file), "the whole file must be charged to the connection")
		}
	})
}

// windowedWriter is a throttledWriter whose client reopens its TCP window only after it has read windowBytes.
type windowedWriter struct {
	throttledWriter
	windowBytes int
}

func (w *windowedWriter) Write(data []byte) (int, error) {
	if sentBytes := w.Body.Len(); sentBytes > 0 && sentBytes%w.windowBytes == 0 {
		duration := time.Duration(w.windowBytes) * time.Second / time.Duration(w.bytesPerSecond)
		if duration > time.Until(w.deadline) {
			return 0, os.ErrDeadlineExceeded
		}
		time.Sleep(duration)
	}
	return w.ResponseRecorder.Write(data)
}

func TestSteadyDownloadSurvivesALargeTCPWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		writeDownload := func(bytesPerSecond int) error {
			writer := &windowedWriter{throttledWriter{ResponseRecorder: httptest.NewRecorder(), bytesPerSecond: bytesPerSecond}, 2 * inputChunkBytes}
			_, err := (&call{ResponseWriter: writer, request: &http.Request{}}).writeChunks(make([]byte, 1<<20))
			return err
		}
		require.NoError(t, writeDownload(3<<10))
		knownbug.ExpectFailure(t, "N55-3", writeDownload(1536))
	})
}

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

package worker_test

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/worker/workertest"
)

// writeSlowly sends burstBytes of input at once, and the rest within 15 s.
func writeSlowly(t *testing.T, conn *tls.Conn, input []byte, burstBytes int) {
	writeBytes(t, conn, input[:burstBytes])
	for part := range slices.Chunk(input[burstBytes:], (len(input)-burstBytes)/150+1) {
		time.Sleep(100 * time.Millisecond)
		writeBytes(t, conn, part)
	}
}

func TestSteadySlowPutIsAccepted(t *testing.T) {
	for inputBytes, burstBytes := range map[int]int{30_000: 16 << 10, 100_000: 16 << 10, 1000: 0} {
		workertest.RunSubtestInFakeTime(t, fmt.Sprint(inputBytes), func(t *testing.T) {
			m := startFleet(t, 1)[0]
			j, conn := newJob(0, inputBytes, nil, m).assignTo(m), dialWithoutKey(t, m, "http/1.1")
			writeBytes(t, conn, fmt.Appendf(nil, "PUT /v1/inputs/%s HTTP/1.1\r\nHost: worker\r\nContent-Length: %d\r\n\r\n", j.RequestDigest, inputBytes))
			writeSlowly(t, conn, j.input, burstBytes)
			response, err := http.ReadResponse(bufio.NewReader(conn), nil)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			require.Equal(t, http.StatusNoContent, response.StatusCode)
		})
	}
}

func TestSteadySlowFrameIsAccepted(t *testing.T) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		m := startFleet(t, 1)[0]
		j, conn := newJob(0, 100_000, nil, m).assignTo(m), dialWithoutKey(t, m, "tallyport-upload-bulk/1")
		startDataFrame(t, conn, j, len(j.input))
		writeSlowly(t, conn, j.input, 16<<10)
		j.requireOutputs(m)
	})
}

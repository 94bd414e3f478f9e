package worker_test

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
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

// The relay gets no extension while its seat is down, so it neither pushes to an added replica nor serves its pulls.
func TestReplicaUnknownToTheRelayPullsWithinOneInterval(t *testing.T) {
	const maxPullInterval = 4250 * time.Millisecond // It includes the rounding to the grid.
	for uploadDelay := time.Second; uploadDelay <= 18*time.Second; uploadDelay += time.Second {
		workertest.RunSubtestInFakeTime(t, uploadDelay.String(), func(t *testing.T) {
			fleet := startFleet(t, 4)
			j := newJob(0, 100_000, fleet[0], fleet[:3]...).assignTo(fleet[:3]...)
			j.extendTo(fleet[3], fleet[1], fleet[2])
			time.Sleep(uploadDelay)
			newDevice(t).requireUpload(j, fleet[0])
			time.Sleep(maxPullInterval)
			require.EqualValues(t, 1, fleet[3].GetStats().RunsStarted)
		})
	}
}

func TestSlowBodyWithoutAJobTimesOut(t *testing.T) {
	encodePutHeader := func(digest string, inputBytes int) []byte {
		return fmt.Appendf(nil, "PUT /v1/inputs/%s HTTP/1.1\r\nHost: worker\r\nContent-Length: %d\r\n\r\n", digest, inputBytes)
	}
	unknownDigest := newJob(0, 1, nil).RequestDigest.String()
	for name, test := range map[string]struct {
		protocol string
		header   []byte
	}{
		"inline PUT":    {"http/1.1", encodePutHeader(unknownDigest, inlineBytes)},
		"streamed PUT":  {"http/1.1", encodePutHeader(unknownDigest, 100_000)},
		"malformed PUT": {"http/1.1", encodePutHeader("x", inlineBytes)},
		"inline frame":  {"tallyport-upload/1", encodeFrameHeader(1, inlineBytes)},
		"data frame":    {"tallyport-upload-bulk/1", encodeFrameHeader(4, inlineBytes)},
	} {
		workertest.RunSubtestInFakeTime(t, name, func(t *testing.T) {
			conn, startTime := dialWithoutKey(t, startFleet(t, 1)[0], test.protocol), time.Now()
			require.NoError(t, conn.SetDeadline(startTime.Add(90*time.Second)))
			writeBytes(t, conn, test.header)
			var writer sync.WaitGroup
			writer.Go(func() {
				for err := error(nil); err == nil; time.Sleep(time.Second) {
					_, err = conn.Write([]byte{0})
				}
			})
			_, _ = io.Copy(io.Discard, conn) // It ends when the worker closes conn, or at the deadline.
			duration := time.Since(startTime)
			_ = conn.Close()
			writer.Wait()
			require.Less(t, duration, 70*time.Second)
		})
	}
}

package latency

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestIncompleteOperationsSortLast(t *testing.T) {
	var completed []time.Duration
	for value := range 1000 {
		completed = append(completed, time.Duration(1000-value)*time.Millisecond)
	}
	for offeredCount, expected := range map[int]string{
		1000: `{"p50":500,"p99":990,"p999":999,"max":1000}`,
		1005: `{"p50":503,"p99":995,"p999":null,"max":null}`,
		2001: `{"p50":null,"p99":null,"p999":null,"max":null}`,
	} {
		encoded, err := json.Marshal(ComputePercentiles(completed, offeredCount))
		require.NoError(t, err)
		require.JSONEq(t, expected, string(encoded))
	}
	require.Equal(t, Percentiles{}, ComputePercentiles(nil, 0))
}

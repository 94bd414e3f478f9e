package descriptors

import (
	"os"
	"regexp"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTableGrowsWithoutKeepingADescriptor(t *testing.T) {
	const count = 1000
	GrowTable(count)
	status, err := os.ReadFile("/proc/self/status")
	require.NoError(t, err)
	tableSize, err := strconv.Atoi(string(regexp.MustCompile(`FDSize:\s*(\d+)`).FindSubmatch(status)[1]))
	require.NoError(t, err)
	require.GreaterOrEqual(t, tableSize, count)
	require.NoFileExists(t, "/proc/self/fd/"+strconv.Itoa(count-1))
}

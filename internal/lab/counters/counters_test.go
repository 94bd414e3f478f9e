package counters

import (
	"bytes"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReopenedFileContinues(t *testing.T) {
	path := filepath.Join(t.TempDir(), "counters")
	for _, names := range [][]string{{"runs", "bytes"}, {"run", "runs"}} {
		file, err := Open(path)
		require.NoError(t, err)
		for _, name := range names {
			file.Get(name).Add(5)
		}
	}
	values, err := Read(path)
	require.NoError(t, err)
	require.Equal(t, map[string]uint64{"runs": 10, "bytes": 5, "run": 5}, values)
}

func FuzzRead(f *testing.F) {
	f.Add([]byte("other"))
	f.Add(append([]byte(formatName), make([]byte, fileBytes-len(formatName))...))
	f.Fuzz(func(t *testing.T, content []byte) {
		path := filepath.Join(t.TempDir(), "counters")
		require.NoError(t, os.WriteFile(path, content, 0o644))
		if values, err := Read(path); err == nil && len(values) > 0 {
			require.Len(t, content, fileBytes)
		}
	})
}

func TestUsageReadingsGrow(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("ReadResidentBytes needs /proc")
	}
	const addedBytes = 64 << 20
	cpuTimeBefore := GetProcessCPUTime()
	residentBefore, _ := ReadResidentBytes()
	memory := bytes.Repeat([]byte{1}, addedBytes)
	resident, peak := ReadResidentBytes()
	runtime.KeepAlive(memory)
	require.Greater(t, resident, residentBefore+addedBytes/2)
	require.GreaterOrEqual(t, peak, resident)
	require.Greater(t, GetProcessCPUTime(), cpuTimeBefore)
}

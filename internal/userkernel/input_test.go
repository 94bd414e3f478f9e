package userkernel

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/record"
)

func TestOutputAboveTheLimitIsARejectionWithItsSize(t *testing.T) {
	pool := newShellPool(t, config.KernelHost{})
	processID := fetchProcessID(t, pool, reportProcessID)
	for _, limit := range []int{record.MaxOutputBytes, 4068, 4069, record.MaxDeclaredOutputBytes} {
		pool.bundle.MaxOutputBytes = uint32(limit)
		for _, terminator := range []string{"", `\r`} {
			for _, size := range []int{limit, limit + 1, 1 << 20} {
				output, err := pool.runScript(t.Context(), fmt.Sprintf(`output=$(printf '{%%%ds}%s')`, size-2, terminator))
				require.NoError(t, err)
				if size == limit {
					require.Len(t, output, size)
				} else {
					require.JSONEq(t, fmt.Sprintf(`{"error":"the output has %d bytes, above the kernel's limit of %d","code":"output_too_large"}`, size, limit), string(output))
				}
			}
		}
	}
	require.Equal(t, processID, fetchProcessID(t, pool, reportProcessID))
}

func TestDirectoryGivesAVectorOrAComparisonNamedInputs(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(directory, "sides"), 0o700))
	writeFile(t, directory, "sides/left.txt", "abc")
	writeFile(t, directory, "sides/front.txt", "de")
	writeFile(t, directory, "kernel.sh", `echo tallyport-kernel 1
while read -r id _ bytes names; do echo "$id {\"names\":\"$names\",\"input\":\"$(head -c "$bytes")\"}"; done`)
	definition := "name = 'sides'\ncommand = ['sh', 'kernel.sh']\ncost_ms = 1\nmax_named_inputs = %d\n[[vectors]]\ninput_file = 'sides'\n" +
		`output = '{"names":"front:2 left:3","input":"deabc"}'`
	writeFile(t, directory, "kernel.toml", fmt.Sprintf(definition, 1))
	_, err := Load(directory)
	require.ErrorContains(t, err, "has 2 inputs, but max_named_inputs is 1")

	writeFile(t, directory, "kernel.toml", fmt.Sprintf(definition, 2))
	pool := NewPool(loadBundle(t, directory), config.KernelHost{})
	defer pool.Close()
	require.NoError(t, pool.checkVectors(t.Context()))
	paths, err := pool.bundle.listJobInputs(directory)
	require.NoError(t, err)
	require.Equal(t, []string{filepath.Join(directory, "kernel.sh"), filepath.Join(directory, "kernel.toml"), filepath.Join(directory, "sides")}, paths)
}

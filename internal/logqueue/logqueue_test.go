package logqueue

import (
	"bufio"
	"fmt"
	"io"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestBlockedOutputLosesOnlyTheLinesThatItReports(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		queue := New(writer, func(lineCount int) { fmt.Fprintln(writer, "dropped", lineCount) })
		defer queue.Close()
		for index := range maxQueuedLines + 4 {
			fmt.Fprintln(queue, index)
			synctest.Wait()
		}
		lines := bufio.NewScanner(reader)
		requireLine := func(expected any) {
			require.True(t, lines.Scan())
			require.Equal(t, fmt.Sprint(expected), lines.Text())
		}
		for index := range maxQueuedLines + 1 {
			requireLine(index)
		}
		fmt.Fprintln(queue, "last")
		requireLine("dropped 3")
		requireLine("last")
	})
}

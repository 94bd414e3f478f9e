package templog

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// The checks of a row see only the extraColumn, so its size bounds their work.
func TestExtraColumnKeepsTheRuleAndABoundedName(t *testing.T) {
	t.Parallel()
	found, err := findTable([]byte("time,temp,sensor "+strings.Repeat("x", 60_000)+" 2\n1773388800,4.5,ok\n"), Options{TemperatureColumn: "2"})
	require.NoError(t, err)
	column := found.listExtraColumns()[0]
	require.Less(t, len(column.name), 1000)
	require.Equal(t, roleSeries, column.role)
}

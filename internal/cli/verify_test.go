package cli

import (
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestVerifySaysThatAnOutputIsSealed(t *testing.T) {
	verifyVector := func(name string, asJSON bool) string {
		var stdout strings.Builder
		options := verifyOptions{manifestPath: "../../docs/vectors/consortium.toml", asJSON: asJSON}
		require.NoError(t, options.run(t.Context(), &console{stdout: &stdout, stderr: io.Discard}, []string{"../../docs/vectors/valid/" + name}))
		return stdout.String()
	}
	require.Regexp(t, `(?m)^output +sealed, .*job_key`, verifyVector("sealed.json", false))
	require.Contains(t, verifyVector("sealed.json", true), `"output":null,"sealed":true`)
	for _, asJSON := range []bool{false, true} {
		opened := verifyVector("sealed-and-opened.json", asJSON)
		require.Contains(t, opened, `{"readings":1,`)
		require.NotContains(t, opened, "sealed")
	}
}

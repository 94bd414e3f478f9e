package e2e

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// listDependencies returns a package and its transitive imports outside the standard library. Those
// of this module lack the module's path.
func listDependencies(t *testing.T, packagePath string) []string {
	output, err := exec.Command("go", "list", "-deps", "-f", "{{if not .Standard}}{{.ImportPath}}{{end}}", modulePath+"/"+packagePath).Output()
	require.NoError(t, err)
	dependencies := strings.Fields(strings.ReplaceAll(string(output), modulePath+"/", ""))
	require.Contains(t, dependencies, packagePath)
	return dependencies
}

func TestProductImportsNoLabOrTestCode(t *testing.T) {
	for _, dependency := range listDependencies(t, "cmd/tallyport") {
		require.NotRegexp(t, `^(internal/lab(/|$)|internal/testconsortium$|internal/.*test$|github.com/stretchr/)`, dependency)
	}
}

func TestVerifierImportsOnlyFormatsAndCryptography(t *testing.T) {
	for _, dependency := range listDependencies(t, "certificate") {
		require.Regexp(t, `^(certificate|record|manifest|internal/(codec|merkle|signature))$|^(github.com/(cloudflare/circl|oasisprotocol/curve25519-voi|transparency-dev/merkle)|golang.org/x/(crypto|sys))(/|$)`, dependency)
	}
}

func TestSDKLinksNoTraceExporter(t *testing.T) {
	for _, dependency := range listDependencies(t, "client") {
		require.NotRegexp(t, `^(tracing$|go.opentelemetry.io/|google.golang.org/grpc)`, dependency)
	}
}

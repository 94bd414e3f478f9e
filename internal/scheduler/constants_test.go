package scheduler_test

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"unicode"

	"github.com/stretchr/testify/require"
)

var (
	constantsPath = filepath.Join(goldenDirectory, "constants.txt")
	// localConstants matches the names of constants that affect neither records nor snapshots.
	localConstants = regexp.MustCompile(`RetryAfterMs$|^minSnapshotVersion$`)
)

// listConstants returns a line "name = expression" for each constant of the scheduler's packages that has a number.
func listConstants(t *testing.T) (lines []string) {
	require.NoError(t, filepath.WalkDir(".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(path) != ".go" || strings.HasSuffix(path, "_test.go") {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, 0)
		for node := range ast.Preorder(file) {
			if spec, ok := node.(*ast.ValueSpec); ok && len(spec.Values) == 1 && !localConstants.MatchString(spec.Names[0].Name) {
				if value := types.ExprString(spec.Values[0]); unicode.IsDigit(rune(value[0])) {
					lines = append(lines, fmt.Sprintln(spec.Names[0], "=", value))
				}
			}
		}
		return err
	}))
	return lines
}

// Some limits bind only at loads that are too large for a transcript. Values are compared without
// their names, so a constant may be renamed or moved.
func TestConstantsOfTheRulesAreUnchanged(t *testing.T) {
	getValue := func(line string) string { return regexp.MustCompile(`\b[A-Za-z][\w.]*`).ReplaceAllString(line, "") }
	valueCounts := map[string]int{}
	for _, line := range listConstants(t) {
		valueCounts[getValue(line)]++
	}
	recorded, err := os.ReadFile(constantsPath)
	require.NoError(t, err)
	require.NotEmpty(t, recorded)
	for line := range strings.Lines(string(recorded)) {
		require.Positive(t, valueCounts[getValue(line)], "%q, or another constant of that value, has changed; that needs a new manifest.RulesVersion", line)
		valueCounts[getValue(line)]--
	}
}

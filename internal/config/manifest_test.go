package config_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/config"
)

// js/test/manifest.test.js applies the same edits, each to the first match of its pattern.
func TestManifestValidityAgreesWithJavaScript(t *testing.T) {
	original, err := os.ReadFile("../../docs/vectors/consortium.toml")
	require.NoError(t, err)
	content, err := os.ReadFile("testdata/manifest-edits.json")
	require.NoError(t, err)
	var editsByVerdict map[string][][2]string
	require.NoError(t, json.Unmarshal(content, &editsByVerdict))
	require.Len(t, editsByVerdict, 2)
	for verdict, edits := range editsByVerdict {
		for _, edit := range edits {
			match := regexp.MustCompile(edit[0]).FindIndex(original)
			require.NotNil(t, match, edit[0])
			_, err := config.ParseManifest("edited", slices.Concat(original[:match[0]], []byte(edit[1]), original[match[1]:]))
			assert.Equal(t, verdict == "valid", err == nil, "%q: %v", edit, err)
		}
	}
}

func TestManifestErrorsNameLineAndKey(t *testing.T) {
	original, err := os.ReadFile("../../docs/vectors/consortium.toml")
	require.NoError(t, err)
	for key, value := range map[string]string{
		"rules_version": "0", "gc_depth_rounds": "5", "leaders_per_round": "9", "snapshot_interval_ms": "1", "contracted_slots": "9999999",
		"max_cost_ms": "20000", "worker_networks": "[]", "root_key": fmt.Sprintf("'02%062d'", 0), "seat_tls_key": fmt.Sprintf("'02%062d'", 0),
	} {
		match := regexp.MustCompile(key + " = .*").FindIndex(original)
		_, err := config.ParseManifest("edited", slices.Concat(original[:match[0]], []byte(key+" = "+value), original[match[1]:]))
		assert.Regexp(t, fmt.Sprintf(`^edited:%d: \S*%s: `, bytes.Count(original[:match[0]], []byte("\n"))+1, key), err)
	}
}

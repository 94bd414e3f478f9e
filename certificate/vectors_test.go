package certificate_test

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/certificate"
	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/record"
)

const vectorsDirectory = "../docs/vectors"

var updateVectors = flag.Bool("update-vectors", false, "rewrite "+vectorsDirectory+"; a released vector must never change")

func marshalCertificate(t testing.TB, value *record.Certificate) []byte {
	// Marshal refuses an epoch without a proof.
	checkpoint := &value.Outcome.Checkpoint.Checkpoint
	const epochFormat = "\"checkpoint\": {\n    \"epoch\": %d"
	epochText := fmt.Appendf(nil, epochFormat, checkpoint.Epoch)
	checkpoint.Epoch = 0
	data, err := certificate.Marshal(consortium.Manifest, value)
	require.NoError(t, err)
	return bytes.Replace(data, fmt.Appendf(nil, epochFormat, 0), epochText, 1)
}

func marshalEvidence(t testing.TB, evidence *record.Evidence) []byte {
	data, err := certificate.MarshalEvidence(consortium.Manifest, evidence)
	require.NoError(t, err)
	return data
}

func marshalJobEvidence(t testing.TB, evidenceIndex int, sequence uint64) []byte {
	data, err := certificate.MarshalJobEvidence(consortium.Manifest, listValidEvidence()[evidenceIndex], new(newRequest(sequence)))
	require.NoError(t, err)
	return data
}

// buildUnicodeFile returns a certificate whose reference has U+FFFD, written as replacement, and the
// escapes that resemble an unpaired surrogate: a pair, and a backslash before "ud800".
func buildUnicodeFile(t testing.TB, replacement string) []byte {
	request := newRequest(44)
	request.Reference = "\uFFFD \U0001F6A2 \\ud800"
	data := marshalCertificate(t, certify(consortium, request, record.StatusCertified, signVotes(consortium, request, 0, 2, 5)))
	return []byte(strings.NewReplacer("\uFFFD", replacement, "\U0001F6A2", `\uD83D\udea2`).Replace(string(data)))
}

func buildValidFiles(t testing.TB) map[string][]byte {
	files := map[string][]byte{
		"certificate":       marshalCertificate(t, newValidCertificate()),
		"unicode-reference": buildUnicodeFile(t, "\uFFFD"),
		"failure":           marshalCertificate(t, certify(consortium, newRequest(43), record.StatusInputUnavailable, nil)),
	}
	files["evidence-with-job"] = marshalJobEvidence(t, 0, 42)
	for _, evidence := range listValidEvidence() {
		files["evidence-"+strings.ReplaceAll(evidence.Kind.String(), "_", "-")] = marshalEvidence(t, evidence)
	}
	maps.Copy(files, buildValidEpochFiles(t))
	maps.Copy(files, buildValidWorkerFiles(t))
	maps.Copy(files, buildValidDirectFiles(t))
	return files
}

func buildInvalidFiles(t testing.TB) map[string][]byte {
	valid := marshalCertificate(t, newValidCertificate())
	foreign := certify(otherConsortium, newRequest(42), record.StatusCertified, signVotes(otherConsortium, newRequest(42), 0, 2, 5))
	files := map[string][]byte{
		"another-consortium":      marshalCertificate(t, foreign),
		"altered-reference":       bytes.Replace(valid, []byte("MSKU1234565"), []byte("MSKU7654321"), 1),
		"invalid-utf-8":           buildUnicodeFile(t, "\xff"),
		"unpaired-high-surrogate": buildUnicodeFile(t, `\ud800`),
		"unpaired-low-surrogate":  buildUnicodeFile(t, `\uDC00`),
		"repeated-field":          bytes.Replace(valid, []byte(`"status"`), []byte(`"output": "{}", "status"`), 1),
		"unknown-field":           bytes.Replace(valid, []byte(`"status"`), []byte(`"note": "approved", "status"`), 1),
	}
	for name, invalid := range listInvalidCertificates() {
		files[name] = marshalCertificate(t, invalid.certificate)
	}
	files["evidence-with-another-job"] = marshalJobEvidence(t, 0, 43)
	files["evidence-blocks-with-job"] = marshalJobEvidence(t, 2, 42)
	files["evidence-version-1-with-job"] = bytes.Replace(marshalJobEvidence(t, 0, 42), []byte(`"version": 3`), []byte(`"version": 1`), 1)
	files["certificate-of-version-3"] = bytes.Replace(valid, []byte(`"version": 1`), []byte(`"version": 3`), 1)
	for name, evidence := range listInvalidEvidence() {
		files[name] = marshalEvidence(t, evidence)
	}
	maps.Copy(files, buildInvalidEpochFiles(t))
	maps.Copy(files, buildInvalidWorkerFiles(t))
	maps.Copy(files, buildInvalidDirectFiles(t))
	return files
}

// buildLayouts returns the intermediate values of verifying valid/certificate.json.
func buildLayouts(t testing.TB) []byte {
	id, valid := consortium.Manifest.ID(), newValidCertificate()
	encode := func(value record.Layout) string { return hex.EncodeToString(id.AppendLayout(nil, value)) }
	data, err := json.MarshalIndent(map[string]any{
		"manifest_layout":   hex.EncodeToString(record.ConsortiumID{}.AppendLayout(nil, &consortium.Manifest.Definition)),
		"consortium_id":     id.String(),
		"request_layout":    encode(&valid.Request),
		"request_digest":    id.Hash(&valid.Request),
		"vote_1_layout":     encode(&valid.Votes[1].Vote),
		"vote_1_leaf_hash":  id.HashLeaf(&valid.Votes[1].Vote),
		"vote_1_batch":      encode(&valid.Votes[1].Batch.Header),
		"outcome_layout":    encode(valid.Outcome.Record),
		"outcome_leaf_hash": id.HashRecord(valid.Outcome.Record),
		"checkpoint_layout": encode(&valid.Outcome.Checkpoint.Checkpoint),
	}, "", "  ")
	require.NoError(t, err)
	return append(data, '\n')
}

func TestPublishedVectors(t *testing.T) {
	expected := map[string][]byte{"input.csv": sampleInput, "layouts.json": buildLayouts(t), "worker-layouts.json": buildWorkerLayouts(t)}
	for name, data := range buildValidFiles(t) {
		require.NoError(t, verifyFile(data), name)
		expected["valid/"+name+".json"] = data
	}
	for name, data := range buildInvalidFiles(t) {
		require.Error(t, verifyFile(data), name)
		expected["invalid/"+name+".json"] = data
	}
	manifestPath := filepath.Join(vectorsDirectory, "consortium.toml")
	for name, data := range expected {
		path := filepath.Join(vectorsDirectory, name)
		if *updateVectors {
			require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o755))
			require.NoError(t, os.WriteFile(path, data, 0o644))
			require.NoError(t, config.WriteManifest(manifestPath, consortium.Manifest))
		}
		published, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, string(published), string(data), name)
	}
	published, err := config.LoadManifest(manifestPath)
	require.NoError(t, err)
	require.Equal(t, consortium.Manifest.ID(), published.ID())
}

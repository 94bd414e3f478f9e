package certificate_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/certificate"
)

func verifyFile(data []byte) error {
	m := consortium.CopyFoundingManifest()
	verifier := certificate.NewVerifier(m)
	if format, _ := certificate.DetectFormat(data); format == certificate.FormatEvidence {
		evidence, err := certificate.UnmarshalEvidence(m, data)
		if err != nil {
			return err
		}
		return verifier.VerifyEvidence(evidence)
	}
	decoded, err := certificate.Unmarshal(m, data)
	if err != nil {
		return err
	}
	return verifier.VerifyCertificate(decoded)
}

// alterScalar returns a value of the same JSON type that is still well-formed for its field.
func alterScalar(value any) any {
	switch typed := value.(type) {
	case float64:
		return typed + 1
	case string:
		if strings.HasPrefix(typed, "owner") && !strings.HasPrefix(typed, "owner6") {
			return "owner6" + typed[len("owner0"):]
		} else if strings.HasPrefix(typed, "0") {
			return "1" + typed[1:]
		} else if typed != "" {
			return "0" + typed[1:]
		}
	}
	return "0"
}

// visitAlterations calls visit with each single change to the JSON value that set replaces.
func visitAlterations(value any, path string, set func(any), visit func(description string)) {
	try := func(description string, replacement any) {
		set(replacement)
		visit(path + ": " + description)
		set(value)
	}
	try("null", nil)
	switch typed := value.(type) {
	case map[string]any:
		extended := maps.Clone(typed)
		extended["note"] = "approved"
		try("added field", extended)
		for _, key := range slices.Sorted(maps.Keys(typed)) {
			changed := maps.Clone(typed)
			delete(changed, key)
			try("removed "+key, changed)
			changed[strings.ToUpper(key)] = typed[key]
			try("upper case "+key, changed)
			visitAlterations(typed[key], path+"."+key, func(child any) { typed[key] = child }, visit)
		}
	case []any:
		for index := range typed {
			try("removed element", slices.Delete(slices.Clone(typed), index, index+1))
			try("repeated element", append(slices.Clone(typed), typed[index]))
			visitAlterations(typed[index], fmt.Sprintf("%s[%d]", path, index), func(child any) { typed[index] = child }, visit)
		}
	default:
		try("changed", alterScalar(value))
	}
}

func TestEveryFieldOfAFileIsCovered(t *testing.T) {
	for name, data := range buildValidFiles(t) {
		var document any
		require.NoError(t, json.Unmarshal(data, &document))
		verifyDocument := func() error {
			encoded, err := json.Marshal(document)
			require.NoError(t, err)
			return verifyFile(encoded)
		}
		alterationCount := 0
		visitAlterations(document, name, func(root any) { document = root }, func(description string) {
			alterationCount++
			require.Error(t, verifyDocument(), description)
		})
		require.Greater(t, alterationCount, 100)
		require.NoError(t, verifyDocument(), "reordered keys and other escapes keep %s valid", name)
	}
}

func TestFileAsSavedOnWindowsIsValid(t *testing.T) {
	data := buildValidFiles(t)["certificate"]
	require.NoError(t, verifyFile(append([]byte("\uFEFF"), bytes.ReplaceAll(data, []byte("\n"), []byte("\r\n"))...)))
}

func TestMalformedFilesNameTheCause(t *testing.T) {
	valid := string(buildValidFiles(t)["certificate"])
	for expected, data := range map[string]string{
		"appears twice":               strings.Replace(valid, `"status"`, `"output": "{}", "status"`, 1),
		"nested deeper":               strings.Replace(valid, `"status"`, `"x": [[[[[[[[[]]]]]]]]], "status"`, 1),
		"not a JSON":                  valid[:len(valid)/2],
		"above the limit of ":         valid + strings.Repeat(" ", certificate.MaxFileBytes),
		"apart from its epoch proofs": valid + strings.Repeat(" ", 1<<20),
		"version is 2":                strings.Replace(valid, `"version": 1`, `"version": 2`, 1),
	} {
		require.ErrorContains(t, verifyFile([]byte(data)), expected)
	}
}

func TestOnlyEpochProofsWithinTheirLimitsAreExemptFromTheBodyLimit(t *testing.T) {
	proofs := strings.Repeat(`"`+strings.Repeat("A", 2048)+`",`, 1023) + `""`
	_, err := certificate.DetectFormat([]byte(`{"epoch_proofs":[` + proofs + `]}`))
	require.NoError(t, err)
	_, err = certificate.DetectFormat([]byte(`{"epoch_proofs":[` + proofs + `,""]}`))
	assert.ErrorContains(t, err, "at most 1024 elements")
	for name, data := range map[string]string{
		"oversized proof": `{"epoch_proofs":["` + strings.Repeat("A", 2<<20) + `"]}`,
		"other case":      `{"Epoch_Proofs":[` + proofs + `]}`,
		"nested field":    `{"job":{"epoch_proofs":[` + proofs + `]}}`,
	} {
		_, err := certificate.DetectFormat([]byte(data))
		assert.ErrorContains(t, err, "apart from its epoch proofs", name)
	}
}

// An error about the last byte would show that the decoder has read past the limit.
func TestSizeCheckStopsAtTheBodyLimit(t *testing.T) {
	_, err := certificate.DetectFormat([]byte("{" + strings.Repeat(`"epoch_proofs":[],`, 100_000) + "!"))
	require.EqualError(t, err, "file is above the limit of 1048576 bytes, apart from its epoch proofs")
}

func FuzzVerifyFile(f *testing.F) {
	var validDocuments []any
	for _, data := range buildValidFiles(f) {
		f.Add(data)
		var document any
		require.NoError(f, json.Unmarshal(data, &document))
		validDocuments = append(validDocuments, document)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if verifyFile(data) != nil {
			return
		}
		var document any
		require.NoError(t, json.Unmarshal(bytes.TrimPrefix(data, []byte("\uFEFF")), &document))
		require.Contains(t, validDocuments, document)
	})
}

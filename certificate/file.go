package certificate

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"unicode/utf8"

	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// The values of a file's "format" field.
const (
	FormatCertificate = "tallyport-certificate"
	FormatEvidence    = "tallyport-evidence"
)

const (
	// MaxFileBytes limits a certificate or evidence file, with the proofs of record.MaxEpoch epochs.
	MaxFileBytes = maxBodyBytes + record.MaxEpoch*MaxEpochProofTextBytes
	// MaxEpochProofTextBytes limits the base64 text of one epoch proof.
	MaxEpochProofTextBytes = (record.MaxEpochProofBytes + 2) / 3 * 4
	// maxBodyBytes limits a file apart from the base64 text of its epoch proofs.
	maxBodyBytes = 1 << 20
)

var byteOrderMark = []byte("\uFEFF")

// fileHeader starts every file.
type fileHeader struct {
	Format       string        `json:"format"`
	Version      uint8         `json:"version"`
	ConsortiumID record.Digest `json:"consortium_id"`
}

// fileTrailer ends every file. It is empty in version 1, which is that of epoch 0.
type fileTrailer struct {
	EpochProofs []EncodedEpochProof `json:"epoch_proofs,omitempty"`
}

// amendedFileVersion is the version of a file of any later epoch.
const amendedFileVersion = 2

// newFileHeader returns the header of a file of m's epoch.
func newFileHeader(m *manifest.Manifest, format string) fileHeader {
	header := fileHeader{Format: format, Version: record.Version, ConsortiumID: record.Digest(m.ID())}
	if m.Epoch > 0 {
		header.Version = amendedFileVersion
	}
	return header
}

// checkFileEpoch requires a file of epoch to have that epoch's version, and exactly the proofs that lead to it, which gave m.
func checkFileEpoch(m *manifest.Manifest, header fileHeader, epoch uint32) error {
	if m.Epoch != epoch || header != newFileHeader(m, header.Format) {
		return fmt.Errorf("version is %d with %d epoch proofs, which does not match epoch %d", header.Version, m.Epoch, epoch)
	}
	return nil
}

func checkFileSize(data []byte) error {
	if len(data) <= maxBodyBytes {
		return nil
	} else if len(data) > MaxFileBytes {
		return fmt.Errorf("file has %d bytes, above the limit of %d", len(data), MaxFileBytes)
	}
	proofBytes, err := measureEpochProofs(bytes.TrimPrefix(data, byteOrderMark))
	if len(data)-proofBytes > maxBodyBytes {
		return errors.Join(fmt.Errorf("file is above the limit of %d bytes, apart from its epoch proofs", maxBodyBytes), err)
	}
	return err
}

// measureEpochProofs returns the length of the base64 text in a file's "epoch_proofs". It stops at an error, and once it
// has read maxBodyBytes of other text.
func measureEpochProofs(data []byte) (proofBytes int, _ error) {
	decoder := json.NewDecoder(bytes.NewReader(data))
	var previous json.Token
	for depth, proofCount, isInProofs := 0, 0, false; decoder.InputOffset() <= int64(maxBodyBytes+proofBytes); {
		token, err := decoder.Token()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return proofBytes, fmt.Errorf("file is not valid JSON: %w", err)
		}
		switch text, isString := token.(string); {
		case token == json.Delim('[') || token == json.Delim('{'):
			depth, isInProofs = depth+1, depth == 1 && previous == "epoch_proofs" && token == json.Delim('[')
		case token == json.Delim(']') || token == json.Delim('}'):
			depth, isInProofs = depth-1, false
		case isString && isInProofs:
			if proofCount++; proofCount > record.MaxEpoch || len(text) > MaxEpochProofTextBytes {
				return proofBytes, fmt.Errorf("epoch_proofs may have at most %d elements of %d bytes", record.MaxEpoch, record.MaxEpochProofBytes)
			}
			var proof EncodedEpochProof
			if err := proof.UnmarshalText([]byte(text)); err != nil {
				return proofBytes, fmt.Errorf("proof of epoch %d: %w", proofCount, err)
			}
			proofBytes += base64.StdEncoding.EncodedLen(len(proof))
		}
		previous = token
	}
	return proofBytes, nil
}

func readFileHeader(data []byte) (header fileHeader, err error) {
	if err := checkFileSize(data); err != nil {
		return header, err
	}
	if err := json.Unmarshal(bytes.TrimPrefix(data, byteOrderMark), &header); err != nil {
		return header, fmt.Errorf("file is not a JSON object with a format and version: %w", err)
	}
	return header, nil
}

// DetectFormat returns the "format" field of a file.
func DetectFormat(data []byte) (string, error) {
	header, err := readFileHeader(data)
	return header.Format, err
}

// fileIndent is that of a file for people to read.
const fileIndent = "  "

func encodeFile(file any, indent string) ([]byte, error) {
	var buffer bytes.Buffer
	encoder := json.NewEncoder(&buffer)
	encoder.SetEscapeHTML(false)
	encoder.SetIndent("", indent)
	err := encoder.Encode(file)
	return buffer.Bytes(), err
}

// decodeFile fills file from data. It accepts any whitespace, key order and string escapes, but no
// field that is missing, repeated, unknown or in another case: a person would read such a field,
// and verification would not cover it.
func decodeFile(m *manifest.Manifest, format string, maxVersion uint8, data []byte, file any) error {
	header, err := readFileHeader(data)
	switch {
	case err != nil:
		return err
	case header.Format != format:
		return fmt.Errorf("format is %.80q, expected %q", header.Format, format)
	case header.Version < record.Version || header.Version > maxVersion:
		return fmt.Errorf("version is %d, but this program reads versions %d to %d", header.Version, record.Version, maxVersion)
	case header.ConsortiumID != record.Digest(m.ID()):
		return fmt.Errorf("file is from consortium %s, but the manifest is of consortium %s", header.ConsortiumID, m.ID())
	}
	data = bytes.TrimPrefix(data, byteOrderMark)
	if err := errors.Join(validateUnicode(data), json.Unmarshal(data, file)); err != nil {
		return err
	}
	reencoded, err := json.Marshal(file)
	if err != nil {
		return err
	}
	return compareFields(data, reencoded)
}

// escapePattern matches each escape of a JSON text, and a surrogate pair as one. Its group matches
// an unpaired surrogate.
var escapePattern = regexp.MustCompile(`(?i)\\(?:ud[89ab]..\\ud[c-f]..|(ud[89a-f]..)|.)`)

// validateUnicode rejects what encoding/json would silently replace with U+FFFD, and so accept in
// place of a signed U+FFFD. data must be valid JSON.
func validateUnicode(data []byte) error {
	if !utf8.Valid(data) {
		return errors.New("file is not valid UTF-8")
	}
	for _, match := range escapePattern.FindAllSubmatch(data, -1) {
		if match[1] != nil {
			return fmt.Errorf("a string has the unpaired surrogate escape %s", match[0])
		}
	}
	return nil
}

func compareFields(actualJSON, expectedJSON []byte) error {
	actual, actualErr := flattenJSON(actualJSON)
	expected, expectedErr := flattenJSON(expectedJSON)
	if err := errors.Join(actualErr, expectedErr); err != nil {
		return err
	}
	for _, path := range slices.Sorted(maps.Keys(actual)) {
		if value, known := expected[path]; !known {
			return fmt.Errorf("field %.200s is unknown", path)
		} else if value != actual[path] || value == nil {
			return fmt.Errorf("field %s has an invalid value", path)
		}
	}
	for _, path := range slices.Sorted(maps.Keys(expected)) {
		if _, present := actual[path]; !present {
			return fmt.Errorf("field %s is missing", path)
		}
	}
	return nil
}

// maxFileDepth is above the nesting of any valid file.
const maxFileDepth = 8

// flattenJSON maps the path of each value in data to its first token.
func flattenJSON(data []byte) (map[string]json.Token, error) {
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.UseNumber()
	fields := map[string]json.Token{}
	var readValue func(path string, depth int) error
	readValue = func(path string, depth int) error {
		token, err := decoder.Token()
		if err != nil {
			return err
		}
		if _, repeated := fields[path]; repeated {
			return fmt.Errorf("field %.200s appears twice", path)
		}
		fields[path] = token
		if _, nested := token.(json.Delim); !nested {
			return nil
		} else if depth == maxFileDepth {
			return fmt.Errorf("field %.200s is nested deeper than %d levels", path, maxFileDepth)
		}
		for index := 0; decoder.More() && err == nil; index++ {
			child := fmt.Sprintf("%s[%d]", path, index)
			if token == json.Delim('{') {
				key, keyErr := decoder.Token()
				if keyErr != nil {
					return keyErr
				}
				child = fmt.Sprintf("%s.%.40q", path, key)
			}
			err = readValue(child, depth+1)
		}
		if err == nil {
			_, err = decoder.Token()
		}
		return err
	}
	return fields, readValue("", 0)
}

// ownerResolver maps names to owners and keeps the first error.
type ownerResolver struct {
	manifest *manifest.Manifest
	err      error
}

func (r *ownerResolver) resolveName(name string) record.Owner {
	owner, err := r.manifest.FindOwner(name)
	if r.err == nil {
		r.err = err
	}
	return owner
}

// convertList never returns nil, so that an empty list is written as [].
func convertList[From, To any](list []From, convert func(From) To) []To {
	converted := make([]To, len(list))
	for index, element := range list {
		converted[index] = convert(element)
	}
	return converted
}

package userkernel

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/kaldmark-port/tallyport/internal/userkernel/cpuclass"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	comparisonFileName = "cpu-comparison.json"
	comparisonVersion  = 1
	// MinComparedInputs is the fewest distinct inputs that a kernel must accept in a recorded comparison.
	MinComparedInputs = 10
	summaryPrefix     = "tallyport-cpu-comparison-1"
)

// comparisonRecord is the content of comparisonFileName. The kernel's digest covers it.
type comparisonRecord struct {
	Version int `json:"version"`
	// FilesDigest is the digest of the kernel's other files.
	FilesDigest record.Digest `json:"files_digest"`
	Classes     []string      `json:"classes"`
	InputCount  uint32        `json:"input_count"`
	// InputsDigest and OutputsDigest let another machine add its class.
	InputsDigest  record.Digest `json:"inputs_digest"`
	OutputsDigest record.Digest `json:"outputs_digest"`
}

// comparisonSummary is what a manifest says of a record. It is stored in place of a vector's digest, as summaryPrefix and
// the two fields in big-endian order. So signers see it without the files, and workers refuse a false one.
type comparisonSummary struct {
	// classMask has a bit for each index of cpuclass.All.
	classMask  uint16
	inputCount uint32
}

func (s comparisonSummary) encode() record.Digest {
	return record.Digest(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16([]byte(summaryPrefix), s.classMask), s.inputCount))
}

func findSummary(kernel *manifest.Kernel) *comparisonSummary {
	for _, digest := range kernel.Vectors {
		if fields, isSummary := bytes.CutPrefix(digest[:], []byte(summaryPrefix)); isSummary {
			return &comparisonSummary{binary.BigEndian.Uint16(fields), binary.BigEndian.Uint32(fields[2:])}
		}
	}
	return nil
}

func (s comparisonSummary) String() string {
	var compared, others []string
	for index, class := range cpuclass.All {
		if s.classMask&(1<<index) != 0 {
			compared = append(compared, class.Name)
		} else {
			others = append(others, class.Name)
		}
	}
	text := fmt.Sprintf("%d inputs gave identical outputs on %s", s.inputCount, strings.Join(compared, ", "))
	if len(others) > 0 {
		text += "; not compared on " + strings.Join(others, ", ")
	}
	return text
}

// DescribeComparison returns what the manifest's entry of a user's kernel says of its comparison.
func DescribeComparison(kernel *manifest.Kernel) string {
	if summary := findSummary(kernel); summary != nil {
		return summary.String()
	}
	return "WARNING: CPU classes were not compared, so one input may be certified with different outputs"
}

// loadComparison lets no record keep a kernel from loading, since one that is pinned already must keep running.
func (b *Bundle) loadComparison() {
	if b.comparison, b.comparisonError = b.readComparison(); b.comparison == nil {
		return
	}
	summary := comparisonSummary{inputCount: b.comparison.InputCount}
	for index, class := range cpuclass.All {
		if slices.Contains(b.comparison.Classes, class.Name) {
			summary.classMask |= 1 << index
		}
	}
	b.acceptedVectors = append(b.acceptedVectors, summary.encode())
	// A vector that gives way is still run, and the digest still pins it.
	b.Vectors = append(b.Vectors[:min(len(b.Vectors), manifest.MaxKernelVectors-1)], summary.encode())
}

func (b *Bundle) readComparison() (*comparisonRecord, error) {
	var stored comparisonRecord
	content, err := os.ReadFile(filepath.Join(b.Directory, comparisonFileName))
	if err == nil {
		err = json.Unmarshal(content, &stored)
	}
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, errors.New("it has no record of a comparison of CPU classes")
	case err != nil:
		return nil, fmt.Errorf("%s: %w", comparisonFileName, err)
	case stored.Version != comparisonVersion:
		return nil, fmt.Errorf("%s has version %d, expected %d", comparisonFileName, stored.Version, comparisonVersion)
	case stored.FilesDigest != b.comparedDigest:
		return nil, fmt.Errorf("its files changed after %s was recorded", comparisonFileName)
	}
	return &stored, nil
}

// CheckPinnable returns an error unless the kernel has a record of its present files, or its author has opted out.
func (b *Bundle) CheckPinnable() error {
	if b.comparison != nil || b.SkipReason != "" {
		return nil
	}
	return fmt.Errorf(`%s version %d cannot be added to a manifest: %w. Run "tallyport kernel test --inputs DIR --record %s" on real inputs, `+
		`or give a reason as skip_cpu_comparison in kernel.toml, which warns every owner who signs`, b.Name, b.Version, b.comparisonError, b.Directory)
}

// CheckRecordable returns an error if the inputs are too few for WriteRecord.
func (c *Comparison) CheckRecordable() error {
	if count := c.countAcceptedInputs(); count < MinComparedInputs {
		return fmt.Errorf("a record needs %d distinct inputs whose output has no \"error\" key, got %d", MinComparedInputs, count)
	}
	return nil
}

// WriteRecord stores the classes that have passed, with those of an earlier record of the same files and inputs. It
// returns the bundle with its new digest.
func (c *Comparison) WriteRecord() (*Bundle, error) {
	if err := errors.Join(c.CheckRecordable(), c.bundle.requireUnmodified()); err != nil {
		return nil, err
	}
	var inputs, outputs []string
	for index, next := range c.cases {
		input := fmt.Sprintf("%s %q\n", next.inputDigest, next.parameters)
		inputs, outputs = append(inputs, input), append(outputs, input+c.outputs[index]+"\n")
	}
	stored := comparisonRecord{comparisonVersion, c.bundle.comparedDigest, c.classNames, uint32(c.countAcceptedInputs()), hashSet(inputs), hashSet(outputs)}
	if earlier := c.bundle.comparison; earlier != nil && earlier.InputsDigest == stored.InputsDigest {
		if earlier.OutputsDigest != stored.OutputsDigest {
			return nil, fmt.Errorf("these inputs had other outputs when %s was recorded, on %s", comparisonFileName, strings.Join(earlier.Classes, ", "))
		}
		stored.Classes = slices.Concat(stored.Classes, earlier.Classes)
	}
	stored.Classes = slices.Compact(slices.Sorted(slices.Values(stored.Classes)))
	content, err := json.MarshalIndent(stored, "", "  ")
	if err != nil {
		return nil, err
	}
	if err := os.WriteFile(filepath.Join(c.bundle.Directory, comparisonFileName), append(content, '\n'), 0o644); err != nil {
		return nil, err
	}
	return Load(c.bundle.Directory)
}

func hashSet(lines []string) record.Digest {
	return sha256.Sum256([]byte(strings.Join(slices.Compact(slices.Sorted(slices.Values(lines))), "")))
}

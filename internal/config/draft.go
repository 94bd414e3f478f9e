package config

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/kaldmark-port/tallyport/certificate"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// draftFile is an amendment as owners edit, read and sign it. It has the proofs of all earlier epochs, so that
// an owner can sign offline with only the founding manifest.
type draftFile struct {
	Expires time.Time `toml:"expires"`
	definitionFile
	Signatures []signatureTable `toml:"signatures,omitempty"`
	Previous   previousTable    `toml:"previous"`
}

// signatureTable converts to and from record.KeySignature.
type signatureTable struct {
	Key       record.PublicKey `toml:"key"`
	Signature record.Signature `toml:"signature"`
}

type previousTable struct {
	Digest      record.Digest                   `toml:"digest"`
	EpochProofs []certificate.EncodedEpochProof `toml:"epoch_proofs,omitempty,multiline"`
}

// Draft is a valid amendment whose signatures are valid, but perhaps too few.
type Draft struct {
	record.SignedAmendment
	// Previous is the manifest that the amendment follows, and Next the one that it proposes.
	Previous, Next *manifest.Manifest
	// addressDigests is nil, or the result of RecordAddresses.
	addressDigests []string
}

// NewDraft returns the unsigned amendment from previous to definition.
func NewDraft(previous *manifest.Manifest, definition manifest.Definition, expiry time.Time) (draft *Draft, err error) {
	draft = &Draft{Previous: previous}
	if draft.Amendment, err = previous.NewAmendment(definition, expiry); err == nil {
		draft.Next, err = previous.ParseAmendment(&draft.Amendment)
	}
	return draft, cmp.Or(err, checkKernelDigests(previous, definition.Kernels))
}

// checkKernelDigests rejects other files under a used name and version, which are all that a request says about its kernel.
// It is no rule of the log, since enacted amendments of earlier releases must stay valid.
func checkKernelDigests(previous *manifest.Manifest, kernels []manifest.Kernel) error {
	for _, kernel := range kernels {
		if earlier := previous.FindLastKernel(kernel.Name, kernel.Version); earlier != nil && earlier.Digest != kernel.Digest {
			return fmt.Errorf("kernel %s version %d has had other files; give these a new version", kernel.Name, kernel.Version)
		}
	}
	return nil
}

// GetExpiry returns the time after which the log does not accept the draft.
func (d *Draft) GetExpiry() time.Time { return time.UnixMilli(int64(d.Amendment.ExpiryTimeMs)).UTC() }

// AddSignature adds a signature, unless the draft has one of that key or has no use for one.
func (d *Draft) AddSignature(added record.KeySignature) {
	if slices.ContainsFunc(d.Signatures, func(existing record.KeySignature) bool { return existing.Key == added.Key }) {
		return
	}
	for seat, previous := range d.Previous.Owners {
		if added.Key == previous.RootKey || slices.Contains(d.Next.Owners[seat].ListKeys(), added.Key) {
			d.Signatures = append(d.Signatures, added)
		}
	}
}

// minProofTextBytes is below the base64 length of any epoch proof, which has 21 keys and 10 signatures.
const minProofTextBytes = 1 << 10

// readDraftFile applies maxFileBytes to the text that cannot be an epoch proof, before the parser allocates memory for it.
func readDraftFile(path string) ([]byte, error) {
	content, err := readBoundedTextFile(path, certificate.MaxFileBytes)
	if err != nil {
		return nil, err
	}
	isOutsideBase64 := func(r rune) bool {
		return (r < 'A' || r > 'Z') && (r < 'a' || r > 'z') && (r < '0' || r > '9') && r != '+' && r != '/'
	}
	bodyBytes := len(content)
	for word := range bytes.FieldsFuncSeq(content, isOutsideBase64) {
		if len(word) >= minProofTextBytes {
			bodyBytes -= len(word)
		}
	}
	return content, checkDraftSize(path, bodyBytes)
}

func checkDraftSize(path string, bodyBytes int) error {
	if bodyBytes > maxFileBytes {
		return fmt.Errorf("%s is larger than the limit of %d bytes, apart from its epoch proofs", path, maxFileBytes)
	}
	return nil
}

// measureEpochProofs returns the length of the base64 text of the proofs, as far as it is within their limits.
func (t *previousTable) measureEpochProofs() (proofBytes int) {
	for _, proof := range t.EpochProofs[:min(len(t.EpochProofs), record.MaxEpoch)] {
		proofBytes += min(base64.StdEncoding.EncodedLen(len(proof)), certificate.MaxEpochProofTextBytes)
	}
	return proofBytes
}

// LoadDraft reads an amendment of the consortium of m, and makes the epochs before it known to m.
func LoadDraft(path string, m *manifest.Manifest) (*Draft, error) {
	content, err := readDraftFile(path)
	if err != nil {
		return nil, err
	}
	var file draftFile
	d, err := decodeDocument(path, content, &file)
	if err == nil {
		err = checkDraftSize(path, len(content)-file.Previous.measureEpochProofs())
	}
	if err != nil {
		return nil, err
	}
	definition := file.convertDefinition(d)
	d.checkKey("expires", requireNonzero(file.Expires))
	previous, err := certificate.NewVerifier(m).AddEpochProofs(file.Previous.EpochProofs)
	if d.checkKey("previous.epoch_proofs", err) && previous.GetDigest() != file.Previous.Digest {
		d.checkKey("previous.digest", fmt.Errorf("amendment does not follow epoch %d of consortium %s", previous.Epoch, m.ID()))
	}
	if err := d.getError(); err != nil {
		return nil, err
	}
	draft, err := NewDraft(previous, definition, file.Expires)
	if err == nil {
		draft.addressDigests = parseAddressComment(content)
		for _, table := range file.Signatures {
			draft.AddSignature(record.KeySignature(table))
		}
		err = m.VerifyAmendmentSignatures(&draft.SignedAmendment)
	}
	if err != nil {
		return nil, d.locateManifestError(err)
	}
	return draft, nil
}

// Write replaces the file at path.
func (d *Draft) Write(path string) error {
	file := draftFile{
		Expires: d.GetExpiry(), definitionFile: newDefinitionFile(&d.Next.Definition),
		Previous: previousTable{d.Previous.GetDigest(), certificate.EncodeEpochProofs(d.Previous)},
	}
	for _, signature := range d.Signatures {
		file.Signatures = append(file.Signatures, signatureTable(signature))
	}
	return writeCommentedDocument(path, d.formatAddressComment(), file)
}

// ListChanges returns a line that starts with "-" for each value that the draft removes, and with "+" for each that it adds.
func (d *Draft) ListChanges() (changes []string) {
	before, after := listValues(&d.Previous.Definition), listValues(&d.Next.Definition)
	addDifference := func(sign string, values, others []string) {
		for _, value := range values {
			if !slices.Contains(others, value) {
				changes = append(changes, sign+value)
			}
		}
	}
	addDifference("- ", before, after)
	addDifference("+ ", after, before)
	return changes
}

// listValues returns each key of the definition's file on one line, after the name of its table.
func listValues(definition *manifest.Definition) (values []string) {
	addTable := func(label string, table any) {
		var text strings.Builder
		_ = toml.NewEncoder(&text).SetTablesInline(true).Encode(table) // These types always encode.
		for line := range strings.Lines(text.String()) {
			values = append(values, label+strings.TrimSpace(line))
		}
	}
	file := newDefinitionFile(definition)
	for _, owner := range file.Owners {
		owner.Approval = record.Signature{}
		addTable(fmt.Sprintf("owner %s: ", owner.Name), owner)
	}
	for _, kernel := range file.Kernels {
		addTable(fmt.Sprintf("kernel %s version %d: ", kernel.Name, kernel.Version), kernel)
	}
	file.Owners, file.Kernels = nil, nil
	addTable("", file)
	return values
}

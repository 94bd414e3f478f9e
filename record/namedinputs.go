package record

import (
	"crypto/sha256"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/kaldmark-port/tallyport/internal/codec"
)

// MaxNamedInputs limits the named inputs of one request.
const MaxNamedInputs = 16

// NamedInput is one part of a job's input, such as one side of a container.
type NamedInput struct {
	Name string
	// Digest is the plain SHA-256 of the part.
	Digest Digest
	Bytes  uint32
}

func (n *NamedInput) code(c *codec.Codec) {
	CodeName(c, "input name", &n.Name)
	n.Digest.Code(c)
	c.Uint32(&n.Bytes)
}

// DeriveInputName returns the default name of the input in the file at path: the file's name without its extension.
func DeriveInputName(path string) string {
	return strings.TrimSuffix(filepath.Base(path), filepath.Ext(path))
}

// NamedInputs lists the parts of which a job's input is the concatenation. It holds them encoded, so that a Request
// stays comparable. The zero value lists none.
type NamedInputs struct{ encoded string }

type namedInputList []NamedInput

func (l *namedInputList) Code(c *codec.Codec) {
	codec.List(c, "named inputs", (*[]NamedInput)(l), MaxNamedInputs, (*NamedInput).code)
	for index, input := range *l {
		if slices.ContainsFunc((*l)[:index], func(earlier NamedInput) bool { return earlier.Name == input.Name }) {
			c.Failf("input name %s appears twice", input.Name)
		}
	}
}

// NewNamedInputs requires at most MaxNamedInputs inputs, with distinct names that pass ValidateName.
func NewNamedInputs(inputs []NamedInput) (NamedInputs, error) {
	if err := codec.Validate((*namedInputList)(&inputs)); err != nil || len(inputs) == 0 {
		return NamedInputs{}, err
	}
	return NamedInputs{string(codec.Append(nil, (*namedInputList)(&inputs)))}, nil
}

// List returns the parts, in the order of their bytes.
func (n NamedInputs) List() []NamedInput {
	var inputs namedInputList
	if n.encoded != "" {
		if err := codec.Decode([]byte(n.encoded), &inputs); err != nil {
			panic(fmt.Sprintf("record: decoding validated named inputs: %v", err))
		}
	}
	return inputs
}

// GetCount returns the length of List.
func (n NamedInputs) GetCount() int {
	if n.encoded == "" {
		return 0
	}
	return int(n.encoded[0])
}

// GetEncodedBytes returns what the list adds to a request's encoding.
func (n NamedInputs) GetEncodedBytes() int { return len(n.encoded) }

// CheckParts returns an error unless each part of input, which has the request's size, has its listed digest.
func (n NamedInputs) CheckParts(input []byte) error {
	for _, named := range n.List() {
		if sha256.Sum256(input[:named.Bytes]) != named.Digest {
			return fmt.Errorf("the bytes of the input %s do not have the SHA-256 that the request lists", named.Name)
		}
		input = input[named.Bytes:]
	}
	return nil
}

// code requires the sizes of any parts to add up to inputBytes.
func (n *NamedInputs) code(c *codec.Codec, inputBytes uint32) {
	inputs := namedInputList(n.List())
	inputs.Code(c)
	var totalBytes uint64
	for _, input := range inputs {
		totalBytes += uint64(input.Bytes)
	}
	if len(inputs) > 0 && totalBytes != uint64(inputBytes) {
		c.Failf("named inputs have %d bytes in all, but the input has %d", totalBytes, inputBytes)
	}
	if c.Decoding() && c.Err() == nil {
		*n, _ = NewNamedInputs(inputs) // They have just passed the same checks.
	}
}

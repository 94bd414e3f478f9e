package certificate

import (
	"errors"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/record"
)

// requestJSON has the fields from Nonce on only for a request of version 2.
type requestJSON struct {
	PreviousDigest record.Digest    `json:"previous_digest"`
	Kernel         string           `json:"kernel"`
	KernelVersion  uint16           `json:"kernel_version"`
	CostMs         uint32           `json:"cost_ms"`
	Parameters     string           `json:"parameters"`
	InputDigest    record.Digest    `json:"input_sha256"`
	InputBytes     uint32           `json:"input_bytes"`
	CaptureTimeMs  uint64           `json:"capture_time_ms"`
	Reference      string           `json:"reference"`
	Nonce          record.Nonce     `json:"nonce,omitzero"`
	NamedInputs    []namedInputJSON `json:"named_inputs,omitempty"`
	Seal           *sealJSON        `json:"seal,omitempty"`
}

type namedInputJSON struct {
	Name   string        `json:"name"`
	Digest record.Digest `json:"sha256"`
	Bytes  uint32        `json:"bytes"`
}

// sealJSON holds the signed reference, so that requestJSON shows only the plain one.
type sealJSON struct {
	KeyDigest        record.Digest `json:"key_digest"`
	BlindedReference string        `json:"blinded_reference"`
	Fields           []byte        `json:"fields_base64"`
	WrappedKeys      []byte        `json:"wrapped_keys_base64"`
}

// newRequestJSON shows opened in place of a sealed request's parameters and reference.
func newRequestJSON(request *record.Request, opened record.PrivateFields) requestJSON {
	converted := requestJSON{
		request.PreviousDigest, request.Kernel, request.KernelVersion, request.CostMs, request.Parameters,
		request.InputDigest, request.InputBytes, request.CaptureTimeMs, request.Reference, request.Nonce,
		convertList(request.NamedInputs.List(), func(input record.NamedInput) namedInputJSON { return namedInputJSON(input) }), nil,
	}
	if seal := &request.Seal; request.IsSealed() {
		converted.Seal = &sealJSON{seal.KeyDigest, request.Reference, []byte(seal.Fields), []byte(seal.WrappedKeys)}
		converted.Parameters, converted.Reference = opened.Parameters, opened.Reference
	}
	return converted
}

// convertRequest also returns the plain values that the file claims for a sealed request.
func (r requestJSON) convertRequest(jobID record.JobID) (request record.Request, opened record.PrivateFields, err error) {
	request = record.Request{
		JobID: jobID, PreviousDigest: r.PreviousDigest, Kernel: r.Kernel, KernelVersion: r.KernelVersion,
		CostMs: r.CostMs, Parameters: r.Parameters, InputDigest: r.InputDigest, InputBytes: r.InputBytes,
		CaptureTimeMs: r.CaptureTimeMs, Reference: r.Reference, Nonce: r.Nonce,
	}
	if seal := r.Seal; seal != nil {
		opened, request.Parameters, request.Reference = record.PrivateFields{Parameters: r.Parameters, Reference: r.Reference}, "", seal.BlindedReference
		if request.Seal = (record.Seal{KeyDigest: seal.KeyDigest, Fields: string(seal.Fields), WrappedKeys: string(seal.WrappedKeys)}); !request.IsSealed() {
			return request, opened, errors.New("the key digest of a sealed request is zero")
		}
	}
	request.NamedInputs, err = record.NewNamedInputs(convertList(r.NamedInputs, func(input namedInputJSON) record.NamedInput { return record.NamedInput(input) }))
	return request, opened, errors.Join(err, codec.Validate(&request))
}

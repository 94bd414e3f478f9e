package record

import "github.com/kaldmark-port/tallyport/internal/codec"

// Limits of a request's text fields.
const (
	MaxParametersBytes = 255
	MaxReferenceBytes  = 128
)

// DeviceID names a device, as owner/name.
type DeviceID struct {
	Owner Owner
	Name  string
}

// Code lists the fields.
func (d *DeviceID) Code(c *codec.Codec) {
	d.Owner.Code(c)
	CodeName(c, "device name", &d.Name)
}

// JobID names a job, as owner/device/sequence. A device's first sequence is 1.
type JobID struct {
	Device   DeviceID
	Sequence uint64
}

// Code lists the fields.
func (j *JobID) Code(c *codec.Codec) {
	j.Device.Code(c)
	c.SafeInteger("sequence", &j.Sequence)
}

// Request is a device's description of one job.
type Request struct {
	JobID JobID
	// PreviousDigest is the digest of the device's previous request, or zero for sequence 1.
	PreviousDigest Digest
	Kernel         string
	KernelVersion  uint16
	// CostMs is the kernel's compute budget.
	CostMs uint32
	// Parameters is URL query text that only the kernel interprets.
	Parameters string
	// InputDigest is the plain SHA-256 of the input, as sha256sum prints it.
	InputDigest Digest
	InputBytes  uint32
	// CaptureTimeMs is the Unix time that the device claims, or 0. Nothing checks it.
	CaptureTimeMs uint64
	// Reference is free text, such as a container number. In a sealed request it is empty or blinded.
	Reference string

	// Nonce identifies the job under any sequence. It is zero exactly in version 1, which lacks the fields below.
	Nonce       Nonce
	NamedInputs NamedInputs
	Seal        Seal
}

// IsSealed reports whether the request's parameters and reference are in its Seal.
func (r *Request) IsSealed() bool { return r.Seal != Seal{} }

// Tag implements Layout.
func (*Request) Tag() Tag { return TagRequest }

// Code lists the body.
func (r *Request) Code(c *codec.Codec) {
	isVersion2 := r.Nonce != Nonce{} || r.NamedInputs != NamedInputs{} || r.IsSealed()
	c.Marker(version2Marker, &isVersion2)
	r.JobID.Code(c)
	r.PreviousDigest.Code(c)
	CodeName(c, "kernel", &r.Kernel)
	c.Uint16(&r.KernelVersion)
	c.Uint32(&r.CostMs)
	c.Text("parameters", &r.Parameters, MaxParametersBytes)
	r.InputDigest.Code(c)
	c.Uint32(&r.InputBytes)
	c.SafeInteger("capture time", &r.CaptureTimeMs)
	c.Text("reference", &r.Reference, MaxReferenceBytes)
	if !isVersion2 {
		return
	}
	r.Nonce.Code(c)
	r.NamedInputs.code(c, r.InputBytes)
	r.Seal.code(c)
	if r.Nonce == (Nonce{}) {
		c.Failf("the nonce of a request of version 2 is zero")
	} else if r.IsSealed() && r.Parameters != "" {
		c.Failf("a sealed request has parameters outside its seal")
	}
}

// SignedRequest is a request with the device's signature over its Submission to one seat.
type SignedRequest struct {
	Request   Request
	Signature Signature
}

// Code lists the fields.
func (s *SignedRequest) Code(c *codec.Codec) {
	s.Request.Code(c)
	s.Signature.Code(c)
}

// Submission is what a device signs. It names the entry seat, so that no other owner can copy the
// request into its own block and choose the placement.
type Submission struct {
	RequestDigest Digest
	EntrySeat     Owner
}

// Tag implements Layout.
func (*Submission) Tag() Tag { return TagSubmission }

// Code lists the body.
func (s *Submission) Code(c *codec.Codec) {
	s.RequestDigest.Code(c)
	s.EntrySeat.Code(c)
}

package payload

import (
	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/manifest"
)

const (
	// MaxApprovalChanges limits the changes in one payload.
	MaxApprovalChanges = 4
	// MaxSourceBytes limits Approval.Source.
	MaxSourceBytes = 1024
)

// ApprovalState is an owner's position on one version of a user's kernel.
type ApprovalState uint8

// The approval states.
const (
	NotApproved ApprovalState = iota
	// Approved lets the owner's workers run the version, and counts them toward making it the default.
	Approved
	// ApprovedOnRequest lets them run it for the devices that pin it. It is the state after a rollback.
	ApprovedOnRequest
)

// Code codes the state as one byte.
func (s *ApprovalState) Code(c *codec.Codec) {
	codec.Enum(c, "approval state", s, NotApproved, ApprovedOnRequest)
}

// Approval is an owner's decision on one version of a user's kernel.
type Approval struct {
	Kernel manifest.Kernel
	State  ApprovalState
	// Source is the URL or absolute path of the archive that the owner's workers install. It is empty if the owner copies the files itself.
	Source string
}

// Code lists the fields.
func (a *Approval) Code(c *codec.Codec) {
	a.Kernel.CodeUserKernel(c)
	a.State.Code(c)
	c.Text("source", &a.Source, MaxSourceBytes)
}

// CodeApprovals codes the approvals of one owner.
func CodeApprovals(c *codec.Codec, approvals *[]Approval) {
	codec.List(c, "approvals", approvals, MaxKernelOffers, (*Approval).Code)
}

// ApprovalChange replaces the author's Approval with the same kernel name and version.
type ApprovalChange struct {
	Approval
	// Revision must equal the number of the author's changes that the scheduler has accepted. So a payload that is
	// delivered late or twice undoes no later change.
	Revision uint32
}

// Code lists the fields.
func (a *ApprovalChange) Code(c *codec.Codec) {
	a.Approval.Code(c)
	c.Uint32(&a.Revision)
}

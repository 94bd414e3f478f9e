package manifest

import (
	"cmp"
	"net/netip"
	"slices"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/record"
)

// RulesVersion is the version of the rules that this program implements: the records and snapshots
// that the scheduler computes from a log, and the outputs of the built-in kernels.
const RulesVersion = 52

// Defaults for a new consortium.
const (
	DefaultGCDepthRounds      = 1000
	DefaultLeadersPerRound    = record.OwnerCount
	DefaultSnapshotIntervalMs = 10_000
)

// MaxKernelVectors limits the length of Kernel.Vectors.
const MaxKernelVectors = 16

const (
	maxKernels            = 255
	maxWorkerNetworks     = 255
	extendedLayoutVersion = 2
	// jobLimitsLayoutVersion adds Kernel.MaxOutputBytes and Kernel.MaxNamedInputs.
	jobLimitsLayoutVersion = 3
)

// Definition is the content of a manifest, before validation.
type Definition struct {
	Name string
	// RulesVersion is the version at the epoch's start. Only in epoch 0 can the version in force be
	// higher, after an upgrade with all seats stopped.
	RulesVersion uint16
	// GCDepthRounds is how far below a committed leader a block can still be delivered.
	GCDepthRounds uint32
	// LeadersPerRound is how many blocks of a round can be committed directly, at most (journal/leaders-per-round.md).
	LeadersPerRound uint8
	// SnapshotIntervalMs is the log time between checkpoints that carry a state digest.
	SnapshotIntervalMs uint32
	Owners             [record.OwnerCount]Owner
	Kernels            []Kernel
}

// Owner describes one member of the consortium.
type Owner struct {
	Name           string
	RootKey        record.PublicKey
	SeatSigningKey record.PublicKey
	SeatTLSKey     record.PublicKey
	// SeatAddress is host:port. The consortium ID does not cover it, but an amendment does.
	SeatAddress     string
	ContractedSlots uint32
	// Share is the weight of the owner's devices when capacity is divided. Zero selects ContractedSlots.
	Share uint32
	// MaxDevices caps the owner's device and reader names, revoked ones included.
	MaxDevices uint32
	// MaxWorkers caps the owner's worker names, revoked ones included.
	MaxWorkers     uint16
	WorkerNetworks []netip.Prefix
	// Approval is RootKey's signature over the consortium ID, or zero. It is not hashed.
	Approval record.Signature
}

// Kernel describes one version of a kernel and its cost formula.
type Kernel struct {
	Name          string
	Version       uint16
	MinCostMs     uint32
	MaxCostMs     uint32
	MaxInputBytes uint32
	// InputCostMsPerMiB is the slot time that a job takes beyond its compute budget.
	InputCostMsPerMiB uint16

	// Digest pins the files of a user's kernel, whose runs time out after MaxCostMs. For a built-in
	// kernel, it and the fields below are zero.
	Digest record.Digest
	// MemoryMiB limits the resident memory of a kernel process with its descendants.
	MemoryMiB uint32
	// Vectors holds the digests of the known-answer vectors that must pass before a worker offers the kernel.
	Vectors []record.Digest
	// MaxOutputBytes is 0, or a limit on an output above record.MaxOutputBytes.
	MaxOutputBytes uint32
	// MaxNamedInputs is 0 for a kernel that takes no named inputs.
	MaxNamedInputs uint8
}

// GetMaxOutputBytes returns the limit on an output of k, which may be nil.
func (k *Kernel) GetMaxOutputBytes() int {
	if k == nil || k.MaxOutputBytes == 0 {
		return record.MaxOutputBytes
	}
	return int(k.MaxOutputBytes)
}

func (k *Kernel) hasJobLimits() bool { return k.MaxOutputBytes != 0 || k.MaxNamedInputs != 0 }

// IsUserKernel reports whether k exists and is a program that the owners install.
func (k *Kernel) IsUserKernel() bool { return k != nil && k.Digest != record.Digest{} }

// Tag implements record.Layout.
func (*Definition) Tag() record.Tag { return record.TagManifest }

// Code lists the hashed fields.
func (d *Definition) Code(c *codec.Codec) {
	record.CodeName(c, "consortium name", &d.Name)
	c.Uint16(&d.RulesVersion)
	c.Uint32(&d.GCDepthRounds)
	c.Uint8(&d.LeadersPerRound)
	c.Uint32(&d.SnapshotIntervalMs)
	for index := range d.Owners {
		d.Owners[index].code(c)
	}
	codec.List(c, "kernels", &d.Kernels, maxKernels, (*Kernel).code)
	if c.HasInput() || !c.Decoding() && d.GetLayoutVersion() >= extendedLayoutVersion {
		d.codeExtension(c)
	}
}

// GetLayoutVersion returns the first version that has all the fields that the definition uses.
func (d *Definition) GetLayoutVersion() int {
	if slices.ContainsFunc(d.Kernels, func(kernel Kernel) bool { return kernel.hasJobLimits() }) {
		return jobLimitsLayoutVersion
	}
	if slices.ContainsFunc(d.Owners[:], func(owner Owner) bool { return owner.Share != 0 }) ||
		slices.ContainsFunc(d.Kernels, func(kernel Kernel) bool { return kernel.IsUserKernel() }) {
		return extendedLayoutVersion
	}
	return 1
}

// codeExtension codes the fields of versions 2 and 3, which follow those of version 1.
func (d *Definition) codeExtension(c *codec.Codec) {
	version := uint8(d.GetLayoutVersion())
	codec.Enum(c, "manifest version", &version, extendedLayoutVersion, jobLimitsLayoutVersion)
	for index := range d.Owners {
		c.Uint32(&d.Owners[index].Share)
	}
	for index := range d.Kernels {
		d.Kernels[index].codeExtension(c, version)
	}
	if d.GetLayoutVersion() != int(version) {
		c.Failf("manifest has version %d, but uses none of its fields", version)
	}
}

// GetShare returns Share, or ContractedSlots if that is zero.
func (o *Owner) GetShare() uint32 { return cmp.Or(o.Share, o.ContractedSlots) }

func (o *Owner) code(c *codec.Codec) {
	record.CodeName(c, "owner name", &o.Name)
	o.RootKey.Code(c)
	o.SeatSigningKey.Code(c)
	o.SeatTLSKey.Code(c)
	c.Uint32(&o.ContractedSlots)
	c.Uint32(&o.MaxDevices)
	c.Uint16(&o.MaxWorkers)
	codec.List(c, "worker networks", &o.WorkerNetworks, maxWorkerNetworks, codeNetwork)
}

// codeNetwork codes the address, of 4 or 16 bytes, and the prefix length as one byte string.
func codeNetwork(network *netip.Prefix, c *codec.Codec) {
	encoded, err := network.MarshalBinary()
	c.Bytes("worker network", &encoded, 17)
	if c.Decoding() {
		err = network.UnmarshalBinary(encoded)
	}
	if err != nil || !network.IsValid() || *network != network.Masked() {
		c.Failf("worker network %s must be a CIDR prefix without host bits", network)
	}
}

func (k *Kernel) code(c *codec.Codec) {
	record.CodeName(c, "kernel name", &k.Name)
	c.Uint16(&k.Version)
	c.Uint32(&k.MinCostMs)
	c.Uint32(&k.MaxCostMs)
	c.Uint32(&k.MaxInputBytes)
	c.Uint16(&k.InputCostMsPerMiB)
}

func (k *Kernel) codeExtension(c *codec.Codec, version uint8) {
	k.Digest.Code(c)
	c.Uint32(&k.MemoryMiB)
	codec.List(c, "kernel vectors", &k.Vectors, MaxKernelVectors, (*record.Digest).Code)
	if version >= jobLimitsLayoutVersion {
		c.Uint32(&k.MaxOutputBytes)
		c.Uint8(&k.MaxNamedInputs)
	}
}

package payload

import (
	"crypto/ed25519"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/record"
)

// Limits on the batches of relays.
const (
	MaxRelayBatches     = 2048
	MaxBatchSubmissions = 64
	MaxBatchHedges      = 64
)

// MaxHedgesPerJob is the most runs that relays can add to a job.
const MaxHedgesPerJob = record.MaxFaultyOwners

// Hedge is a further run of a job of the relay's owner, which Worker has accepted.
type Hedge struct {
	RequestDigest record.Digest
	Worker        record.WorkerID
}

// Code lists the fields.
func (h *Hedge) Code(c *codec.Codec) {
	h.RequestDigest.Code(c)
	h.Worker.Code(c)
}

// RelayBatch holds requests whose inputs a relay has, each with the replicas that have accepted it. The seat that
// proposes it is its carrier. The devices have signed for the seat of their own owner.
type RelayBatch struct {
	Relay record.WorkerID
	// Key makes the signature check stateless. The scheduler compares it with the relay's enrolled key.
	Key record.PublicKey
	// ExpiryMs is the last log time at which the batch counts.
	ExpiryMs    uint64
	Submissions []Submission
	Hedges      []Hedge
	// Signature is not checked if the carrier is the seat of the relay's owner, which controls Key anyway.
	Signature record.Signature
}

// Code lists the fields.
func (b *RelayBatch) Code(c *codec.Codec) {
	b.codeSignedFields(c)
	b.Signature.Code(c)
}

func (b *RelayBatch) codeSignedFields(c *codec.Codec) { b.codeFields(c, (*Submission).Code) }

func (b *RelayBatch) codeFields(c *codec.Codec, codeSubmission func(*Submission, *codec.Codec)) {
	b.Relay.Code(c)
	b.Key.Code(c)
	c.Uint64(&b.ExpiryMs)
	codec.List(c, "submissions", &b.Submissions, MaxBatchSubmissions, func(submission *Submission, c *codec.Codec) {
		codeSubmission(submission, c)
		c.Bool(&submission.IsAhead)
	})
	if codec.List(c, "hedges", &b.Hedges, MaxBatchHedges, (*Hedge).Code); len(b.Submissions)+len(b.Hedges) == 0 {
		c.Failf("a relay batch has neither a submission nor a hedge")
	}
	for index := range b.Submissions {
		if owner := b.Submissions[index].Request.JobID.Device.Owner; owner != b.Relay.Owner {
			c.Failf("a relay of owner %d has a request of owner %d", b.Relay.Owner, owner)
		}
	}
}

// carriedBatch is what a relay signs.
type carriedBatch struct {
	carrier record.Owner
	batch   *RelayBatch
}

// Tag implements record.Layout.
func (*carriedBatch) Tag() record.Tag { return record.TagRelayBatch }

// Code lists the body.
func (b *carriedBatch) Code(c *codec.Codec) {
	b.carrier.Code(c)
	b.batch.codeSignedFields(c)
}

// SignFor sets the signature that carrier needs. key is the relay's.
func (b *RelayBatch) SignFor(id record.ConsortiumID, key ed25519.PrivateKey, carrier record.Owner) {
	if carrier != b.Relay.Owner {
		b.Signature = id.Sign(key, &carriedBatch{carrier, b})
	}
}

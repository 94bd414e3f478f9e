// Package deviceprotocol encodes the batches that devices and seats exchange, and the bearer token of
// unary reads. docs/device-api.md specifies the bytes.
//
// A query opens a subscription under a tag that the client chooses, and each answer names that tag.
// Answers omit what the subscriber already has, so Answer.Restore must precede verification. Nothing
// here checks a signature or a proof.
package deviceprotocol

import (
	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/placement"
	"github.com/kaldmark-port/tallyport/record"
)

// Limits of one message. Each byte limit holds a full batch of the largest items.
const (
	MaxBatchQueries    = 256
	MaxQueryBatchBytes = 192 << 10
	MaxBatchAnswers    = 512
	// MaxResponseBytes also limits a unary response.
	MaxResponseBytes = 8 << 20
)

// The stream of batches without HTTP/2: its ALPN name, and the kind of its frames. The body of a frame
// is a QueryBatch from the client, and an AnswerBatch from the seat.
const (
	FrameProtocol       = "tallyport-device/1"
	FrameBatch    uint8 = 1
)

// QueryKind selects the fields of a Query.
type QueryKind uint8

// The query kinds.
const (
	// QuerySubmit offers Request to the seat and subscribes to its job.
	QuerySubmit QueryKind = iota + 1
	// QueryCollect subscribes to JobID, which need not be in the log yet.
	QueryCollect
	// QueryCancel ends the subscription with Tag.
	QueryCancel
	// QuerySubmitEarly is QuerySubmit from a device that uploads as soon as it gets an AnswerRelay.
	QuerySubmitEarly
	// QuerySubmitFromHome is QuerySubmitEarly with an Uplink. It may also get AnswerLinksFull.
	QuerySubmitFromHome
)

// IsSubmit reports whether a query of this kind offers a request.
func (k QueryKind) IsSubmit() bool { return k == QuerySubmit || k.UploadsEarly() }

// UploadsEarly reports whether the sender of a query of this kind uploads before the ack.
func (k QueryKind) UploadsEarly() bool { return k == QuerySubmitEarly || k == QuerySubmitFromHome }

// Query is one item from a client. Reusing the Tag of an open subscription replaces it.
type Query struct {
	Kind QueryKind
	Tag  uint32
	// Request is set if Kind.IsSubmit.
	Request *record.Request
	// Uplink is set for QuerySubmitFromHome.
	Uplink placement.Uplink
	// JobID, AckHeight and Principal are set for QueryCollect. AckHeight is the checkpoint height of
	// the ack that the client holds, or 0 to get the ack too.
	JobID     record.JobID
	AckHeight uint64
	Principal record.Principal
	// Signature covers the record.Submission or the record.ReadAuthorization.
	Signature record.Signature
	// Grant is that of a scoped reader's token. A batch does not encode it.
	Grant *record.Grant
}

func (q *Query) code(c *codec.Codec) {
	codec.Enum(c, "query kind", &q.Kind, QuerySubmit, QuerySubmitFromHome)
	c.Uint32(&q.Tag)
	switch q.Kind {
	case QuerySubmit, QuerySubmitEarly, QuerySubmitFromHome:
		codec.Pointer(c, "request", &q.Request, (*record.Request).Code)
		q.Signature.Code(c)
		if q.Kind == QuerySubmitFromHome {
			q.Uplink.Code(c)
		}
	case QueryCollect:
		q.JobID.Code(c)
		c.SafeInteger("ack height", &q.AckHeight)
		q.Principal.Code(c)
		q.Signature.Code(c)
	}
}

// QueryBatch is the body of an ExchangeRequest.
type QueryBatch []Query

// Code codes the queries as a list.
func (b *QueryBatch) Code(c *codec.Codec) {
	codec.List(c, "queries", (*[]Query)(b), MaxBatchQueries, (*Query).code)
}

package payload

import (
	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/record"
)

// MaxCloses limits the closes of one payload.
const MaxCloses = 4096

// Close is the author's last word on the direct certificate of a job.
type Close struct {
	RequestDigest record.Digest
	// Triple is the valid one that the author has endorsed. With nil, it has endorsed no valid one, and never will.
	Triple *record.Triple
}

// Code lists the fields.
func (e *Close) Code(c *codec.Codec) {
	e.RequestDigest.Code(c)
	if codec.Optional(c, "triple", &e.Triple, (*record.Triple).Code); e.Triple != nil && e.Triple.RequestDigest != e.RequestDigest {
		c.Failf("a close has the triple of another request")
	}
}

package payload

import (
	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/record"
)

// amendmentPrefix starts a payload that is a record.SignedAmendment. It is no version of Payload, so Decode
// rejects such a payload. The executor applies it, not the scheduler.
const amendmentPrefix = 0xFF

// EncodeAmendment returns the payload of a block that proposes signed.
func EncodeAmendment(signed *record.SignedAmendment) []byte {
	return codec.Append([]byte{amendmentPrefix}, signed)
}

// DecodeAmendment is the inverse of EncodeAmendment, and returns nil for any other payload. The result aliases data.
func DecodeAmendment(data []byte) *record.SignedAmendment {
	if len(data) == 0 || data[0] != amendmentPrefix {
		return nil
	}
	signed := new(record.SignedAmendment)
	if codec.Decode(data[1:], signed) != nil {
		return nil
	}
	return signed
}

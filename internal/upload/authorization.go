package upload

import (
	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/record"
)

// Authorization is what a device signs to stream one input to one worker. Every seat knows the
// request digest, so without it a worker could not tell the device from a liar until the last byte.
type Authorization struct {
	RequestDigest record.Digest
	WorkerKey     record.PublicKey
}

// Tag implements record.Layout.
func (*Authorization) Tag() record.Tag { return record.TagUploadAuthorization }

// Code lists the body.
func (a *Authorization) Code(c *codec.Codec) {
	a.RequestDigest.Code(c)
	a.WorkerKey.Code(c)
}

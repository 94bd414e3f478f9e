package executor

import (
	"crypto/sha256"
	"hash"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/record"
)

// emptySnapshot is a layout that encodes as the prefix of a snapshot's digest.
type emptySnapshot struct{}

func (emptySnapshot) Tag() record.Tag   { return record.TagSnapshot }
func (emptySnapshot) Code(*codec.Codec) {}

// newOutlineHash returns the hash of a body's outline, which is that body with each part replaced by its SHA-256.
func newOutlineHash(id record.ConsortiumID) hash.Hash {
	outline := sha256.New()
	outline.Write(id.AppendLayout(nil, emptySnapshot{}))
	return outline
}

type bodySection uint8

const (
	sectionPosition bodySection = iota
	sectionVersion
	sectionParts
	// sectionRest follows the position in a body without parts.
	sectionRest
)

// SnapshotHash digests a snapshot body of any version as it arrives, in constant memory.
type SnapshotHash struct {
	outline, part hash.Hash
	section       bodySection
	// The position and each part start with a u32 length, of which lengthBytes have arrived.
	lengthBytes  int
	missingBytes int64
}

// NewSnapshotHash returns the hash of an empty body.
func NewSnapshotHash(id record.ConsortiumID) *SnapshotHash {
	return &SnapshotHash{outline: newOutlineHash(id), part: sha256.New()}
}

// Add appends data to the body.
func (h *SnapshotHash) Add(data []byte) {
	for len(data) > 0 {
		switch {
		case h.section == sectionPosition:
			if h.addField(h.outline, &data) {
				h.section = sectionVersion
			}
		case h.section == sectionVersion && data[0] == partsBodyVersion:
			h.outline.Write(data[:1])
			h.section, data = sectionParts, data[1:]
		case h.section != sectionParts:
			h.outline.Write(data)
			h.section, data = sectionRest, nil
		case h.addField(h.part, &data):
			h.outline.Write(h.part.Sum(nil))
			h.part.Reset()
		}
	}
}

// addField moves the next bytes of a field with a length from data to target, and reports whether they end it.
func (h *SnapshotHash) addField(target hash.Hash, data *[]byte) (isComplete bool) {
	const fullLengthBytes = 4
	byteCount := int64(1)
	if h.lengthBytes < fullLengthBytes {
		h.lengthBytes, h.missingBytes = h.lengthBytes+1, h.missingBytes<<8|int64((*data)[0])
	} else {
		byteCount = min(h.missingBytes, int64(len(*data)))
		h.missingBytes -= byteCount
	}
	target.Write((*data)[:byteCount])
	*data = (*data)[byteCount:]
	if isComplete = h.lengthBytes == fullLengthBytes && h.missingBytes == 0; isComplete {
		h.lengthBytes = 0
	}
	return isComplete
}

// Finish returns the state digest. It must be the last call. A truncated part counts as one, and equals no complete part.
func (h *SnapshotHash) Finish() record.Digest {
	if h.section == sectionParts && h.lengthBytes > 0 {
		h.outline.Write(h.part.Sum(nil))
	}
	return record.Digest(h.outline.Sum(nil))
}

// ComputeStateDigest returns the digest of a snapshot body of any version.
func ComputeStateDigest(id record.ConsortiumID, body []byte) record.Digest {
	hash := NewSnapshotHash(id)
	hash.Add(body)
	return hash.Finish()
}

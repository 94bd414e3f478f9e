package record

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/kaldmark-port/tallyport/internal/codec"
)

// A sealed value is a synthetic IV and a ciphertext, so equal values under one key give equal bytes:
//
//	padded = value ‖ 0x80 ‖ zeros
//	tag    = HMAC-SHA-256(authentication key, padded)
//	sealed = tag ‖ AES-256-CTR(encryption key, first 16 bytes of tag, padded)
//
// Each key is the digest of a sealKey layout.

// Limits of a Seal's fields.
const (
	MaxSealedFieldsBytes = 1024
	MaxWrappedKeysBytes  = 1024
)

const paddingMarker = 0x80

// Seal hides a request's parameters and reference, and its job's output, from all who lack the JobKey. The zero value hides nothing.
type Seal struct {
	// KeyDigest is JobKey.ComputeDigest, so that a job opens under only one key.
	KeyDigest Digest
	// Fields is the sealed encoding of the PrivateFields.
	Fields string
	// WrappedKeys holds the JobKey, encrypted for its owner's readers. No verifier interprets it.
	WrappedKeys string
}

func (s *Seal) code(c *codec.Codec) {
	isSealed := *s != Seal{}
	if c.Bool(&isSealed); !isSealed {
		return
	}
	s.KeyDigest.Code(c)
	c.Binary("sealed fields", &s.Fields, MaxSealedFieldsBytes)
	c.Binary("wrapped keys", &s.WrappedKeys, MaxWrappedKeysBytes)
	if s.KeyDigest == (Digest{}) {
		c.Failf("the key digest of a sealed request is zero")
	}
}

// PrivateFields are the parameters and the reference of a sealed request.
type PrivateFields struct {
	Parameters, Reference string
}

// Code lists the fields.
func (p *PrivateFields) Code(c *codec.Codec) {
	c.Text("parameters", &p.Parameters, MaxParametersBytes)
	c.Text("reference", &p.Reference, MaxReferenceBytes)
}

// JobKey is the random key of one sealed job. Its text form is lowercase hexadecimal.
type JobKey Digest

// MarshalText implements encoding.TextMarshaler.
func (k JobKey) MarshalText() ([]byte, error) { return Digest(k).MarshalText() }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *JobKey) UnmarshalText(text []byte) error { return decodeHex(k[:], text) }

// SealedValue selects the keys of one of a job's two sealed values. The value plus 1 is the purpose of its encryption key.
type SealedValue uint8

// The purposes of the keys that follow from a JobKey.
const (
	purposeKeyDigest             = 0
	SealedFields     SealedValue = 1
	SealedOutput     SealedValue = 3
)

// sealKey is the layout whose digest is a derived key.
type sealKey struct {
	jobKey  JobKey
	purpose uint8
}

func (*sealKey) Tag() Tag { return TagSealKey }

func (s *sealKey) Code(c *codec.Codec) {
	c.Fixed(s.jobKey[:])
	c.Uint8(&s.purpose)
}

// ComputeDigest returns the Seal.KeyDigest of k.
func (k JobKey) ComputeDigest(id ConsortiumID) Digest { return id.Hash(&sealKey{k, purposeKeyDigest}) }

func (k JobKey) computeTag(id ConsortiumID, kind SealedValue, padded []byte) []byte {
	key := id.Hash(&sealKey{k, uint8(kind)})
	mac := hmac.New(sha256.New, key[:])
	mac.Write(padded)
	return mac.Sum(nil)
}

// applyKeyStream returns data, encrypted or decrypted.
func (k JobKey) applyKeyStream(id ConsortiumID, kind SealedValue, tag, data []byte) []byte {
	key, result := id.Hash(&sealKey{k, uint8(kind) + 1}), make([]byte, len(data))
	block, _ := aes.NewCipher(key[:]) // Any key of 32 bytes is valid.
	cipher.NewCTR(block, tag[:aes.BlockSize]).XORKeyStream(result, data)
	return result
}

// SealValue pads value to the next multiple of paddingBytes above its length, and seals it.
func (k JobKey) SealValue(id ConsortiumID, kind SealedValue, value []byte, paddingBytes int) []byte {
	padded := make([]byte, (len(value)/paddingBytes+1)*paddingBytes)
	padded[copy(padded, value)] = paddingMarker
	tag := k.computeTag(id, kind, padded)
	return append(tag, k.applyKeyStream(id, kind, tag, padded)...)
}

// OpenValue is the inverse of SealValue.
func (k JobKey) OpenValue(id ConsortiumID, kind SealedValue, sealed []byte) ([]byte, error) {
	if len(sealed) <= sha256.Size {
		return nil, fmt.Errorf("sealed value has %d bytes, expected more than %d", len(sealed), sha256.Size)
	}
	tag := sealed[:sha256.Size]
	padded := k.applyKeyStream(id, kind, tag, sealed[sha256.Size:])
	value, hasMarker := bytes.CutSuffix(bytes.TrimRight(padded, "\x00"), []byte{paddingMarker})
	if !hmac.Equal(tag, k.computeTag(id, kind, padded)) || !hasMarker {
		return nil, errors.New("value was not sealed with this job key")
	}
	return value, nil
}

// Opening holds the plain values of a sealed job.
type Opening struct {
	PrivateFields
	// Output is empty unless the job is certified.
	Output []byte
}

// OpenJob returns the plain values of a sealed request and its outcome.
func (k JobKey) OpenJob(id ConsortiumID, request *Request, outcome *Outcome) (opening Opening, err error) {
	if k.ComputeDigest(id) != request.Seal.KeyDigest {
		return opening, errors.New("the job key is not that of the request")
	}
	fields, err := k.OpenValue(id, SealedFields, []byte(request.Seal.Fields))
	if err == nil {
		err = codec.Decode(fields, &opening.PrivateFields)
	}
	if err != nil {
		return Opening{}, fmt.Errorf("sealed fields: %w", err)
	}
	if outcome.Status == StatusCertified {
		if opening.Output, err = k.OpenValue(id, SealedOutput, outcome.Output); err != nil {
			return Opening{}, fmt.Errorf("sealed output: %w", err)
		}
	}
	return opening, nil
}

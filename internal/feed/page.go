package feed

import (
	"errors"
	"fmt"
	"unicode/utf8"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// MaxPageResults limits the results of one response.
	MaxPageResults = 256
	// MaxPageOutputBytes is the size of the outputs at which a seat ends a response.
	MaxPageOutputBytes = 256 << 10
	// MaxPageBytes limits a response without readable results.
	MaxPageBytes = 2 << 20
)

// Filter selects results. Each field that is not empty must equal that of the job's request.
type Filter struct {
	Kernel, DeviceName, Reference string
}

// Validate rejects a filter that no request can match.
func (f Filter) Validate() error {
	for _, field := range [][2]string{{"kernel", f.Kernel}, {"device name", f.DeviceName}} {
		if err := record.ValidateName(field[1]); field[1] != "" && err != nil {
			return fmt.Errorf("%s: %w", field[0], err)
		}
	}
	if len(f.Reference) > record.MaxReferenceBytes || !utf8.ValidString(f.Reference) {
		return fmt.Errorf("reference %.200q must be at most %d bytes of UTF-8", f.Reference, record.MaxReferenceBytes)
	}
	return nil
}

// Matches reports whether f selects the job of request.
func (f Filter) Matches(request *record.Request) bool {
	return (f.Kernel == "" || f.Kernel == request.Kernel) && (f.DeviceName == "" || f.DeviceName == request.JobID.Device.Name) &&
		(f.Reference == "" || f.Reference == request.Reference)
}

// proofPage is the field `proofs` of a response.
type proofPage struct {
	requests []record.Request
	outcomes deviceprotocol.AnswerBatch
}

func (p *proofPage) Code(c *codec.Codec) {
	codec.List(c, "requests", &p.requests, MaxPageResults, (*record.Request).Code)
	p.outcomes.Code(c)
}

// EncodeProofs returns the field `proofs` for at most MaxPageResults certificates.
func EncodeProofs(certificates []*record.Certificate) []byte {
	page := proofPage{make([]record.Request, len(certificates)), make(deviceprotocol.AnswerBatch, len(certificates))}
	for index, certificate := range certificates {
		page.requests[index], page.outcomes[index] = certificate.Request, deviceprotocol.Answer{Kind: deviceprotocol.AnswerOutcome, Certificate: certificate}
	}
	return codec.Append(make([]byte, 0, len(certificates)<<10), &page)
}

// DecodeProofs is the inverse of EncodeProofs. It verifies nothing, and the certificates alias encoded.
func DecodeProofs(id record.ConsortiumID, encoded []byte) ([]*record.Certificate, error) {
	var page proofPage
	if err := codec.Decode(encoded, &page); err != nil {
		return nil, err
	} else if len(page.outcomes) != len(page.requests) {
		return nil, fmt.Errorf("found %d outcomes for %d requests", len(page.outcomes), len(page.requests))
	}
	certificates := make([]*record.Certificate, len(page.requests))
	for index := range certificates {
		answer, request := &page.outcomes[index], &page.requests[index]
		if answer.Kind != deviceprotocol.AnswerOutcome {
			return nil, fmt.Errorf("answer %d has kind %d, expected an outcome", index, answer.Kind)
		}
		answer.Restore(request, id.Hash(request))
		certificates[index] = answer.Certificate
	}
	return certificates, nil
}

// locator identifies one outcome. The digest tells it from a forgery that retired keys have signed for that position.
type locator struct {
	Position
	checkpointDigest record.Digest
}

// locatorBuilder hashes each checkpoint once for consecutive certificates.
type locatorBuilder struct {
	id         record.ConsortiumID
	checkpoint *record.SignedCheckpoint
	digest     record.Digest
}

func (b *locatorBuilder) buildLocator(certificate *record.Certificate) locator {
	if signed := certificate.Outcome.Checkpoint; signed != b.checkpoint {
		b.checkpoint, b.digest = signed, b.id.Hash(&signed.Checkpoint)
	}
	return locator{GetPosition(certificate), b.digest}
}

// positionGroup holds the locators of one height.
type positionGroup struct {
	height           uint64
	checkpointDigest record.Digest
	indexes          []uint32
}

// positionPage is the field `positions` of a response.
type positionPage []positionGroup

func (p *positionPage) Code(c *codec.Codec) {
	codec.List(c, "heights", (*[]positionGroup)(p), MaxPageResults, func(group *positionGroup, c *codec.Codec) {
		c.SafeInteger("height", &group.height)
		group.checkpointDigest.Code(c)
		codec.List(c, "indexes", &group.indexes, MaxPageResults, func(index *uint32, c *codec.Codec) { c.Uint32(index) })
	})
}

// EncodePositions returns the field `positions` for at most MaxPageResults certificates, which need no votes or paths.
func EncodePositions(id record.ConsortiumID, certificates []*record.Certificate) []byte {
	var page positionPage
	builder := locatorBuilder{id: id}
	for _, certificate := range certificates {
		next := builder.buildLocator(certificate)
		if len(page) == 0 || page[len(page)-1].height != next.Height {
			page = append(page, positionGroup{height: next.Height, checkpointDigest: next.checkpointDigest})
		}
		page[len(page)-1].indexes = append(page[len(page)-1].indexes, next.Index)
	}
	return codec.Append(nil, &page)
}

// decodePositions returns locators that ascend from start, and precede end.
func decodePositions(encoded []byte, start, end Position) (locators []locator, _ error) {
	var page positionPage
	if len(encoded) > 0 {
		if err := codec.Decode(encoded, &page); err != nil {
			return nil, err
		}
	}
	for _, group := range page {
		for _, index := range group.indexes {
			position := Position{group.height, index}
			if position.IsBefore(start) || index >= record.MaxEntryRecords || len(locators) == MaxPageResults {
				return nil, fmt.Errorf("position %d, at height %d and index %d, is out of order or above a limit", len(locators), group.height, index)
			}
			locators, start = append(locators, locator{position, group.checkpointDigest}), position.GetSuccessor()
		}
	}
	if end.IsBefore(start) {
		return nil, errors.New("the cursor precedes an earlier position")
	}
	return locators, nil
}

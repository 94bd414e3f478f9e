package record

import (
	"fmt"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/signature"
)

const (
	// MaxGrantBytes keeps a token with a grant within the limit of a seat on HTTP headers.
	MaxGrantBytes = 8 << 10
	// maxGrantItems bounds each list of a grant.
	maxGrantItems = 1024
	// grantDomain is the domain separation tag of a grant's commitment. It holds the version of the body.
	grantDomain = "tallyport-grant-v1"
)

// Grant is the scope of a reader. The owner enrolls its commitment in place of the reader's key, and the reader
// presents it with each read. The methods that test the scope accept a nil Grant, which restricts nothing.
type Grant struct {
	// ReaderKey verifies the reader's ReadAuthorization.
	ReaderKey PublicKey
	// A job is in scope if each of these lists that is not empty contains the value of its request.
	Kernels, References []string
	// IncludesInputs permits the download of the kept inputs of those jobs.
	IncludesInputs bool
	// ExpiryMs is the Unix time from which seats refuse the grant.
	ExpiryMs uint64
}

// Code lists the body.
func (g *Grant) Code(c *codec.Codec) {
	g.ReaderKey.Code(c)
	codec.List(c, "kernels", &g.Kernels, maxGrantItems, func(kernel *string, c *codec.Codec) { CodeName(c, "kernel", kernel) })
	codec.List(c, "references", &g.References, maxGrantItems, func(reference *string, c *codec.Codec) {
		if c.Text("reference", reference, MaxReferenceBytes); *reference == "" {
			c.Failf("reference is empty")
		}
	})
	c.Bool(&g.IncludesInputs)
	c.SafeInteger("expiry", &g.ExpiryMs)
}

// Validate reports the first limit that g exceeds.
func (g *Grant) Validate() error {
	if err := codec.Validate(g); err != nil {
		return fmt.Errorf("grant: %w", err)
	}
	if byteCount := len(codec.Append(nil, g)); byteCount > MaxGrantBytes {
		return fmt.Errorf("grant has %d bytes, expected at most %d; divide its references among several readers", byteCount, MaxGrantBytes)
	}
	return nil
}

// ComputeCommitment returns the key to enroll for a valid g. Nobody knows its private key, so a reader
// that omits or alters g has no valid signature.
func (g *Grant) ComputeCommitment(id ConsortiumID) PublicKey {
	return signature.HashToKey(grantDomain, codec.Append(id[:], g))
}

// GetExpiry returns ExpiryMs in UTC.
func (g *Grant) GetExpiry() time.Time { return time.UnixMilli(int64(g.ExpiryMs)).UTC() }

// IsExpired reports whether g is no longer valid at now.
func (g *Grant) IsExpired(now time.Time) bool { return g != nil && !now.Before(g.GetExpiry()) }

// CoversReference reports whether a job with reference can be in scope.
func (g *Grant) CoversReference(reference string) bool {
	return g == nil || len(g.References) == 0 || slices.Contains(g.References, reference)
}

// CoversRequest reports whether the job of request is in scope. The caller checks its owner.
func (g *Grant) CoversRequest(request *Request) bool {
	return g == nil || (len(g.Kernels) == 0 || slices.Contains(g.Kernels, request.Kernel)) && g.CoversReference(request.Reference)
}

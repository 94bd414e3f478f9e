package work

import (
	"context"
	"errors"
	"io"
)

// ErrBudgetExceeded reports that the work of a Budget exceeds its limit.
var ErrBudgetExceeded = errors.New("work exceeds its budget")

// Budget counts and bounds work that the structure of an input does not predict, and yields after each millisecond of it.
type Budget struct {
	ctx                              context.Context
	spentUnits, yieldUnits, maxUnits int64
	err                              error
}

// NewBudget returns a Budget of maxUnits for the run of ctx.
func NewBudget(ctx context.Context, maxUnits int64) *Budget {
	return &Budget{ctx: ctx, maxUnits: maxUnits}
}

// Spend counts units, and returns Err.
func (b *Budget) Spend(units int64) error {
	if b.err != nil {
		return b.err
	}
	if b.spentUnits += units; b.spentUnits > b.maxUnits {
		b.err = ErrBudgetExceeded
	} else if b.spentUnits >= b.yieldUnits {
		b.yieldUnits, b.err = b.spentUnits+UnitsPerMs, Yield(b.ctx)
	}
	return b.err
}

// Err returns the first error of Spend: ErrBudgetExceeded, or the error of the context.
func (b *Budget) Err() error { return b.err }

// GetSpentUnits returns the work so far.
func (b *Budget) GetSpentUnits() int64 { return b.spentUnits }

// NewYieldingReader returns a reader that calls Yield before each read, so that a library's decoder can be suspended and canceled.
func NewYieldingReader(ctx context.Context, source io.Reader) io.Reader {
	return &yieldingReader{ctx, source}
}

type yieldingReader struct {
	ctx    context.Context
	source io.Reader
}

func (r *yieldingReader) Read(buffer []byte) (int, error) {
	if err := Yield(r.ctx); err != nil {
		return 0, err
	}
	return r.source.Read(buffer)
}

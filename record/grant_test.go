package record_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/signature"
	"github.com/kaldmark-port/tallyport/record"
)

var sampleGrant = record.Grant{ReaderKey: record.PublicKey{1}, Kernels: []string{"plate-read"}, References: []string{"MSKU1234565"}, ExpiryMs: 2_000_000_000_000}

func TestCommitmentOfAGrantIsStableAndCoversEachField(t *testing.T) {
	original := sampleGrant.ComputeCommitment(record.ConsortiumID{})
	require.Equal(t, "33fc782a0d7ebce79dc24bb24956552fe183d90133f7e019f224046eefd29ce1", original.String(), "a change locks out every scoped reader")
	require.NotEqual(t, original, sampleGrant.ComputeCommitment(record.ConsortiumID{1}))
	for name, edit := range map[string]func(*record.Grant){
		"key":        func(g *record.Grant) { g.ReaderKey[1] = 1 },
		"kernels":    func(g *record.Grant) { g.Kernels = nil },
		"references": func(g *record.Grant) { g.References = nil },
		"lists":      func(g *record.Grant) { g.Kernels, g.References = slices.Concat(g.Kernels, g.References), nil },
		"inputs":     func(g *record.Grant) { g.IncludesInputs = true },
		"expiry":     func(g *record.Grant) { g.ExpiryMs++ },
	} {
		edited := sampleGrant
		edit(&edited)
		commitment := edited.ComputeCommitment(record.ConsortiumID{})
		require.NotEqual(t, original, commitment, name)
		require.NoError(t, signature.ValidateKey(commitment), name)
	}
}

func BenchmarkGrantCommitment(b *testing.B) {
	for name, referenceCount := range map[string]int{"1 reference": 1, "670 references": 670} {
		b.Run(name, func(b *testing.B) {
			grant := sampleGrant
			grant.References = slices.Repeat(grant.References, referenceCount)
			require.NoError(b, grant.Validate())
			for b.Loop() {
				grant.ComputeCommitment(record.ConsortiumID{})
			}
		})
	}
}

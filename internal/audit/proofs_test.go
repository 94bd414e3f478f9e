package audit

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/ledger"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

func TestExportProofsOmitsRepetitionsAndUserKernels(t *testing.T) {
	c := testconsortium.New(func(definition *manifest.Definition) {
		definition.Kernels = append(definition.Kernels, manifest.Kernel{
			Name: "custom", Version: 1, MaxCostMs: 1000, MaxInputBytes: 1000, Digest: record.Digest{1}, MemoryMiB: 1, Vectors: []record.Digest{{2}},
		})
	})
	var records []record.Record
	for index, kernel := range []string{"custom", "cold-chain"} {
		request := record.Request{JobID: record.JobID{Device: record.DeviceID{Name: "camera"}, Sequence: uint64(index + 1)}, Kernel: kernel, KernelVersion: 1}
		evidence := &record.Evidence{Kind: record.EvidenceConflictingVotes}
		for output := range byte(2) {
			batch := c.NewVoteBatch(0, record.Vote{RequestDigest: c.Manifest.ID().Hash(&request), Output: []byte{output}})
			evidence.Votes = append(evidence.Votes, batch.ProveVote(c.Manifest.ID(), 0))
		}
		records = append(records, &record.Assignment{Request: request}, evidence, evidence)
	}
	source := Source{FS: vfs.NewMem(), Directory: "ledger", Manifest: c.Manifest}
	stored, err := ledger.Open(source.FS, source.Directory, c.Manifest, ledger.Options{})
	require.NoError(t, err)
	require.NoError(t, stored.Append(c.NewEntry(nil, records...)))
	require.NoError(t, stored.Close())

	var kernels []string
	err = ExportProofs(t.Context(), source, func(_ uint64, evidence *record.Evidence) error {
		kernels = append(kernels, evidence.Request.Kernel)
		return nil
	})
	require.ErrorContains(t, err, "height 1 was not exported: custom is a user's kernel")
	require.Equal(t, []string{"cold-chain"}, kernels)
}

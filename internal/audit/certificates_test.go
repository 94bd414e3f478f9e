package audit

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/certificate"
	"github.com/kaldmark-port/tallyport/internal/ledger/ledgertest"
	"github.com/kaldmark-port/tallyport/record"
)

func listCertificates(t *testing.T, source Source, filter JobFilter) (certificates []*record.Certificate, err error) {
	err = ExportCertificates(t.Context(), source, filter, func(proof *record.Certificate) error {
		certificates = append(certificates, proof)
		return nil
	})
	return certificates, err
}

func TestExportedCertificatesEqualThoseOfASeat(t *testing.T) {
	source, live, _ := writeLedger(t, getGeneratedLog())
	certificates, err := listCertificates(t, source, JobFilter{})
	require.NoError(t, err)
	require.Len(t, certificates, generatedJobCount)
	for _, proof := range certificates {
		job, err := live.FindJob(proof.Request.JobID)
		require.NoError(t, err)
		expected, err := certificate.Marshal(consortium.Manifest, job.Certificate)
		require.NoError(t, err)
		actual, err := certificate.Marshal(consortium.Manifest, proof)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}

	request := certificates[100].Request
	for filter, expectedCount := range map[JobFilter]int{
		{JobID: request.JobID}:                      1,
		{Reference: request.Reference}:              1,
		{JobID: request.JobID, Reference: "absent"}: 0,
	} {
		selected, err := listCertificates(t, source, filter)
		require.NoError(t, err)
		require.Len(t, selected, expectedCount)
		for _, proof := range selected {
			require.Equal(t, request, proof.Request)
		}
	}
}

func TestExportNamesAJobWhoseRecordsAreAbsent(t *testing.T) {
	entries, filter := getGeneratedLog(), JobFilter{Reference: ledgertest.FormatReference(1)}
	source, _, _ := writeLedger(t, entries)
	certificates, err := listCertificates(t, source, filter)
	require.NoError(t, err)
	outcome := certificates[0].Outcome

	source.Heights.Last = outcome.Checkpoint.Checkpoint.Height - 1
	_, err = listCertificates(t, source, filter)
	require.ErrorContains(t, err, "not the outcome of 1 jobs")

	voteHeight := min(outcome.Record.Votes[0].Height, outcome.Record.Votes[1].Height, outcome.Record.Votes[2].Height)
	source, _, _ = writeLedger(t, slices.Concat(entries[:voteHeight-1], entries[voteHeight:]))
	certificates, err = listCertificates(t, source, filter)
	require.ErrorContains(t, err, "no valid certificate")
	require.Empty(t, certificates)
}

func TestExportsReportAnEntryWhoseRecordsWereRemoved(t *testing.T) {
	entries, filter := slices.Clone(getGeneratedLog()), JobFilter{Reference: ledgertest.FormatReference(1)}
	entries[100] = &record.LedgerEntry{SignedCheckpoint: entries[100].SignedCheckpoint}
	source, _, _ := writeLedger(t, entries)
	certificates, err := listCertificates(t, source, filter)
	require.ErrorContains(t, err, "entry at height 101")
	require.Len(t, certificates, 1)
	err = ExportEvidence(t.Context(), source, func(uint64, *record.Evidence) error { return nil })
	require.ErrorContains(t, err, "entry at height 101")
}

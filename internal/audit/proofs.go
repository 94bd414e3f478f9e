package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/kaldmark-port/tallyport/certificate"
	"github.com/kaldmark-port/tallyport/record"
)

// ExportProofs is ExportEvidence for the records that prove cheating by themselves. It adds each one's request, and
// omits repetitions, which a ledger of earlier rules may have. Its error also names the first record that proves nothing.
func ExportProofs(ctx context.Context, source Source, export func(height uint64, evidence *record.Evidence) error) error {
	verifier, isExported := certificate.NewVerifier(source.Manifest), map[record.Digest]bool{}
	var unprovenErr error
	err := ExportEvidence(ctx, source, func(height uint64, evidence *record.Evidence) error {
		digest := source.Manifest.ID().Hash(evidence)
		if isExported[digest] {
			return nil
		}
		evidence.Request = FindEvidenceRequest(ctx, source, height, evidence)
		if err := verifier.VerifyEvidence(evidence); err != nil {
			unprovenErr = cmp.Or(unprovenErr, fmt.Errorf("the evidence at height %d was not exported: %w", height, err))
			return nil
		}
		isExported[digest] = true
		return export(height, evidence)
	})
	return errors.Join(err, unprovenErr)
}

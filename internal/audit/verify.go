package audit

import (
	"context"
	"errors"

	"github.com/kaldmark-port/tallyport/certificate"
	"github.com/kaldmark-port/tallyport/internal/ledger"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// auditor applies the rules that span entries. A run is a sequence of valid entries with consecutive
// heights; what a run inherits from the heights before it cannot be checked in full.
type auditor struct {
	manifest *manifest.Manifest
	report   Report
	usage    Usage
	jobs     jobTracker
	// previous is the last valid checkpoint, or zero.
	previous record.Checkpoint
	// firstEpoch is that of the first valid entry.
	firstEpoch uint32
}

// Verify checks the source against every rule that ViolationKind lists. The ledger is valid if the
// report's ViolationCount is 0. An error means that the source could not be read, or is empty.
func Verify(ctx context.Context, source Source) (*Report, error) {
	a, err := runAudit(ctx, source)
	if err != nil {
		return nil, err
	}
	return &a.report, nil
}

func runAudit(ctx context.Context, source Source) (*auditor, error) {
	reader, err := source.openReader()
	if err != nil {
		return nil, err
	}
	a := &auditor{manifest: source.Manifest, report: Report{Violations: []Violation{}}, usage: newUsage(source)}
	a.report.UnsealedSegments = append([]string{}, reader.ListUnsealed()...)
	a.jobs = newJobTracker(source.Manifest, &a.report, &a.usage)
	verifier := certificate.NewVerifier(source.Manifest)
	check := func(entry *record.LedgerEntry) error { return verifyEntry(verifier, entry) }
	var validHeights ledger.RangeSet
	for entry, err := range source.readEntries(ctx, reader, check) {
		if corruption, ok := errors.AsType[*ledger.CorruptionError](err); ok {
			a.report.addViolation(CorruptData, corruption.Heights.First, "%v", err)
			continue
		} else if entry == nil {
			return nil, err
		}
		height := entry.Checkpoint.Height
		if err != nil {
			a.report.addViolation(InvalidEntry, height, "%v", err)
			continue
		}
		a.applyEntry(entry)
		validHeights = appendHeight(validHeights, height)
	}
	if a.report.EntryCount == 0 && a.report.ViolationCount == 0 {
		return nil, source.newEmptyError()
	}
	a.jobs.endRun(&a.previous)
	a.report.setCoverage(source.listAbsent(reader, validHeights), reader.ListPruned(), reader.IsTruncated())
	return a, nil
}

func (a *auditor) applyEntry(entry *record.LedgerEntry) {
	checkpoint := &entry.Checkpoint
	if a.report.EntryCount++; a.report.EntryCount == 1 {
		a.report.Heights.First, a.firstEpoch = checkpoint.Height, checkpoint.Epoch
	}
	a.report.Heights.Last = checkpoint.Height
	if checkpoint.ClockMs < a.previous.ClockMs {
		a.report.addViolation(BrokenChain, checkpoint.Height, "log clock decreases from %d ms to %d ms", a.previous.ClockMs, checkpoint.ClockMs)
	}
	if checkpoint.Height == a.previous.Height+1 {
		a.checkLink(checkpoint)
	} else {
		a.jobs.endRun(&a.previous)
		a.jobs.startRun(checkpoint)
	}
	a.jobs.applyEntry(entry)
	a.previous = *checkpoint
}

func (a *auditor) checkLink(checkpoint *record.Checkpoint) {
	var expected record.Digest
	if checkpoint.Height > 1 {
		expected = a.manifest.ID().Hash(&a.previous)
		a.usage.addElapsedTime(a.manifest.FindEpoch(checkpoint.Epoch), max(checkpoint.ClockMs, a.previous.ClockMs)-a.previous.ClockMs)
	}
	if checkpoint.PreviousDigest != expected {
		a.report.addViolation(BrokenChain, checkpoint.Height, "previous checkpoint digest is %s, expected %s", checkpoint.PreviousDigest, expected)
	}
}

// Package audit checks and summarizes a ledger directory or an archive, offline.
//
// It trusts only the manifest, takes no lock and writes nothing, so a seat may be running on the
// directory. Signatures and digests are checked in parallel, and the rules that span entries in log
// order. Memory holds one head per device and the jobs of the last 30 s of log time.
package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kaldmark-port/tallyport/certificate"
	"github.com/kaldmark-port/tallyport/internal/epochs"
	"github.com/kaldmark-port/tallyport/internal/ledger"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// Source names the entries to read.
type Source struct {
	// FS is the operating system's file system by default.
	FS        vfs.FS
	Directory string
	Manifest  *manifest.Manifest
	// Heights limits the entries. A zero First or Last is no limit.
	Heights ledger.Range
	// InputCostsMsPerMiB prices the inputs of the kernels that were released without an amendment, by NAME/VERSION.
	// Neither the manifest nor the ledger has that figure.
	InputCostsMsPerMiB map[string]uint16
	// ReportProgress, unless nil, gets the height of each entry that is read, on the caller's goroutine.
	ReportProgress func(height uint64)
}

// readEntries is reader.ReadEntries within the source's heights, with progress reports.
func (s Source) readEntries(ctx context.Context, reader *ledger.Reader, check func(*record.LedgerEntry) error) iter.Seq2[*record.LedgerEntry, error] {
	return func(yield func(*record.LedgerEntry, error) bool) {
		for entry, err := range reader.ReadEntries(ctx, s.getHeights(), check) {
			if entry != nil && s.ReportProgress != nil {
				s.ReportProgress(entry.Checkpoint.Height)
			}
			if !yield(entry, err) {
				return
			}
		}
	}
}

// readAllEntries is readEntries, and ends with an error if the source lacks one of its heights.
func (s Source) readAllEntries(ctx context.Context, reader *ledger.Reader, check func(*record.LedgerEntry) error) iter.Seq2[*record.LedgerEntry, error] {
	return func(yield func(*record.LedgerEntry, error) bool) {
		var found ledger.RangeSet
		for entry, err := range s.readEntries(ctx, reader, check) {
			if entry != nil {
				found = appendHeight(found, entry.Checkpoint.Height)
			}
			if !yield(entry, err) {
				return
			}
		}
		if len(found) == 0 {
			yield(nil, s.newEmptyError())
		} else if absent := s.listAbsent(reader, found); len(absent) > 0 {
			yield(nil, fmt.Errorf("%s lacks heights %v, so the export may be incomplete; add their segments, or select a range without them", s.Directory, absent))
		} else if s.getHeights().Last >= reader.GetLastHeight() && reader.IsTruncated() {
			yield(nil, fmt.Errorf("segments %v of %s have lost their end, so the export may be incomplete", reader.ListUnsealed(), s.Directory))
		}
	}
}

// appendHeight adds height, which is above all of heights, in place.
func appendHeight(heights ledger.RangeSet, height uint64) ledger.RangeSet {
	if last := len(heights) - 1; last >= 0 && heights[last].Last+1 == height {
		heights[last].Last = height
		return heights
	}
	return append(heights, ledger.Range{First: height, Last: height})
}

// listAbsent returns the source's heights that are not in found. Without a limit they end with the directory's last height.
func (s Source) listAbsent(reader *ledger.Reader, found ledger.RangeSet) ledger.RangeSet {
	expected := s.getHeights()
	if s.Heights.Last == 0 {
		expected.Last = reader.GetLastHeight()
	}
	return ledger.RangeSet{expected}.Subtract(found...)
}

func (s Source) getHeights() ledger.Range {
	return ledger.Range{First: cmp.Or(s.Heights.First, ledger.AllHeights.First), Last: min(cmp.Or(s.Heights.Last, ledger.AllHeights.Last), ledger.AllHeights.Last)}
}

// LoadEpochs makes the epochs that the directory has proofs of known to the manifest. Every audit starts with it.
func (s Source) LoadEpochs() error {
	return epochs.LoadFile(cmp.Or(s.FS, vfs.Default), s.Directory, s.Manifest)
}

func (s Source) openReader() (*ledger.Reader, error) {
	if heights := s.getHeights(); heights.First > heights.Last {
		return nil, fmt.Errorf("first height %d is above last height %d", heights.First, heights.Last)
	}
	reader, err := ledger.OpenReader(cmp.Or(s.FS, vfs.Default), s.Directory, s.Manifest)
	if err != nil {
		return nil, err
	}
	// A running seat stores an epoch's proof before its entries, so this order finds a proof for each listed entry.
	return reader, s.LoadEpochs()
}

func (s Source) newEmptyError() error {
	if heights := s.getHeights(); heights != ledger.AllHeights {
		return fmt.Errorf("%s holds no ledger entry at heights %s", s.Directory, heights)
	}
	return fmt.Errorf("%s holds no ledger entry; expected an archive, or a seat's ledger directory that is not wholly pruned", s.Directory)
}

// ReadEntries yields the stored entries in ascending order of height and skips gaps. It checks
// checksums, not signatures. It continues after a *ledger.CorruptionError and ends after any other.
func ReadEntries(ctx context.Context, source Source) iter.Seq2[*record.LedgerEntry, error] {
	reader, err := source.openReader()
	if err != nil {
		return func(yield func(*record.LedgerEntry, error) bool) { yield(nil, err) }
	}
	return source.readEntries(ctx, reader, nil)
}

// verifyEntry checks every byte of entry, the signatures of its votes, and the statements in each of its evidence records.
func verifyEntry(verifier *certificate.Verifier, entry *record.LedgerEntry) error {
	if err := verifier.VerifyEntry(entry); err != nil {
		return err
	}
	for index, item := range entry.Records {
		switch item := item.(type) {
		case *record.CountedVote:
			if err := verifier.VerifyCountedVote(entry.Checkpoint.Epoch, item); err != nil {
				return fmt.Errorf("vote in record %d: %w", index, err)
			}
		case *record.Evidence:
			if err := verifier.VerifyEvidenceStatements(item); err != nil {
				return fmt.Errorf("evidence in record %d: %w", index, err)
			}
		}
	}
	return nil
}

// newEntryCheck returns verifyEntry with errors that name the height. An export applies it to every entry, since the
// records that it selects may have been removed from any.
func newEntryCheck(verifier *certificate.Verifier) func(*record.LedgerEntry) error {
	return func(entry *record.LedgerEntry) error {
		if err := verifyEntry(verifier, entry); err != nil {
			return fmt.Errorf("entry at height %d: %w", entry.Checkpoint.Height, err)
		}
		return nil
	}
}

// ExportEvidence calls export with each evidence record, in log order, after verifying it and its
// entry. It exports all that is valid, and then returns the first corruption or invalid entry, or names absent heights.
func ExportEvidence(ctx context.Context, source Source, export func(height uint64, evidence *record.Evidence) error) error {
	reader, err := source.openReader()
	if err != nil {
		return err
	}
	var firstErr error
	for entry, err := range source.readAllEntries(ctx, reader, newEntryCheck(certificate.NewVerifier(source.Manifest))) {
		if err != nil {
			firstErr = cmp.Or(firstErr, err)
			continue
		}
		for _, item := range entry.Records {
			if evidence, ok := item.(*record.Evidence); ok {
				if err := export(entry.Checkpoint.Height, evidence); err != nil {
					return errors.Join(err, firstErr)
				}
			}
		}
	}
	return firstErr
}

// FindEvidenceRequest returns the request that the votes of the evidence at height are for, or nil if it has
// no votes or the directory lacks that request. It also reads below the source's heights.
func FindEvidenceRequest(ctx context.Context, source Source, height uint64, evidence *record.Evidence) *record.Request {
	if evidence.GetRequestDigest() == nil {
		return nil
	}
	reader, err := source.openReader()
	if err != nil {
		return nil
	}
	readRange := func(heights ledger.Range) iter.Seq2[*record.LedgerEntry, error] {
		return reader.ReadEntries(ctx, heights, nil)
	}
	return ledger.FindRequest(source.Manifest.ID(), readRange, height, *evidence.GetRequestDigest())
}

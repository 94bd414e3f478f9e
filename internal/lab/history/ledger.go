package history

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"github.com/kaldmark-port/tallyport/internal/audit"
	"github.com/kaldmark-port/tallyport/internal/ledger"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// Ledger is the digest of one seat's ledger.
type Ledger struct {
	FormatVersion int
	ConsortiumID  string
	Seat          record.Owner
	// Checkpoints holds 8 bytes of the checkpoint digest of each height from 1, or 0 if it is absent.
	// A checkpoint commits to its records, which the audit has checked.
	Checkpoints []uint64
	// Jobs holds each device's jobs by sequence from 1. It is nil in a digest without jobs.
	Jobs map[record.DeviceID][]LedgerJob
	Mask Fingerprint
	// Evidence counts the evidence records by accused owner and kind.
	Evidence [record.OwnerCount]map[string]int
	// Runs sums the replicas of assignments and extensions, by worker owner and then by device owner.
	Runs [record.OwnerCount][record.OwnerCount]Runs
	// AmendmentCount counts the enacted amendments.
	AmendmentCount uint64
	// Violations are the audit's.
	Violations []audit.Violation
	JobCount   uint64
	// Bytes is the size of the ledger's directory, with its index.
	Bytes int64
}

// Runs sums runs.
type Runs struct{ Count, CostMs, InputBytes uint64 }

// LedgerJob is one job of a ledger. Each fingerprint is 0 if its record is absent.
type LedgerJob struct{ Assignment, Outcome Fingerprint }

// DigestLedger audits and digests the ledger in directory. A missing or empty one has no checkpoints.
func DigestLedger(ctx context.Context, m *manifest.Manifest, seat record.Owner, directory string, withJobs bool) (*Ledger, error) {
	digest := &Ledger{FormatVersion: FormatVersion, ConsortiumID: m.ID().String(), Seat: seat, Mask: FullMask}
	if withJobs {
		digest.Jobs = map[record.DeviceID][]LedgerJob{}
	}
	source := audit.Source{Directory: directory, Manifest: m}
	var report *audit.Report
	var auditErr error
	var group errgroup.Group
	group.Go(func() error {
		report, auditErr = audit.Verify(ctx, source)
		return nil
	})
	group.Go(func() error { return digest.readEntries(ctx, source) })
	err := group.Wait()
	if len(digest.Checkpoints) == 0 && report == nil && (err == nil || errors.Is(err, fs.ErrNotExist)) {
		return digest, ctx.Err()
	}
	if err := errors.Join(err, auditErr); err != nil {
		return nil, fmt.Errorf("reading the ledger of seat %d: %w", seat, err)
	}
	digest.Violations, digest.JobCount, digest.Bytes = report.Violations, report.JobCount, sumFileBytes(directory)
	return digest, nil
}

func (l *Ledger) readEntries(ctx context.Context, source audit.Source) error {
	openRequests := map[record.JobID]*record.Request{}
	for entry, err := range audit.ReadEntries(ctx, source) {
		if _, isCorruption := errors.AsType[*ledger.CorruptionError](err); isCorruption {
			continue // The audit reports it.
		} else if err != nil {
			return err
		}
		l.addEntry(source.Manifest.ID(), entry)
		l.addRuns(entry, openRequests)
	}
	return nil
}

// addRuns keeps the requests of the jobs without an outcome in openRequests.
func (l *Ledger) addRuns(entry *record.LedgerEntry, openRequests map[record.JobID]*record.Request) {
	for _, item := range entry.Records {
		var request *record.Request
		var replicas []record.Endpoint
		switch item := item.(type) {
		case *record.Assignment:
			request, replicas, openRequests[item.Request.JobID] = &item.Request, item.Replicas, &item.Request
		case *record.Extension:
			request, replicas = openRequests[item.JobID], item.Replicas
		case *record.Outcome:
			delete(openRequests, item.JobID)
		}
		for index := 0; request != nil && index < len(replicas); index++ {
			sum := &l.Runs[replicas[index].Worker.Owner][request.JobID.Device.Owner]
			*sum = Runs{sum.Count + 1, sum.CostMs + uint64(request.CostMs), sum.InputBytes + uint64(request.InputBytes)}
		}
	}
}

func (l *Ledger) addEntry(id record.ConsortiumID, entry *record.LedgerEntry) {
	checkpoint := &entry.Checkpoint
	digest := id.Hash(checkpoint)
	l.Checkpoints = extendSlice(l.Checkpoints, checkpoint.Height)
	l.Checkpoints[checkpoint.Height-1] = binary.BigEndian.Uint64(digest[:])
	for _, item := range entry.Records {
		switch item := item.(type) {
		case *record.Assignment:
			if job := l.addJob(item.Request.JobID); job != nil {
				job.Assignment = ComputeFingerprint(id, item, checkpoint)
			}
		case *record.Outcome:
			if job := l.addJob(item.JobID); job != nil {
				job.Outcome = ComputeFingerprint(id, item, checkpoint)
			}
		case *record.SignedAmendment:
			l.AmendmentCount++
		case *record.Evidence:
			if l.Evidence[item.Accused] == nil {
				l.Evidence[item.Accused] = map[string]int{}
			}
			l.Evidence[item.Accused][item.Kind.String()]++
		}
	}
}

// maxSequence bounds the memory that one wrong record can take. The audit reports such a record.
const maxSequence = 1 << 27

func (l *Ledger) addJob(id record.JobID) *LedgerJob {
	if l.Jobs == nil || id.Sequence == 0 || id.Sequence > maxSequence {
		return nil
	}
	jobs := l.Jobs[id.Device]
	if uint64(len(jobs)) < id.Sequence {
		jobs = extendSlice(jobs, id.Sequence)
		l.Jobs[id.Device] = jobs
	}
	return &jobs[id.Sequence-1]
}

// extendSlice appends zero values until values has at least length elements.
func extendSlice[T any](values []T, length uint64) []T {
	return append(values, make([]T, max(0, int(length)-len(values)))...)
}

// sumFileBytes skips the files that a running seat deletes meanwhile.
func sumFileBytes(directory string) (total int64) {
	_ = filepath.WalkDir(directory, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			if info, err := entry.Info(); err == nil {
				total += info.Size()
			}
		}
		return nil
	})
	return total
}

package audit

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/kaldmark-port/tallyport/certificate"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// JobFilter selects the jobs that match each of its nonzero fields.
type JobFilter struct {
	JobID record.JobID
	// OwnerName tells the successive holders of a seat apart, which JobID does not.
	OwnerName string
	Reference string
}

// matchesRequest takes the manifest of the request's epoch, or nil if that is unknown.
func (f JobFilter) matchesRequest(m *manifest.Manifest, request *record.Request) bool {
	isOwner := f.OwnerName == "" || m == nil || m.Owners[request.JobID.Device.Owner].Name == f.OwnerName
	return isOwner && (f.JobID == record.JobID{} || request.JobID == f.JobID) && (f.Reference == "" || request.Reference == f.Reference)
}

// selectedJob is a job whose assignment was read, and whose outcome was not.
type selectedJob struct {
	request record.Request
	// votes holds the job's votes at each height.
	votes map[uint64][]record.SignedVote
}

// certificateBuilder collects the parts of the selected jobs' certificates, in log order.
type certificateBuilder struct {
	manifest *manifest.Manifest
	filter   JobFilter
	// open holds the selected jobs by request digest.
	open map[record.Digest]*selectedJob
}

// ExportCertificates calls export with the verified certificate of each job that filter selects, in
// the order of their outcomes. It exports all that is valid, and then returns the first corruption,
// invalid entry or invalid certificate, or names absent heights, or a job whose outcome is absent. It uses no index: a search
// by ID ends at that job's outcome, and any other reads every entry.
func ExportCertificates(ctx context.Context, source Source, filter JobFilter, export func(*record.Certificate) error) error {
	reader, err := source.openReader()
	if err != nil {
		return err
	}
	builder := certificateBuilder{source.Manifest, filter, map[record.Digest]*selectedJob{}}
	verifier := certificate.NewVerifier(source.Manifest)
	var firstErr error
	var check func(*record.LedgerEntry) error
	if filter.JobID == (record.JobID{}) { // An ID has one certificate, which proves itself.
		check = newEntryCheck(verifier)
	}
	for entry, err := range source.readAllEntries(ctx, reader, check) {
		if firstErr = cmp.Or(firstErr, err); entry == nil {
			continue
		}
		for _, proof := range builder.applyEntry(entry) {
			if err := verifier.VerifyCertificate(proof); err != nil {
				firstErr = cmp.Or(firstErr, fmt.Errorf("the entries give no valid certificate of job %s: %w", source.Manifest.FormatJobID(proof.Request.JobID), err))
			} else if err := export(proof); err != nil {
				return errors.Join(err, firstErr)
			} else if proof.Request.JobID == filter.JobID {
				return nil
			}
		}
	}
	return cmp.Or(firstErr, builder.getOpenJobError())
}

// applyEntry returns the unverified certificates of the selected jobs that end in entry.
func (b *certificateBuilder) applyEntry(entry *record.LedgerEntry) (certificates []*record.Certificate) {
	id, height := b.manifest.ID(), entry.Checkpoint.Height
	for _, item := range entry.Records {
		switch item := item.(type) {
		case *record.Assignment:
			if b.filter.matchesRequest(b.manifest.FindEpoch(entry.Checkpoint.Epoch), &item.Request) {
				b.open[id.Hash(&item.Request)] = &selectedJob{item.Request, map[uint64][]record.SignedVote{}}
			}
		case *record.CountedVote:
			if job := b.open[item.RequestDigest]; job != nil {
				job.votes[height] = append(job.votes[height], new(item.DelegatedVote).NewSignedVote(nil))
			}
		case *record.VoteBatch:
			for index := range item.Votes {
				if job := b.open[item.Votes[index].RequestDigest]; job != nil {
					job.votes[height] = append(job.votes[height], item.ProveVote(id, index))
				}
			}
		}
	}
	// An outcome may rest on any vote of its own entry.
	for index, item := range entry.Records {
		if outcome, ok := item.(*record.Outcome); ok && b.open[outcome.RequestDigest] != nil {
			proven := record.Proven[*record.Outcome]{Record: outcome, Inclusion: entry.ProveRecord(id, index)}
			certificates = append(certificates, b.open[outcome.RequestDigest].buildCertificate(proven))
			delete(b.open, outcome.RequestDigest)
		}
	}
	return certificates
}

// buildCertificate omits a vote that was not read, so that verification fails.
func (j *selectedJob) buildCertificate(outcome record.Proven[*record.Outcome]) *record.Certificate {
	built := &record.Certificate{Request: j.request, Outcome: outcome}
	for _, reference := range outcome.Record.Votes {
		votes := j.votes[reference.Height]
		index := slices.IndexFunc(votes, func(signed record.SignedVote) bool {
			// A batch may also hold votes that did not count.
			return signed.Vote.Worker == reference.Worker &&
				(signed.Delegated != nil || signed.Batch.Header.Owner == reference.Worker.Owner && bytes.Equal(signed.Vote.Output, outcome.Record.Output))
		})
		if index >= 0 {
			votes[index].Vote.Output = outcome.Record.Output
			built.Votes = append(built.Votes, votes[index])
		}
	}
	return built
}

func (b *certificateBuilder) getOpenJobError() error {
	var ids []string
	for job := range maps.Values(b.open) {
		ids = append(ids, b.manifest.FormatJobID(job.request.JobID))
	}
	if len(ids) == 0 {
		return nil
	}
	return fmt.Errorf("the entries hold the assignment but not the outcome of %d jobs, such as %s; read later heights, or archive again", len(ids), slices.Min(ids))
}

package deviceapi

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"

	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/internal/ledger"
	"github.com/kaldmark-port/tallyport/internal/seat/intake"
	"github.com/kaldmark-port/tallyport/record"
)

// A scoped reader is one whose enrolled key is the commitment of a record.Grant. authorizeCall refuses it, and a stream
// of batches cannot carry a grant. So only the callers of authorizeScopedCall serve it, and each must apply query.Grant.

var verdictExpired = intake.Verdict{Code: intake.Unauthorized, Reason: "the reader's grant has expired"}

// selectSigningKey returns the key that must have signed query if enrolledKey is its signer's, or zero if none may have.
func (s *Server) selectSigningKey(query *deviceprotocol.Query, enrolledKey record.PublicKey) record.PublicKey {
	switch grant := query.Grant; {
	case grant == nil && enrolledKey == record.PublicKey{}:
		return s.findDepartedKey(query)
	case grant == nil:
		return enrolledKey
	case query.Principal.Role != record.RoleReader, grant.IsExpired(time.Now()), grant.ComputeCommitment(s.config.Manifest.ID()) != enrolledKey:
		return record.PublicKey{}
	}
	return query.Grant.ReaderKey
}

// checkScope returns nil if query has no grant, or if the ledger has its job and the grant covers that. Otherwise
// the error depends only on the state of the seat, so it is the same for an absent, a pruned and an excluded job.
func (s *Server) checkScope(ctx context.Context, query *deviceprotocol.Query) error {
	if query.Grant == nil {
		return nil
	}
	if isCovered, err := s.isJobCovered(query); isCovered || err != nil {
		return err
	}
	if refusal := s.waitForFinality(ctx); refusal != nil {
		return refusal
	}
	hadGaps := len(s.config.Ledger.ListGaps()) > 0
	if isCovered, err := s.isJobCovered(query); isCovered || err != nil {
		return err
	} else if hadGaps || len(s.config.Ledger.ListGaps()) > 0 {
		return convertHintToError(s.explainLookupError(ledger.ErrMissing))
	}
	return newError(connect.CodeNotFound, "the job is absent, archived or outside the reader's grant")
}

// isJobCovered reports whether the ledger has the job of query, and the grant of query covers it.
func (s *Server) isJobCovered(query *deviceprotocol.Query) (bool, error) {
	job, err := s.findJob(query.JobID, budgetReads)
	if errors.Is(err, ledger.ErrNotFound) {
		return false, nil
	} else if err != nil {
		return false, convertHintToError(s.explainLookupError(err))
	}
	return query.Grant.CoversRequest(&job.Ack.Record.Request), nil
}

// checkInputScope returns nil if query has no grant, or if the grant includes the input of job jobID, and that has digest.
func (s *Server) checkInputScope(ctx context.Context, query *deviceprotocol.Query, jobID string, digest record.Digest) error {
	if query.Grant == nil {
		return nil
	} else if !query.Grant.IncludesInputs {
		return newError(connect.CodePermissionDenied, "the reader's grant does not include inputs")
	} else if err := s.selectJob(query, jobID); err != nil {
		return err
	} else if err := s.checkScope(ctx, query); err != nil {
		return err
	}
	job, err := s.findJob(query.JobID, budgetReads)
	if err != nil {
		return convertHintToError(s.explainLookupError(err))
	} else if job.Ack.Record.Request.InputDigest != digest {
		return newError(connect.CodeInvalidArgument, "input_sha256 is not that of job_id")
	}
	return nil
}

// findCoveredAcks is Ledger.FindByReference for the jobs that the signer of query may read.
func (s *Server) findCoveredAcks(ctx context.Context, query *deviceprotocol.Query, reference string, limit int) ([]*record.Ack, []ledger.Range, error) {
	if query.Grant == nil {
		return s.config.Ledger.FindByReference(query.Principal.Owner, reference, limit, nil)
	} else if !query.Grant.CoversReference(reference) {
		return nil, nil, nil
	}
	// Excluded jobs do not count toward limit, so a timeout bounds the search. After it, any job matches, and none is returned.
	ctx, cancel := context.WithTimeout(ctx, maxSearchCharge)
	defer cancel()
	acks, gaps, err := s.config.Ledger.FindByReference(query.Principal.Owner, reference, limit, func(request *record.Request) bool {
		return query.Grant.CoversRequest(request) || ctx.Err() != nil
	})
	if ctx.Err() != nil {
		return nil, nil, errLookupLimit
	}
	return acks, gaps, err
}

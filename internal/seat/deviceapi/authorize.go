package deviceapi

import (
	"fmt"
	"net/http"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/internal/seat/intake"
	"github.com/kaldmark-port/tallyport/internal/signature"
	"github.com/kaldmark-port/tallyport/record"
)

// staleRetryAfter accompanies a refusal by a seat that is not up to date.
const staleRetryAfter = 500 * time.Millisecond

var verdictOtherOwner = intake.Verdict{Code: intake.Unauthorized, Reason: "a device or reader may read only the jobs of its own owner"}

// describeSignature returns who must have signed query, and the signed message.
func (s *Server) describeSignature(query *deviceprotocol.Query) (record.Principal, []byte) {
	id := s.config.Manifest.ID()
	if query.Kind.IsSubmit() {
		device := query.Request.JobID.Device
		principal := record.Principal{Owner: device.Owner, Role: record.RoleDevice, Name: device.Name}
		return principal, id.AppendLayout(nil, &record.Submission{RequestDigest: id.Hash(query.Request), EntrySeat: s.config.Owner})
	}
	return query.Principal, id.AppendLayout(nil, &record.ReadAuthorization{Principal: query.Principal, Seat: s.config.Owner})
}

// verifyQueries reports for each query whether the current key of a device or reader signed it.
func (s *Server) verifyQueries(queries ...*deviceprotocol.Query) []bool {
	type credential struct {
		principal record.Principal
		signature record.Signature
		request   *record.Request
	}
	batch := signature.NewDeviceBatch(len(queries))
	batchIndexes := make(map[credential]int) // A device's queries in one batch repeat one signature.
	for _, query := range queries {
		current := credential{query.Principal, query.Signature, query.Request}
		if _, found := batchIndexes[current]; found {
			continue
		}
		principal, message := s.describeSignature(query)
		if key, _ := s.config.Backend.GetPrincipalKey(principal); key != (record.PublicKey{}) && principal.Role != record.RoleWorker {
			batch.Add(key, message, query.Signature)
			batchIndexes[current] = len(batchIndexes)
		}
	}
	batchResults := batch.VerifyEach()
	results := make([]bool, len(queries))
	for index, query := range queries {
		batchIndex, found := batchIndexes[credential{query.Principal, query.Signature, query.Request}]
		results[index] = found && batchResults[batchIndex]
	}
	return results
}

// isStale reports whether this seat may lack enrollments and records that the log has.
func (s *Server) isStale() bool {
	status := s.config.Backend.GetStatus()
	return !status.GetReady() && status.GetPhase() != "stalled"
}

// explainInvalidSignature returns the verdict on a signature that verifyQueries rejected.
func (s *Server) explainInvalidSignature() intake.Verdict {
	if s.isStale() {
		return intake.Verdict{Code: intake.Refused, RetryAfter: staleRetryAfter, Reason: "the seat is catching up"}
	}
	return intake.Verdict{Code: intake.Unauthorized, Reason: "the device or reader is not enrolled with this key, or is revoked"}
}

// authorizeCall checks the bearer token of a unary call, and returns a QueryCollect that carries it.
func (s *Server) authorizeCall(request *http.Request) (deviceprotocol.Query, error) {
	query := deviceprotocol.Query{Kind: deviceprotocol.QueryCollect}
	token, found := strings.CutPrefix(request.Header.Get("Authorization"), "Bearer ")
	if !found {
		return query, newError(connect.CodeUnauthenticated, "this call needs the header Authorization: Bearer TOKEN")
	}
	var err error
	if query.Principal, query.Signature, err = deviceprotocol.ParseToken(s.config.Manifest, token); err != nil {
		return query, connect.NewError(connect.CodeUnauthenticated, fmt.Errorf("bearer token: %w", err))
	}
	if !s.verifyQueries(&query)[0] {
		s.limits.delayAfterFailures(request.Context(), request.RemoteAddr, 1)
		return query, convertHintToError(convertVerdict(s.explainInvalidSignature()))
	}
	return query, nil
}

// AuthorizeReader returns the device or reader whose valid bearer token request carries.
func (s *Server) AuthorizeReader(request *http.Request) (record.Principal, error) {
	query, err := s.authorizeCall(request)
	return query.Principal, err
}

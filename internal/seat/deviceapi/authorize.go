package deviceapi

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/internal/seat/intake"
	"github.com/kaldmark-port/tallyport/internal/signature"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/record"
)

// staleRetryAfter accompanies a refusal by a seat that is not up to date.
const staleRetryAfter = 500 * time.Millisecond

var (
	verdictOtherOwner  = intake.Verdict{Code: intake.Unauthorized, Reason: "a device or reader may read only the jobs of its own owner"}
	verdictNotEnrolled = intake.Verdict{Code: intake.Unauthorized, Reason: "the device or reader is not enrolled with this key, or is revoked"}
	verdictNotReady    = intake.Verdict{Code: intake.Refused, RetryAfter: staleRetryAfter, Reason: reasonNotReady}
)

// credential is the part of a query that its authorization depends on.
type credential struct {
	principal record.Principal
	signature record.Signature
	request   *record.Request
	grant     *record.Grant
	isOwnJob  bool
}

func getCredential(query *deviceprotocol.Query) credential {
	return credential{query.Principal, query.Signature, query.Request, query.Grant, isOwnJob(query)}
}

// isOwnJob reports whether the signer of query is the device of its job. It is false for the token of a unary call.
func isOwnJob(query *deviceprotocol.Query) bool {
	device := query.JobID.Device
	return query.Kind.IsSubmit() || query.Principal == record.Principal{Owner: device.Owner, Role: record.RoleDevice, Name: device.Name}
}

// findDepartedKey returns zero unless query is about a job of its signer, whose owner was just replaced.
func (s *Server) findDepartedKey(query *deviceprotocol.Query) record.PublicKey {
	if s.config.FindDepartedKey == nil || !isOwnJob(query) {
		return record.PublicKey{}
	}
	signer := getSigner(query)
	return s.config.FindDepartedKey(record.DeviceID{Owner: signer.Owner, Name: signer.Name})
}

// isUnusedDepartedID reports whether query collects a job that its departed signer can no longer submit. No event would end that subscription.
func (s *Server) isUnusedDepartedID(query *deviceprotocol.Query) bool {
	return !query.Kind.IsSubmit() && s.findDepartedKey(query) != record.PublicKey{} && !s.isSequenceUsed(query.JobID)
}

func getSigner(query *deviceprotocol.Query) record.Principal {
	if !query.Kind.IsSubmit() {
		return query.Principal
	}
	device := query.Request.JobID.Device
	return record.Principal{Owner: device.Owner, Role: record.RoleDevice, Name: device.Name}
}

// describeSignature returns who must have signed query, and the signed message.
func (s *Server) describeSignature(query *deviceprotocol.Query) (record.Principal, []byte) {
	id := s.config.Manifest.ID()
	if query.Kind.IsSubmit() {
		return getSigner(query), id.AppendLayout(nil, &record.Submission{RequestDigest: id.Hash(query.Request), EntrySeat: s.config.Owner})
	}
	return query.Principal, id.AppendLayout(nil, &record.ReadAuthorization{Principal: query.Principal, Seat: s.config.Owner})
}

// verifyQueries returns nil for each query that the current key of a device or reader signed, and the
// verdict on each other one.
func (s *Server) verifyQueries(queries ...*deviceprotocol.Query) []*intake.Verdict {
	batch := signature.NewDeviceBatch(len(queries))
	batchIndexes := make(map[credential]int) // A device's queries in one batch repeat one signature.
	keys := make(map[record.Principal]record.PublicKey)
	for _, query := range queries {
		current := getCredential(query)
		if _, found := batchIndexes[current]; found {
			continue
		}
		principal, message := s.describeSignature(query)
		if _, found := keys[principal]; !found {
			keys[principal], _ = s.config.Backend.GetPrincipalKey(principal)
		}
		if key := s.selectSigningKey(query, keys[principal]); key != (record.PublicKey{}) && principal.Role != record.RoleWorker {
			batch.Add(key, message, query.Signature)
			batchIndexes[current] = len(batchIndexes)
		}
	}
	batchResults := batch.VerifyEach()
	isReady := sync.OnceValue(func() bool { return s.config.Backend.GetStatus().GetReady() })
	failures := make([]*intake.Verdict, len(queries))
	for index, query := range queries {
		if query.Grant.IsExpired(time.Now()) {
			failures[index] = &verdictExpired
		} else if batchIndex, found := batchIndexes[getCredential(query)]; !found || !batchResults[batchIndex] {
			principal, _ := s.describeSignature(query)
			failures[index] = s.explainInvalidSignature(isReady(), principal, keys[principal])
		}
	}
	return failures
}

// explainInvalidSignature reads the key again, because the seat may have become ready only after it read checkedKey.
func (s *Server) explainInvalidSignature(isReady bool, principal record.Principal, checkedKey record.PublicKey) *intake.Verdict {
	if key, _ := s.config.Backend.GetPrincipalKey(principal); !isReady || key != checkedKey {
		return &verdictNotReady
	}
	return &verdictNotEnrolled
}

// MayRead reports whether principal may read the jobs of device. An owner inherits none from its predecessor.
func (s *Server) MayRead(principal record.Principal, device record.DeviceID) bool {
	return principal.Owner == device.Owner && (s.config.IsDeviceReserved == nil || !s.config.IsDeviceReserved(device))
}

// authorizeCall is authorizeScopedCall for a call that applies no grant, and so refuses a scoped reader.
func (s *Server) authorizeCall(request *http.Request) (deviceprotocol.Query, error) {
	query, err := s.authorizeScopedCall(request)
	if err == nil && query.Grant != nil {
		err = newError(connect.CodePermissionDenied, "a reader with a grant may not use this call")
	}
	return query, err
}

// authorizeScopedCall checks the bearer token of a unary call, and returns a QueryCollect that carries it.
// The caller must apply the Grant of that query.
func (s *Server) authorizeScopedCall(request *http.Request) (deviceprotocol.Query, error) {
	query := deviceprotocol.Query{Kind: deviceprotocol.QueryCollect}
	token, found := strings.CutPrefix(request.Header.Get("Authorization"), "Bearer ")
	if !found {
		return query, newError(connect.CodeUnauthenticated, "this call needs the header Authorization: Bearer TOKEN")
	}
	var err error
	if token, query.Grant, err = deviceprotocol.CutGrant(token); err == nil {
		query.Principal, query.Signature, err = deviceprotocol.ParseToken(s.config.Manifest, token)
	}
	if err != nil {
		return query, connect.NewError(connect.CodeUnauthenticated, fmt.Errorf("bearer token: %w", err))
	}
	if failure := s.verifyQueries(&query)[0]; failure != nil {
		transport.GetLease(request.Context()).DelayAfterFailures(request.Context(), 1)
		return query, convertHintToError(convertVerdict(*failure))
	}
	s.authenticateLease(transport.GetLease(request.Context()), query.Principal)
	return query, nil
}

// authorizeScopedDownload is authorizeScopedCall for a response that can take minutes. That is aborted once the key is
// revoked or replaced, or the grant has expired.
func (s *Server) authorizeScopedDownload(current *call) (deviceprotocol.Query, error) {
	query, err := s.authorizeScopedCall(current.request)
	if err == nil {
		current.isAuthorized = func() bool { return s.checkRevocation(&query) == nil }
	}
	return query, err
}

// checkRevocation returns the verdict that ends a download which query authorized, or nil.
func (s *Server) checkRevocation(query *deviceprotocol.Query) *intake.Verdict {
	failure := s.verifyQueries(query)[0]
	if failure == nil || failure == &verdictExpired {
		return failure
	}
	// A restarted seat hides its keys again while it catches up, which is no revocation.
	isReady := s.config.Backend.GetStatus().GetReady()
	if _, isKnown := s.config.Backend.GetPrincipalKey(query.Principal); !isReady && !isKnown {
		return nil
	}
	return s.verifyQueries(query)[0] // The catch-up may have ended after the first check.
}

// AuthorizeReader returns the device or reader whose valid bearer token request carries. It refuses a scoped reader.
func (s *Server) AuthorizeReader(request *http.Request) (record.Principal, error) {
	query, err := s.authorizeCall(request)
	return query.Principal, err
}

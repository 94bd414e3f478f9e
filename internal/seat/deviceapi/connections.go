package deviceapi

import (
	"sync"
	"sync/atomic"

	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/record"
)

// connectionChecker takes the connections of revoked and replaced keys out of their owners' accounts.
type connectionChecker struct {
	server atomic.Pointer[transport.Server]
	// mutex lets one check run at a time, and isQueued lets one wait for each owner.
	mutex    sync.Mutex
	isQueued [record.OwnerCount]atomic.Bool
}

// authenticateLease charges a connection to the owner of principal, until the principal's key changes.
func (s *Server) authenticateLease(lease *transport.Lease, principal record.Principal) {
	if account := transport.Account(principal.Owner); lease.CanMoveTo(account) {
		key, _ := s.config.Backend.GetPrincipalKey(principal)
		lease.AuthenticateUntilRevoked(account, func() bool {
			currentKey, _ := s.config.Backend.GetPrincipalKey(principal)
			return currentKey != key || key == record.PublicKey{}
		})
	}
}

// handleKeyChange is called when a key of owner may have changed. It does not block.
func (s *Server) handleKeyChange(owner record.Owner) {
	s.enrollmentCounts[owner].Add(1)
	checker := &s.connections
	if server := checker.server.Load(); server != nil && !checker.isQueued[owner].Swap(true) {
		go func() {
			checker.mutex.Lock()
			defer checker.mutex.Unlock()
			checker.isQueued[owner].Store(false)
			server.RecheckCredentials(transport.Account(owner))
		}()
	}
}

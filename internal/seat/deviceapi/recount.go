package deviceapi

import (
	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/record"
)

// queueRecount takes the collections of principal out of their owner's count if their key is revoked or replaced.
// Their sessions would do so only as fast as their clients read. The caller holds mutex.
func (s *Server) queueRecount(principal record.Principal) {
	if len(s.collections[principal]) == 0 {
		return
	}
	s.pendingRecounts[principal] = struct{}{}
	if !s.isRecounting {
		s.isRecounting = true
		go s.runRecounts()
	}
}

func (s *Server) runRecounts() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(s.pendingRecounts) > 0 {
		principals := s.pendingRecounts
		s.pendingRecounts = map[record.Principal]struct{}{}
		for principal := range principals {
			s.recountCollections(principal)
		}
	}
	s.isRecounting = false
}

// recountCollections is called with mutex held, and releases it during the signature check.
func (s *Server) recountCollections(principal record.Principal) {
	var counted []*subscription
	var queries []*deviceprotocol.Query
	for current := range s.collections[principal] {
		if current.counter != nil {
			counted, queries = append(counted, current), append(queries, &current.query)
		}
	}
	s.mutex.Unlock()
	failures := s.verifyQueries(queries...)
	s.mutex.Lock()
	for index, failure := range failures {
		if failure != nil {
			counted[index].releaseCount()
		}
	}
}

// releaseCount is called with Server.mutex held.
func (s *subscription) releaseCount() {
	if s.counter != nil {
		*s.counter--
		s.counter = nil
	}
}

package userkernel

import (
	"slices"
	"sync"
	"time"

	"github.com/kaldmark-port/tallyport/internal/payload"
)

// firstTests holds the kernels that were installed at the start, and are still under test. Once they are overdue they
// are reported as pending, so that the log refuses their jobs instead of failing them.
type firstTests struct {
	bundles   []*Bundle
	group     sync.WaitGroup
	isOverdue bool
}

// beginFirstTest ignores a nil bundle.
func (r *Registry) beginFirstTest(bundle *Bundle) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if bundle != nil {
		r.firstTests.bundles = append(r.firstTests.bundles, bundle)
		r.firstTests.group.Add(1)
	}
}

// endFirstTest ignores a bundle that beginFirstTest did not get.
func (r *Registry) endFirstTest(bundle *Bundle) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	tests := &r.firstTests
	if index := slices.Index(tests.bundles, bundle); index >= 0 {
		if tests.bundles = slices.Delete(tests.bundles, index, index+1); tests.isOverdue {
			r.setPoolsLocked(r.listPools())
		}
		tests.group.Done()
	}
}

// awaitFirstTests waits for loads, without which the digests are unknown, and then for the tests or FirstTestTimeout.
func (r *Registry) awaitFirstTests(loads *sync.WaitGroup) {
	var overdue <-chan time.Time
	if r.FirstTestTimeout != 0 {
		overdue = time.After(r.FirstTestTimeout)
	}
	loads.Wait()
	tested := make(chan struct{})
	go func() {
		r.firstTests.group.Wait()
		close(tested)
	}()
	select {
	case <-tested:
	case <-overdue:
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.firstTests.isOverdue = true
		r.setPoolsLocked(r.listPools())
	}
}

// addPendingOffers extends offers, which has offerCount entries.
func (f *firstTests) addPendingOffers(offers payload.KernelOffers, offerCount int) payload.KernelOffers {
	for _, bundle := range f.bundles {
		if f.isOverdue && offerCount < payload.MaxKernelOffers && !offers.Contains(&bundle.Digest) && !offers.ContainsPending(&bundle.Digest) {
			offers, offerCount = offers.AddPending(bundle.Digest), offerCount+1
		}
	}
	return offers
}

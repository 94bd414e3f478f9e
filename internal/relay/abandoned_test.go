package relay

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/record"
)

// Two owners offer runs until the worker is full, and neither send an input nor log a job. That costs them nothing, and they keep their class.
func TestAbandonedOffersGetNoOtherOwnerRefused(t *testing.T) {
	for _, slotCount := range []int{1, 4, 16} {
		for _, abandonedCostMs := range []uint32{100, 500, 1000, 2000, 10_000} {
			for _, costMs := range []uint32{50, 1000, 1500, 2000, 8000} {
				r := newReplicaTest(t, slotCount)
				for _, liar := range []record.Owner{1, 2} {
					for r.sendOffer(r.newOffer(liar, abandonedCostMs, true)).IsAcceptance() {
					}
				}
				assert.Equal(t, relayprotocol.Accepted, r.sendOffer(r.newOffer(3, costMs, true)), "%d slots, abandoned offers of %d ms, a run of %d ms", slotCount, abandonedCostMs, costMs)
			}
		}
	}
}

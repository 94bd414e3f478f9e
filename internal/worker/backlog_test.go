package worker

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/relay"
	"github.com/kaldmark-port/tallyport/record"
)

func TestChannelsPassAFullBacklogInTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const channelCount = 3
		w := &worker{relay: relay.New(0, record.PublicKey{}, nil, nil), backlogTurns: make(chan struct{}, 1)}
		w.isBacklogFull.Store(true)
		var passedBits atomic.Uint32
		for index := range channelCount {
			go func() {
				w.waitForBacklog()
				passedBits.Or(1 << index)
			}()
			synctest.Wait()
		}
		for count := range channelCount {
			require.EqualValues(t, 1<<count-1, passedBits.Load())
			w.reviewBacklogLocked()
			synctest.Wait()
		}
		require.EqualValues(t, 1<<channelCount-1, passedBits.Load())
	})
}

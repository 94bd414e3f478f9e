package ledger

import (
	"math"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/record"
)

func TestUnreadableDigestsLetNoForgeryPass(t *testing.T) {
	m, genuine, forged := forgeHistory()
	for name, testCase := range map[string]struct {
		restored            []*record.LedgerEntry
		errorCount          int64
		expectedErr         error
		expectedForgedCount int
	}{
		"transient error":                 {forged[:4], 1, nil, 1},
		"persistent error":                {forged[:4], math.MaxInt64, errUnreadable, 0},
		"persistent error, proven anyway": {genuine[:9], math.MaxInt64, nil, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				disk := vfs.NewMem()
				l := openPrunedLedger(t, disk, m, genuine[:9])
				appendEntries(t, l, genuine[9:])
				require.NoError(t, l.Close())
				writeSegment(t, l.directory, testCase.restored)
				var readCount atomic.Int64
				l, err := openWithLimits(errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
					if operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, formatDigestFileName(Range{1, 9})) && readCount.Add(1) <= testCase.errorCount {
						return syscall.EIO
					}
					return nil
				})), ledgerPath, m, Options{}, smallLimits)
				require.NoError(t, err)
				defer l.Close()
				synctest.Wait()
				require.Positive(t, readCount.Load())
				require.ErrorIs(t, l.Err(), testCase.expectedErr)
				require.Equal(t, testCase.expectedErr != nil, l.hasUncheckedSegment())
				require.Len(t, listFiles(t, disk, ledgerPath, forgedSuffix), testCase.expectedForgedCount)
			})
		})
	}
}

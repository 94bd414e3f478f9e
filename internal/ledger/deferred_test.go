package ledger

import (
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/record"
)

func TestEntryOfAnUnknownEpochOpensNoGap(t *testing.T) {
	for _, suffix := range []string{"", quarantineSuffix} {
		disk, altered := writeTestLog(t), alterTestLog("height", 1)[:1]
		alterations["epoch"](altered[0])
		path := writeSegment(t, newDirectory(disk, ledgerPath), altered)
		require.NoError(t, disk.Rename(path, path+suffix))
		for range 2 {
			l := openLedger(t, disk)
			require.Equal(t, uint64(len(getTestLog())), l.GetLastHeight())
			requireTestLog(t, l)
			require.NoError(t, l.Close())
		}
	}
}

func TestReadErrorsLetNoUnknownEpochRaiseTheLastHeight(t *testing.T) {
	disk, altered := vfs.NewCrashableMem(), alterTestLog("height", 1)[:1]
	alterations["epoch"](altered[0])
	writeSegment(t, newDirectory(disk, ledgerPath), altered)
	injectAtEveryRead(t, disk, func(_ *vfs.MemFS, failing vfs.FS) {
		if l, err := Open(failing, ledgerPath, consortium.Manifest, Options{}); err == nil {
			lastHeight := l.GetLastHeight()
			_ = l.Close()
			require.Zero(t, lastHeight)
		}
	})
}

func TestSegmentsOfAnUnknownEpochAreServedOnceTheSeatReachesThem(t *testing.T) {
	founding := testconsortium.New()
	amended, enactment := founding.Enact(nil, testconsortium.RotateSeatKeys(1, "rotated"))
	entries := []*record.LedgerEntry{enactment}
	for index := range 8 {
		entries = append(entries, amended.NewEntry(entries[index]))
	}
	for name, test := range map[string]struct {
		restored      [][]*record.LedgerEntry
		appendedIndex int
	}{
		"disjoint":                   {[][]*record.LedgerEntry{entries[1:4], entries[4:8]}, 8},
		"overlapping the log":        {[][]*record.LedgerEntry{entries[1:8]}, 5},
		"overlapping another's copy": {[][]*record.LedgerEntry{entries[1:6], entries[3:8]}, 8},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				m := founding.CopyFoundingManifest()
				target := directory{vfs.NewMem(), ledgerPath, m.ID()}
				for _, restored := range test.restored {
					writeSegment(t, target, restored)
				}
				l := openIndexedLedger(t, target, m)
				require.Zero(t, l.GetLastHeight())
				require.NoError(t, l.Backfill(entries[:1])) // Its verification proves the next epoch.
				appendEntries(t, l, entries[test.appendedIndex:])
				synctest.Wait()
				requireEntries(t, l, entries)
				require.NoError(t, l.Close())
				requireEntries(t, openIndexedLedger(t, target, m), entries)
			})
		})
	}
}

package ledger

import (
	"errors"
	"fmt"
	"path"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/record"
)

func TestReaderTakesTheValidCopyAndReportsTheAlteredOne(t *testing.T) {
	for _, alteration := range []string{"", "record", "checkpoint", "epoch"} {
		for _, name := range []string{"0-first.segment", "9-last.segment"} {
			for _, check := range []func(*record.LedgerEntry) error{nil, verifier.VerifyEntry} {
				t.Run(fmt.Sprint(alteration, " ", name, " ", check != nil), func(t *testing.T) {
					disk := vfs.NewMem()
					writeSegment(t, newDirectory(disk, archivePath), getTestLog())
					copied := getTestLog()
					if alteration != "" {
						copied = alterTestLog(alteration, 40)
					}
					writeFile(t, disk, path.Join(archivePath, name), readFile(t, disk, writeSegment(t, newDirectory(disk, "rival"), copied)))
					reader, err := OpenReader(disk, archivePath, consortium.Manifest)
					require.NoError(t, err)
					var entryCount int
					var reported, expected []string
					for entry, err := range reader.ReadEntries(t.Context(), AllHeights, check) {
						if corruption, ok := errors.AsType[*CorruptionError](err); ok {
							reported = append(reported, corruption.Segment)
							continue
						}
						require.NoError(t, err)
						requireEntry(t, getTestLog()[entryCount], entry)
						entryCount++
					}
					require.Len(t, getTestLog(), entryCount)
					if alteration != "" && (check != nil || name == "0-first.segment") {
						expected = []string{name}
					}
					require.Equal(t, expected, reported)
				})
			}
		}
	}
}

func TestAlteredCopyInASharedArchiveDoesNotPreventPrune(t *testing.T) {
	disk := vfs.NewMem()
	l := openLedger(t, disk)
	sealAndArchive(t, l, archivePath, getTestLog()...)
	writeSegment(t, newDirectory(disk, archivePath), alterTestLog("record", 1)[:1]) // Its name sorts first.
	require.Equal(t, []Range{{1, l.GetLastHeight()}}, pruneLedger(t, l, archivePath))
}

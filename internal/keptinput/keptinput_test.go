package keptinput

import (
	"crypto/sha256"
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"os"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/record"
)

const retention = 64 * time.Hour

// newStore returns a Store whose seat's log has the correct time.
func newStore(fileSystem vfs.FS) *Store {
	s := newStoreWithoutLogTime(fileSystem)
	s.SetLogTime(time.Now())
	return s
}

func newStoreWithoutLogTime(fileSystem vfs.FS) *Store {
	return New(fileSystem, config.KeptInputs{Directory: "inputs", Retention: config.Duration{Duration: retention}, MaxMiB: 8}, slog.New(slog.DiscardHandler))
}

func newInput(seed int) []byte {
	return binary.BigEndian.AppendUint64(make([]byte, 30_000), uint64(seed))
}

func keepInput(s *Store, seed int) {
	s.Keep(sha256.Sum256(newInput(seed)), newInput(seed), func() {})
	synctest.Wait()
}

func requireKept(t *testing.T, s *Store, seed int, isExpected bool) {
	t.Helper()
	content, err := s.Read(sha256.Sum256(newInput(seed)))
	if !isExpected {
		require.ErrorIs(t, err, ErrNotKept, "input %d", seed)
		return
	}
	require.NoError(t, err, "input %d", seed)
	require.Equal(t, newInput(seed), content)
}

// faultyFS calls beforeCreate, and fails with its error.
type faultyFS struct {
	vfs.FS
	beforeCreate func() error
}

func (f faultyFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := f.beforeCreate(); err != nil {
		return nil, err
	}
	return f.FS.Create(name, category)
}

// observedFS calls beforeWrite before each write to a created file.
type observedFS struct {
	vfs.FS
	beforeWrite func()
}

type observedFile struct {
	vfs.File
	beforeWrite func()
}

func (f observedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	return observedFile{file, f.beforeWrite}, err
}

func (f observedFile) Write(content []byte) (int, error) {
	f.beforeWrite()
	return f.File.Write(content)
}

func TestKillDuringAWriteLeavesNoFileNamedForItsDigest(t *testing.T) {
	fileSystem, content := vfs.NewCrashableMem(), newInput(1)
	digest := record.Digest(sha256.Sum256(content))
	var afterKill vfs.FS
	writeAndList := func(fileSystem vfs.FS) []string {
		d := openDirectory(t, fileSystem, clockOffsets{lacksLogTime: true})
		defer d.close()
		require.NoError(t, d.writeInput(digest, content))
		names, err := fileSystem.List(d.getPath(d.buckets[0], ""))
		require.NoError(t, err)
		require.Equal(t, roundToBlocks(int64(len(content))), d.storedBytes.Load())
		return names
	}
	writeAndList(observedFS{fileSystem, func() {
		afterKill = fileSystem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})
	}})

	killed := &directory{fs: afterKill, path: "inputs"}
	buckets, err := killed.listBuckets()
	require.NoError(t, err)
	require.Len(t, buckets, 1)
	_, err = killed.readFile(buckets[0], digest.String())
	require.ErrorIs(t, err, os.ErrNotExist)
	require.Equal(t, []string{digest.String()}, writeAndList(afterKill))
}

func TestInputExpiresAfterItsLastUse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := vfs.NewMem()
		require.NoError(t, fileSystem.MkdirAll("inputs/lost+found", 0o700))
		s := newStore(fileSystem)
		keepInput(s, 1)
		keepInput(s, 2)
		s.Close()
		time.Sleep(retention)
		s = newStore(fileSystem)
		defer s.Close()
		keepInput(s, 2)
		requireKept(t, s, 1, true)

		time.Sleep(retention/bucketDivisor + expiryInterval)
		requireKept(t, s, 1, false)
		requireKept(t, s, 2, true)
		time.Sleep(retention)
		require.Equal(t, Stats{KeptCount: 1}, s.GetStats())
		names, err := fileSystem.List("inputs")
		require.NoError(t, err)
		require.ElementsMatch(t, []string{"LOCK", "lost+found"}, names)
	})
}

func TestSizeLimitEvictsTheOldestAcrossRestarts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := vfs.NewMem()
		s := newStore(fileSystem)
		for seed := range 600 {
			if keepInput(s, seed); seed%70 == 0 {
				s.Close()
				s = newStore(fileSystem)
			}
		}
		defer s.Close()
		// 256 inputs fill the limit, and 4 fill a bucket.
		for seed := range 600 - 256 {
			requireKept(t, s, seed, false)
		}
		for seed := 600 - 252; seed < 600; seed++ {
			requireKept(t, s, seed, true)
		}
		require.Positive(t, s.GetStats().EvictedBytes)
	})
}

func TestStalledDiskHoldsNoBufferOfTheCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		resume := make(chan struct{})
		s := newStore(faultyFS{vfs.NewMem(), func() error { <-resume; return nil }})
		var releaseCount atomic.Int32
		for range maxQueuedInputs + 10 {
			input := []byte("photo")
			s.Keep(sha256.Sum256(input), input, func() { clear(input); releaseCount.Add(1) })
		}
		synctest.Wait()
		require.EqualValues(t, maxQueuedInputs+10, releaseCount.Load())
		require.Equal(t, Stats{QueueFullCount: 10}, s.GetStats())

		s.Close()
		close(resume)
		synctest.Wait()
		content, err := s.Read(sha256.Sum256([]byte("photo")))
		require.NoError(t, err)
		require.Equal(t, "photo", string(content))
	})
}

func TestInputThatWaitsForTheDiskIsServed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		resume := make(chan struct{})
		s := newStore(faultyFS{vfs.NewMem(), func() error { <-resume; return nil }})
		defer s.Close()
		defer close(resume)
		for seed := range 3 {
			keepInput(s, seed)
			requireKept(t, s, seed, true)
		}
		requireKept(t, s, 3, false)
	})
}

func TestShortenedRetentionAppliesAcrossRestarts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := vfs.NewMem()
		s := New(fileSystem, config.KeptInputs{Directory: "inputs", Retention: config.Duration{Duration: 1000 * retention}, MaxMiB: 8}, slog.Default())
		keepInput(s, 1)
		s.Close()
		s = newStore(fileSystem)
		keepInput(s, 2)
		requireKept(t, s, 1, true)
		s.Close()
		time.Sleep(retention)
		s = newStore(fileSystem)
		defer s.Close()
		time.Sleep(retention/bucketDivisor + expiryInterval)
		requireKept(t, s, 1, false)
		requireKept(t, s, 2, false)
	})
}

func TestFullDiskIsCountedAndRecovers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var failure error = syscall.ENOSPC
		s := newStore(faultyFS{vfs.NewMem(), func() error { return failure }})
		defer s.Close()
		keepInput(s, 1)
		failure = nil
		keepInput(s, 2)
		requireKept(t, s, 1, false)
		requireKept(t, s, 2, true)
		require.Equal(t, Stats{KeptCount: 1, WriteErrorCount: 1, StoredBytes: 32 << 10}, s.GetStats())
	})
}

func TestTruncatedFileIsNotServedAndIsReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStore(vfs.NewMem())
		defer s.Close()
		keepInput(s, 1)
		require.NoError(t, s.directory.writeFile(s.directory.buckets[0], record.Digest(sha256.Sum256(newInput(1))).String(), newInput(1)[:100]))
		requireKept(t, s, 1, false)
		keepInput(s, 1)
		requireKept(t, s, 1, true)
	})
}

func TestSecondStoreOnADirectoryWritesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := vfs.NewMem()
		first := newStore(fileSystem)
		defer first.Close()
		keepInput(first, 1)
		second := newStore(fileSystem)
		defer second.Close()
		keepInput(second, 2)
		require.Equal(t, Stats{WriteErrorCount: 1}, second.GetStats())
	})
}

// BenchmarkKeep writes inputs of the port's mean size to a directory that evicts.
func BenchmarkKeep(b *testing.B) {
	s := New(vfs.Default, config.KeptInputs{Directory: b.TempDir(), Retention: config.Duration{Duration: retention}, MaxMiB: 512}, slog.Default())
	input := make([]byte, 800_000)
	b.SetBytes(int64(len(input)))
	for index := range b.N {
		for s.queuedBytes.Load() > maxQueuedBytes/2 {
			time.Sleep(time.Millisecond)
		}
		s.Keep(record.Digest(binary.BigEndian.AppendUint64(make([]byte, 24), uint64(index))), input, func() {})
	}
	s.Close()
	require.EqualValues(b, b.N, s.GetStats().KeptCount)
}

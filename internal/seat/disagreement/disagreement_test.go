package disagreement

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/gen/devicev1"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

type testLog struct {
	Detector
	manifest *manifest.Manifest
	timeMs   uint64
	sequence uint64
}

func newTestLog() *testLog { return &testLog{manifest: testconsortium.New().Manifest} }

func (l *testLog) appendRecords(records ...record.Record) {
	entry := &record.LedgerEntry{Records: records}
	entry.Checkpoint.ClockMs = l.timeMs
	l.ObserveEntry(l.manifest.ID(), entry)
}

func (l *testLog) assignJob(kernelIndex int) record.Digest {
	l.sequence++
	kernel := l.manifest.Kernels[kernelIndex]
	request := record.Request{JobID: record.JobID{Device: record.DeviceID{Name: "camera"}, Sequence: l.sequence}, Kernel: kernel.Name, KernelVersion: kernel.Version}
	l.appendRecords(&record.Assignment{Request: request, Replicas: make([]record.Endpoint, record.VoteQuorum)})
	return l.manifest.ID().Hash(&request)
}

func (l *testLog) appendVote(job record.Digest, signer, claimedOwner int, output byte) {
	batch := &record.VoteBatch{Votes: []record.Vote{{RequestDigest: job, Worker: record.WorkerID{Owner: record.Owner(claimedOwner)}, Output: []byte{output}}}}
	batch.Header.Owner = record.Owner(signer)
	l.appendRecords(batch)
}

// runJob has one character of outputs for each owner, which is a space if it does not vote.
func (l *testLog) runJob(kernelIndex int, outputs string) {
	job := l.assignJob(kernelIndex)
	for owner, output := range []byte(outputs) {
		if output != ' ' {
			l.appendVote(job, owner, owner, output)
		}
	}
	l.appendRecords(&record.Outcome{RequestDigest: job})
}

func (l *testLog) getAgreement(kernelIndex int) *devicev1.KernelAgreement {
	return l.ListKernels(l.manifest)[kernelIndex]
}

func TestTwoLiarsCannotBlameADeterministicKernel(t *testing.T) {
	for seed := range uint64(50) {
		random, l := rand.New(rand.NewPCG(seed, 0)), newTestLog()
		liars := random.Perm(record.OwnerCount)[:record.MaxFaultyOwners]
		for range 100 {
			job := l.assignJob(0)
			for range 10 {
				if signer := random.IntN(record.OwnerCount); signer == liars[0] || signer == liars[1] {
					l.appendVote(job, signer, random.IntN(record.OwnerCount), byte(random.IntN(3)))
				} else {
					l.appendVote(job, signer, signer, 0)
				}
			}
		}
		agreement := l.getAgreement(0)
		require.NotZero(t, agreement.DisputedJobs)
		require.False(t, agreement.HonestOwnersDisagree)
		require.ElementsMatch(t, []string{l.manifest.Owners[liars[0]].Name, l.manifest.Owners[liars[1]].Name}, agreement.OutvotedOwners)
	}
}

func TestConflictsAddUpOverTheJobsOfOneKernelForADay(t *testing.T) {
	l := newTestLog()
	l.runJob(0, "aaa    ")
	l.runJob(0, "a  bbb ")
	l.runJob(0, " a bb b")
	l.runJob(1, "  abbb ")
	require.False(t, l.getAgreement(0).HonestOwnersDisagree)
	l.timeMs += windowMs - 1
	l.runJob(0, "  a bbb")
	agreement := l.getAgreement(0)
	require.True(t, agreement.HonestOwnersDisagree)
	require.Equal(t, []uint64{4, 3}, []uint64{agreement.Jobs, agreement.DisputedJobs})
	require.Len(t, agreement.OutvotedOwners, 3)
	require.False(t, l.getAgreement(1).HonestOwnersDisagree)

	l.timeMs++
	l.appendRecords()
	require.False(t, l.getAgreement(0).HonestOwnersDisagree)
	require.Equal(t, []string{l.manifest.Owners[2].Name}, l.getAgreement(0).OutvotedOwners)
}

func TestOneJobWithFourOutputsBlamesItsKernel(t *testing.T) {
	l := newTestLog()
	l.runJob(0, "abc")
	require.False(t, l.getAgreement(0).HonestOwnersDisagree)
	l.runJob(0, "abcd")
	require.True(t, l.getAgreement(0).HonestOwnersDisagree)
}

func TestAddedReplicaCountsAfterTheOutcomeAndNoJobIsKept(t *testing.T) {
	l := newTestLog()
	l.runJob(0, "aaa")
	require.Empty(t, l.jobs[0])
	job := l.assignJob(0)
	l.appendVote(job, 0, 0, 'a')
	l.timeMs += jobRetentionMs
	l.appendRecords(&record.Extension{RequestDigest: job}, &record.Outcome{RequestDigest: job})
	l.appendVote(job, 1, 1, 'b')
	require.EqualValues(t, 1, l.getAgreement(0).DisputedJobs)
	l.timeMs += jobRetentionMs
	l.appendRecords(&record.Assignment{Request: record.Request{Kernel: "unknown"}})
	require.Nil(t, l.findJob(job))
	require.Len(t, l.kernels, 1)
}

func BenchmarkObserveJob(b *testing.B) {
	l := newTestLog()
	request := record.Request{JobID: record.JobID{Device: record.DeviceID{Name: "camera"}, Sequence: 1}, Kernel: "plate-read", KernelVersion: 1}
	job := l.manifest.ID().Hash(&request)
	entry := &record.LedgerEntry{Records: []record.Record{&record.Assignment{Request: request, Replicas: make([]record.Endpoint, record.VoteQuorum)}}}
	for owner := range record.Owner(record.VoteQuorum) {
		batch := &record.VoteBatch{Votes: []record.Vote{{RequestDigest: job, Output: make([]byte, 100)}}}
		batch.Header.Owner = owner
		entry.Records = append(entry.Records, batch)
	}
	entry.Records = append(entry.Records, &record.Outcome{RequestDigest: job})
	for b.Loop() {
		l.ObserveEntry(l.manifest.ID(), entry)
	}
}

package disagreement

import (
	"crypto/sha256"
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
	// loggedOutputs is keyed by request digest and output.
	loggedOutputs map[string]bool
}

func newTestLog() *testLog {
	return &testLog{manifest: testconsortium.New().Manifest, loggedOutputs: map[string]bool{}}
}

func (l *testLog) appendRecords(records ...record.Record) {
	entry := &record.LedgerEntry{Records: records}
	entry.Checkpoint.ClockMs = l.timeMs
	l.ObserveEntry(l.manifest.ID(), entry, nil)
}

func (l *testLog) assignJob(kernelIndex int) record.Digest {
	l.sequence++
	kernel := l.manifest.Kernels[kernelIndex]
	request := record.Request{JobID: record.JobID{Device: record.DeviceID{Name: "camera"}, Sequence: l.sequence}, Kernel: kernel.Name, KernelVersion: kernel.Version}
	l.appendRecords(&record.Assignment{Request: request, Replicas: make([]record.Endpoint, record.VoteQuorum)})
	return l.manifest.ID().Hash(&request)
}

func newVote(id record.ConsortiumID, job record.Digest, signer int, output []byte) *record.CountedVote {
	vote := &record.CountedVote{Output: output}
	vote.RequestDigest, vote.Worker.Owner = job, record.Owner(signer)
	vote.Commitment = id.ComputeCommitment(job, vote.Worker.Owner, output)
	return vote
}

// appendVote omits an output that the job already has, as the log does.
func (l *testLog) appendVote(job record.Digest, signer int, output ...byte) {
	vote, key := newVote(l.manifest.ID(), job, signer, output), string(job[:])+string(output)
	if l.loggedOutputs[key] {
		vote.Output = nil
	}
	l.loggedOutputs[key] = true
	l.appendRecords(vote)
}

// runJob has one character of outputs for each owner, which is a space if it does not vote.
func (l *testLog) runJob(kernelIndex int, outputs string) {
	job := l.assignJob(kernelIndex)
	for owner, output := range []byte(outputs) {
		if output != ' ' {
			l.appendVote(job, owner, output)
		}
	}
	l.appendRecords(&record.Outcome{RequestDigest: job})
}

func (l *testLog) getAgreement(kernelIndex int) *devicev1.KernelAgreement {
	return l.ListKernels(l.manifest)[kernelIndex]
}

func TestVotesWithoutTheirLargeOutputsAreCompared(t *testing.T) {
	l := newTestLog()
	job := l.assignJob(0)
	for owner := range record.OwnerCount {
		output := []byte{byte(owner)}
		vote := newVote(l.manifest.ID(), job, owner, output)
		vote.Output = nil
		l.ObserveEntry(l.manifest.ID(), &record.LedgerEntry{Records: []record.Record{vote}}, map[record.Digest]record.Digest{vote.Commitment: sha256.Sum256(output)})
	}
	require.True(t, l.getAgreement(0).HonestOwnersDisagree)
}

func TestTwoLiarsCannotBlameADeterministicKernel(t *testing.T) {
	for seed := range uint64(50) {
		random, l := rand.New(rand.NewPCG(seed, 0)), newTestLog()
		liars := random.Perm(record.OwnerCount)[:record.MaxFaultyOwners]
		for range 100 {
			job := l.assignJob(0)
			for _, signer := range random.Perm(record.OwnerCount) {
				if signer == liars[0] || signer == liars[1] {
					l.appendVote(job, signer, byte(random.IntN(3)))
				} else {
					l.appendVote(job, signer, 0)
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

func TestEmptyOutputDiffersFromAnOmittedOne(t *testing.T) {
	l := newTestLog()
	job := l.assignJob(0)
	l.appendVote(job, 0, 'a')
	l.appendVote(job, 1, 'a')
	require.Zero(t, l.getAgreement(0).DisputedJobs)
	l.appendVote(job, 2)
	require.EqualValues(t, 1, l.getAgreement(0).DisputedJobs)
}

func TestAddedReplicaCountsAfterTheOutcomeAndNoJobIsKept(t *testing.T) {
	l := newTestLog()
	l.runJob(0, "aaa")
	require.Empty(t, l.jobs[0])
	job := l.assignJob(0)
	l.appendVote(job, 0, 'a')
	l.timeMs += jobRetentionMs
	l.appendRecords(&record.Extension{RequestDigest: job}, &record.Outcome{RequestDigest: job})
	l.appendVote(job, 1, 'b')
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
	for owner := range record.VoteQuorum {
		vote := newVote(l.manifest.ID(), job, owner, make([]byte, 100))
		if owner > 0 {
			vote.Output = nil
		}
		entry.Records = append(entry.Records, vote)
	}
	entry.Records = append(entry.Records, &record.Outcome{RequestDigest: job})
	for b.Loop() {
		l.ObserveEntry(l.manifest.ID(), entry, nil)
	}
}

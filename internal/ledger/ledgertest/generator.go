// Package ledgertest generates valid logs of any length, for tests and measurements.
//
// The default traffic resembles the port's peak: 12,000 jobs/s in 400 entries a second, 30,000
// devices with Zipf-distributed rates, 240 workers, a different reference for each job, outputs of
// 80 to 300 bytes, and outcomes 50 ms to 2 s after their assignments.
package ledgertest

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"iter"
	"math/rand/v2"

	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/record"
)

// Options describes a log. The same options give the same entries.
type Options struct {
	JobCount int
	Seed     uint64
	// JobsPerEntry is the number of assignments at each height. The default is 30.
	JobsPerEntry int
	// DeviceCount is 30,000 by default.
	DeviceCount int
	// MaxCostMs limits the time from an assignment to its votes. The default is 2,000.
	MaxCostMs int
	// ReferenceCount is the number of references that the jobs share. By default each has its own.
	ReferenceCount int
	// HasOnlySeatVotes gives a log of rules up to version 27, which is much faster to sign. By default, workers
	// sign the votes of every second job.
	HasOnlySeatVotes bool
	// HasUnsignedWorkerVotes gives every job the votes of workers, without the signatures, which take most of the time.
	HasUnsignedWorkerVotes bool
}

const (
	entryIntervalUs = 2500
	workersPerOwner = 34
	minCostMs       = 50
	meanExtraCostMs = 200
	// voteSpreadEntries is the range of heights over which the votes of one job arrive.
	voteSpreadEntries = 8
	// One job in each of these intervals is extended, fails at its deadline, or is invalid.
	extensionInterval, failureInterval, invalidInterval = 47, 199, 251
	// evidenceInterval is the number of heights between evidence records.
	evidenceInterval = 97
)

// slot holds what is scheduled for one height.
type slot struct {
	votes   [record.OwnerCount][]record.Vote
	records []record.Record
}

type deviceHead struct {
	sequence uint64
	digest   record.Digest
}

type generator struct {
	Options
	consortium *testconsortium.Consortium
	random     *rand.Rand
	zipf       *rand.Zipf
	heads      []deviceHead
	endpoints  [record.OwnerCount][workersPerOwner]record.Endpoint
	slots      map[uint64]*slot
	jobNumber  int
}

// GenerateEntries yields a log from height 1 in which every job ends.
func GenerateEntries(consortium *testconsortium.Consortium, options Options) iter.Seq[*record.LedgerEntry] {
	options.JobsPerEntry, options.DeviceCount = cmp.Or(options.JobsPerEntry, 30), cmp.Or(options.DeviceCount, 30_000)
	options.MaxCostMs = cmp.Or(options.MaxCostMs, 2000)
	return func(yield func(*record.LedgerEntry) bool) {
		g := newGenerator(consortium, options)
		checkpoint := record.Checkpoint{}
		for g.jobNumber < g.JobCount || len(g.slots) > 0 {
			checkpoint.Height++
			entry := &record.LedgerEntry{Records: g.generateRecords(checkpoint.Height)}
			checkpoint.ClockMs = checkpoint.Height * entryIntervalUs / 1000
			checkpoint.WallTimeMs = 1_800_000_000_000 + checkpoint.ClockMs
			checkpoint.RecordCount, checkpoint.RecordsRoot = uint32(len(entry.Records)), entry.ComputeRoot(consortium.Manifest.ID())
			entry.SignedCheckpoint = consortium.SignCheckpoint(checkpoint)
			checkpoint.PreviousDigest = consortium.Manifest.ID().Hash(&checkpoint)
			if !yield(entry) {
				return
			}
		}
	}
}

// GetDeviceID returns the device with index. Index 0 is the busiest.
func GetDeviceID(index int) record.DeviceID {
	return record.DeviceID{Owner: record.Owner(index % record.OwnerCount), Name: fmt.Sprintf("camera-%d", index)}
}

// FormatReference returns the reference of the job with number, counted from 1 in log order.
func FormatReference(number int) string {
	return fmt.Sprintf("MSKU%07d", uint64(number)*7_368_787%10_000_000)
}

func newGenerator(consortium *testconsortium.Consortium, options Options) *generator {
	g := &generator{Options: options, consortium: consortium, heads: make([]deviceHead, options.DeviceCount), slots: map[uint64]*slot{}}
	g.random = rand.New(rand.NewPCG(options.Seed, 0))
	g.zipf = rand.NewZipf(g.random, 1.01, 100, uint64(options.DeviceCount-1))
	for owner := range g.endpoints {
		for index := range g.endpoints[owner] {
			g.endpoints[owner][index] = record.Endpoint{
				Worker:  record.WorkerID{Owner: record.Owner(owner), Index: uint16(index)},
				Address: fmt.Sprintf("127.0.%d.%d:7100", owner, index+1),
				TLSKey:  record.PublicKey(g.drawDigest()),
			}
		}
	}
	return g
}

func (g *generator) drawDigest() (digest record.Digest) {
	for offset := 0; offset < len(digest); offset += 8 {
		binary.BigEndian.PutUint64(digest[offset:], g.random.Uint64())
	}
	return digest
}

func (g *generator) getSlot(height uint64) *slot {
	if g.slots[height] == nil {
		g.slots[height] = new(slot)
	}
	return g.slots[height]
}

func (g *generator) generateRecords(height uint64) (records []record.Record) {
	current := g.getSlot(height)
	for range min(g.JobsPerEntry, g.JobCount-g.jobNumber) {
		records = append(records, g.scheduleJob(height))
	}
	for owner, votes := range current.votes {
		if len(votes) > 0 {
			records = append(records, g.consortium.NewVoteBatch(record.Owner(owner), votes...))
		}
	}
	delete(g.slots, height)
	if records = append(records, current.records...); height%evidenceInterval == 0 {
		records = append(records, g.generateEvidence())
	}
	if len(records) == 0 {
		principal := record.Principal{Role: record.RoleReader, Name: "analyst"}
		records = append(records, &record.Enrollment{Principal: principal, Key: record.PublicKey(g.drawDigest())})
	}
	return records
}

func (g *generator) generateRequest() (record.Request, record.Digest) {
	g.jobNumber++
	device := int(g.zipf.Uint64())
	head := &g.heads[device]
	referenceNumber := g.jobNumber
	if g.ReferenceCount > 0 {
		referenceNumber = 1 + g.random.IntN(g.ReferenceCount)
	}
	kernels := g.consortium.Manifest.Kernels
	kernel := kernels[device%len(kernels)]
	request := record.Request{
		JobID:          record.JobID{Device: GetDeviceID(device), Sequence: head.sequence + 1},
		PreviousDigest: head.digest,
		Kernel:         kernel.Name,
		KernelVersion:  kernel.Version,
		CostMs:         uint32(min(minCostMs+int(g.random.ExpFloat64()*meanExtraCostMs), g.MaxCostMs)),
		InputDigest:    g.drawDigest(),
		InputBytes:     200_000 + g.random.Uint32N(4_800_000),
		CaptureTimeMs:  1_800_000_000_000 + uint64(g.jobNumber/12),
		Reference:      FormatReference(referenceNumber),
	}
	if g.jobNumber%invalidInterval == 0 {
		request.Kernel = "unknown-kernel"
	}
	*head = deviceHead{request.JobID.Sequence, g.consortium.Manifest.ID().Hash(&request)}
	return request, head.digest
}

// scheduleJob returns a new assignment at height, and schedules the job's other records.
func (g *generator) scheduleJob(height uint64) *record.Assignment {
	request, digest := g.generateRequest()
	deviceOwner := request.JobID.Device.Owner
	assignment := &record.Assignment{Request: request, EntrySeat: deviceOwner}
	outcome := &record.Outcome{JobID: request.JobID, RequestDigest: digest, Status: record.StatusInvalidRequest}
	if g.HasUnsignedWorkerVotes || !g.HasOnlySeatVotes && g.jobNumber%2 == 0 {
		outcome.Committee = g.consortium.Manifest.GetCommittee()
	}
	endHeight := height
	if g.jobNumber%invalidInterval != 0 {
		replicas := g.drawReplicas(deviceOwner)
		assignment.Relay, assignment.Replicas = &replicas[0], replicas[:record.VoteQuorum]
		endHeight += 1 + uint64(request.CostMs)*1000/entryIntervalUs
		voters := assignment.Replicas
		if g.jobNumber%extensionInterval == 0 {
			voters = replicas[1:]
			extension := &record.Extension{JobID: request.JobID, RequestDigest: digest, Reason: record.ReasonDeclined, Replicas: replicas[record.VoteQuorum:]}
			g.getSlot(height + 1).records = append(g.getSlot(height+1).records, extension)
		}
		if outcome.Status = record.StatusDeadlineExceeded; g.jobNumber%failureInterval != 0 {
			endHeight = g.scheduleVotes(outcome, voters, endHeight)
		}
	}
	g.getSlot(endHeight).records = append(g.getSlot(endHeight).records, outcome)
	return assignment
}

// drawReplicas returns workers of record.VoteQuorum+1 distinct owners, the first of deviceOwner.
func (g *generator) drawReplicas(deviceOwner record.Owner) []record.Endpoint {
	replicas := make([]record.Endpoint, 0, record.VoteQuorum+1)
	stride := 1 + g.random.IntN(record.OwnerCount-1)
	for index := range cap(replicas) {
		replicas = append(replicas, g.endpoints[(int(deviceOwner)+index*stride)%record.OwnerCount][g.random.IntN(workersPerOwner)])
	}
	return replicas
}

// scheduleVotes certifies outcome with votes from firstHeight on, and returns the last one's height.
func (g *generator) scheduleVotes(outcome *record.Outcome, voters []record.Endpoint, firstHeight uint64) (lastHeight uint64) {
	outcome.Status, outcome.Output = record.StatusCertified, g.generateOutput()
	for _, voter := range voters {
		height := firstHeight + g.random.Uint64N(voteSpreadEntries)
		vote := record.Vote{RequestDigest: outcome.RequestDigest, Worker: voter.Worker, Output: outcome.Output}
		if slot := g.getSlot(height); g.HasUnsignedWorkerVotes {
			unsigned := &record.CountedVote{Output: vote.Output}
			unsigned.RequestDigest, unsigned.Worker = vote.RequestDigest, vote.Worker
			slot.records = append(slot.records, unsigned)
		} else if outcome.HasWorkerVotes() {
			slot.records = append(slot.records, g.consortium.NewCountedVote(vote))
		} else {
			slot.votes[voter.Worker.Owner] = append(slot.votes[voter.Worker.Owner], vote)
		}
		outcome.Votes = append(outcome.Votes, record.VoteReference{Worker: voter.Worker, Height: height})
		lastHeight = max(lastHeight, height)
	}
	return lastHeight
}

// generateOutput returns JSON of about 80 to 300 bytes with a random digest and random numbers.
func (g *generator) generateOutput() []byte {
	output := fmt.Appendf(make([]byte, 0, 304), `{"score":%d,"digest":"%s"`, g.random.IntN(1000), g.drawDigest())
	for region := range g.random.IntN(6) {
		output = fmt.Appendf(output, `,"region%d":{"x":%d,"y":%d,"score":%d}`, region, g.random.IntN(4000), g.random.IntN(3000), g.random.IntN(1000))
	}
	return append(output, '}')
}

// generateEvidence proves that the last owner signed two outputs for one request.
func (g *generator) generateEvidence() *record.Evidence {
	const accused = record.OwnerCount - 1
	vote := record.Vote{RequestDigest: g.drawDigest(), Worker: record.WorkerID{Owner: accused}}
	evidence := &record.Evidence{Kind: record.EvidenceConflictingVotes, Accused: accused}
	for range 2 {
		vote.Output = g.generateOutput()
		evidence.Votes = append(evidence.Votes, g.consortium.NewVoteBatch(accused, vote).ProveVote(g.consortium.Manifest.ID(), 0))
	}
	return evidence
}

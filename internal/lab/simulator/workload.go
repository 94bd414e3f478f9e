package simulator

import (
	"fmt"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/certificate"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	maxWorkersPerOwner = 3
	minHostLatency     = 50 * time.Microsecond
	// Once the jobs would occupy one worker for maxBacklogMs, further ones have the least cost. So the last three honest workers
	// could run them all within the deadline, which is a condition of the promises.
	maxBacklogMs = 8000
)

// workload holds the workers, the clients and their jobs.
type workload struct {
	simulation   *simulation
	workers      []*workerHost
	workersByKey map[record.PublicKey]*workerHost
	clients      []*clientHost
	// devices lists the enrolled ones, with a busy one several times.
	devices     []*device
	enrollments [record.OwnerCount][]record.Enrollment
	jobs        []*job
	totalCostMs uint32
	verifier    *certificate.Verifier

	workloadShape
	// floodVictim gets the invented offers.
	floodVictim record.WorkerID
}

// workloadShape is what stays constant during a run.
type workloadShape struct {
	// Each owner has from minWorkerCount to maxWorkerCount workers.
	minWorkerCount, maxWorkerCount int
	slotCount                      int
	spareCount                     uint8
	// clientOwners has an element for each client.
	clientOwners []record.Owner
	// maxLatency limits that of each host.
	maxLatency time.Duration
	// minUplinkRate is that of some clients, in bytes per second.
	minUplinkRate           time.Duration
	resubmissionProbability float64
	// costsMs and inputSizes are drawn from for each job.
	costsMs, inputSizes []uint32
}

// drawLightWorkload returns the shape of a run that tests the seats.
func (s *simulation) drawLightWorkload() workloadShape {
	return workloadShape{
		minWorkerCount: 1, maxWorkerCount: 1, slotCount: 64, maxLatency: time.Millisecond, minUplinkRate: 4e6, resubmissionProbability: 0.5,
		costsMs: []uint32{50}, inputSizes: []uint32{1000},
		clientOwners: []record.Owner{drawElement(s, s.listHonestOwners()...), drawElement(s, s.listHonestOwners()...)},
	}
}

// startWorkload starts the workers and the clients, and makes the seats serve them.
func (s *simulation) startWorkload(shape workloadShape) *workload {
	w := &workload{simulation: s, workloadShape: shape, workersByKey: map[record.PublicKey]*workerHost{}, verifier: certificate.NewVerifier(s.consortium.Manifest)}
	s.workload, s.newApplication, w.floodVictim.Owner = w, newSeat, drawElement(s, s.listHonestOwners()...)
	s.chooseLies()
	s.trace("honest owners %v, lies %v, %+v", s.listHonestOwners(), s.lieProbabilities, shape)
	for _, member := range s.nodes {
		member.host = w.drawHost(fmt.Sprint("seat", member.index), member.owner, 1e9)
	}
	for owner := range record.Owner(record.OwnerCount) {
		for range shape.minWorkerCount + s.random.IntN(shape.maxWorkerCount-shape.minWorkerCount+1) {
			w.addWorker(owner)
		}
	}
	for _, owner := range shape.clientOwners {
		w.addClient(owner)
	}
	for _, added := range w.workers {
		added.start()
	}
	return w
}

// addWorker makes the seat of owner enroll a further worker, which the caller starts.
func (w *workload) addWorker(owner record.Owner) *workerHost {
	index := countMatches(w.workers, func(h *workerHost) bool { return h.owner == owner })
	added := &workerHost{host: w.drawHost(fmt.Sprintf("worker%d.%d", owner, index), owner, 125e6), name: fmt.Sprint("worker", index), address: fmt.Sprintf("127.0.%d.%d:7100", owner, index+1), slotCount: w.slotCount}
	added.key = testconsortium.DeriveKey(added.address)
	added.publicKey = w.enroll(record.Principal{Owner: owner, Role: record.RoleWorker, Name: added.name}, record.GetPublicKey(added.key))
	w.workers, w.workersByKey[added.publicKey] = append(w.workers, added), added
	return added
}

func (w *workload) drawHost(label string, owner record.Owner, bytesPerSecond time.Duration) host {
	return host{simulation: w.simulation, owner: owner, label: label, latency: w.simulation.drawDuration(minHostLatency, w.maxLatency), byteDuration: time.Second / bytesPerSecond}
}

func (w *workload) enroll(principal record.Principal, key record.PublicKey) record.PublicKey {
	w.enrollments[principal.Owner] = append(w.enrollments[principal.Owner], record.Enrollment{Principal: principal, Key: key})
	return key
}

func (w *workload) addClient(owner record.Owner) {
	s := w.simulation
	added := &clientHost{host: w.drawHost(fmt.Sprintf("client%d.%d", owner, len(w.clients)), owner, drawElement(s, 125e6, w.minUplinkRate)), usesSeats: s.drawChance(0.1)}
	for range drawElement(s, 1, 1, 3) {
		name := fmt.Sprint("device", len(w.devices))
		d := &device{id: record.DeviceID{Owner: owner, Name: name}, key: testconsortium.DeriveKey(name), client: added}
		w.enroll(record.Principal{Owner: owner, Role: record.RoleDevice, Name: name}, record.GetPublicKey(d.key))
		added.devices, w.devices = append(added.devices, d), append(w.devices, slices.Repeat([]*device{d}, drawElement(s, 1, 1, 4))...)
	}
	w.clients = append(w.clients, added)
	added.start()
}

// drawSeatHost returns the machine of seat, or that of its twin.
func (s *simulation) drawSeatHost(seat record.Owner) *host {
	return &drawElement(s, slices.DeleteFunc(slices.Clone(s.nodes), func(member *node) bool { return member.owner != seat })...).host
}

func (w *workload) drawRequest(id record.DeviceID, sequence uint64) record.Request {
	s := w.simulation
	request := record.Request{
		JobID: record.JobID{Device: id, Sequence: sequence}, Kernel: "cold-chain", KernelVersion: 1, CostMs: drawElement(s, w.costsMs...), InputBytes: drawElement(s, w.inputSizes...),
	}
	s.drawUserKernel(&request)
	return request
}

// submitJobs extends the chain of one device. Now and then, an acked request of that device is submitted again.
func (w *workload) submitJobs(jobCount int) {
	s := w.simulation
	d := drawElement(s, w.devices...)
	if d.client.isGone {
		return
	}
	for range jobCount {
		request := w.drawRequest(d.id, uint64(len(d.jobs))+1)
		if w.totalCostMs += uint32(s.computeCost(&request).Milliseconds()); w.totalCostMs > maxBacklogMs*uint32(w.slotCount) {
			request.Kernel, request.CostMs = "cold-chain", slices.Min(w.costsMs)
		}
		if len(d.jobs) > 0 {
			request.PreviousDigest = d.jobs[len(d.jobs)-1].digest
		}
		w.addJob(d, request)
	}
	if old := drawElement(s, d.jobs...); old.ack != nil && s.drawChance(w.resubmissionProbability) {
		w.resubmitJob(old)
	}
}

// resubmitJob submits the ID of old from another outbox, with the same content or another.
func (w *workload) resubmitJob(old *job) {
	s, original := w.simulation, old.device
	request, isConflicting := old.request, s.drawChance(0.5)
	if isConflicting {
		request.Reference = fmt.Sprint("other content ", len(w.jobs))
	} else if slices.ContainsFunc(w.jobs, func(other *job) bool { return other.digest == old.digest && !other.hasEnded }) {
		return // One process follows a request once.
	}
	copied := &device{id: original.id, key: original.key, client: original.client}
	copied.client.devices = append(copied.client.devices, copied)
	w.addJob(copied, request).isConflicting = isConflicting
	s.counters["Resubmissions"]++
}

func (w *workload) addJob(d *device, request record.Request) *job {
	s := w.simulation
	added := &job{device: d, request: request, digest: s.consortium.Manifest.ID().Hash(&request), history: jobHistory{submittedAt: s.now}}
	d.jobs, w.jobs = append(d.jobs, added), append(w.jobs, added)
	c := d.client.process
	c.schedule(0, func() { c.submitJobs(d) })
	return added
}

// isPromised reports whether the promises cover j.
func (j *job) isPromised() bool {
	return j.device.client.simulation.isHonest(j.device.id.Owner) && !j.device.client.isGone
}

// countOpenJobs returns the number of promised jobs whose devices lack their ends.
func (w *workload) countOpenJobs() int {
	return countMatches(w.jobs, func(j *job) bool { return j.isPromised() && !j.hasEnded })
}

package e2e

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/localcluster"
	"github.com/kaldmark-port/tallyport/placement"
	"github.com/kaldmark-port/tallyport/record"
)

func startPolicyServer(t *testing.T, handler http.HandlerFunc) string {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

// policyCluster has one device, of policyDeviceOwner, which submits at the seats.
type policyCluster struct {
	*testCluster
	device   *client.Device
	identity client.Identity
	jobCount uint64
}

const policyDeviceOwner record.Owner = 6

// startPolicyCluster gives every seat the same external policy, so that failover cannot avoid it.
func startPolicyCluster(t *testing.T, address string, timeBudget time.Duration) *policyCluster {
	c := startCluster(t, localcluster.Spec{EditSeat: func(_ localcluster.Node, file *config.SeatFile) {
		file.Placement = config.Placement{Policy: config.ExternalPolicy, ExternalAddress: address, TimeBudget: config.Duration{Duration: timeBudget}}
	}})
	_, identity := c.enrollDevice(policyDeviceOwner, "camera")
	direct := client.New(c.Manifest, client.Options{DirectUpload: true})
	t.Cleanup(direct.Close)
	device, err := direct.NewDevice(identity)
	require.NoError(t, err)
	return &policyCluster{testCluster: c, device: device, identity: identity}
}

// placeJob requires the next job's certificate, and returns its assignment.
func (c *policyCluster) placeJob() *record.Assignment {
	c.jobCount++
	return c.fetchJob(c.identity, c.runJob(c.device, c.jobCount).JobID, policyDeviceOwner).Ack.Record
}

func (c *policyCluster) countFallbackJobs() (jobCount int) {
	for seat := range record.Owner(record.OwnerCount) {
		jobCount += c.readCounter(seat, "tallyport_seat_policy_fallback_jobs_total")
	}
	return jobCount
}

// requireBuiltInPlacement requires that the built-in policy proposes every job, and that such a proposal stands.
// The log rightly repairs some, such as one that names a silent seat's worker.
func (c *policyCluster) requireBuiltInPlacement() {
	const maxJobCount = 20
	for range maxJobCount {
		previousCount := c.countFallbackJobs()
		assignment := c.placeJob()
		require.Greater(c.t, c.countFallbackJobs(), previousCount)
		if !assignment.Repaired {
			return
		}
		c.t.Logf("assignment: %+v", *assignment)
	}
	c.t.Fatalf("none of %d jobs has an unrepaired assignment", maxJobCount)
}

func listReplicaOwners(assignment *record.Assignment) (owners []record.Owner) {
	for _, replica := range assignment.Replicas {
		owners = append(owners, replica.Worker.Owner)
	}
	return owners
}

func TestExamplePolicyPlacesJobsUntilItCrashes(t *testing.T) {
	example := exec.CommandContext(t.Context(), "node", "../../examples/policy/policy.mjs", "0")
	output, err := example.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, example.Start(), "the tests need Node.js")
	var address string
	_, err = fmt.Fscanf(bufio.NewReader(output), "listening on %s", &address)
	require.NoError(t, err)
	c := startPolicyCluster(t, address, time.Second)

	// The example takes the first three idle owners.
	require.Equal(t, []record.Owner{0, 1, 2}, listReplicaOwners(c.placeJob()))
	require.Zero(t, c.countFallbackJobs())
	require.NoError(t, example.Process.Kill())
	require.Error(t, example.Wait())
	c.requireBuiltInPlacement()
}

func TestSlowPolicyGivesWayToTheBuiltInOne(t *testing.T) {
	address := startPolicyServer(t, func(http.ResponseWriter, *http.Request) { <-t.Context().Done() })
	startPolicyCluster(t, address, 5*time.Millisecond).requireBuiltInPlacement()
}

func TestLyingPolicyIsRepaired(t *testing.T) {
	address := startPolicyServer(t, func(writer http.ResponseWriter, _ *http.Request) {
		replicas := strings.Repeat(`{"owner": 3, "index": 0},`, 2) + `{"owner": 3, "index": 60000}`
		_, _ = io.WriteString(writer, `{"proposals": [{"relay_index": 60000, "replicas": [`+replicas+`]}]}`)
	})
	assignment := startPolicyCluster(t, address, time.Second).placeJob()
	require.True(t, assignment.Repaired)
	owners := map[record.Owner]bool{}
	for _, owner := range listReplicaOwners(assignment) {
		owners[owner] = true
	}
	require.Len(t, owners, record.VoteQuorum)
}

// The policy proposes no worker of the device's owner, which load-aware prefers, and none that a busy machine has made the relay avoid.
func TestSeatsPolicySteersItsRelaysUntilTheSeatStops(t *testing.T) {
	var lastProposed atomic.Pointer[[]record.Owner]
	lastProposed.Store(new([]record.Owner))
	address := startPolicyServer(t, func(writer http.ResponseWriter, request *http.Request) {
		var call struct {
			placement.View
			Jobs []placement.Job
		}
		if json.NewDecoder(request.Body).Decode(&call) != nil || len(call.Jobs) != 1 || !call.Jobs[0].Uplink.HasHome {
			return
		}
		var proposal placement.Proposal
		var owners []record.Owner
		for _, owner := range rand.Perm(int(policyDeviceOwner)) {
			isAvoided := call.Owners[policyDeviceOwner].Suspects[owner] || call.Owners[owner].Workers[0].AvoidedBy[policyDeviceOwner]
			if !isAvoided && len(owners) < record.VoteQuorum {
				owners, proposal.Replicas = append(owners, record.Owner(owner)), append(proposal.Replicas, record.WorkerID{Owner: record.Owner(owner)})
			}
		}
		lastProposed.Store(&owners)
		_ = json.NewEncoder(writer).Encode(map[string]any{"proposals": []placement.Proposal{proposal}})
	})
	c := startPolicyCluster(t, address, 100*time.Millisecond)
	device := c.openRelayedDevice(c.identity)
	for matchCount := 0; matchCount < 3; {
		if ack, _ := device.runThroughRelay(newJob(1)); slices.Equal(listReplicaOwners(ack.Record), *lastProposed.Load()) {
			matchCount++
		}
	}
	require.NoError(t, c.Pause(c.ListNames(localcluster.RoleSeat, policyDeviceOwner)...))
	device.runThroughRelay(newJob(2))
}

func TestRelaysAddTheExtraReplicasOfTheirSeat(t *testing.T) {
	c := startCluster(t, localcluster.Spec{EditSeat: func(_ localcluster.Node, file *config.SeatFile) { file.Placement.ExtraReplicas = 2 }})
	_, identity := c.enrollDevice(0, "camera")
	device := c.openRelayedDevice(identity)
	for replicaCount := 0; replicaCount < record.VoteQuorum+2; {
		ack, result := device.runThroughRelay(newJob(1))
		replicaCount = len(ack.Record.Replicas)
		for _, extension := range c.fetchJob(identity, result.JobID, 0).Extensions {
			replicaCount += len(extension.Record.Replicas)
		}
	}
}

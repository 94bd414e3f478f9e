package e2e

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/localcluster"
	"github.com/kaldmark-port/tallyport/record"
)

func startPolicyServer(t *testing.T, handler http.HandlerFunc) string {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

// startPolicyCluster gives every seat the same external policy, so that failover cannot avoid it.
func startPolicyCluster(t *testing.T, address string, timeBudget time.Duration) (runJob func(seed uint64) *record.Assignment) {
	c := startCluster(t, localcluster.Spec{EditSeat: func(_ localcluster.Node, file *config.SeatFile) {
		file.Placement = config.Placement{Policy: config.ExternalPolicy, ExternalAddress: address, TimeBudget: config.Duration{Duration: timeBudget}}
	}})
	device, identity := c.enrollDevice(6, "camera")
	return func(seed uint64) *record.Assignment {
		return c.fetchJob(identity, c.runJob(device, seed).JobID, 6).Ack.Record
	}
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
	runJob := startPolicyCluster(t, address, time.Second)

	// The example takes the first three idle owners. The built-in policy would include the device's own.
	require.Equal(t, []record.Owner{0, 1, 2}, listReplicaOwners(runJob(1)))
	require.NoError(t, example.Process.Kill())
	require.Error(t, example.Wait())
	require.Contains(t, listReplicaOwners(runJob(2)), record.Owner(6))
}

func TestSlowPolicyGivesWayToTheBuiltInOne(t *testing.T) {
	address := startPolicyServer(t, func(http.ResponseWriter, *http.Request) { <-t.Context().Done() })
	require.Contains(t, listReplicaOwners(startPolicyCluster(t, address, 5*time.Millisecond)(1)), record.Owner(6))
}

func TestLyingPolicyIsRepaired(t *testing.T) {
	address := startPolicyServer(t, func(writer http.ResponseWriter, _ *http.Request) {
		replicas := strings.Repeat(`{"owner": 3, "index": 0},`, 2) + `{"owner": 3, "index": 60000}`
		_, _ = io.WriteString(writer, `{"proposals": [{"relay_index": 60000, "replicas": [`+replicas+`]}]}`)
	})
	assignment := startPolicyCluster(t, address, time.Second)(1)
	require.True(t, assignment.Repaired)
	owners := map[record.Owner]bool{}
	for _, owner := range listReplicaOwners(assignment) {
		owners[owner] = true
	}
	require.Len(t, owners, record.VoteQuorum)
}

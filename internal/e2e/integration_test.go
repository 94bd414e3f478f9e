package e2e

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/localcluster"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	grantedReference = "MSKU1234565"
	// setupScript has the commands of docs/gateway.md and docs/claims.md, with the test's addresses and directory for Mosquitto.
	setupScript = `
tallyport gateway init --directory gw --manifest port/consortium.toml --owner owner0 --listen-address $GATEWAY_ADDRESS
tallyport gateway add --config gw/gateway.toml --name gate-1 --kernel plate-read > camera-token
printf 'name,kernel\nreefer-1,cold-chain\n' | tallyport gateway add --config gw/gateway.toml --csv - > tokens.csv
tallyport gateway list --config gw/gateway.toml | tallyport device enroll --config port/owners/0/seat.toml --csv -

(umask 077; openssl rand -hex 16 > gw/mqtt-password)
{ echo "_gateway:$(cat gw/mqtt-password)"; tail -n +2 tokens.csv | tr , :; } > tallyport.passwords
mosquitto_passwd -U tallyport.passwords
mkdir mosquitto
install -m 600 tallyport.passwords "$REPOSITORY/deploy/mosquitto/tallyport.acl" gw/tls-*.pem mosquitto/
sed "s|/etc/mosquitto|$PWD/mosquitto|; s|^listener 8883|listener $BROKER_PORT $BROKER_HOST|" "$REPOSITORY/deploy/mosquitto/tallyport.conf" > mosquitto/tallyport.conf
echo "user $(id -un)" >> mosquitto/tallyport.conf

KEY=$(tallyport reader init --directory insurer --manifest port/consortium.toml --owner owner0 --name insurer)
echo "$KEY" > insurer-key
tallyport reader grant --config port/owners/0/seat.toml --name insurer --public-key "$KEY" \
    --kernel plate-read --kernel cold-chain --reference MSKU1234565 --inputs --expires "$EXPIRY" --output insurer/grant.json

cat >> gw/gateway.toml <<END
[mqtt]
broker_url = "mqtts://$BROKER_HOST:$BROKER_PORT"
username = "_gateway"
password_file = "mqtt-password"
ca_file = "tls-certificate.pem"
[[webhooks]]
name = "insurer"
url = "$WEBHOOK_URL"
reader_directory = "../insurer"
END`
	cameraScript = `TOKEN=$(cat camera-token) GATEWAY_URL=https://$GATEWAY_ADDRESS "$PYTHON" "$REPOSITORY/examples/camera/camera.py" >&2
jq -r .job_id plate.json`
	sensorLogin = `LOGIN="-h $BROKER_HOST -p $BROKER_PORT --cafile gw/tls-certificate.pem -u reefer-1 -P $(grep ^reefer-1, tokens.csv | cut -d, -f2) -q 1 -c -i reefer-1"
`
	// sensorVerifier verifies the certificate on standard input, and prints its job ID.
	sensorVerifier = `import json, sys
from pathlib import Path
from tallyport import Job, load_manifest, verify_certificate
content, job = sys.stdin.buffer.read(), Job(Path("samples/reefer.csv").read_bytes(), "cold-chain")
assert verify_certificate(load_manifest("port/consortium.toml"), content, job).status == "certified"
print(json.loads(content)["job_id"])`
	insurerFlags = " --manifest port/consortium.toml --device insurer "
)

// userShell runs commands in a directory that has the cluster in port/.
type userShell struct {
	*testCluster
	directory   string
	environment []string
}

func newUserShell(c *testCluster, variables ...string) *userShell {
	repository, err := filepath.Abs("../..")
	require.NoError(c.t, err)
	python := filepath.Join(cmp.Or(os.Getenv("PYTHON_ENVIRONMENT"), filepath.Join(repository, "python/.environment")), "bin/python")
	require.FileExists(c.t, python, `"make test" and "make lint" create the Python environment`)
	s := &userShell{testCluster: c, directory: c.t.TempDir()}
	for name, target := range map[string]string{"port": c.Directory, "samples": filepath.Join(repository, "samples"), "tallyport": executable} {
		require.NoError(c.t, os.Symlink(target, filepath.Join(s.directory, name)))
	}
	s.environment = slices.Concat(os.Environ(), variables, []string{
		"PATH=" + s.directory + ":" + os.Getenv("PATH") + ":/usr/sbin", "REPOSITORY=" + repository,
		"PYTHON=" + python, "PYTHONPATH=" + filepath.Join(repository, "python/src"), "PYTHONDONTWRITEBYTECODE=1",
	})
	return s
}

func (s *userShell) newCommand(script string) *exec.Cmd {
	command := exec.CommandContext(s.ctx, "bash", "-euo", "pipefail", "-c", script)
	command.Dir, command.Env, command.WaitDelay = s.directory, s.environment, time.Second
	return command
}

func (s *userShell) tryScript(script string) commandResult {
	var stdout, stderr strings.Builder
	command := s.newCommand(script)
	command.Stdout, command.Stderr = &stdout, &stderr
	_ = command.Run() // The exit code shows the error.
	return commandResult{command.ProcessState.ExitCode(), stdout.String(), stderr.String()}
}

// runScript returns the words that script prints.
func (s *userShell) runScript(script string) []string {
	s.t.Helper()
	return strings.Fields(s.tryScript(script).requireExitCode(s.t, 0).stdout)
}

func (s *userShell) requireFailure(script, expectedMessage string) {
	s.t.Helper()
	require.Contains(s.t, s.tryScript(script).requireExitCode(s.t, 1).stderr, expectedMessage)
}

func (s *userShell) startProgram(commandLine string) *backgroundProcess {
	return startCommand(s.t, s.newCommand("exec "+commandLine))
}

func (s *userShell) startGateway() *backgroundProcess {
	process := s.startProgram("tallyport gateway run --config gw/gateway.toml")
	waitUntil(s.ctx, s.t, func() error {
		return s.newCommand("curl --fail --silent --noproxy '*' --cacert gw/tls-certificate.pem https://$GATEWAY_ADDRESS/readyz").Run()
	})
	return process
}

// publishLogs sends one job with grantedReference and one with another, for each of keys.
func (s *userShell) publishLogs(keys ...string) {
	for _, key := range keys {
		s.runScript(sensorLogin + fmt.Sprintf(`mosquitto_pub $LOGIN -t 'tallyport/reefer-1/jobs/key=other-%[1]s&reference=CSQU3054383' -f samples/reefer.csv
mosquitto_pub $LOGIN -t 'tallyport/reefer-1/jobs/key=%[1]s&reference=%[2]s' -f samples/reefer.csv`, key, grantedReference))
	}
}

// collectLogs sends the two jobs of key, which may repeat those of publishLogs. It verifies their results, and returns their IDs.
func (s *userShell) collectLogs(key string) (grantedID, otherID string) {
	var jobIDs []string
	for _, query := range []string{key + "&reference=" + grantedReference, "other-" + key + "&reference=CSQU3054383"} {
		topicKey, _, _ := strings.Cut(query, "&")
		jobIDs = append(jobIDs, s.runScript(sensorLogin+fmt.Sprintf(
			`mosquitto_rr ${LOGIN%% -c *} -V 311 -t 'tallyport/reefer-1/jobs/key=%s' -e 'tallyport/reefer-1/results/%s' -m "$(cat samples/reefer.csv)"$'\n' | "$PYTHON" -c '%s'`,
			query, topicKey, sensorVerifier))...)
	}
	require.Len(s.t, jobIDs, 2)
	return jobIDs[0], jobIDs[1]
}

type watchedJob struct {
	JobID                     string `json:"job_id"`
	Kernel, Reference, Status string
}

// waitForFeed returns the jobs that output has once it names lastID. Each of its lines that starts with a brace is a job.
func (s *userShell) waitForFeed(output *lockedBuffer, lastID string) (jobs []watchedJob) {
	waitUntil(s.ctx, s.t, func() error {
		jobs = nil
		for line := range strings.Lines(output.String()) {
			var job watchedJob
			if json.Unmarshal([]byte(line), &job) == nil {
				jobs = append(jobs, job)
			}
		}
		if !slices.Contains(listWatchedIDs(jobs), lastID) {
			return fmt.Errorf("the feed lacks job %s: %v", lastID, jobs)
		}
		return nil
	})
	return jobs
}

func listWatchedIDs(jobs []watchedJob) (jobIDs []string) {
	for _, job := range jobs {
		jobIDs = append(jobIDs, job.JobID)
	}
	return jobIDs
}

func TestCameraSensorAndScopedReaderSurviveKills(t *testing.T) {
	c := startCluster(t, localcluster.Spec{WorkerCount: record.OwnerCount, EditWorker: localcluster.EnableKeptInputs})
	var events lockedBuffer
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		var event struct{ ID string }
		if json.NewDecoder(request.Body).Decode(&event) == nil {
			_, _ = io.WriteString(&events, fmt.Sprintf("{\"job_id\":%q}\n", event.ID))
		}
	}))
	t.Cleanup(receiver.Close)
	ports, err := localcluster.ReservePorts(2)
	require.NoError(t, err)
	t.Cleanup(ports.Release)
	brokerHost, brokerPort, err := net.SplitHostPort(ports.Addresses[1])
	require.NoError(t, err)
	s := newUserShell(c, "GATEWAY_ADDRESS="+ports.Addresses[0], "BROKER_HOST="+brokerHost, "BROKER_PORT="+brokerPort, "WEBHOOK_URL="+receiver.URL,
		"EXPIRY="+time.Now().Add(time.Hour).Format(time.RFC3339))
	s.runScript(setupScript)
	s.startProgram("mosquitto -c mosquitto/tallyport.conf")
	gateway := s.startGateway()
	scopedWatch, fullWatch := s.startProgram("tallyport job watch"+insurerFlags), s.startProgram("tallyport job watch --manifest port/consortium.toml --device port/reader")

	photoID := s.runScript(cameraScript)[0]
	logID, otherID := s.collectLogs("log-1")
	otherKernelID := s.runScript("tallyport submit --manifest port/consortium.toml --device port/device --kernel damage-check --json --reference " +
		grantedReference + " samples/container.png | jq -r .job_id")[0]
	grantedIDs := []string{photoID, logID}

	// Some of these jobs are in progress at the kills, and the others are sent while the gateway is down.
	s.publishLogs("log-2", "log-3")
	gateway.kill()
	require.NoError(t, c.Kill("seat:0"))
	s.publishLogs("log-4")
	camera := startCommand(t, s.newCommand(cameraScript))
	s.startGateway()
	require.NoError(t, camera.Wait())
	grantedIDs = append(grantedIDs, s.runScript("jq -r .job_id plate.json")...)
	for _, key := range []string{"log-2", "log-3", "log-4"} {
		jobID, _ := s.collectLogs(key)
		grantedIDs = append(grantedIDs, jobID)
	}
	require.NoError(t, c.Restart("seat:0"))
	require.NoError(t, c.WaitUntilReady(c.ctx))
	lastID := s.runScript(cameraScript)[0]

	// A kill can add a failed attempt of a job, so the unscoped feed is the oracle.
	expectedJobs := slices.DeleteFunc(s.waitForFeed(&fullWatch.output, lastID), func(job watchedJob) bool {
		return job.Reference != grantedReference || job.Kernel == "damage-check"
	})
	expectedIDs := listWatchedIDs(expectedJobs)
	require.ElementsMatch(t, append(grantedIDs, lastID), listWatchedIDs(slices.DeleteFunc(expectedJobs, func(job watchedJob) bool { return job.Status != "certified" })))
	require.Equal(t, expectedIDs, listWatchedIDs(s.waitForFeed(&scopedWatch.output, lastID)))
	var deliveredIDs []string
	for _, jobID := range listWatchedIDs(s.waitForFeed(&events, lastID)) {
		if !slices.Contains(deliveredIDs, jobID) { // A crash repeats up to a second of events.
			deliveredIDs = append(deliveredIDs, jobID)
		}
	}
	require.Equal(t, expectedIDs, deliveredIDs)
	require.ElementsMatch(t, expectedIDs, s.runScript("tallyport job find"+insurerFlags+"--json --reference "+grantedReference+" | jq -r '.[].job_id'"))

	s.runScript("tallyport job get" + insurerFlags + "--output claim.json " + photoID + "\ntallyport job input" + insurerFlags + "--output claim.png " + photoID +
		"\ntallyport verify --manifest port/consortium.toml --input claim.png claim.json")
	for _, jobID := range []string{otherID, otherKernelID, "owner0/gate-1/1000"} {
		s.requireFailure("tallyport job get"+insurerFlags+jobID, "job not found")
	}
	s.requireEndOfAccess(scopedWatch, photoID)
}

// requireEndOfAccess omits, replaces and revokes the grant that covers jobID.
func (s *userShell) requireEndOfAccess(watch *backgroundProcess, jobID string) {
	getJob := "tallyport job get" + insurerFlags + jobID
	s.runScript("mv insurer/grant.json first-grant.json")
	s.requireFailure(getJob, "store it as grant.json")

	grantCommand := `tallyport reader grant --config port/owners/0/seat.toml --name insurer --public-key $(cat insurer-key) --output insurer/grant.json --expires "$EXPIRY" `
	for _, flags := range []string{"", "--all-jobs=false", "--reference ''", "--kernel ''", "--all-jobs --expires 2020-01-01T00:00:00Z", "$(printf -- '--reference %0100d ' {1..100})"} {
		s.tryScript(grantCommand+"--replace "+flags).requireExitCode(s.t, 2)
	}
	s.requireFailure(grantCommand+"--kernel plate-read", "replace")
	s.runScript(grantCommand + "--kernel plate-read --replace")
	require.Error(s.t, watch.Wait())
	require.Equal(s.t, 1, watch.ProcessState.ExitCode())
	waitUntil(s.ctx, s.t, func() error { return s.newCommand(getJob).Run() })
	s.requireFailure("tallyport job input"+insurerFlags+"--output claim.png "+jobID, "does not include this input")

	s.runScript("tallyport reader revoke --config port/owners/0/seat.toml --name insurer")
	s.requireFailure(getJob, "not authorized")
}

package e2e

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/localcluster"
)

const (
	seatObject, workerObject, gatewayObject = "tallyport-seat", "tallyport-worker", "tallyport-gateway"
	seatConfigPath, gatewayConfigPath       = "/etc/tallyport/seat.toml", "/etc/tallyport/gateway.toml"
)

type kustomization struct {
	Resources          []string
	ConfigMapGenerator []struct {
		Name  string
		Files []string
	} `yaml:"configMapGenerator"`
}

func readFile(t *testing.T, pathElements ...string) []byte {
	content, err := os.ReadFile(filepath.Join(pathElements...))
	require.NoError(t, err)
	return content
}

func loadKustomization(t *testing.T) (loaded kustomization) {
	require.NoError(t, yaml.Unmarshal(readFile(t, kubernetesDirectory, "kustomization.yaml"), &loaded))
	return loaded
}

// createSharedDirectory returns a directory that the pods' user can read, with the binary.
func createSharedDirectory(t *testing.T) string {
	directory := t.TempDir()
	for _, path := range []string{directory, filepath.Dir(directory)} {
		require.NoError(t, os.Chmod(path, 0o755))
	}
	require.NoError(t, os.Link(executable, filepath.Join(directory, "tallyport")))
	return directory
}

// newNamespace follows docs/deployment.md, up to the first kubectl apply.
func newNamespace(t *testing.T, owner *testOwner, sharedDirectory string) *namespace {
	reservation, err := localcluster.ReservePorts(4)
	require.NoError(t, err)
	t.Cleanup(reservation.Release)
	seatConfig, err := config.LoadSeat(owner.getPath("seat.toml"))
	require.NoError(t, err)
	free, root := reservation.Addresses, loadKustomization(t)
	n := &namespace{
		t: t, ctx: owner.ctx, directory: filepath.Join(sharedDirectory, owner.name), executable: filepath.Join(sharedDirectory, "tallyport"),
		objects:    loadKubernetesObjects(t, append(root.Resources, "seat-job/job.yaml")...),
		configMaps: map[string]map[string][]byte{}, secrets: map[string]map[string][]byte{seatObject: {}},
		addresses: map[int]string{7000: seatConfig.ListenAddress, 7070: free[0], 7100: owner.workerAddress, 7071: free[1], 8443: free[2], 7072: free[3]},
	}
	require.NoError(t, os.Mkdir(n.directory, 0o755))
	for _, generator := range root.ConfigMapGenerator {
		files := map[string][]byte{}
		for _, name := range generator.Files {
			if name == "consortium.toml" {
				files[name] = readFile(t, owner.directory, name)
			} else {
				files[name] = bytes.ReplaceAll(readFile(t, kubernetesDirectory, name), []byte("OWNER"), []byte(owner.name))
			}
		}
		n.configMaps[generator.Name] = files
	}
	for _, name := range []string{"seat-signing.key", "seat-tls.key", "operator.token"} {
		n.secrets[seatObject][name] = readFile(t, owner.directory, name)
	}
	return n
}

func (n *namespace) createWorker(owner *testOwner, seat *pod) *pod {
	const name = workerObject + "-0"
	key := owner.run(0, "worker init --directory worker --manifest consortium.toml --owner %s --name %s", owner.name, name).stdout
	seat.execute("", "worker", "enroll", "--config", seatConfigPath, "--name", name, "--public-key", strings.TrimSpace(key))
	n.secrets[workerObject] = map[string][]byte{name + ".key": readFile(n.t, owner.directory, "worker/worker.key")}
	files := n.configMaps[workerObject]
	files["worker.toml"] = append(files["worker.toml"], "[kept_inputs]\ndirectory = '/var/lib/tallyport/inputs'\nretention = '1h'\nmax_mib = 16\n"...)
	return n.createPod("StatefulSet", workerObject)
}

// createGateway also replaces the TLS certificate of an earlier one.
func (n *namespace) createGateway(owner *testOwner) *pod {
	require.NoError(n.t, os.RemoveAll(owner.getPath("gateway")))
	owner.run(0, "gateway init --directory gateway --manifest consortium.toml --owner %s", owner.name)
	if n.secrets[gatewayObject] == nil {
		n.secrets[gatewayObject] = map[string][]byte{}
	}
	n.secrets[gatewayObject]["tls.crt"] = readFile(n.t, owner.directory, "gateway/tls-certificate.pem")
	n.secrets[gatewayObject]["tls.key"] = readFile(n.t, owner.directory, "gateway/tls-key.pem")
	return n.createPod("StatefulSet", gatewayObject)
}

// postJob submits through the gateway's service, and stores the answer as certificate.json.
func (n *namespace) postJob(ctx context.Context, owner *testOwner, token string) error {
	command := exec.CommandContext(ctx, "curl", "--silent", "--show-error", "--fail", "--noproxy", "*", "--cacert", "gateway/tls-certificate.pem",
		"--header", "Authorization: Bearer "+token, "--data-binary", "@input.csv", "--output", "certificate.json", "https://"+n.resolveService(gatewayObject, "8443")+"/v1/jobs?wait=2m")
	command.Dir = owner.directory
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("curl: %w: %s", err, output)
	}
	return nil
}

func TestSevenOwnersRunFromTheKubernetesManifests(t *testing.T) {
	ctx := beginClusterTest(t)
	owners, sharedDirectory := initOwners(ctx, t, executable), createSharedDirectory(t)
	agreeOnManifest(t, owners)
	var seats, workers []*pod
	for _, owner := range owners {
		n := newNamespace(t, owner, sharedDirectory)
		job := n.createPod("Job", seatObject)
		job.execute("", job.container.Args...)
		seats = append(seats, n.createPod("StatefulSet", seatObject))
	}
	for _, seat := range seats {
		seat.start()
	}
	for index, owner := range owners {
		workers = append(workers, seats[index].createWorker(owner, seats[index]))
		owner.worker = workers[index].start()
	}
	owner, seat := owners[0], seats[0]
	gateway := seat.createGateway(owner)
	gatewayProcess := gateway.start()
	for _, started := range append(append(seats, workers...), gateway) {
		started.waitForProbe(started.container.ReadinessProbe)
	}

	token := gateway.execute("", "gateway", "add", "--config", gatewayConfigPath, "--name", "reefer-1", "--kernel", "cold-chain")
	seat.execute(gateway.execute("", "gateway", "list", "--config", gatewayConfigPath), "device", "enroll", "--config", seatConfigPath, "--csv", "-")
	owner.writeFile("input.csv", newJob(1).Input)
	require.NoError(t, seat.postJob(ctx, owner, token))
	owner.run(0, "verify --manifest consortium.toml --input input.csv certificate.json")

	// An update of the secret renews the certificate of the running gateway.
	seat.createGateway(owner)
	waitUntil(ctx, t, func() error { return seat.postJob(ctx, owner, token) })

	// Some metrics exist only with a broker, a webhook or a refusal. The broker and the endpoint are absent.
	require.NoError(t, gatewayProcess.Process.Signal(syscall.SIGTERM))
	require.NoError(t, gatewayProcess.Wait())
	addBrokerAndWebhook(t, owner, seat)
	seat.createGateway(owner).start()
	require.ErrorContains(t, seat.postJob(ctx, owner, "wrong"), "401")
	requireMonitoringQueriesHaveData(ctx, t, map[string]*pod{seatObject: seat, workerObject: workers[0], gatewayObject: gateway})

	require.Regexp(t, `(?m)^cold-chain +1 +terminal-a `, seat.execute("", "audit", "usage", "--manifest", "/etc/tallyport/consortium.toml", "/var/lib/tallyport/data"))
	require.NoError(t, owner.worker.Process.Signal(syscall.SIGTERM))
	require.NoError(t, owner.worker.Wait())
}

func addBrokerAndWebhook(t *testing.T, owner *testOwner, seat *pod) {
	reservation, err := localcluster.ReservePorts(1)
	require.NoError(t, err)
	t.Cleanup(reservation.Release)
	key := owner.run(0, "reader init --directory reader --manifest consortium.toml --owner %s --name customs", owner.name).stdout
	seat.execute("", "reader", "enroll", "--config", seatConfigPath, "--name", "customs", "--public-key", strings.TrimSpace(key))
	secret, files := seat.secrets[gatewayObject], seat.configMaps[gatewayObject]
	secret["mqtt-password"] = []byte("password\n")
	for _, name := range []string{"reader/key.pem", "reader/identity.json"} {
		secret[name] = readFile(t, owner.directory, name)
	}
	files["gateway.toml"] = fmt.Appendf(files["gateway.toml"], "[mqtt]\nbroker_url = 'mqtt://%s'\nusername = 'a'\npassword_file = 'mqtt-password'\n"+
		"[[webhooks]]\nname = 'a'\nurl = 'http://%[1]s'\nreader_directory = 'reader'\n", reservation.Addresses[0])
}

func TestNetworkPolicyRestrictsExactlyTheMetricsPorts(t *testing.T) {
	expected, isRestricted := map[int]bool{}, map[int]bool{}
	for _, object := range loadKubernetesObjects(t, loadKustomization(t).Resources...) {
		for _, port := range object.Spec.Template.Spec.Containers[0].Ports {
			expected[port.ContainerPort] = port.Name == "metrics"
		}
		for _, rule := range object.Spec.Ingress {
			for _, port := range rule.Ports {
				isRestricted[port.Port] = len(rule.From) > 0
			}
		}
	}
	require.NotEmpty(t, expected)
	require.Equal(t, expected, isRestricted)
}

// "kernel install" unpacks an archive below os.TempDir, and the pod's root file system is read-only.
func TestSeatPodHasAWritableTemporaryDirectory(t *testing.T) {
	n := &namespace{t: t, objects: loadKubernetesObjects(t, "seat.yaml")}
	spec := n.findObject("StatefulSet", seatObject).Spec.Template.Spec
	volumeNames := map[string]string{}
	for _, mount := range spec.Containers[0].VolumeMounts {
		volumeNames[mount.MountPath] = mount.Name
	}
	require.Contains(t, volumeNames, "/tmp")
	require.Contains(t, spec.Volumes, volumeSpec{Name: volumeNames["/tmp"]}, "the volume at /tmp must be an emptyDir")
}

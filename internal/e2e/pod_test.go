package e2e

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/kaldmark-port/tallyport/internal/config/volumetest"
)

// This file stands in for the kubelet. It runs a manifest's container as a process, with each mount below a directory
// of the pod, and each port on a free one of loopback. If the test is root, the process and the files get the pod's IDs.

const kubernetesDirectory = "../../deploy/kubernetes"

// kubernetesObject has the fields that the tests read from any kind of object.
type kubernetesObject struct {
	Kind     string
	Metadata struct{ Name string }
	Spec     struct {
		Selector map[string]any
		Ports    []struct {
			Port       int
			TargetPort string `yaml:"targetPort"`
		}
		PublishNotReadyAddresses bool `yaml:"publishNotReadyAddresses"`
		Ingress                  []struct {
			Ports []struct{ Port int }
			From  []any
		}
		Template struct {
			Metadata struct{ Labels map[string]any }
			Spec     podSpec
		}
	}
}

type podSpec struct {
	SecurityContext struct {
		RunAsUser  uint32 `yaml:"runAsUser"`
		RunAsGroup uint32 `yaml:"runAsGroup"`
		FSGroup    int    `yaml:"fsGroup"`
	} `yaml:"securityContext"`
	Containers [1]containerSpec
	Volumes    []volumeSpec
}

type containerSpec struct {
	Args []string
	Env  []struct {
		Name, Value string
		ValueFrom   struct {
			FieldRef struct {
				FieldPath string `yaml:"fieldPath"`
			} `yaml:"fieldRef"`
		} `yaml:"valueFrom"`
	}
	Ports []struct {
		Name          string
		ContainerPort int `yaml:"containerPort"`
		HostPort      int `yaml:"hostPort"`
	}
	VolumeMounts []struct {
		Name        string
		MountPath   string `yaml:"mountPath"`
		SubPathExpr string `yaml:"subPathExpr"`
	} `yaml:"volumeMounts"`
	StartupProbe   probeSpec `yaml:"startupProbe"`
	LivenessProbe  probeSpec `yaml:"livenessProbe"`
	ReadinessProbe probeSpec `yaml:"readinessProbe"`
}

type probeSpec struct {
	HTTPGet struct{ Path, Port string } `yaml:"httpGet"`
}

type volumeSpec struct {
	Name      string
	ConfigMap *volumeSource `yaml:"configMap"`
	Secret    *volumeSource
	Projected *volumeSource
	Claim     struct {
		ClaimName string `yaml:"claimName"`
	} `yaml:"persistentVolumeClaim"`
}

type volumeSource struct {
	Name        string
	SecretName  string      `yaml:"secretName"`
	DefaultMode fs.FileMode `yaml:"defaultMode"`
	Sources     []volumeSpec
}

// namespace is one owner's objects.
type namespace struct {
	t   *testing.T
	ctx context.Context
	// directory holds the pods' mounts, and executable a binary that their user can run.
	directory, executable string
	objects               []kubernetesObject
	configMaps, secrets   map[string]map[string][]byte
	// addresses maps a container port to the address that replaces it.
	addresses map[int]string
}

func loadKubernetesObjects(t *testing.T, paths ...string) (objects []kubernetesObject) {
	for _, path := range paths {
		content, err := os.ReadFile(filepath.Join(kubernetesDirectory, path))
		require.NoError(t, err)
		for decoder := yaml.NewDecoder(strings.NewReader(string(content))); ; {
			var object kubernetesObject
			if err = decoder.Decode(&object); errors.Is(err, io.EOF) {
				break
			}
			require.NoError(t, err, path)
			objects = append(objects, object)
		}
	}
	return objects
}

func (n *namespace) findObject(kind, name string) *kubernetesObject {
	index := slices.IndexFunc(n.objects, func(object kubernetesObject) bool { return object.Kind == kind && object.Metadata.Name == name })
	require.GreaterOrEqual(n.t, index, 0, "no %s is named %s", kind, name)
	return &n.objects[index]
}

// findPortAddress returns the address of a port that the container names.
func (n *namespace) findPortAddress(container *containerSpec, name string) string {
	for _, port := range container.Ports {
		if port.Name == name {
			return n.addresses[port.ContainerPort]
		}
	}
	require.FailNow(n.t, "the container has no such port", name)
	return ""
}

// resolveService returns where a port of the service leads, also while its pod is not ready.
func (n *namespace) resolveService(name, port string) string {
	service, template := n.findObject("Service", name).Spec, &n.findObject("StatefulSet", name).Spec.Template
	require.Equal(n.t, template.Metadata.Labels, service.Selector)
	require.True(n.t, service.PublishNotReadyAddresses)
	require.Equal(n.t, port, fmt.Sprint(service.Ports[0].Port))
	return n.findPortAddress(&template.Spec.Containers[0], service.Ports[0].TargetPort)
}

type pod struct {
	*namespace
	spec      *podSpec
	container *containerSpec
	variables map[string]string
	// mountPaths replaces each path of a mount.
	mountPaths *strings.Replacer
}

const hostIP = "192.0.2.1"

var variableReference = regexp.MustCompile(`\$\(\w+\)`)

func (p *pod) expandVariables(text string) string {
	return variableReference.ReplaceAllStringFunc(text, func(reference string) string {
		require.Contains(p.t, p.variables, reference[2:len(reference)-1])
		return p.variables[reference[2:len(reference)-1]]
	})
}

// translateValue replaces a mount's path or an address. A pod listens on all its interfaces, and only on its declared ports.
func (p *pod) translateValue(value string) string {
	host, port, err := net.SplitHostPort(value)
	if err != nil {
		return p.mountPaths.Replace(value)
	} else if host != "" && host != hostIP {
		return p.resolveService(host, port)
	}
	for _, declared := range p.container.Ports {
		if host == "" && port == fmt.Sprint(declared.ContainerPort) {
			return p.addresses[declared.ContainerPort]
		} else if host == hostIP && port == fmt.Sprint(declared.HostPort) {
			newHost, newPort, _ := net.SplitHostPort(p.addresses[declared.ContainerPort])
			return strings.NewReplacer(hostIP, newHost, ":"+port, ":"+newPort).Replace(value)
		}
	}
	require.FailNow(p.t, "the container does not declare the port of this address", value)
	return ""
}

// createPod writes the volumes of the object's first pod.
func (n *namespace) createPod(kind, name string) *pod {
	spec := &n.findObject(kind, name).Spec.Template.Spec
	p := &pod{namespace: n, spec: spec, container: &spec.Containers[0], variables: map[string]string{}}
	fields := map[string]string{"metadata.name": name + "-0", "status.hostIP": hostIP}
	for _, variable := range p.container.Env {
		p.variables[variable.Name] = p.expandVariables(variable.Value) + fields[variable.ValueFrom.FieldRef.FieldPath]
	}
	var replacements []string
	mounted := map[string]volumeSpec{}
	for _, mount := range p.container.VolumeMounts {
		volume := spec.Volumes[slices.IndexFunc(spec.Volumes, func(volume volumeSpec) bool { return volume.Name == mount.Name })]
		directory := filepath.Join(n.directory, kind+"-"+name+"-"+volume.Name)
		if claim := volume.Claim.ClaimName; claim != "" {
			directory = filepath.Join(n.directory, n.findObject("PersistentVolumeClaim", claim).Metadata.Name)
		}
		mounted[directory] = volume
		replacements = append(replacements, mount.MountPath, filepath.Join(directory, p.expandVariables(mount.SubPathExpr)))
	}
	p.mountPaths = strings.NewReplacer(replacements...)
	for directory, volume := range mounted {
		p.writeVolume(directory, volume)
	}
	return p
}

func (p *pod) collectFiles(volume volumeSpec, files map[string][]byte) (mode fs.FileMode) {
	var content map[string][]byte
	source := volume.Projected
	if volume.ConfigMap != nil {
		source, content = volume.ConfigMap, p.configMaps[volume.ConfigMap.Name]
	} else if volume.Secret != nil {
		source, content = volume.Secret, p.secrets[volume.Secret.Name+volume.Secret.SecretName]
	} else if source == nil {
		return 0
	}
	for name, data := range content {
		files[name] = []byte(p.mountPaths.Replace(string(data)))
	}
	for _, projection := range source.Sources {
		p.collectFiles(projection, files)
	}
	if source.DefaultMode == 0 {
		return 0o644
	}
	return source.DefaultMode
}

func (p *pod) writeVolume(directory string, volume volumeSpec) {
	groupID, files := -1, map[string][]byte{}
	if os.Geteuid() == 0 {
		groupID = p.spec.SecurityContext.FSGroup
	}
	if mode := p.collectFiles(volume, files); mode != 0 {
		volumetest.Write(p.t, directory, files, mode, groupID)
		return
	}
	require.NoError(p.t, errors.Join(os.MkdirAll(directory, 0o700), os.Chown(directory, -1, groupID), os.Chmod(directory, 0o775|fs.ModeSetgid)))
}

func (p *pod) buildCommand(arguments ...string) *exec.Cmd {
	command := exec.CommandContext(p.ctx, p.executable)
	for _, argument := range arguments {
		command.Args = append(command.Args, p.mountPaths.Replace(p.expandVariables(argument)))
	}
	for name, value := range p.variables {
		command.Env = append(command.Env, name+"="+p.translateValue(value))
	}
	command.Dir = p.directory
	if ids := p.spec.SecurityContext; os.Geteuid() == 0 {
		command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: ids.RunAsUser, Gid: ids.RunAsGroup, Groups: []uint32{uint32(ids.FSGroup)}}}
	}
	return command
}

// execute is "kubectl exec", and returns the standard output.
func (p *pod) execute(input string, arguments ...string) string {
	p.t.Helper()
	var stderr strings.Builder
	command := p.buildCommand(arguments...)
	command.Stdin, command.Stderr = strings.NewReader(input), &stderr
	output, err := command.Output()
	require.NoError(p.t, err, "%v: %s", arguments, &stderr)
	return strings.TrimSpace(string(output))
}

// start returns once the container's startup and liveness probes pass.
func (p *pod) start() *backgroundProcess {
	process := startCommand(p.t, p.buildCommand(p.container.Args...))
	p.waitForProbe(p.container.StartupProbe)
	p.waitForProbe(p.container.LivenessProbe)
	return process
}

func (p *pod) waitForProbe(probe probeSpec) {
	p.t.Helper()
	waitUntil(p.ctx, p.t, func() error {
		response, err := http.Get("http://" + p.findPortAddress(p.container, probe.HTTPGet.Port) + probe.HTTPGet.Path)
		if err != nil {
			return err
		}
		if response.Body.Close(); response.StatusCode != http.StatusOK {
			return fmt.Errorf("%s of %v gave status %d", probe.HTTPGet.Path, p.container.Args, response.StatusCode)
		}
		return nil
	})
}

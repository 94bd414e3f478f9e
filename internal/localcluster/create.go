package localcluster

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/provision"
	"github.com/kaldmark-port/tallyport/internal/seat"
	"github.com/kaldmark-port/tallyport/internal/userkernel"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// DefaultWorkerCount gives each owner two workers.
	DefaultWorkerCount = 2 * record.OwnerCount
	// MaxWorkerCount keeps a cluster within the automatic port range.
	MaxWorkerCount = 10_000

	dataDirectoryName   = provision.DataDirectoryName
	kernelDirectoryName = "kernels"
	// maxParallelWrites overlaps the syncs of many small files.
	maxParallelWrites = 32
)

// Spec describes a new consortium. The zero value is a small cluster on free loopback ports.
type Spec struct {
	// WorkerCount is the number of workers of all owners. Worker j belongs to owner j mod 7.
	WorkerCount int
	// Slots is the number of slots of each worker. The default divides the cores among the workers.
	Slots int
	// BasePort starts consecutive loopback ports: seats, operator endpoints, and then workers.
	BasePort int
	// Addresses replaces the loopback addresses, in the same order: host:port for 7 seats, 7 operator
	// endpoints and WorkerCount workers. Workers need IP addresses.
	Addresses []string
	// Kernels are pinned in the manifest, and copied into the kernel directory that all workers share.
	Kernels []*userkernel.Bundle

	// The edit functions change a file before it is written. They may be nil, and must be safe for
	// concurrent use.
	EditManifest func(*manifest.Definition)
	EditSeat     func(Node, *config.SeatFile)
	EditWorker   func(Node, *config.WorkerFile)
}

// Validate checks the numbers of the spec.
func (s *Spec) Validate() error {
	workerCount := cmp.Or(s.WorkerCount, DefaultWorkerCount)
	portCount := 2*record.OwnerCount + workerCount
	switch maxBasePort := math.MaxUint16 + 1 - portCount; {
	case workerCount < record.VoteQuorum || workerCount > MaxWorkerCount:
		return fmt.Errorf("worker count is %d, outside the range %d to %d", workerCount, record.VoteQuorum, MaxWorkerCount)
	case s.Slots < 0 || s.Slots > math.MaxUint16:
		return fmt.Errorf("slot count is %d, outside the range 1 to %d", s.Slots, math.MaxUint16)
	case s.BasePort < 0 || s.BasePort > maxBasePort:
		return fmt.Errorf("base port is %d, outside the range 1 to %d that leaves room for %d ports", s.BasePort, maxBasePort, portCount)
	case s.Addresses != nil && len(s.Addresses) != portCount:
		return fmt.Errorf("spec has %d addresses, expected %d", len(s.Addresses), portCount)
	}
	return nil
}

// Create writes a new consortium into directory and initializes the seats' data directories. Ports
// that it chooses stay reserved until the Cluster that Start returns is stopped.
func Create(directory string, spec Spec) (*Layout, error) {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	if err := spec.Validate(); err != nil {
		return nil, err
	}
	for _, bundle := range spec.Kernels {
		if relativePath, _ := filepath.Rel(bundle.Directory, directory); filepath.IsLocal(relativePath) {
			return nil, fmt.Errorf("%s is inside the kernel directory %s, whose digest it would change; choose another", directory, bundle.Directory)
		}
	}
	spec.WorkerCount = cmp.Or(spec.WorkerCount, DefaultWorkerCount)
	spec.Slots = cmp.Or(spec.Slots, max(2, runtime.GOMAXPROCS(0)/spec.WorkerCount))
	layout := &Layout{FormatVersion: layoutFormatVersion, Slots: spec.Slots, Directory: directory}
	if err = layout.assignAddresses(&spec); err == nil {
		err = layout.writeFiles(&spec)
	}
	if err != nil {
		layout.releasePorts()
		return nil, err
	}
	return layout, nil
}

func (l *Layout) assignAddresses(spec *Spec) (err error) {
	addresses, count := spec.Addresses, 2*record.OwnerCount+spec.WorkerCount
	switch {
	case addresses != nil:
	case spec.BasePort != 0:
		for offset := range count {
			addresses = append(addresses, formatLoopbackAddress(spec.BasePort+offset))
		}
	default:
		if l.reservation, err = ReservePorts(count); err != nil {
			return err
		}
		addresses = l.reservation.Addresses
	}
	for owner := range record.Owner(record.OwnerCount) {
		l.Nodes = append(l.Nodes, Node{Role: RoleSeat, Owner: owner, Address: addresses[owner]})
	}
	copy(l.OperatorAddresses[:], addresses[record.OwnerCount:])
	for index, address := range addresses[2*record.OwnerCount:] {
		l.Nodes = append(l.Nodes, Node{Role: RoleWorker, Owner: record.Owner(index % record.OwnerCount), Index: index / record.OwnerCount, Address: address})
	}
	return nil
}

func (l *Layout) writeFiles(spec *Spec) error {
	for _, path := range []string{l.GetManifestPath(), l.GetOwnerDirectory(0), l.GetCredentialDirectory(record.RoleDevice)} {
		if _, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) {
			return cmp.Or(err, fmt.Errorf("%s exists, but %s is not a complete cluster directory; delete it or choose another", path, l.Directory))
		}
	}
	if err := os.MkdirAll(l.Directory, 0o755); err != nil {
		return err
	}
	if err := l.writeManifest(spec); err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(maxParallelWrites)
	for _, node := range l.Nodes {
		group.Go(func() error {
			if node.Role == RoleSeat {
				return l.writeSeat(node, spec)
			}
			return l.writeWorker(node, spec)
		})
	}
	group.Go(l.writeCredentials)
	for _, bundle := range spec.Kernels {
		destination := filepath.Join(l.Directory, kernelDirectoryName, fmt.Sprint(bundle.Name, "-", bundle.Version))
		group.Go(func() error { return os.CopyFS(destination, os.DirFS(bundle.Directory)) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return writeJSONFile(filepath.Join(l.Directory, layoutFileName), l)
}

func (l *Layout) writeManifest(spec *Spec) (err error) {
	var owners [record.OwnerCount]manifest.Owner
	var rootKeys [record.OwnerCount]ed25519.PrivateKey
	for owner := range record.Owner(record.OwnerCount) {
		if owners[owner], err = l.describeOwner(owner); err != nil {
			return err
		}
		if rootKeys[owner], err = provision.CreateOwnerKeys(l.GetOwnerDirectory(owner), &owners[owner]); err != nil {
			return err
		}
		if err := config.WriteOwner(filepath.Join(l.GetOwnerDirectory(owner), provision.OwnerFileName), owners[owner]); err != nil {
			return err
		}
	}
	definition := provision.NewDefinition("dev", owners)
	userkernel.PinBundles(&definition, spec.Kernels)
	if spec.EditManifest != nil {
		spec.EditManifest(&definition)
	}
	if l.Manifest, err = manifest.New(definition); err != nil {
		return err
	}
	for _, rootKey := range rootKeys {
		if l.Manifest, _, err = provision.ApproveManifest(l.Manifest, rootKey); err != nil {
			return err
		}
	}
	return config.WriteManifest(l.GetManifestPath(), l.Manifest)
}

// describeOwner returns owner's part of the manifest, without keys.
func (l *Layout) describeOwner(owner record.Owner) (manifest.Owner, error) {
	workers := l.listOwnWorkers(owner)
	description := manifest.Owner{
		Name:            fmt.Sprintf("owner%d", owner),
		SeatAddress:     l.Nodes[owner].Address,
		ContractedSlots: uint32(max(1, len(workers)*l.Slots)),
		MaxDevices:      provision.DefaultMaxDevices,
		MaxWorkers:      uint16(max(provision.DefaultMaxWorkers, len(workers))),
		WorkerNetworks:  []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")},
	}
	for _, worker := range workers {
		address, err := netip.ParseAddrPort(worker.Address)
		if err != nil {
			return description, fmt.Errorf("address of %s: %w", worker.GetName(), err)
		}
		if !slices.ContainsFunc(description.WorkerNetworks, func(network netip.Prefix) bool { return network.Contains(address.Addr()) }) {
			description.WorkerNetworks = append(description.WorkerNetworks, netip.PrefixFrom(address.Addr(), address.Addr().BitLen()))
		}
	}
	return description, nil
}

func (l *Layout) listOwnWorkers(owner record.Owner) []Node {
	return slices.DeleteFunc(slices.Clone(l.ListWorkers()), func(node Node) bool { return node.Owner != owner })
}

// relativeManifestPath leads from an owner's directory to the manifest.
const relativeManifestPath = "../../consortium.toml"

func (l *Layout) writeSeat(node Node, spec *Spec) error {
	file := provision.NewSeatFile(relativeManifestPath, l.Manifest.Owners[node.Owner].Name)
	file.OperatorAddress = l.OperatorAddresses[node.Owner]
	if spec.EditSeat != nil {
		spec.EditSeat(node, &file)
	}
	if err := file.Write(l.GetConfigPath(node)); err != nil {
		return err
	}
	seatConfig, err := config.LoadSeat(l.GetConfigPath(node))
	if err != nil {
		return err
	}
	return seat.Init(seatConfig)
}

// EnableKeptInputs is a Spec.EditWorker with limits that suit a developer's machine.
func EnableKeptInputs(node Node, file *config.WorkerFile) {
	file.KeptInputs = config.KeptInputs{Directory: node.getWorkerName() + "-inputs", Retention: config.Duration{Duration: 7 * 24 * time.Hour}, MaxMiB: 256}
}

func (l *Layout) getWorkerKeyPath(node Node) string {
	return filepath.Join(l.GetOwnerDirectory(node.Owner), node.getWorkerName()+".key")
}

func (l *Layout) writeWorker(node Node, spec *Spec) error {
	if _, err := config.CreateKey(l.getWorkerKeyPath(node)); err != nil {
		return err
	}
	file := config.WorkerFile{
		Manifest:          relativeManifestPath,
		Owner:             l.Manifest.Owners[node.Owner].Name,
		Name:              node.getWorkerName(),
		KeyFile:           filepath.Base(l.getWorkerKeyPath(node)),
		AdvertisedAddress: node.Address,
		Slots:             uint32(l.Slots),
		KernelDirectory:   "../../" + kernelDirectoryName,
	}
	if spec.EditWorker != nil {
		spec.EditWorker(node, &file)
	}
	return file.Write(l.GetConfigPath(node))
}

package host

import (
	"crypto/sha256"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/lab/faults"
	"github.com/kaldmark-port/tallyport/internal/lab/node"
	"github.com/kaldmark-port/tallyport/internal/lab/workload"
	"github.com/kaldmark-port/tallyport/internal/localcluster"
	"github.com/kaldmark-port/tallyport/internal/provision"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// Spec describes a lab cluster.
type Spec struct {
	WorkerCount, Slots int
	Compute            workload.Compute
	// MaxCostMs raises the kernels' limit for timed compute.
	MaxCostMs uint32
	// Shares are equal if they are zero.
	Shares [record.OwnerCount]uint32
	// Addresses is as in localcluster.Spec.
	Addresses []string
	// The zero values of the remaining fields select the product's defaults.
	Policy          string
	MinRoundTime    time.Duration
	LeadersPerRound uint8
}

// Create writes a cluster directory.
func Create(directory string, spec Spec) (*localcluster.Layout, error) {
	if spec.WorkerCount < 1 || spec.Slots < 1 {
		return nil, fmt.Errorf("worker count is %d and slot count is %d, expected positive values", spec.WorkerCount, spec.Slots)
	}
	return localcluster.Create(directory, localcluster.Spec{
		WorkerCount: spec.WorkerCount, Slots: spec.Slots, Addresses: spec.Addresses,
		EditManifest: func(definition *manifest.Definition) {
			spec.Compute.EditManifest(definition, spec.MaxCostMs)
			for owner, share := range spec.Shares {
				definition.Owners[owner].Share = max(share, 1)
			}
			if spec.LeadersPerRound != 0 {
				definition.LeadersPerRound = spec.LeadersPerRound
			}
		},
		EditSeat: func(_ localcluster.Node, file *config.SeatFile) {
			file.Placement.Policy, file.MinRoundTime.Duration = spec.Policy, spec.MinRoundTime
		},
	})
}

// ReadSecret returns a value that only the holders of a copy of layout's directory know.
func ReadSecret(layout *localcluster.Layout) ([]byte, error) {
	key, err := config.LoadKey(filepath.Join(layout.GetOwnerDirectory(0), provision.RootKeyFileName))
	secret := sha256.Sum256(append([]byte("tallyport-lab-secret/1"), key...))
	return secret[:], err
}

// AssignAddresses deals the seats out to seatHosts and the workers to workerHosts, and numbers each
// host's ports from basePort. The result suits Spec.Addresses.
func AssignAddresses(seatHosts, workerHosts []netip.Addr, workerCount int, basePort uint16) (addresses []string) {
	usedPorts := map[netip.Addr]uint16{}
	assign := func(hosts []netip.Addr, count int) {
		for index := range count {
			address := hosts[index%len(hosts)]
			addresses = append(addresses, netip.AddrPortFrom(address, basePort+usedPorts[address]).String())
			usedPorts[address]++
		}
	}
	assign(seatHosts, record.OwnerCount)
	assign(seatHosts, record.OwnerCount)
	assign(workerHosts, workerCount)
	return addresses
}

// ValidateTargets rejects a fault that targets no node of layout.
func ValidateTargets(layout *localcluster.Layout, list []faults.Fault) error {
	for index, fault := range list {
		if !slices.ContainsFunc(layout.Nodes, func(candidate localcluster.Node) bool { return fault.Target.Includes(node.GetTarget(candidate)) }) {
			return fmt.Errorf("fault %d: target %s does not exist among %d workers; worker indexes count from 0 within an owner", index+1, fault.Target, len(layout.ListWorkers()))
		}
	}
	return nil
}

// CopyDirectory copies the regular files under source, for this user only, and syncs them. The
// destination must not exist, and appears atomically.
func CopyDirectory(destination, source string) error {
	temporary := destination + ".partial"
	err := fs.WalkDir(os.DirFS(source), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.IsDir() && !entry.Type().IsRegular() {
			return err
		} else if entry.IsDir() {
			return os.MkdirAll(filepath.Join(temporary, path), 0o700)
		}
		content, err := os.ReadFile(filepath.Join(source, path))
		if err != nil {
			return err
		}
		return config.ReplaceFile(filepath.Join(temporary, path), content, 0o600)
	})
	if err != nil {
		return err
	}
	return os.Rename(temporary, destination)
}

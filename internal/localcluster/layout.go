// Package localcluster writes a consortium with the keys of all seven owners into one directory, and
// runs its seats and workers as child processes. It serves dev, demo, tests and the lab.
//
// Create and Open deal with files only, so a directory can be copied to other machines. Start runs
// any subset of its nodes. The directory holds:
//
//	consortium.toml    the manifest
//	cluster.json       the list of nodes; written last, so it marks a complete directory
//	processes.json     the child processes of the latest Start
//	device/            a device of owner 0
//	reader/            a reader of owner 0
//	owners/O/          keys, seat.toml, worker-I.toml and the seat's data directory
//	logs/              the output of each process
package localcluster

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/epochs"
	"github.com/kaldmark-port/tallyport/internal/seat/operator"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	layoutFileName      = "cluster.json"
	layoutFormatVersion = 1
)

// Role is the kind of a node, and the first argument of its command.
type Role string

// The roles.
const (
	RoleSeat   Role = "seat"
	RoleWorker Role = "worker"
)

// Node is one seat or worker.
type Node struct {
	Role  Role         `json:"role"`
	Owner record.Owner `json:"owner"`
	// Index counts the workers of one owner from 0.
	Index int `json:"index"`
	// Address is where other machines reach the node.
	Address string `json:"address"`
}

// GetName returns "seat:O" or "worker:O:I".
func (n Node) GetName() string {
	if n.Role == RoleSeat {
		return fmt.Sprintf("seat:%d", n.Owner)
	}
	return fmt.Sprintf("worker:%d:%d", n.Owner, n.Index)
}

// getWorkerName returns the name under which a worker is enrolled.
func (n Node) getWorkerName() string { return fmt.Sprintf("worker-%d", n.Index) }

// Layout is a consortium directory.
type Layout struct {
	FormatVersion int `json:"format_version"`
	// Slots is the number of slots of each worker.
	Slots int `json:"slots"`
	// Nodes lists the seats in the order of their owners, and then the workers.
	Nodes             []Node                    `json:"nodes"`
	OperatorAddresses [record.OwnerCount]string `json:"operator_addresses"`

	// Directory is an absolute path.
	Directory string             `json:"-"`
	Manifest  *manifest.Manifest `json:"-"`

	reservation *PortReservation
}

// Open reads a directory that Create wrote. The error wraps fs.ErrNotExist if there is none.
func Open(directory string) (*Layout, error) {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	path := filepath.Join(directory, layoutFileName)
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	layout := &Layout{Directory: directory}
	if err := json.Unmarshal(content, layout); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if layout.FormatVersion != layoutFormatVersion || len(layout.Nodes) <= record.OwnerCount {
		return nil, fmt.Errorf("%s must have format_version %d, %d seats and a worker", path, layoutFormatVersion, record.OwnerCount)
	}
	if layout.Manifest, err = config.LoadManifest(layout.GetManifestPath()); err != nil {
		return nil, err
	}
	return layout, nil
}

// ListWorkers returns the nodes that are workers.
func (l *Layout) ListWorkers() []Node { return l.Nodes[record.OwnerCount:] }

// GetManifestPath returns the path of the manifest.
func (l *Layout) GetManifestPath() string { return filepath.Join(l.Directory, "consortium.toml") }

// GetCredentialDirectory returns the directory of owner 0's ready-made device or reader.
func (l *Layout) GetCredentialDirectory(role record.Role) string {
	return filepath.Join(l.Directory, role.String())
}

// GetOwnerDirectory returns the directory with owner's keys and configuration files.
func (l *Layout) GetOwnerDirectory(owner record.Owner) string {
	return filepath.Join(l.Directory, "owners", fmt.Sprint(owner))
}

// GetDataDirectory returns the data directory of owner's seat.
func (l *Layout) GetDataDirectory(owner record.Owner) string {
	return filepath.Join(l.GetOwnerDirectory(owner), dataDirectoryName)
}

// GetConfigPath returns the path of node's configuration file.
func (l *Layout) GetConfigPath(node Node) string {
	if node.Role == RoleSeat {
		return filepath.Join(l.GetOwnerDirectory(node.Owner), "seat.toml")
	}
	return filepath.Join(l.GetOwnerDirectory(node.Owner), node.getWorkerName()+".toml")
}

// GetLogPath returns the file to which node's standard output and standard error are appended.
func (l *Layout) GetLogPath(node Node) string {
	return filepath.Join(l.Directory, "logs", strings.ReplaceAll(node.GetName(), ":", "-")+".log")
}

// FetchManifest returns the newest manifest that the running seats can prove.
func (l *Layout) FetchManifest(ctx context.Context) *manifest.Manifest {
	epochs.PollSeats(ctx, l.Manifest)
	return l.Manifest.GetLatest()
}

// LoadSeatConfig reads the configuration of owner's seat as `tallyport seat run` does.
func (l *Layout) LoadSeatConfig(owner record.Owner) (*config.Seat, error) {
	return config.LoadAmended(context.Background(), l.GetConfigPath(l.Nodes[owner]), config.Loader.LoadSeat)
}

// NewOperatorClient returns a client of the operator endpoint of owner's seat.
func (l *Layout) NewOperatorClient(owner record.Owner) (*operator.Client, error) {
	seat, err := l.LoadSeatConfig(owner)
	if err != nil {
		return nil, err
	}
	return operator.NewClient(seat.OperatorAddress, seat.OperatorToken), nil
}

func writeJSONFile(path string, value any) error {
	content, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return config.ReplaceFile(path, append(content, '\n'), 0o644)
}

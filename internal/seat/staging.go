package seat

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/durable"
	"github.com/kaldmark-port/tallyport/internal/executor"
	"github.com/kaldmark-port/tallyport/internal/wal"
	"github.com/kaldmark-port/tallyport/manifest"
)

const (
	stagedFileName = "staged.json"
	// endorsementsDirectoryName is the WAL in which rules version 50 stored the triples that a seat had endorsed. They are void once their epoch has ended.
	endorsementsDirectoryName = "endorsements"
)

// StagedBinary is the build that an owner has chosen for the next rules version.
type StagedBinary struct {
	RulesVersion uint16 `json:"rules_version"`
	Path         string `json:"path"`
}

// SwitchError asks the caller of Run to replace this process by the staged binary.
type SwitchError struct{ StagedBinary }

// Error implements error.
func (e *SwitchError) Error() string {
	return fmt.Sprintf("rules version %d is in force; start the staged binary %s", e.RulesVersion, e.Path)
}

// Stage rehearses the conversion of the stored snapshot to this program's rules, and returns its height. It
// then records binaryPath, which must be this program, as the staged binary. The seat may be running.
func Stage(seatConfig *config.Seat, binaryPath string) (uint64, error) {
	snapshot, err := newSnapshotStore(vfs.Default, seatConfig).Load()
	if snapshot == nil {
		return 0, cmp.Or(err, fmt.Errorf("data directory %s has no snapshot to rehearse with; run the seat until it has one", seatConfig.DataDirectory))
	}
	m := seatConfig.Manifest.FindEpoch(snapshot.GetEpoch())
	if _, _, err := executor.Restore(m, &snapshot.Entry.Checkpoint, snapshot.Body); err != nil {
		return 0, fmt.Errorf("this build cannot convert the seat's state, and was not staged: %w", err)
	}
	if _, rules, _, _ := executor.ParseSnapshot(snapshot.Body); max(rules.Version, m.RulesVersion) >= manifest.RulesVersion {
		return 0, fmt.Errorf("this build has rules version %d, and version %d is already in force; run this command with a binary of later rules, "+
			"or just restart the seat with one of the same rules", manifest.RulesVersion, max(rules.Version, m.RulesVersion))
	}
	staged := StagedBinary{manifest.RulesVersion, formatStagedPath(binaryPath)}
	return snapshot.Entry.Checkpoint.Height, durable.WriteJSON(vfs.Default, filepath.Join(seatConfig.DataDirectory, stagedFileName), staged)
}

// formatStagedPath returns an equivalent but different path if a process still runs a file that path named before.
// A seat of 06d8b20 refuses to execute a staged path that equals its own.
func formatStagedPath(path string) string {
	links, _ := filepath.Glob("/proc/[0-9]*/exe") // The pattern is valid.
	for _, link := range links {
		if target, _ := os.Readlink(link); target == path+" (deleted)" {
			return filepath.Dir(path) + "/./" + filepath.Base(path)
		}
	}
	return path
}

// readStagedBinary returns the zero value unless an executable with later rules than this program's is staged.
func (d *dataDirectory) readStagedBinary() (staged StagedBinary, err error) {
	if _, err := durable.ReadJSON(d.fs, filepath.Join(d.path, stagedFileName), &staged); err != nil || staged.RulesVersion <= manifest.RulesVersion {
		return StagedBinary{}, err
	}
	if _, err := exec.LookPath(staged.Path); err != nil {
		return StagedBinary{}, fmt.Errorf("the seat cannot execute the staged binary: %w", err)
	}
	return staged, nil
}

// switchBinary returns the error with which the seat stops at an epoch of later rules.
func (s *seat) switchBinary(ctx context.Context, m *manifest.Manifest, cause error) error {
	staged, err := s.directory.readStagedBinary()
	if staged.RulesVersion >= m.RulesVersion && staged.RulesVersion <= m.GetLatest().RulesVersion {
		s.options.Logger.Info("switching to the staged binary", "path", staged.Path, "rules_version", staged.RulesVersion)
		return &SwitchError{staged}
	}
	err = cmp.Or(err, errors.New("no such binary is staged"))
	return s.stopAfterHandover(ctx, fmt.Errorf("%w; %w, so start the seat with a build of rules version %d", cause, err, m.GetLatest().RulesVersion))
}

// excludeEarlierBuilds precedes the first write in the epoch of m. An earlier build then either finds the snapshot with which it
// executes the staged binary, or finds none, and exits at the marker in the WAL of epoch 0.
func (s *seat) excludeEarlierBuilds(m *manifest.Manifest) error {
	epochs := m.ListEpochs()
	firstEpoch := slices.IndexFunc(epochs, func(epoch *manifest.Manifest) bool { return epoch.RulesVersion == manifest.RulesVersion })
	if firstEpoch <= 0 || m.Epoch == 0 {
		return nil
	}
	d := s.directory
	inspector, err := wal.Inspect(d.fs, d.getWALPath(0), wal.Identity{Consortium: m.ID(), Owner: s.config.Owner})
	if err != nil {
		return err
	}
	defer inspector.Close()
	if marker, _ := inspector.ReadMarker(); marker.RulesVersion < manifest.RulesVersion { // Only epoch 0 needs the rest of a damaged one.
		marker.RulesVersion = manifest.RulesVersion
		if err := inspector.WriteMarker(marker); err != nil {
			return err
		}
	}
	return errors.Join(s.snapshots.RemoveFilesBelow(epochs[firstEpoch].GetBaseHeight()),
		d.fs.RemoveAll(filepath.Join(d.path, endorsementsDirectoryName)), durable.SyncDirectory(d.fs, d.path))
}

package upgrade

import (
	"errors"
	"fmt"

	"github.com/kaldmark-port/tallyport/internal/consensus"
	"github.com/kaldmark-port/tallyport/internal/executor"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/internal/seat/statesync"
	"github.com/kaldmark-port/tallyport/internal/wal"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// Remedy tells operators what to do when fewer than record.Quorum seats have settled on one height.
const Remedy = "start the previous build, f4794be, on all seats, keep devices and enrollments away from them for 40 s, stop them all, and start this build again"

// Directory is a locked data directory, and what it says about the seat's upgrade.
type Directory struct {
	// Rules are those of the stored snapshot after its conversion, or of genesis.
	Rules executor.Rules
	// Obstacle is why the seat cannot vouch for Rules.BaseHeight, or nil.
	Obstacle error

	owner     record.Owner
	wal       *wal.Inspector
	snapshots *statesync.Store
	marker    wal.Marker
	// isCurrent is whether the stored snapshot, or else genesis, has this program's rules.
	isCurrent bool
	// highestRound is that of the WAL under earlier rules.
	highestRound uint64
	// joinHeight is the lowest height of a snapshot that the seat can join with, or 0 until it has seen one.
	joinHeight uint64
}

// Inspect locks and reads a data directory. markRecovering distrusts its WAL. The caller must call Close.
func Inspect(snapshots *statesync.Store, walDirectory string, owner record.Owner, markRecovering bool) (*Directory, error) {
	inspector, err := wal.Inspect(snapshots.FS, walDirectory, wal.Identity{Consortium: snapshots.Manifest.ID(), Owner: owner})
	if err != nil {
		return nil, err
	}
	d := &Directory{Rules: executor.Rules{Version: manifest.RulesVersion}, owner: owner, wal: inspector, snapshots: snapshots}
	if err := d.readFiles(markRecovering); err != nil {
		return nil, errors.Join(fmt.Errorf("data directory %s: %w", snapshots.Directory, err), d.Close())
	}
	return d, nil
}

// Close releases the lock.
func (d *Directory) Close() error { return d.wal.Close() }

// IsUpgraded reports whether the seat can start without Upgrade.
func (d *Directory) IsUpgraded() bool { return d.isCurrent && d.isMarked() }

// GetSignedHeight returns a bound on the heights that the seat signed under earlier rules, once it is upgraded.
func (d *Directory) GetSignedHeight() uint64 { return d.marker.SignedHeight }

func (d *Directory) isMarked() bool { return d.marker.RulesVersion == manifest.RulesVersion }

func (d *Directory) readFiles(markRecovering bool) (err error) {
	if d.marker, err = d.wal.ReadMarker(); err != nil {
		return err
	}
	if d.marker.RulesVersion > manifest.RulesVersion {
		return fmt.Errorf("it was upgraded to rules version %d, but this build implements version %d; start the later build", d.marker.RulesVersion, manifest.RulesVersion)
	}
	if d.snapshots.Manifest.RulesVersion == manifest.RulesVersion {
		// Earlier builds reject the manifest, so it needs no stored marker.
		d.isCurrent, d.marker.RulesVersion = true, manifest.RulesVersion
		return nil
	}
	position, err := d.readSnapshot()
	if err != nil || d.isMarked() {
		return err
	}
	return d.scanWAL(position, markRecovering)
}

// readSnapshot rehearses the conversion, and returns the snapshot's position, or nil for genesis.
func (d *Directory) readSnapshot() ([]byte, error) {
	snapshot, err := d.snapshots.Load()
	if errors.Is(err, statesync.ErrInvalidSnapshot) {
		d.Obstacle = err
		return nil, nil
	} else if snapshot == nil {
		return nil, err
	}
	position, stored, _, err := executor.ParseSnapshot(snapshot.Body)
	if err != nil {
		return nil, err
	}
	d.isCurrent = stored.Version == manifest.RulesVersion
	switch restored, _, err := executor.Restore(d.snapshots.Manifest, &snapshot.Entry.Checkpoint, snapshot.Body); {
	case err == nil && (d.isCurrent || restored.GetScheduler().GetOpenJobCount() == 0):
		d.Rules = restored.GetRules()
	case err == nil, errors.Is(err, scheduler.ErrOpenJobs): // Jobs continue under new rules only from an epoch's end.
		d.Obstacle = fmt.Errorf("the snapshot at height %d has unfinished jobs", snapshot.Entry.Checkpoint.Height)
	case stored.Version < manifest.RulesVersion:
		return nil, fmt.Errorf("it was written by a build before the first release (f4794be), and cannot be upgraded; keep that build, or found a new consortium: %w", err)
	default:
		return nil, err
	}
	return position, nil
}

func (d *Directory) scanWAL(encodedPosition []byte, markRecovering bool) error {
	position, err := consensus.DecodePosition(encodedPosition)
	if err != nil {
		return err
	}
	tail := consensus.NewTail(d.snapshots.Manifest, d.owner, position)
	recovering, err := d.wal.ScanBlocks(position.GCRound, func(data []byte) error {
		block, err := consensus.DecodeStoredBlock(d.snapshots.Manifest, data)
		if err == nil {
			tail.AddBlock(block, canCauseRecords(block.Payload))
		}
		return err
	})
	d.highestRound = tail.GetHighestRound()
	switch {
	case err != nil && !errors.Is(err, wal.ErrMissing) && !errors.Is(err, wal.ErrCorrupt):
		return err
	case d.isCurrent || d.Obstacle != nil:
	case err != nil:
		d.Obstacle = err
	case recovering || markRecovering:
		d.Obstacle = errors.New("the seat is recovering, so its WAL may lack blocks that it signed")
	case !tail.IsIdle():
		d.Obstacle = fmt.Errorf("the log may have checkpoints above the snapshot at height %d", d.Rules.BaseHeight)
	}
	return nil
}

// canCauseRecords reports whether a payload can result in a record while no job is open.
func canCauseRecords(data []byte) bool {
	entries, err := payload.Decode(data)
	return err == nil && len(entries.Submissions)+len(entries.Enrollments)+len(entries.Evidence) > 0 || payload.DecodeAmendment(data) != nil
}

// computeSignedHeight bounds the heights that the seat signed under earlier rules, given the base that a
// quorum converted. It signed above the base only if it kept running while Byzantine seats relayed the others'
// blocks to it, and then at most once for each round.
func (d *Directory) computeSignedHeight(rules executor.Rules) uint64 {
	return max(d.marker.SignedHeight, rules.BaseHeight+d.highestRound-min(d.highestRound, rules.BaseRound))
}

func (d *Directory) writeMarker(signedHeight uint64) error {
	d.marker = wal.Marker{RulesVersion: manifest.RulesVersion, SignedHeight: signedHeight}
	return d.wal.WriteMarker(d.marker)
}

package upgrade

import (
	"cmp"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/kaldmark-port/tallyport/internal/consensus"
	"github.com/kaldmark-port/tallyport/internal/executor"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/internal/seat/statesync"
	"github.com/kaldmark-port/tallyport/internal/wal"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// FirstRulesVersion is that of f4794be, the only release that cannot end its epoch with an amendment.
const FirstRulesVersion = 1

// Remedy tells operators what to do when fewer than record.Quorum seats have settled on one height.
const Remedy = "start the previous build, f4794be, on all seats, keep devices and enrollments away from them for 40 s, stop them all, and start this build again"

// Directory is a locked data directory, and what it says about the seat's upgrade.
type Directory struct {
	// Rules are those of the newest known snapshot after its conversion, or of genesis.
	Rules executor.Rules
	// Obstacle is why the seat cannot vouch for Rules.BaseHeight, or nil.
	Obstacle error
	// PrepareWrite, unless nil, runs before the first write of Upgrade.
	PrepareWrite func() error
	// BaseJoinDelay is how long Upgrade waits before it converts a base without being one of its quorum. Until then it
	// prefers a final snapshot of the new rules, which proves that the others cannot return to the previous build.
	BaseJoinDelay time.Duration

	owner           record.Owner
	wal             *wal.Inspector
	snapshots       *statesync.Store
	marker          wal.Marker
	isMarkerDamaged bool
	// storedVersion is the highest rules version in the manifest, the marker and the stored snapshot.
	storedVersion uint16
	// distrustCause is why the directory may lack something that the seat signed, or nil.
	distrustCause error
	// height is that of the newest known snapshot, and fetched is that snapshot if it is not stored.
	height  uint64
	fetched *statesync.Snapshot
	// isCurrent is whether the newest known snapshot, or else genesis, has this program's rules.
	isCurrent bool
	// tail summarizes the WAL beyond the newest known snapshot of earlier rules.
	tail *consensus.Tail
	// joinHeight is the lowest height of a snapshot that the seat can join with, or 0 until it has seen one.
	joinHeight uint64
	// published is what ServeAnnouncement sends.
	published atomic.Pointer[Announcement]
}

// Inspect locks and reads a data directory of epoch 0. markRecovering distrusts its WAL. The caller must call Close.
func Inspect(snapshots *statesync.Store, walDirectory string, owner record.Owner, markRecovering bool) (*Directory, error) {
	inspector, err := wal.Inspect(snapshots.FS, walDirectory, wal.Identity{Consortium: snapshots.Manifest.ID(), Owner: owner})
	if err != nil {
		return nil, err
	}
	d := &Directory{Rules: executor.Rules{Version: manifest.RulesVersion}, owner: owner, wal: inspector, snapshots: snapshots}
	if err := d.readFiles(markRecovering); err != nil {
		return nil, errors.Join(fmt.Errorf("data directory %s: %w", snapshots.Directory, err), d.Close())
	}
	d.published.Store(new(d.GetAnnouncement()))
	return d, nil
}

// Close releases the lock.
func (d *Directory) Close() error { return d.wal.Close() }

// IsUpgraded reports whether the seat can start without Upgrade.
func (d *Directory) IsUpgraded() bool { return d.isCurrent && d.isMarked() }

// NeedsAmendment reports whether the directory has earlier rules that only an amendment may replace. The caller
// must then not call Upgrade.
func (d *Directory) NeedsAmendment() bool {
	return d.storedVersion > FirstRulesVersion && d.storedVersion < manifest.RulesVersion
}

// PredatesEpochs reports whether the directory is whole, and only f4794be has signed with it.
func (d *Directory) PredatesEpochs() bool {
	return d.storedVersion == FirstRulesVersion && !d.isMarkerDamaged && d.distrustCause == nil
}

// HasConverted reports whether the seat has irrevocably chosen the base that it announces.
func (d *Directory) HasConverted() bool { return d.isMarked() && d.Obstacle == nil }

// GetSignedHeight returns a bound on the heights that the seat signed under earlier rules, once it is upgraded.
func (d *Directory) GetSignedHeight() uint64 { return d.marker.SignedHeight }

func (d *Directory) isMarked() bool { return d.marker.RulesVersion == manifest.RulesVersion }

func (d *Directory) readFiles(markRecovering bool) (err error) {
	d.marker, err = d.wal.ReadMarker()
	if d.isMarkerDamaged = errors.Is(err, wal.ErrCorrupt); err != nil && !d.isMarkerDamaged {
		return err
	}
	if d.marker.RulesVersion > manifest.RulesVersion {
		return fmt.Errorf("it was upgraded to rules version %d, but this build implements version %d; start the later build", d.marker.RulesVersion, manifest.RulesVersion)
	}
	d.storedVersion = max(d.marker.RulesVersion, d.snapshots.Manifest.RulesVersion)
	if d.snapshots.Manifest.RulesVersion == manifest.RulesVersion {
		// Earlier builds reject the manifest, so it needs no stored marker.
		d.isCurrent, d.marker.RulesVersion = true, manifest.RulesVersion
		return nil
	}
	if markRecovering {
		d.distrustCause = errRecovering
	}
	snapshot, err := d.snapshots.Load()
	if errors.Is(err, statesync.ErrInvalidSnapshot) {
		d.distrustCause, d.Obstacle = err, err
	} else if err != nil {
		return err
	}
	version, err := d.useSnapshot(snapshot)
	d.storedVersion = max(d.storedVersion, version)
	return err
}

var errRecovering = errors.New("the seat is recovering, so its WAL may lack blocks that it signed")

// useSnapshot rehearses the conversion of snapshot, which is nil for genesis, and checks the WAL beyond it.
// It returns the snapshot's rules version.
func (d *Directory) useSnapshot(snapshot *statesync.Snapshot) (version uint16, err error) {
	var position []byte
	var jobsErr, tailErr error
	if snapshot != nil {
		if position, version, err = d.convertSnapshot(snapshot); errors.Is(err, scheduler.ErrOpenJobs) {
			jobsErr = fmt.Errorf("the snapshot at height %d has unfinished jobs", d.height)
		} else if err != nil || d.IsUpgraded() {
			return version, err
		}
	}
	if d.isCurrent {
		position = nil // What the seat signed under earlier rules lies below this position.
	}
	if err := d.scanWAL(position); err != nil {
		return version, err
	}
	if !d.tail.IsIdle() || d.tail.CountActiveCommits(d.Rules.BaseRound) > 0 {
		tailErr = fmt.Errorf("the log may have checkpoints above the snapshot at height %d", d.height)
	}
	if !d.isCurrent && !d.isMarked() {
		d.Obstacle = cmp.Or(d.distrustCause, jobsErr, tailErr)
	}
	return version, nil
}

func (d *Directory) convertSnapshot(snapshot *statesync.Snapshot) (position []byte, version uint16, err error) {
	position, stored, _, err := executor.ParseSnapshot(snapshot.Body)
	if err != nil {
		return nil, 0, err
	}
	d.height, d.isCurrent = snapshot.Entry.Checkpoint.Height, stored.Version == manifest.RulesVersion
	restored, _, err := executor.Restore(d.snapshots.Manifest, &snapshot.Entry.Checkpoint, snapshot.Body)
	switch {
	case err == nil && (d.isCurrent || restored.GetScheduler().GetOpenJobCount() == 0):
		d.Rules = restored.GetRules()
	case err == nil, errors.Is(err, scheduler.ErrOpenJobs): // Jobs continue under new rules only from an epoch's end.
		err = scheduler.ErrOpenJobs
	case stored.Version < manifest.RulesVersion:
		err = fmt.Errorf("it was written by a build before the first release (f4794be), or between two releases, and cannot be upgraded; "+
			"keep that build, or found a new consortium: %w", err)
	}
	return position, stored.Version, err
}

func (d *Directory) scanWAL(encodedPosition []byte) error {
	position, err := consensus.DecodePosition(encodedPosition)
	if err != nil {
		return err
	}
	d.tail = consensus.NewTail(d.snapshots.Manifest, d.owner, position)
	recovering, err := d.wal.ScanBlocks(position.GCRound, func(data []byte) error {
		block, err := consensus.DecodeStoredBlock(d.snapshots.Manifest, data)
		if err == nil {
			d.tail.AddBlock(block, canCauseRecords(block.Payload))
		}
		return err
	})
	if errors.Is(err, wal.ErrMissing) || errors.Is(err, wal.ErrCorrupt) {
		d.distrustCause, err = cmp.Or(d.distrustCause, err), nil
	} else if recovering {
		d.distrustCause = cmp.Or(d.distrustCause, errRecovering)
	}
	return err
}

// canCauseRecords reports whether a payload can result in a record while no job is open.
func canCauseRecords(data []byte) bool {
	entries, err := payload.DecodeStored(data)
	return err == nil && entries.CountSubmissions()+len(entries.Enrollments)+len(entries.Evidence) > 0 || payload.DecodeAmendment(data) != nil
}

// computeSignedHeight bounds the heights that the seat signed under earlier rules or above another base, given
// the base that a quorum converted.
func (d *Directory) computeSignedHeight(rules executor.Rules) uint64 {
	if d.isMarked() && d.marker.SignedHeight >= rules.BaseHeight {
		return d.marker.SignedHeight
	}
	return rules.BaseHeight + d.tail.CountActiveCommits(rules.BaseRound)
}

// writeFiles makes the upgrade final. The seat has signed no other checkpoint above d.height, since it
// accepted that snapshot only under this condition.
func (d *Directory) writeFiles() (err error) {
	if d.PrepareWrite != nil {
		err = d.PrepareWrite()
	}
	if err == nil && d.fetched != nil {
		err = d.snapshots.Save(d.fetched)
	}
	if err != nil {
		return err
	}
	signedHeight := d.height
	if !d.isMarkerDamaged {
		signedHeight = min(signedHeight, d.computeSignedHeight(d.Rules))
	}
	d.Obstacle, d.marker = nil, wal.Marker{RulesVersion: manifest.RulesVersion, SignedHeight: signedHeight}
	return d.wal.WriteMarker(d.marker)
}

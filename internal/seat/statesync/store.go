package statesync

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/durable"
	"github.com/kaldmark-port/tallyport/manifest"
)

// A build never replaces the last snapshot of earlier rules. The build of those rules finds its epoch ended in that
// file, and executes the staged binary before it opens anything that a later build has written.

const (
	// snapshotFileName is that of the founding rules, and of all rules before firstRulesWithOwnFile. Others add their version.
	snapshotFileName      = "snapshot"
	firstRulesWithOwnFile = 51
	// maxCheckpointPrefixBytes covers a file's header and checkpoint.
	maxCheckpointPrefixBytes = 4 << 10
)

// Store keeps the newest snapshot in a directory, and the last one of earlier rules. Saves must not overlap; reads may run at any time.
type Store struct {
	FS        vfs.FS
	Directory string
	Manifest  *manifest.Manifest
}

func (s *Store) getPath(rulesVersion uint16) string {
	if rulesVersion < firstRulesWithOwnFile || rulesVersion == s.Manifest.FindEpoch(0).RulesVersion {
		return s.FS.PathJoin(s.Directory, snapshotFileName)
	}
	return s.FS.PathJoin(s.Directory, fmt.Sprint(snapshotFileName, "-", rulesVersion))
}

// findPath returns the file that a build with rulesVersion loads, which may be missing.
func (s *Store) findPath(rulesVersion uint16) string {
	for rulesVersion = min(rulesVersion, manifest.RulesVersion); rulesVersion >= firstRulesWithOwnFile; rulesVersion-- {
		if _, err := s.FS.Stat(s.getPath(rulesVersion)); !errors.Is(err, fs.ErrNotExist) {
			break
		}
	}
	return s.getPath(rulesVersion)
}

// findPathForPeer prefers the last snapshot of the peer's rules, if the newest epoch continues from that.
func (s *Store) findPathForPeer(rulesVersion uint16) string {
	newestPath := s.findPath(manifest.RulesVersion)
	if path := s.findPath(rulesVersion); path != newestPath {
		if height, _ := s.readHeight(path); height >= max(s.Manifest.GetLatest().GetBaseHeight(), 1) {
			return path
		}
	}
	return newestPath
}

// readHeight returns 0 for a file that is missing or has no valid checkpoint.
func (s *Store) readHeight(path string) (uint64, error) {
	file, err := s.FS.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	defer file.Close()
	prefix, err := io.ReadAll(io.LimitReader(file, maxCheckpointPrefixBytes))
	checkpoint, _ := verifySnapshotCheckpoint(s.Manifest, prefix)
	return checkpoint.Height, err
}

// RemoveFilesBelow removes the snapshots of earlier rules below height. The caller syncs the directory.
func (s *Store) RemoveFilesBelow(height uint64) error {
	for rulesVersion := uint16(firstRulesWithOwnFile - 1); rulesVersion < manifest.RulesVersion; rulesVersion++ {
		path := s.getPath(rulesVersion)
		storedHeight, err := s.readHeight(path)
		if err == nil && storedHeight < height {
			err = s.FS.RemoveAll(path)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Save replaces the stored snapshot of the same rules atomically and durably.
func (s *Store) Save(snapshot *Snapshot) error { return s.saveThrough(s.FS, snapshot) }

// SaveGradually is Save at about 25 MB/s, which leaves the disk free for the syncs of the WAL.
func (s *Store) SaveGradually(snapshot *Snapshot) error {
	return s.saveThrough(pacedFS{s.FS}, snapshot)
}

func (s *Store) saveThrough(fileSystem vfs.FS, snapshot *Snapshot) error {
	path := s.getPath(min(s.Manifest.FindEpoch(snapshot.Entry.Checkpoint.Epoch).RulesVersion, manifest.RulesVersion))
	return durable.ReplaceFile(fileSystem, path, bytes.NewReader(codec.Append(make([]byte, 0, len(snapshot.Body)+1<<16), snapshot)))
}

// readChunks passes the file to handleChunk in pieces of chunkBytes, and a shorter last one.
func (s *Store) readChunks(path string, handleChunk func([]byte) error) error {
	file, err := s.FS.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	for chunk := make([]byte, chunkBytes); ; {
		count, err := io.ReadFull(file, chunk)
		if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) {
			return err
		}
		if err := handleChunk(chunk[:count]); err != nil || count < chunkBytes {
			return err
		}
	}
}

// Load returns the newest verified snapshot, or nil if none was saved.
func (s *Store) Load() (*Snapshot, error) {
	var data []byte
	err := s.readChunks(s.findPath(manifest.RulesVersion), func(chunk []byte) error {
		data = append(data, chunk...)
		return nil
	})
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return decodeSnapshot(s.Manifest, data)
}

package seat

import (
	"context"
	"errors"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kaldmark-port/tallyport/internal/durable"
	"github.com/kaldmark-port/tallyport/internal/precisetimer"
	"github.com/kaldmark-port/tallyport/internal/seat/replica"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	revocationRetryInterval = time.Second
	maxLoggedForeignKeys    = 100
	foreignKeyFileName      = "foreign-keys.json"
	foreignKeyStoreInterval = time.Second
)

// loadForeignKeys ignores a damaged file. An unreadable one is an error, since the seat would adopt its keys.
func (s *seat) loadForeignKeys() error {
	s.foreignKeys = &replica.ForeignKeyFile{FS: s.options.FS, Path: filepath.Join(s.directory.path, foreignKeyFileName), Owner: s.config.Owner, Enroller: s.enroller}
	err := s.foreignKeys.Load()
	if errors.Is(err, durable.ErrInvalidContent) {
		s.options.Logger.Warn("the stored foreign keys are damaged, and are ignored; check each enrolled key after the next key rotation", "error", err)
		return nil
	}
	return err
}

// storeForeignKeys keeps their file current until ctx ends, and updates it once more then.
func (s *seat) storeForeignKeys(ctx context.Context, run *epochRun) (err error) {
	for isRunning := true; isRunning && err == nil; {
		isRunning = precisetimer.SleepUnlessCanceled(ctx, precisetimer.ComputeAlignedDelay(foreignKeyStoreInterval))
		err = s.foreignKeys.Store(record.GetPublicKey(run.config.SigningKey))
	}
	return err
}

// refuseForeignKeys returns what another holder of the retired signing key has enrolled, and disconnects those workers.
// Call it before the mempool gets the new key, which must sign no output of theirs.
func (s *seat) refuseForeignKeys() []record.Enrollment {
	foreign := s.enroller.ListForeignKeys(s.config.Owner)
	s.dispatcher.SetWorkersRefused(foreign, true)
	for _, enrollment := range foreign[:min(len(foreign), maxLoggedForeignKeys)] {
		s.options.Logger.Warn("revoking a key that another holder of the retired signing key enrolled",
			"role", enrollment.Principal.Role.String(), "name", enrollment.Principal.Name, "key", enrollment.Key.String(), "key_count", len(foreign))
	}
	return foreign
}

// startRevocation revokes the result of refuseForeignKeys on a goroutine of group.
func (s *seat) startRevocation(ctx context.Context, group *errgroup.Group, foreign []record.Enrollment) {
	if len(foreign) == 0 {
		return
	}
	group.Go(func() error {
		defer s.dispatcher.SetWorkersRefused(foreign, false)
		for {
			err := s.enroller.RevokeForeignKeys(ctx, s.config.Owner)
			if err == nil || !precisetimer.SleepUnlessCanceled(ctx, revocationRetryInterval) {
				return nil
			}
			s.options.Logger.Warn("repeating the revocation of the keys that the retired signing key enrolled", "error", err)
		}
	})
}

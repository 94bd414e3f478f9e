package seat

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"

	"github.com/kaldmark-port/tallyport/internal/checkpoint"
	"github.com/kaldmark-port/tallyport/internal/durable"
	"github.com/kaldmark-port/tallyport/internal/epochs"
)

// This file stops a seat that followed a holder of retired keys while it reached no honest seat.

// forgedHistoryFileName marks a data directory from which the seat must not start again. It holds the error's text.
const forgedHistoryFileName = "forged-history"

// checkLedgerEnd compares the ledger's last entry with the proof of its epoch's end. The backfill checks an entry
// that is too far below that end.
func (s *seat) checkLedgerEnd() error {
	if last := s.ledger.ReadCheckpoints(s.ledger.GetLastHeight(), 1); len(last) > 0 {
		return epochs.CheckAgainstProof(s.config.Manifest, &last[0].Checkpoint)
	}
	return nil
}

// runFinalizer attributes a divergence to forged blocks if a key of the epoch is retired.
func (r *epochRun) runFinalizer(ctx context.Context) error {
	err := r.application.Finalizer.Run(ctx)
	if m := r.config.Manifest; errors.Is(err, checkpoint.ErrDiverged) && epochs.HasRetiredKey(m, m.Epoch) {
		return fmt.Errorf("%w: %w", epochs.ErrForgedHistory, err)
	}
	return err
}

// markForgedHistory stores cause, and returns it with the remedy.
func (d *dataDirectory) markForgedHistory(cause error) error {
	err := d.addForgeryRemedy(cause)
	return errors.Join(err, durable.ReplaceFile(d.fs, filepath.Join(d.path, forgedHistoryFileName), strings.NewReader(err.Error()+"\n")))
}

// checkForgedHistoryMark fails after markForgedHistory. A restart would otherwise serve the forgery until it is detected again.
func (d *dataDirectory) checkForgedHistoryMark() error {
	path := filepath.Join(d.path, forgedHistoryFileName)
	if _, err := d.fs.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return fmt.Errorf("reading the data directory: %w", err)
	}
	return d.addForgeryRemedy(fmt.Errorf("%w: see %s", epochs.ErrForgedHistory, path))
}

func (d *dataDirectory) addForgeryRemedy(cause error) error {
	return fmt.Errorf("%w; move the data directory %s away, copy %s from a seat that you trust into an empty one, and run `tallyport seat recover`",
		cause, d.path, epochs.FileName)
}

package deviceapitest

import (
	"time"

	"github.com/kaldmark-port/tallyport/internal/ledger"
	"github.com/kaldmark-port/tallyport/record"
)

// seatLedger is the Log without what the faults of one seat hide.
type seatLedger struct {
	*Log
	seat *Seat
}

func (l seatLedger) ListGaps() []ledger.Range {
	if l.seat.getFaults().HasGap {
		return []ledger.Range{{First: 1, Last: l.GetLastHeight()}}
	}
	return nil
}

func (l seatLedger) ListPruned() []ledger.Range {
	if l.seat.getFaults().ClaimsPruned {
		return []ledger.Range{{First: 1, Last: l.GetLastHeight()}}
	}
	return l.Log.ListPruned()
}

func (l seatLedger) FindJob(id record.JobID) (*ledger.Job, error) {
	faults := l.seat.getFaults()
	time.Sleep(faults.LookupDelay)
	if faults.HasGap {
		return nil, ledger.ErrMissing
	}
	if faults.LacksJobs || faults.ClaimsPruned {
		return nil, ledger.ErrNotFound
	}
	job, err := l.Log.FindJob(id)
	if err == nil && faults.LacksOutcomes {
		job.Certificate = nil
	}
	return job, err
}

func (l seatLedger) FindByReference(owner record.Owner, reference string, limit int, match func(*record.Request) bool) ([]*record.Ack, []ledger.Range, error) {
	if faults := l.seat.getFaults(); faults.LacksJobs || faults.ClaimsPruned {
		return nil, nil, nil
	}
	return l.Log.FindByReference(owner, reference, limit, match)
}

package ledger

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/kaldmark-port/tallyport/record"
)

const (
	// maxVoteWindowBytes bounds the decoded entries that a scan keeps for the votes of later outcomes.
	maxVoteWindowBytes = 12 << 20
	// readAheadBytes estimates a decoded chunk.
	readAheadBytes = 2 << 20
	// maxReadAheadChunks take as long to decode in parallel as one takes to send.
	maxReadAheadChunks = 4
	// openJobBytes estimates the heap that an element of OutcomeScan.openJobs retains.
	openJobBytes = 512
)

// ScanOptions selects the outcomes of a scan.
type ScanOptions struct {
	From  Position
	Owner record.Owner
	// DeviceName selects one device, unless it is empty.
	DeviceName string
	// Match is called once for the request of each job of those devices.
	Match func(*record.Request) bool
	// WithVotes makes the certificates complete. Otherwise they have neither votes nor a Merkle path.
	WithVotes bool
}

// OutcomeScan reads outcomes in log order. An outcome lacks its request, so the scan keeps the requests of the open
// jobs. It finds those that precede ScanOptions.From by reading backward, only as far as an outcome needs.
type OutcomeScan struct {
	reader  *OutcomeReader
	options ScanOptions
	// next is the position of the next record, which is in unread[0] if there is one.
	next   Position
	unread []*heldEntry
	// readAhead holds the chunks after unread, which are decoded concurrently while the caller sends the matches.
	readAhead []chunkRead
	// nextChunks may hold the chunks after those.
	nextChunks []chunkLocation
	// voteWindow holds consecutive entries, which end with those of unread.
	voteWindow      []*heldEntry
	voteWindowBytes int
	// matchSurplus is the number of matches in the last entries that were read, less the number of those entries.
	matchSurplus int
	// lowestHeight is the lowest height whose assignments the scan has seen.
	lowestHeight uint64
	// openJobs has a nil request for a job that does not match.
	openJobs map[record.JobID]*record.Request
	// endedJobs holds the jobs with an outcome before ScanOptions.From and an assignment below lowestHeight.
	endedJobs map[record.JobID]bool
}

// chunkRead is the reading of heights.
type chunkRead struct {
	heights Range
	wait    func() ([]*heldEntry, error)
}

// StartScan returns a scan, which needs no cleanup and is for one goroutine.
func (r *OutcomeReader) StartScan(options ScanOptions) *OutcomeScan {
	return &OutcomeScan{
		reader: r, options: options, next: Position{Height: options.From.Height}, lowestHeight: options.From.Height,
		openJobs: map[record.JobID]*record.Request{}, endedJobs: map[record.JobID]bool{},
	}
}

// GetPosition returns the position before which the scan has passed on every match.
func (s *OutcomeScan) GetPosition() Position {
	if s.next.isBefore(s.options.From) {
		return s.options.From
	}
	return s.next
}

// IsAtEnd reports whether the scan has read the ledger's last entry.
func (s *OutcomeScan) IsAtEnd() bool { return s.next.Height > s.reader.ledger.GetLastHeight() }

// EstimateMemoryBytes estimates the heap that the scan retains.
func (s *OutcomeScan) EstimateMemoryBytes() int {
	return s.voteWindowBytes + len(s.readAhead)*readAheadBytes + (len(s.openJobs)+len(s.endedJobs))*openJobBytes
}

// Advance takes at most one chunk in each direction, and passes the matches to visit until that returns false. Its
// error is ErrPruned or ErrMissing if the ledger lacks the next entry, or a record of the next outcome's job.
func (s *OutcomeScan) Advance(ctx context.Context, visit func(*record.Certificate) bool) error {
	if s.IsAtEnd() {
		return nil
	}
	if len(s.unread) == 0 {
		if err := s.readForward(ctx); err != nil {
			return err
		}
	}
	return s.reader.runStep(ctx, s.options.Owner, func() error {
		for ; len(s.unread) > 0; s.unread, s.next = s.unread[1:], (Position{Height: s.next.Height + 1}) {
			if isComplete, err := s.visitRecords(s.unread[0].entry, visit); !isComplete {
				return err
			}
		}
		s.unread = nil
		return nil
	})
}

// newRead returns a function that reads the entries from height on, and may run on another goroutine.
func (s *OutcomeScan) newRead(ctx context.Context, height uint64) func() ([]*heldEntry, error) {
	use := useRecords
	if s.options.WithVotes && s.matchSurplus >= 0 {
		use = useManyProofs
	} else if s.options.WithVotes {
		use = useFewProofs
	}
	return sync.OnceValues(func() (entries []*heldEntry, err error) {
		err = s.reader.runStep(ctx, s.options.Owner, func() (err error) {
			entries, err = s.reader.readEntries(Range{height, AllHeights.Last}, height, use, &s.options.Owner)
			return err
		})
		return entries, err
	})
}

// startReads fills readAhead with the chunks from height on, as far as they are on disk.
func (s *OutcomeScan) startReads(ctx context.Context, height uint64) {
	if len(s.readAhead) > 0 {
		height = s.readAhead[len(s.readAhead)-1].heights.Last + 1
	}
	for len(s.readAhead) < min(s.reader.slotCount, maxReadAheadChunks) {
		if len(s.nextChunks) == 0 || s.nextChunks[0].heights.First != height {
			s.nextChunks = s.reader.ledger.listChunksFrom(height)
		}
		if recent, _, _ := s.reader.ledger.locateEntry(height); len(s.nextChunks) == 0 || recent != nil {
			return
		}
		read := chunkRead{Range{height, s.nextChunks[0].heights.Last}, s.newRead(ctx, height)}
		go func() { _, _ = read.wait() }() // readForward gets the result.
		s.readAhead, s.nextChunks, height = append(s.readAhead, read), s.nextChunks[1:], read.heights.Last+1
	}
}

func (s *OutcomeScan) readForward(ctx context.Context) error {
	// A repair or a prune may have replaced the chunks.
	if len(s.readAhead) == 0 || s.readAhead[0].heights.First != s.next.Height {
		s.readAhead = []chunkRead{{wait: s.newRead(ctx, s.next.Height)}}
	}
	entries, err := s.readAhead[0].wait()
	if s.readAhead = slices.Delete(s.readAhead, 0, 1); err != nil {
		return err
	}
	s.startReads(ctx, s.next.Height+uint64(len(entries)))
	// The ledger itself finds the votes in its recent entries.
	previous, _, _ := s.reader.ledger.locateEntry(s.next.Height - 1)
	for len(s.voteWindow) > 0 && (s.voteWindowBytes > maxVoteWindowBytes || !s.options.WithVotes || previous != nil) {
		s.voteWindowBytes -= s.voteWindow[0].bytes
		releaseEntries(s.voteWindow[0])
		s.voteWindow[0], s.voteWindow = nil, s.voteWindow[1:]
	}
	for _, held := range entries {
		s.voteWindowBytes += held.bytes
	}
	s.unread, s.voteWindow, s.matchSurplus = entries, append(s.voteWindow, entries...), -len(entries)
	return nil
}

// visitRecords continues with the records of entry, and reports whether it has reached their end.
func (s *OutcomeScan) visitRecords(entry *record.LedgerEntry, visit func(*record.Certificate) bool) (isComplete bool, _ error) {
	for ; int(s.next.Index) < len(entry.Records); s.next.Index++ {
		item := entry.Records[s.next.Index]
		if assignment, ok := item.(*record.Assignment); ok {
			s.addRequest(&assignment.Request)
		}
		outcome, ok := item.(*record.Outcome)
		if !ok || !s.isSelected(outcome.JobID.Device) {
			continue
		}
		switch request, isOpen := s.openJobs[outcome.JobID]; {
		case !isOpen && s.next.isBefore(s.options.From):
			s.endedJobs[outcome.JobID] = true
		case !isOpen:
			return false, s.readBackward()
		case request == nil || s.next.isBefore(s.options.From):
			delete(s.openJobs, outcome.JobID)
		default:
			certificate, err := s.buildCertificate(entry, outcome)
			if err != nil {
				return false, err
			}
			certificate.Request = *request
			s.matchSurplus++
			if delete(s.openJobs, outcome.JobID); !visit(certificate) {
				s.next.Index++
				return false, nil
			}
		}
	}
	return true, nil
}

func (s *OutcomeScan) isSelected(device record.DeviceID) bool {
	return device.Owner == s.options.Owner && (s.options.DeviceName == "" || device.Name == s.options.DeviceName)
}

func (s *OutcomeScan) addRequest(request *record.Request) {
	switch id := request.JobID; {
	case !s.isSelected(id.Device):
	case s.endedJobs[id]:
		delete(s.endedJobs, id)
	case s.options.Match(request):
		s.openJobs[id] = request
	default:
		s.openJobs[id] = nil
	}
}

// readBackward adds the jobs that are still open and were assigned shortly below lowestHeight.
func (s *OutcomeScan) readBackward() error {
	if s.lowestHeight <= 1 {
		return fmt.Errorf("the outcome at height %d and index %d has no assignment", s.next.Height, s.next.Index)
	}
	entries, err := s.reader.readEntries(Range{1, s.lowestHeight - 1}, s.lowestHeight-1, useRecords, &s.options.Owner)
	if err != nil {
		return fmt.Errorf("assignment of the outcome at height %d: %w", s.next.Height, err)
	}
	for _, held := range slices.Backward(entries) {
		for _, item := range slices.Backward(held.entry.Records) {
			switch item := item.(type) {
			case *record.Assignment:
				s.addRequest(&item.Request)
			case *record.Outcome:
				if s.isSelected(item.JobID.Device) {
					s.endedJobs[item.JobID] = true
				}
			}
		}
	}
	s.lowestHeight -= uint64(len(entries))
	releaseEntries(entries...)
	return nil
}

func (s *OutcomeScan) buildCertificate(entry *record.LedgerEntry, outcome *record.Outcome) (*record.Certificate, error) {
	if s.options.WithVotes {
		return s.reader.ledger.proveOutcome(s.holdEntry, entry, int(s.next.Index))
	}
	inclusion := record.Inclusion{Checkpoint: &entry.SignedCheckpoint, Index: s.next.Index}
	return &record.Certificate{Outcome: record.Proven[*record.Outcome]{Record: outcome, Inclusion: inclusion}}, nil
}

func (s *OutcomeScan) holdEntry(height uint64) (*heldEntry, error) {
	if index := height - s.voteWindow[0].entry.Checkpoint.Height; index < uint64(len(s.voteWindow)) {
		return s.voteWindow[index], nil
	}
	return s.reader.ledger.holdEntry(height)
}

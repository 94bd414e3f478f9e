package client

import "github.com/kaldmark-port/tallyport/internal/gen/devicev1"

// WorkerLink describes one worker's link to its own seat.
type WorkerLink struct {
	Worker string `json:"worker"`
	// State is "healthy" or "down". A seat of an earlier release may also say "slow" or "unreachable".
	State string `json:"state"`
	// Deprecated: Seats no longer measure links, so these are 0. Read the worker's metrics instead.
	ReceivedBytesPerSecond, SentBytesPerSecond, BytesInFlight uint64 `json:"-"`
	// Deprecated: It is 0.
	ProbeMs float64 `json:"-"`
}

func convertWorkerLinks(messages []*devicev1.WorkerLink, maxCount int) []WorkerLink {
	links := make([]WorkerLink, min(len(messages), maxCount))
	for index, message := range messages[:len(links)] {
		links[index] = WorkerLink{Worker: sanitizeText(message.GetWorker()), State: sanitizeText(message.GetState())}
	}
	return links
}

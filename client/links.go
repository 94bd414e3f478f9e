package client

import "github.com/kaldmark-port/tallyport/internal/gen/devicev1"

// WorkerLink describes one worker's network link, as its own seat measures it.
type WorkerLink struct {
	Worker string `json:"worker"`
	// State is "healthy", "slow", "unreachable" or "down".
	State string `json:"state"`
	// The rates count input bytes over about the last second.
	ReceivedBytesPerSecond uint64 `json:"received_bytes_per_s"`
	SentBytesPerSecond     uint64 `json:"sent_bytes_per_s"`
	// BytesInFlight is the size of the inputs that are on their way to the worker.
	BytesInFlight uint64 `json:"bytes_in_flight"`
	// ProbeMs is the time of the seat's last probe, which moves 256 KiB in each direction.
	ProbeMs float64 `json:"probe_ms"`
}

func convertWorkerLinks(messages []*devicev1.WorkerLink, maxCount int) []WorkerLink {
	links := make([]WorkerLink, min(len(messages), maxCount))
	for index, message := range messages[:len(links)] {
		links[index] = WorkerLink{
			Worker: sanitizeText(message.GetWorker()), State: sanitizeText(message.GetState()), ReceivedBytesPerSecond: message.GetReceivedBytesPerS(),
			SentBytesPerSecond: message.GetSentBytesPerS(), BytesInFlight: message.GetBytesInFlight(), ProbeMs: float64(message.GetProbeUs()) / 1000,
		}
	}
	return links
}

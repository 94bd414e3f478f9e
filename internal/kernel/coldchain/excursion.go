package coldchain

import (
	"slices"

	"github.com/kaldmark-port/tallyport/internal/kernel/templog"
)

// maxListedExcursions keeps the output within its size limit.
const maxListedExcursions = 5

// Excursion is a run of consecutive readings beyond the same limit. It lasts until the next
// reading that is not, or until the last reading.
type Excursion struct {
	Start     string              `json:"start"`
	DurationS int64               `json:"duration_s"`
	Limit     string              `json:"limit"`
	Peak      templog.Temperature `json:"peak_c"`
}

// findExcursions returns the number and total duration of all excursions, and the longest ones in
// descending order of duration.
func findExcursions(readings []templog.Reading, options Options) (count int, totalS int64, longest []Excursion) {
	longest = []Excursion{}
	var totalMs int64
	for start, end := 0, 0; start < len(readings); start = end {
		limit := options.findViolatedLimit(readings[start].Temperature)
		lowest, highest := readings[start].Temperature, readings[start].Temperature
		for end < len(readings) && options.findViolatedLimit(readings[end].Temperature) == limit {
			lowest, highest = min(lowest, readings[end].Temperature), max(highest, readings[end].Temperature)
			end++
		}
		if limit == "" {
			continue
		}
		durationMs := readings[min(end, len(readings)-1)].UnixMs - readings[start].UnixMs
		count++
		totalMs += durationMs
		rank := len(longest)
		for rank > 0 && longest[rank-1].DurationS < durationMs/1000 {
			rank--
		}
		if rank == maxListedExcursions {
			continue
		}
		excursion := Excursion{Start: formatTime(readings[start].UnixMs), DurationS: durationMs / 1000, Limit: limit, Peak: highest}
		if limit == "min_c" {
			excursion.Peak = lowest
		}
		longest = slices.Insert(longest, rank, excursion)
		longest = longest[:min(len(longest), maxListedExcursions)]
	}
	return count, totalMs / 1000, longest
}

// findViolatedLimit returns the name of the limit that temperature violates, or "".
func (o *Options) findViolatedLimit(temperature templog.Temperature) string {
	switch {
	case temperature < o.Minimum:
		return "min_c"
	case temperature > o.Maximum:
		return "max_c"
	default:
		return ""
	}
}

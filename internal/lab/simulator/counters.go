package simulator

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"

	"github.com/kaldmark-port/tallyport/internal/consensus"
)

// Counters counts by name what happened in one or more runs: the fields of consensus.Stats, summed
// over honest seats, and each fault and behavior that took effect.
type Counters map[string]uint64

// Add adds other to c.
func (c Counters) Add(other Counters) {
	for name, count := range other {
		c[name] += count
	}
}

func (c Counters) addStats(stats consensus.Stats) {
	for field, value := range reflect.ValueOf(stats).Fields() {
		c[field.Name] += value.Uint()
	}
}

// String returns one line per counter, sorted by name.
func (c Counters) String() string {
	var text strings.Builder
	for _, name := range slices.Sorted(maps.Keys(c)) {
		fmt.Fprintf(&text, "%-24s %d\n", name, c[name])
	}
	return text.String()
}

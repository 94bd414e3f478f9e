package ledger

import (
	"fmt"
	"slices"
	"sort"

	"github.com/kaldmark-port/tallyport/internal/codec"
)

// Range is the heights from First to Last, both included.
type Range struct {
	First uint64 `json:"first"`
	Last  uint64 `json:"last"`
}

// AllHeights covers every valid height.
var AllHeights = Range{1, codec.MaxSafeInteger}

// Contains reports whether height is in the range.
func (r Range) Contains(height uint64) bool { return r.First <= height && height <= r.Last }

// String returns the range as first-last.
func (r Range) String() string { return fmt.Sprintf("%d-%d", r.First, r.Last) }

const maxStoredRanges = 1 << 24

// RangeSet is a set of heights, as ascending ranges that neither overlap nor touch. No method
// modifies its receiver, so a copy of the slice header is a snapshot.
type RangeSet []Range

// Add returns the union of s and added.
func (s RangeSet) Add(added ...Range) RangeSet {
	for _, next := range added {
		start := sort.Search(len(s), func(index int) bool { return s[index].Last+1 >= next.First })
		end := start
		for ; end < len(s) && s[end].First <= next.Last+1; end++ {
			next = Range{min(next.First, s[end].First), max(next.Last, s[end].Last)}
		}
		s = slices.Concat(s[:start], RangeSet{next}, s[end:])
	}
	return s
}

// Subtract returns the heights of s that are not in removed.
func (s RangeSet) Subtract(removed ...Range) RangeSet {
	for _, hole := range removed {
		var remaining RangeSet
		for _, kept := range s {
			if kept.First < hole.First {
				remaining = append(remaining, Range{kept.First, min(kept.Last, hole.First-1)})
			}
			if kept.Last > hole.Last {
				remaining = append(remaining, Range{max(kept.First, hole.Last+1), kept.Last})
			}
		}
		s = remaining
	}
	return s
}

// Intersect returns the heights of s that are also in others.
func (s RangeSet) Intersect(others ...Range) RangeSet { return s.Subtract(s.Subtract(others...)...) }

func (s RangeSet) overlaps(other Range) bool {
	index := sort.Search(len(s), func(index int) bool { return s[index].Last >= other.First })
	return index < len(s) && s[index].First <= other.Last
}

func (s RangeSet) contains(height uint64) bool { return s.overlaps(Range{height, height}) }

// getLast returns the highest height, or 0 if the set is empty.
func (s RangeSet) getLast() uint64 {
	if len(s) == 0 {
		return 0
	}
	return s[len(s)-1].Last
}

// Code lists the ranges.
func (s *RangeSet) Code(c *codec.Codec) {
	var previous uint64
	codec.List(c, "height ranges", (*[]Range)(s), maxStoredRanges, func(r *Range, c *codec.Codec) {
		c.SafeInteger("first height", &r.First)
		c.SafeInteger("last height", &r.Last)
		if r.First <= previous || r.Last < r.First {
			c.Failf("height range %s is empty or not ascending", r)
		}
		previous = r.Last + 1
	})
}

// CountHeights returns the number of heights in the set.
func (s RangeSet) CountHeights() (count uint64) {
	for _, heights := range s {
		count += heights.Last - heights.First + 1
	}
	return count
}

package ledger

import (
	"cmp"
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

// Add returns the union of s and added, whose ranges may be in any order, overlap or be empty.
func (s RangeSet) Add(added ...Range) RangeSet {
	sorted := slices.Concat(s, added)
	slices.SortFunc(sorted, func(a, b Range) int { return cmp.Compare(a.First, b.First) })
	union := sorted[:0]
	for _, next := range sorted {
		switch last := len(union) - 1; {
		case next.Last < next.First:
		case last >= 0 && next.First <= union[last].Last+1:
			union[last].Last = max(union[last].Last, next.Last)
		default:
			union = append(union, next)
		}
	}
	return union
}

// Subtract returns the heights of s that are not in removed.
func (s RangeSet) Subtract(removed ...Range) RangeSet {
	var remaining RangeSet
	removed = RangeSet(nil).Add(removed...)
	for _, kept := range s {
		for len(removed) > 0 && removed[0].First <= kept.Last {
			if kept.First < removed[0].First {
				remaining = append(remaining, Range{kept.First, removed[0].First - 1})
			}
			if kept.First = max(kept.First, removed[0].Last+1); kept.First > kept.Last {
				break // removed[0] may also overlap the next range of s.
			}
			removed = removed[1:]
		}
		if kept.First <= kept.Last {
			remaining = append(remaining, kept)
		}
	}
	return remaining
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

package scheduler

import (
	"math"
	"slices"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/scheduler/fleet"
	"github.com/kaldmark-port/tallyport/record"
)

// A part takes about 0.2 ms to encode.
const (
	principalsPerPart = 1024
	jobsPerPart       = 128
)

// ListSnapshotParts returns values whose concatenated encodings equal that of AppendSnapshot. They
// only read the state, so they may be encoded concurrently until the next Apply.
func (s *Scheduler) ListSnapshotParts() []codec.Func {
	parts := []codec.Func{encodeVersion, s.codeHeader}
	for owner := range record.Owner(record.OwnerCount) {
		parts = append(parts, func(c *codec.Codec) { s.codeOwner(c, owner) })
		parts = appendListParts(parts, s.directories[owner].principals, principalsPerPart, (*principal).code)
		parts = append(parts, func(c *codec.Codec) { codeWorkers(c, &s.fleet.Groups[owner].Workers, (*fleet.Worker).Code) })
	}
	jobs := make([]*job, 0, s.jobs.table.getCount())
	for j := s.jobs.table.oldest; j != nil; j = j.next {
		jobs = append(jobs, j)
	}
	return appendListParts(parts, jobs, jobsPerPart, (*job).code)
}

// appendListParts appends a part for the length of list, and one for each elementsPerPart elements.
func appendListParts[T any](parts []codec.Func, list []T, elementsPerPart int, codeElement func(T, *codec.Codec)) []codec.Func {
	parts = append(parts, func(c *codec.Codec) { c.Length("list", len(list), math.MaxInt32) })
	for elements := range slices.Chunk(list, elementsPerPart) {
		parts = append(parts, func(c *codec.Codec) {
			for _, element := range elements {
				codeElement(element, c)
			}
		})
	}
	return parts
}

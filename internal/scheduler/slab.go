package scheduler

// slab stores values at indexes that stay fixed until their removal, so that adding or removing one
// touches no other job. A free index holds the zero value.
type slab[T any] struct {
	values      []T
	freeIndexes []int32
}

func (s *slab[T]) add(value T) (index int32) {
	last := len(s.freeIndexes) - 1
	if last < 0 {
		s.values = append(s.values, value)
		return int32(len(s.values) - 1)
	}
	index, s.freeIndexes = s.freeIndexes[last], s.freeIndexes[:last]
	s.values[index] = value
	return index
}

func (s *slab[T]) remove(index int32) {
	clear(s.values[index : index+1])
	if s.freeIndexes = append(s.freeIndexes, index); len(s.freeIndexes) == len(s.values) {
		s.values, s.freeIndexes = s.values[:0], s.freeIndexes[:0]
	}
}

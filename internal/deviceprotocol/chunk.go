package deviceprotocol

import (
	"iter"

	"github.com/kaldmark-port/tallyport/record"
)

// maxAnswerBytes exceeds the encoding of any answer, apart from its output.
const maxAnswerBytes = 7 << 10

// ChunkAnswers yields batches of at most MaxBatchAnswers whose encodings have at most maxBytes. The outputs of a batch
// have at most record.MaxDeclaredOutputBytes, since a device sees no progress until a whole batch has arrived.
func ChunkAnswers(answers []Answer, maxBytes int) iter.Seq[[]Answer] {
	return func(yield func([]Answer) bool) {
		for group := range chunkBySize(answers, len(answers), record.MaxDeclaredOutputBytes, measureOutput) {
			for batch := range chunkBySize(group, MaxBatchAnswers, maxBytes, func(answer *Answer) int { return maxAnswerBytes + measureOutput(answer) }) {
				if !yield(batch) {
					return
				}
			}
		}
	}
}

func measureOutput(answer *Answer) int {
	if answer.Certificate == nil {
		return 0
	}
	return len(answer.Certificate.Outcome.Record.Output)
}

// ChunkQueries yields the items that fit in one QueryBatch. getRequest returns the request of an item's query, or nil.
func ChunkQueries[T any](items []T, getRequest func(*T) *record.Request) iter.Seq[[]T] {
	return chunkBySize(items, MaxBatchQueries, MaxQueryBatchBytes, func(item *T) int {
		const maxQueryBytes = MaxQueryBatchBytes / MaxBatchQueries
		if request := getRequest(item); request != nil {
			return maxQueryBytes + request.NamedInputs.GetEncodedBytes()
		}
		return maxQueryBytes
	})
}

// chunkBySize puts at least one item in each chunk.
func chunkBySize[T any](items []T, maxCount, maxBytes int, measureBytes func(*T) int) iter.Seq[[]T] {
	return func(yield func([]T) bool) {
		for remaining := items; len(remaining) > 0; {
			count, totalBytes := 1, measureBytes(&remaining[0])
			for ; count < min(len(remaining), maxCount); count++ {
				if totalBytes += measureBytes(&remaining[count]); totalBytes > maxBytes {
					break
				}
			}
			if !yield(remaining[:count:count]) {
				return
			}
			remaining = remaining[count:]
		}
	}
}

package upload

import (
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
)

const (
	// sizeClassBits gives 4 size classes per power of two, so a pooled array wastes at most a fifth.
	sizeClassBits = 2
	// minArrayBytes is the capacity of the smallest size class.
	minArrayBytes = 64
)

var arrayPools [32 << sizeClassBits]sync.Pool

// Buffer holds one input, which may still be arriving. One goroutine appends while any number send
// the filled prefix. It is reference-counted, so that arrays are reused without being cleared.
type Buffer struct {
	data []byte
	// frame, if not nil, is a kindInline body with transfer ID 0 that ends in data. A relay forwards
	// it without a copy.
	frame          []byte
	filledBytes    atomic.Int64
	referenceCount atomic.Int32
	// array holds data and frame, and goes to pool after the last Release. Both are nil for WrapBuffer.
	array *[]byte
	pool  *sync.Pool
	// isDetached keeps array out of pool, since a write without a reference may still read it.
	isDetached atomic.Bool
	onFree     func() // Set by ReleaseOrNotify.

	mutex   sync.Mutex
	senders []*session // Woken when filledBytes grows. Guarded by mutex.
}

// NewBuffer returns an empty Buffer for inputBytes, with one reference.
func NewBuffer(inputBytes int) *Buffer {
	class, capacity := findSizeClass(inputBytes)
	buffer := &Buffer{pool: &arrayPools[class]}
	if buffer.array, _ = buffer.pool.Get().(*[]byte); buffer.array == nil {
		buffer.array = new(make([]byte, capacity))
	}
	buffer.data = (*buffer.array)[:inputBytes]
	buffer.referenceCount.Store(1)
	return buffer
}

// newInlineBuffer returns a Buffer with one reference, whose frame the caller must fill.
func newInlineBuffer(inputBytes int) *Buffer {
	buffer := NewBuffer(inputHeaderBytes + inputBytes)
	buffer.frame, buffer.data = buffer.data, buffer.data[inputHeaderBytes:]
	buffer.filledBytes.Store(int64(inputBytes))
	return buffer
}

// WrapBuffer returns a complete Buffer with one reference. It retains input.
func WrapBuffer(input []byte) *Buffer {
	buffer := &Buffer{data: input}
	buffer.filledBytes.Store(int64(len(input)))
	buffer.referenceCount.Store(1)
	return buffer
}

func findSizeClass(size int) (class, capacity int) {
	size = max(size, minArrayBytes)
	shift := bits.Len(uint(size-1)) - 1 - sizeClassBits
	steps := (size-1)>>shift + 1
	return shift<<sizeClassBits + steps - 1<<sizeClassBits - 1, steps << shift
}

// GetBytes returns the bytes that have arrived. They are valid until the caller's Release.
func (b *Buffer) GetBytes() []byte {
	filledBytes := b.filledBytes.Load()
	return b.data[:filledBytes:filledBytes]
}

// GetFilledBytes returns the number of bytes that have arrived. It needs no reference.
func (b *Buffer) GetFilledBytes() int { return int(b.filledBytes.Load()) }

// IsInline reports whether the whole input has at most MaxInlineBytes.
func (b *Buffer) IsInline() bool { return len(b.data) <= MaxInlineBytes }

// IsComplete reports whether every byte has arrived.
func (b *Buffer) IsComplete() bool { return int(b.filledBytes.Load()) == len(b.data) }

// Retain adds a reference. The caller must already have one, or hold the lock that guards one.
func (b *Buffer) Retain() { b.referenceCount.Add(1) }

// Release drops a reference.
func (b *Buffer) Release() {
	if b.dropReference() && b.onFree != nil {
		go b.onFree()
	}
}

// ReleaseOrNotify drops a reference, and reports whether it was the last. If not, the last Release
// calls onFree on a new goroutine. Call it at most once.
func (b *Buffer) ReleaseOrNotify(onFree func()) (isFree bool) {
	b.onFree = onFree
	return b.dropReference()
}

func (b *Buffer) dropReference() (isFree bool) {
	if isFree = b.referenceCount.Add(-1) == 0; isFree && b.pool != nil && !b.isDetached.Load() {
		b.pool.Put(b.array)
	}
	return isFree
}

// getUnfilled returns the space for the next bytes, at most limit.
func (b *Buffer) getUnfilled(limit int) []byte {
	unfilled := b.data[b.filledBytes.Load():]
	return unfilled[:min(limit, len(unfilled))]
}

// Append adds data, which must fit, to the bytes that have arrived.
func (b *Buffer) Append(data []byte) { b.markFilled(copy(b.getUnfilled(len(data)), data)) }

// markFilled publishes byteCount more bytes to the senders.
func (b *Buffer) markFilled(byteCount int) {
	b.filledBytes.Add(int64(byteCount))
	b.mutex.Lock()
	senders := b.senders
	b.mutex.Unlock()
	for _, sender := range senders {
		sender.wakeSender()
	}
}

func (b *Buffer) addSender(sender *session) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !slices.Contains(b.senders, sender) {
		b.senders = append(b.senders, sender)
	}
}

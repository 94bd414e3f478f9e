package outbox

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/kaldmark-port/tallyport/record"
)

// hashPartBytes takes about 0.1 ms to hash, which is all that follows the last byte of an input.
const hashPartBytes = 128 << 10

// Input is a received input, in memory or in a file. It must go to Outbox.Accept, or be discarded.
type Input struct {
	Digest    record.Digest
	ByteCount int64

	outbox *Outbox
	// data is nil if the input is in the file with fileIndex.
	data      []byte
	fileIndex uint64
	// heldBytes is the input's part of Outbox.receiveMemory.
	heldBytes int64
}

// sourceReader marks the errors of a source, to tell them from those of the disk.
type sourceReader struct{ io.Reader }

func (r sourceReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.Reader.Read(buffer)
	if err != nil && !errors.Is(err, io.EOF) {
		err = fmt.Errorf("%w: %w", ErrIncompleteInput, err)
	}
	return byteCount, err
}

// ValidateInputSize returns an ErrInputTooLarge if inputBytes exceeds maxBytes.
func ValidateInputSize(inputBytes, maxBytes int64) error {
	if inputBytes > maxBytes {
		return fmt.Errorf("%w: it has %d bytes, and the kernel's limit is %d", ErrInputTooLarge, inputBytes, maxBytes)
	}
	return nil
}

// ReadInput reads source, which has expectedBytes, or an unknown length if that is negative. It uses a file while the
// memory is full, so slow senders delay no other. The errors include ErrInputTooLarge, ErrIncompleteInput and ErrDiskFull.
func (o *Outbox) ReadInput(source io.Reader, expectedBytes, maxBytes int64) (*Input, error) {
	if err := ValidateInputSize(expectedBytes, maxBytes); err != nil {
		return nil, err
	}
	source = io.LimitReader(sourceReader{source}, maxBytes+1)
	input := &Input{outbox: o}
	var err error
	if expectedBytes >= 0 {
		err = input.read(source, nil, expectedBytes, expectedBytes)
	} else if input.data, err = io.ReadAll(io.LimitReader(source, maxInlineBytes+1)); err == nil && len(input.data) > maxInlineBytes {
		err = input.read(source, input.data, 0, maxBytes)
	} else {
		input.ByteCount, input.Digest = int64(len(input.data)), sha256.Sum256(input.data)
	}
	switch {
	case err != nil:
	case input.ByteCount > maxBytes:
		err = fmt.Errorf("%w: the kernel's limit is %d bytes", ErrInputTooLarge, maxBytes)
	case expectedBytes >= 0 && input.ByteCount != expectedBytes:
		err = fmt.Errorf("%w: it has %d bytes, expected %d", ErrIncompleteInput, input.ByteCount, expectedBytes)
	}
	if err != nil {
		input.Discard()
		return nil, err
	}
	return input, nil
}

// read takes prefix and source, which together should have between minBytes and maxBytes.
func (i *Input) read(source io.Reader, prefix []byte, minBytes, maxBytes int64) (err error) {
	o := i.outbox
	source = io.MultiReader(bytes.NewReader(prefix), source)
	hash := sha256.New()
	defer func() { hash.Sum(i.Digest[:0]) }()
	if maxBytes > maxInlineBytes && o.receiveMemory.TryAcquire(maxBytes) {
		i.heldBytes = maxBytes
	} else if maxBytes > maxInlineBytes {
		if err := o.CheckDisk(); err != nil {
			return err
		}
		i.data, i.fileIndex = nil, o.lastIndex.Add(1)
		i.ByteCount, err = o.store.writeInputFile(i.fileIndex, io.TeeReader(source, hash), o.computeMinUploadFreeBytes)
		return err
	}
	if minBytes < maxBytes {
		i.data, err = io.ReadAll(io.TeeReader(source, hash))
	} else {
		// The further byte shows a source that is longer than expected.
		i.data, err = readAndHash(source, make([]byte, maxBytes+1), hash)
	}
	if i.ByteCount = int64(len(i.data)); i.ByteCount < i.heldBytes {
		o.receiveMemory.Release(i.heldBytes - i.ByteCount)
		i.heldBytes = i.ByteCount
	}
	return err
}

// readAndHash fills buffer until source ends. It hashes each part while the next arrives, since a fast link takes as long as the hash.
func readAndHash(source io.Reader, buffer []byte, hash io.Writer) (data []byte, err error) {
	var hashing sync.WaitGroup
	parts := make(chan []byte, len(buffer)/hashPartBytes+1)
	hashParts := func() {
		for part := range parts {
			_, _ = hash.Write(part) // A hash has no errors.
		}
	}
	if len(buffer) > 2*hashPartBytes {
		hashing.Go(hashParts)
	} else {
		defer hashParts()
	}
	for part := range slices.Chunk(buffer, hashPartBytes) {
		var byteCount int
		byteCount, err = io.ReadFull(source, part)
		parts <- part[:byteCount]
		if data = buffer[:len(data)+byteCount]; err != nil {
			break
		}
	}
	close(parts)
	if hashing.Wait(); !errors.Is(err, ErrIncompleteInput) {
		err = nil
	}
	return data, err
}

// Discard frees the input's memory or file.
func (i *Input) Discard() {
	if i.fileIndex != 0 {
		i.outbox.store.removeInputFile(i.fileIndex)
	}
	i.outbox.receiveMemory.Release(i.heldBytes)
	i.data, i.fileIndex, i.heldBytes = nil, 0, 0
}

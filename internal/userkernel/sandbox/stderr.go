package sandbox

import (
	"errors"
	"io"
	"os"
	"sync"
	"syscall"
)

const stderrBufferBytes = 32 << 10

// stderrCopier copies a pipe to a writer, and can tell when it has copied everything that was written so far.
type stderrCopier struct {
	pipe   *os.File
	raw    syscall.RawConn
	copied sync.WaitGroup

	// mutex makes a read of the pipe and its write to output one step.
	mutex  sync.Mutex
	output io.Writer
	buffer [stderrBufferBytes]byte
}

// startStderrCopier also returns the pipe's other end, which the caller closes.
func startStderrCopier(output io.Writer) (*stderrCopier, *os.File, error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, nil, err
	}
	c := &stderrCopier{pipe: reader, output: output}
	c.raw, _ = reader.SyscallConn() // It fails only for a closed file.
	c.copied.Go(func() {
		_ = c.raw.Read(func(descriptor uintptr) bool {
			for {
				if count, err := c.copyBuffer(descriptor); count <= 0 {
					return !errors.Is(err, syscall.EAGAIN)
				}
			}
		})
	})
	return c, writer, nil
}

func (c *stderrCopier) copyBuffer(descriptor uintptr) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	count, err := syscall.Read(int(descriptor), c.buffer[:])
	if count > 0 {
		_, _ = c.output.Write(c.buffer[:count])
	}
	return count, err
}

// flush copies what the pipe holds, which is at most largePipeBytes.
func (c *stderrCopier) flush() {
	_ = c.raw.Control(func(descriptor uintptr) {
		for range largePipeBytes / stderrBufferBytes {
			if count, _ := c.copyBuffer(descriptor); count <= 0 {
				return
			}
		}
	})
}

// close waits until every writer has closed the pipe.
func (c *stderrCopier) close() {
	c.copied.Wait()
	_ = c.pipe.Close()
}

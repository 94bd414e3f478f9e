package worker

import (
	"os"
	"runtime"
)

// AddNetworkThread raises the process's GOMAXPROCS by one if slotCount kernels can occupy all threads, unless the
// environment sets it. Otherwise each step of a transfer waits until the runtime preempts a kernel, for 10 to 20 ms.
func AddNetworkThread(slotCount int) {
	if threadCount := runtime.GOMAXPROCS(0); slotCount >= threadCount && os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(threadCount + 1)
	}
}

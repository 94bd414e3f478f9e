// Command timedload submits jobs from one device at a fixed rate until its standard input ends.
// For each it prints the job ID and the milliseconds spent in Device.Run.
//
// Usage: timedload MANIFEST DEVICE_DIRECTORY INPUT
package main

import (
	"context"
	"fmt"
	"io"
	"log"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kaldmark-port/tallyport/client"
)

const (
	jobInterval = 25 * time.Millisecond
	// maxOpenJobCount keeps a slow machine from building a backlog.
	maxOpenJobCount = 16
)

func requireValue[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	m := requireValue(client.LoadManifest(os.Args[1]))
	c := client.New(m, client.Options{})
	defer c.Close()
	device := requireValue(c.OpenDevice(context.Background(), os.Args[2]))
	job := client.Job{Kernel: "cold-chain", Parameters: "min_c=-50&max_c=50", Input: requireValue(os.ReadFile(os.Args[3]))}
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin)
		cancel()
	}()
	var jobs errgroup.Group
	jobs.SetLimit(maxOpenJobCount)
	for ticks := time.Tick(jobInterval); ctx.Err() == nil; <-ticks {
		jobs.Go(func() error {
			start := time.Now()
			result := requireValue(device.Run(context.Background(), job))
			fmt.Println(m.FormatJobID(result.JobID), time.Since(start).Milliseconds())
			return nil
		})
	}
	_ = jobs.Wait() // An error has ended the process.
}

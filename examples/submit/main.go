// Command submit shows the Go SDK. It submits each input file as a job of one device, so that all are
// in flight at once, and then prints the verified results.
//
//	go run ./examples/submit -manifest D/consortium.toml -device D/device samples/plate.png samples/plate.jpg
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"time"

	"github.com/kaldmark-port/tallyport/client"
)

func main() {
	manifestPath := flag.String("manifest", "", "the consortium's manifest `file`")
	deviceDirectory := flag.String("device", "", "an enrolled device's `directory`")
	kernel := flag.String("kernel", "plate-read", "the kernel to run")
	timeout := flag.Duration("timeout", time.Minute, "the limit for all jobs together")
	flag.Parse()
	if *manifestPath == "" || *deviceDirectory == "" || flag.NArg() == 0 {
		fmt.Fprintln(os.Stderr, "usage: submit -manifest FILE -device DIRECTORY [flags] INPUT...")
		flag.PrintDefaults()
		os.Exit(2)
	}
	if err := runJobs(*manifestPath, *deviceDirectory, *kernel, flag.Args(), *timeout); err != nil {
		fmt.Fprintln(os.Stderr, "submit:", err)
		os.Exit(1)
	}
}

func runJobs(manifestPath, deviceDirectory, kernel string, inputPaths []string, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	m, err := client.LoadManifest(manifestPath)
	if err != nil {
		return err
	}
	consortium := client.New(m, client.Options{})
	defer consortium.Close()
	device, err := consortium.OpenDevice(ctx, deviceDirectory)
	if err != nil {
		return err
	}
	m = device.GetIdentity().FindManifest(m) // The founding manifest lacks the name of an owner that joined later.

	handles := make([]*client.Handle, len(inputPaths))
	for index, path := range inputPaths {
		input, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		if handles[index], err = device.Start(client.Job{Kernel: kernel, Input: input}); handles[index] == nil {
			return fmt.Errorf("%s: %w", path, err)
		}
	}
	for index, handle := range handles {
		result, err := handle.Collect(ctx)
		if refusal, refused := errors.AsType[*client.RefusedError](err); refused {
			return fmt.Errorf("job %s stays in the outbox for the next run: %w", m.FormatJobID(refusal.JobID), err)
		} else if err != nil {
			return err
		}
		fmt.Println(inputPaths[index], m.FormatJobID(result.JobID), result.Status, result.ListOwners(m), string(result.Output))
	}
	return nil
}

// Command upgradeload is a device's program that builds with this SDK and with that of the previous release.
// It resumes the directory's jobs, and runs further ones until SIGTERM. Then it waits for the open ones.
//
// A random capture time identifies each job. It prints "queued TIME", "acked TIME JOB_ID" and "failed CAUSE", and writes
// each certificate to certificates/.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/signal"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/kaldmark-port/tallyport/certificate"
	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

func main() {
	deviceDirectory := flag.String("device", "", "the device's directory")
	kernel := flag.String("kernel", "cold-chain", "the kernel, whose inputs are the files in the arguments")
	concurrency := flag.Int("concurrency", 1, "the number of loops that each run a job and then pause for 100 ms")
	flag.Parse()
	terminated, _ := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	m := requireValue(client.LoadManifest("consortium.toml"))
	consortium := client.New(m, client.Options{})
	defer consortium.Close()
	device := requireValue(consortium.OpenDevice(context.Background(), *deviceDirectory))
	consortium.FetchKernel(context.Background(), client.Job{Kernel: *kernel})

	var jobs sync.WaitGroup
	for _, handle := range requireValue(device.Resume(context.Background(), nil)) {
		jobs.Go(func() { collectJob(m, handle) })
	}
	for index := range *concurrency {
		input := requireValue(os.ReadFile(flag.Arg(index % flag.NArg())))
		jobs.Go(func() {
			for ; terminated.Err() == nil; time.Sleep(100 * time.Millisecond) {
				captureTime := time.UnixMilli(rand.Int64N(time.Now().UnixMilli()))
				handle := requireValue(device.Start(client.Job{Kernel: *kernel, Input: input, Reference: "load", CaptureTime: captureTime}))
				fmt.Println("queued", captureTime.UnixMilli())
				collectJob(m, handle)
			}
		})
	}
	jobs.Wait()
}

func collectJob(m *manifest.Manifest, handle *client.Handle) {
	if ack, err := handle.WaitAck(context.Background()); err == nil {
		request := ack.Record.Request
		fmt.Println("acked", request.CaptureTimeMs, m.FormatJobID(request.JobID))
	}
	result, err := handle.Collect(context.Background())
	if err == nil && result.Status != record.StatusCertified {
		err = fmt.Errorf("the status is %v", result.Status)
	}
	if err != nil {
		fmt.Println("failed", err)
		return
	}
	path := filepath.Join("certificates", fmt.Sprint(result.JobID.Sequence))
	requireValue(0, os.WriteFile(path+".partial", requireValue(certificate.Marshal(m, result.Certificate)), 0o644))
	requireValue(0, os.Rename(path+".partial", path+".json"))
}

func requireValue[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

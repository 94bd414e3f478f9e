package cli

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/kernel/sample"
	"github.com/kaldmark-port/tallyport/internal/localcluster"
	"github.com/kaldmark-port/tallyport/record"
)

const demoTimeout = time.Minute

func newDemoCommand() *cobra.Command {
	var keptDirectory string
	command := newCommand("demo", "Start a temporary cluster, run one job of each kernel and verify the certificates", cobra.NoArgs,
		func(ctx context.Context, out *console, _ []string) error {
			if keptDirectory != "" {
				return runDemo(ctx, out, keptDirectory)
			}
			directory, err := os.MkdirTemp("", "tallyport-demo-")
			if err != nil {
				return err
			}
			defer os.RemoveAll(directory)
			return runDemo(ctx, out, directory)
		})
	command.Flags().StringVar(&keptDirectory, "directory", "", "keep the cluster, inputs and certificates in this new `DIR`")
	return command
}

func runDemo(ctx context.Context, out *console, directory string) error {
	out.printf("starting %d seats and %d workers as separate processes", record.OwnerCount, localcluster.DefaultWorkerCount)
	layout, err := localcluster.Create(directory, localcluster.Spec{})
	if err != nil {
		return err
	}
	cluster, err := startCluster(ctx, layout)
	if err != nil {
		return err
	}
	defer cluster.Stop()
	credential := credentialFlags{layout.GetManifestPath(), layout.GetCredentialDirectory(record.RoleDevice)}
	return credential.runSession(ctx, demoTimeout, func(ctx context.Context, s *session) error {
		device, err := s.OpenDevice(ctx, credential.directory)
		if err != nil {
			return err
		}
		finishedKernels := map[string]bool{}
		for _, file := range sample.GenerateFiles() {
			if finishedKernels[file.Kernel] {
				continue
			}
			if err := runDemoJob(ctx, out, layout, device, file); err != nil {
				return fmt.Errorf("%s on %s: %w", file.Kernel, file.Name, err)
			}
			finishedKernels[file.Kernel] = true
		}
		out.printf("\n%d certificates verified, each with %d owners' matching outputs and %d seats' signatures", len(finishedKernels), record.VoteQuorum, record.Quorum)
		return nil
	})
}

// runDemoJob runs one job, saves its input and certificate, and checks those files as verify does.
func runDemoJob(ctx context.Context, out *console, layout *localcluster.Layout, device *client.Device, file sample.File) error {
	startTime := time.Now()
	result, err := device.Run(ctx, client.Job{Kernel: file.Kernel, Reference: sample.PlateText, Input: file.Data})
	if err != nil {
		return err
	}
	out.printf("\n%s on %s (%d bytes) took %d ms", file.Kernel, file.Name, len(file.Data), time.Since(startTime).Milliseconds())
	verifier := verifyOptions{manifestPath: layout.GetManifestPath(), inputPath: new(filepath.Join(layout.Directory, file.Name))}
	certificatePath := *verifier.inputPath + ".certificate.json"
	if err := writeCertificate(ctx, certificatePath, layout.Manifest, result.Certificate); err != nil {
		return err
	}
	if err := writeOutputFile(*verifier.inputPath, file.Data); err != nil {
		return err
	}
	return verifier.run(ctx, out, []string{certificatePath})
}

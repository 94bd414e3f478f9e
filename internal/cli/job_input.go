package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/kaldmark-port/tallyport/certificate"
	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/record"
)

type jobInputOptions struct {
	credentialFlags
	certificatePath string
	outputPath      string
	timeout         time.Duration
}

func newJobInputCommand() *cobra.Command {
	var o jobInputOptions
	command := newCommand("input --manifest FILE --device DIR --output FILE (ID | --certificate FILE)", "Fetch and verify a job's input, if the owner's workers kept it", cobra.MaximumNArgs(1),
		func(ctx context.Context, out *console, arguments []string) error {
			if (len(arguments) == 0) == (o.certificatePath == "") {
				return newUsageError("expected either a job ID or --certificate")
			}
			return o.runSession(ctx, o.timeout, func(ctx context.Context, s *session) error { return o.run(ctx, out, s, arguments) })
		})
	o.registerFlags(command, "the `DIR` of a reader of the job's owner")
	addRequiredFlag(command, &o.outputPath, "output", "write the input to `FILE`")
	command.Flags().StringVar(&o.certificatePath, "certificate", "", "take the job from this certificate `FILE`, which also works after the seats have pruned it")
	addTimeoutFlag(command, &o.timeout, readTimeout)
	return command
}

func (o *jobInputOptions) run(ctx context.Context, out *console, s *session, arguments []string) error {
	if err := s.requireRole(record.RoleReader); err != nil {
		return err
	}
	if err := o.checkOutputPath(o.outputPath, o.certificatePath); err != nil {
		return err
	}
	request, err := o.loadRequest(ctx, out, s, arguments)
	if err != nil {
		return err
	}
	idText := s.manifest.FormatJobID(request.JobID)
	input, err := s.FetchInput(ctx, s.identity, request)
	if err != nil {
		return fmt.Errorf("fetch the input of job %s: %w", idText, err)
	}
	if err := writeOutputFileContext(ctx, o.outputPath, input); err != nil {
		return err
	}
	out.printf("%s is the verified input of job %s: %d bytes with SHA-256 %s", o.outputPath, idText, len(input), request.InputDigest)
	return nil
}

// loadRequest returns the verified request of a job of the session's owner.
func (o *jobInputOptions) loadRequest(ctx context.Context, out *console, s *session, arguments []string) (*record.Request, error) {
	if o.certificatePath == "" {
		state, err := o.fetchJob(ctx, s, arguments[0], client.ReadOptions{})
		if err != nil {
			return nil, err
		}
		return &state.Ack.Record.Request, nil
	}
	content, err := out.readInputFileContext(ctx, o.certificatePath, certificate.MaxFileBytes)
	if err != nil {
		return nil, err
	}
	proof, err := verifyCertificateFile(s.manifest, o.certificatePath, content)
	if err != nil {
		return nil, err
	}
	m, err := certificate.FindManifest(s.manifest, proof)
	if err != nil {
		return nil, err
	}
	return &proof.Request, o.requireOwnJob(s, m.FormatJobID(proof.Request.JobID))
}

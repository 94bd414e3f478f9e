package cli

import (
	"context"
	"errors"
	"os"
	"strings"

	"github.com/kaldmark-port/tallyport/certificate"
	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/kernel"
	"github.com/kaldmark-port/tallyport/record"
)

// This file makes one job of the arguments of submit --named.

// splitNamedArgument takes NAME=FILE or FILE. An existing file whose name has an equals sign is the latter.
func splitNamedArgument(argument string) (name, path string) {
	if _, err := os.Lstat(argument); err != nil {
		if name, path, hasName := strings.Cut(argument, "="); hasName && !strings.ContainsRune(name, os.PathSeparator) {
			return name, path
		}
	}
	return record.DeriveInputName(argument), argument
}

// readNamedInputs also fetches the amendments on which the job depends.
func (o *submitOptions) readNamedInputs(ctx context.Context, out *console, s *session, arguments []string) error {
	if len(arguments) > record.MaxNamedInputs {
		return newUsageError("--named takes at most %d inputs, got %d", record.MaxNamedInputs, len(arguments))
	}
	for _, argument := range arguments {
		name, path := splitNamedArgument(argument)
		if err := errors.Join(record.ValidateName(name), o.checkOutputPath(o.outputPath, path)); err != nil {
			return newUsageError("the input %s: %v; NAME=FILE gives it another name", argument, err)
		}
		data, err := out.readInputFileContext(ctx, path, max(kernel.MaxInputBytes, getMaxInputBytes(s.GetManifest())))
		if err != nil {
			return err
		}
		o.job.NamedInputs = append(o.job.NamedInputs, client.NamedInput{Name: name, Data: data})
	}
	if err := s.FetchAmendments(ctx, o.job); err != nil && o.jobID == "" {
		return err
	}
	return nil
}

// hasInputOf reports whether request is for the command's input, or for its named inputs.
func (o *submitOptions) hasInputOf(request *record.Request) bool {
	named, err := o.job.ListNamedInputs()
	return err == nil && named == request.NamedInputs && (len(o.job.NamedInputs) > 0 || certificate.VerifyInput(request, o.job.Input) == nil)
}

package cli

import (
	"context"
	"errors"
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/kaldmark-port/tallyport/certificate"
	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

type verifyOptions struct {
	manifestPath string
	// inputPath is nil without the flag.
	inputPath *string
	asJSON    bool
}

func newVerifyCommand() *cobra.Command {
	var o verifyOptions
	command := newCommand("verify --manifest FILE [--input INPUT] FILE", "Check a certificate or evidence file offline", cobra.ExactArgs(1), o.run)
	command.Long = `Check a certificate or an evidence file against the manifest, without any network access.

Exit codes: 0 valid, 1 invalid, 3 valid proof that the job failed, 5 valid proof that the kernel
rejected the input.`
	addManifestFlag(command, &o.manifestPath)
	command.Flags().Func("input", "also check that the job's input, or one of its named inputs, is this `FILE`", func(path string) error {
		o.inputPath = &path
		return nil
	})
	addJSONFlag(command, &o.asJSON)
	return command
}

func (o *verifyOptions) run(_ context.Context, out *console, arguments []string) error {
	m, err := config.LoadManifest(o.manifestPath)
	if err != nil {
		return err
	}
	path := arguments[0]
	content, err := out.readInputFile(path, certificate.MaxFileBytes)
	if err != nil {
		return err
	}
	format, err := certificate.DetectFormat(content)
	if err != nil {
		return fmt.Errorf("%s is not a certificate or evidence file: %w", path, err)
	}
	if format == "" {
		return fmt.Errorf("%s is not a certificate or evidence file: it has no \"format\" field; submit and job get write the certificate with --output, not --json", path)
	}
	if format == certificate.FormatEvidence {
		return o.verifyEvidence(out, m, path, content)
	}
	proof, err := verifyCertificateFile(m, path, content)
	if err != nil {
		return err
	}
	if m, err = certificate.FindManifest(m, proof); err != nil {
		return err
	}
	inputName, err := o.verifyInput(out, m, &proof.Request)
	if err != nil {
		return err
	}
	opened, err := openCertificate(m, proof)
	if err != nil {
		return err
	}
	report := newRequestReport(m, &opened.Request)
	report.setOutcome(m, opened)
	if !o.asJSON {
		out.printf("valid certificate of consortium %s (%s)", m.Name, m.ID())
	}
	if proof.IsDirect() {
		out.logf("this direct certificate proves the output, but the log may have another outcome if two owners lied and another seat's key has leaked " +
			"or its disk lost data; for a dispute, fetch the log's certificate with \"tallyport job get\"")
	}
	if inputName != "" {
		out.logf("%s is the job's input %q", *o.inputPath, inputName)
	}
	return report.publishReport(context.Background(), out, m, "", o.asJSON)
}

// openCertificate returns a copy of proof for display, with the plain values of a sealed job.
func openCertificate(m *manifest.Manifest, proof *record.Certificate) (*record.Certificate, error) {
	opening, err := certificate.Open(m.ID(), proof)
	opened := *proof
	opened.Outcome.Record = new(*proof.Outcome.Record)
	opened.Request.Parameters, opened.Request.Reference, opened.Outcome.Record.Output = opening.Parameters, opening.Reference, opening.Output
	return &opened, err
}

// newInvalidFileError keeps a detail that names an owner's signature from reading as that owner's fault.
func newInvalidFileError(path string, detail error) error {
	return fmt.Errorf("%s is invalid: it was altered, or is not of this consortium, and proves nothing about any owner\nDetail: %w", path, detail)
}

func verifyCertificateFile(m *manifest.Manifest, path string, content []byte) (*record.Certificate, error) {
	proof, err := certificate.Unmarshal(m, content)
	if err == nil {
		err = certificate.NewVerifier(m).VerifyCertificate(proof)
	}
	if err != nil {
		return nil, newInvalidFileError(path, err)
	}
	return proof, nil
}

// verifyInput returns the name of the named input that matches, if any.
func (o *verifyOptions) verifyInput(out *console, m *manifest.Manifest, request *record.Request) (name string, _ error) {
	if o.inputPath == nil {
		return "", nil
	}
	input, err := out.readInputFile(*o.inputPath, max(int64(request.InputBytes), getMaxInputBytes(m)))
	if err != nil {
		return "", fmt.Errorf("read --input: %w", err)
	}
	if name, err := certificate.VerifyNamedInput(request, input); err == nil {
		return name, nil
	}
	if err := certificate.VerifyInput(request, input); err != nil {
		return "", fmt.Errorf("--input does not match the certificate: %w", err)
	}
	return "", nil
}

func getMaxInputBytes(m *manifest.Manifest) (maxBytes int64) {
	for _, kernel := range m.ListKernels() {
		maxBytes = max(maxBytes, int64(kernel.MaxInputBytes))
	}
	return maxBytes
}

func (o *verifyOptions) verifyEvidence(out *console, m *manifest.Manifest, path string, content []byte) error {
	if o.inputPath != nil {
		return errors.New("--input applies to certificates, but the file holds evidence")
	}
	evidence, request, err := certificate.UnmarshalJobEvidence(m, content)
	if err == nil {
		err = certificate.NewVerifier(m).VerifyEvidence(evidence)
	}
	if err != nil {
		return newInvalidFileError(path, err)
	}
	return printEvidence(out, m.FindEpoch(evidence.GetEpoch()), evidence, request, o.asJSON)
}

// printEvidence accepts a nil request.
func printEvidence(out *console, m *manifest.Manifest, evidence *record.Evidence, request *record.Request, asJSON bool) error {
	fields, rows := map[string]any{}, table{}
	addField := func(name string, value any) {
		fields[name] = value
		rows.addRow(name, value)
	}
	addField("accused", m.Owners[evidence.Accused].Name)
	addField("kind", evidence.Kind)
	if request != nil {
		addField("job_id", m.FormatJobID(request.JobID))
		addField("kernel", request.Kernel)
		fields["reference"] = request.Reference
		rows.addRow("reference", strconv.Quote(request.Reference))
	}
	if digest := evidence.GetRequestDigest(); digest != nil {
		addField("request_digest", *digest)
	}
	if asJSON {
		return out.printJSON(fields)
	}
	for _, signed := range evidence.Votes {
		rows.addRow("output of "+m.Owners[signed.Vote.Worker.Owner].Name, fmt.Sprintf("%#q", signed.Vote.Output))
	}
	if forgery := evidence.Forgery; forgery != nil {
		if output := forgery.Vote.Record.Output; len(output) > 0 {
			rows.addRow("output of "+m.Owners[evidence.Accused].Name, fmt.Sprintf("%#q", output))
		}
		rows.addRow("certified output", fmt.Sprintf("%#q", forgery.Outcome.Record.Output))
	}
	out.printf("valid evidence of consortium %s (%s)", m.Name, m.ID())
	out.printTable(rows)
	return nil
}

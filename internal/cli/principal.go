package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/epochs"
	"github.com/kaldmark-port/tallyport/internal/seat/operator"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

const enrollTimeout = 5 * time.Minute

func newDeviceCommand() *cobra.Command {
	return newCredentialGroup(record.RoleDevice, "Create, enroll, list and revoke devices, which submit jobs")
}

func newReaderCommand() *cobra.Command {
	group := newCredentialGroup(record.RoleReader, "Create, enroll, list and revoke readers, which search and fetch jobs")
	group.AddCommand(newReaderGrantCommand())
	return group
}

func newCredentialGroup(role record.Role, short string) *cobra.Command {
	return newGroup(role.String(), short, newCredentialInitCommand(role), newEnrollCommand(role), newListCommand(role), newRevokeCommand(role))
}

// initOptions are the flags that the init commands of devices, readers and workers share.
type initOptions struct {
	directory, manifestPath, ownerName, name string
}

func (o *initOptions) registerFlags(command *cobra.Command, role record.Role) {
	addRequiredFlag(command, &o.directory, "directory", "the `DIR` to create")
	addManifestFlag(command, &o.manifestPath)
	addRequiredFlag(command, &o.ownerName, "owner", fmt.Sprintf("the %s's `OWNER`", role))
	addRequiredFlag(command, &o.name, "name", fmt.Sprintf("the %s's `NAME`, unique within its owner", role))
}

func (o *initOptions) load(ctx context.Context, role record.Role) (*manifest.Manifest, record.Principal, error) {
	m, err := config.LoadManifest(o.manifestPath)
	if err != nil {
		return nil, record.Principal{}, err
	}
	if _, err := parseOwner(m, o.ownerName); err != nil {
		epochs.PollSeats(ctx, m) // The owner may have joined by an amendment.
		m = m.GetLatest()
	}
	owner, err := parseOwner(m, o.ownerName)
	return m, record.Principal{Owner: owner, Role: role, Name: o.name}, errors.Join(err, wrapFlagError("name", record.ValidateName(o.name)))
}

// printNewKey prints only the key on standard output, so that a script can capture it.
func printNewKey(out *console, principal record.Principal, key record.PublicKey) {
	out.logf("On the seat's machine, run: tallyport %s enroll --config seat.toml --name %s --public-key %s", principal.Role, principal.Name, key)
	if principal.Role == record.RoleReader {
		out.logf("That gives access to all of the owner's jobs and inputs. To restrict it, run \"tallyport reader grant\" instead.")
	}
	out.printf("%s", key)
}

func newCredentialInitCommand(role record.Role) *cobra.Command {
	var o initOptions
	command := newCommand("init --directory DIR --manifest FILE --owner OWNER --name NAME", fmt.Sprintf("Create a %s's key and print the public key", role), cobra.NoArgs,
		func(ctx context.Context, out *console, _ []string) error {
			m, principal, err := o.load(ctx, role)
			if err != nil {
				return err
			}
			identity, err := client.CreateIdentity(o.directory, m, principal)
			if err == nil {
				printNewKey(out, principal, identity.GetPublicKey())
			}
			return err
		})
	o.registerFlags(command, role)
	return command
}

type enrollOptions struct {
	request         operator.EnrollRequest
	configFlags     configFlags
	name, publicKey string
	csvPath         string
	createDirectory string
	timeout         time.Duration
}

func (o *enrollOptions) registerFlags(command *cobra.Command, csvUsage string) {
	o.configFlags.registerOperatorFlags(command)
	command.Flags().StringVar(&o.name, "name", "", fmt.Sprintf("the `NAME` of one %s", o.request.Role))
	command.Flags().StringVar(&o.csvPath, "csv", "", csvUsage)
	addTimeoutFlag(command, &o.timeout, enrollTimeout)
	command.MarkFlagsOneRequired("name", "csv")
	command.MarkFlagsMutuallyExclusive("name", "csv")
}

func newEnrollCommand(role record.Role) *cobra.Command {
	o := enrollOptions{request: operator.EnrollRequest{Role: role}}
	command := newCommand("enroll --config FILE (--name NAME --public-key KEY | --csv FILE)",
		fmt.Sprintf("Enroll %ss through the owner's running seat, and wait until the log holds them", role), cobra.NoArgs, o.run)
	o.registerFlags(command, "a CSV `FILE` with the columns name and public_key")
	command.Flags().StringVar(&o.publicKey, "public-key", "", fmt.Sprintf("the `KEY` that \"%s init\" printed", role))
	command.Flags().BoolVar(&o.request.Replace, "replace", false, "allow a new key for a name that is enrolled or revoked")
	command.MarkFlagsMutuallyExclusive("public-key", "csv")
	if role != record.RoleWorker {
		command.Flags().StringVar(&o.createDirectory, "create-in", "", "instead of taking public keys, create (or reuse) each credential in `DIR`/NAME")
		command.MarkFlagsMutuallyExclusive("public-key", "create-in")
	}
	return command
}

func newRevokeCommand(role record.Role) *cobra.Command {
	o := enrollOptions{request: operator.EnrollRequest{Role: role, Revoke: true}}
	command := newCommand("revoke --config FILE (--name NAME | --csv FILE)", fmt.Sprintf("Revoke the keys of %ss, also while the owner's seat is down", role), cobra.NoArgs, o.run)
	o.registerFlags(command, "a CSV `FILE` with the column name")
	return command
}

func (o *enrollOptions) run(ctx context.Context, out *console, _ []string) (err error) {
	if o.request.Entries, err = o.readEntries(out); err != nil {
		return err
	}
	seatConfig, err := o.configFlags.loadSeat(ctx)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, o.timeout)
	defer cancel()
	response, isHandled, err := o.revokeAtOtherSeats(ctx, out, seatConfig)
	if !isHandled {
		if _, err := waitForSeat(ctx, out, seatConfig, probeTimeout, isReady); err != nil {
			return err
		}
		response, err = o.sendRequest(ctx, out, seatConfig)
	}
	for _, name := range response.Skipped {
		out.logf("skipped %s %s, whose row may hold a key that was revoked or replaced; give it a new key, or enroll this one with --name and --replace", o.request.Role, name)
	}
	if err != nil {
		return fmt.Errorf("%w\n%d of %d entries are confirmed; repeating the command is safe", err, response.Changed+response.Unchanged, len(o.request.Entries))
	}
	verb := "enrolled"
	if o.request.Revoke {
		verb = "revoked"
	}
	summary := fmt.Sprintf("%ss of %s: %d %s, %d unchanged", o.request.Role, seatConfig.OwnerName, response.Changed, verb, response.Unchanged)
	if len(response.Skipped) > 0 {
		summary += fmt.Sprintf(", %d skipped", len(response.Skipped))
	}
	out.printf("%s", summary)
	return nil
}

func (o *enrollOptions) readEntries(out *console) (entries []operator.Entry, err error) {
	needsKeys := !o.request.Revoke && o.createDirectory == ""
	if o.csvPath == "" {
		entry := operator.Entry{Name: o.name}
		if needsKeys {
			entry.Key, err = parsePublicKey(o.publicKey)
		}
		return []operator.Entry{entry}, errors.Join(wrapFlagError("name", record.ValidateName(o.name)), wrapFlagError("public-key", err))
	}
	content, err := out.readInputFile(o.csvPath, maxCSVBytes)
	if err != nil {
		return nil, err
	}
	if content, err = io.ReadAll(config.NewTextReader(bytes.NewReader(content))); err == nil {
		entries, err = parseEnrollmentCSV(string(content), o.request.Role, needsKeys)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", o.csvPath, err)
	}
	return entries, nil
}

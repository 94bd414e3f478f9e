package cli

import (
	"context"
	"errors"
	"net/netip"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/provision"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// File names in an owner's directory.
const (
	ownerFileName    = provision.OwnerFileName
	seatFileName     = "seat.toml"
	manifestFileName = "consortium.toml"
)

func newOwnerCommand() *cobra.Command {
	return newGroup("owner", "Create and rotate an owner's keys", newOwnerInitCommand(), newOwnerRotateCommand())
}

type ownerInitOptions struct {
	directory       string
	owner           manifest.Owner
	workerNetworks  []string
	operatorAddress string
	replacedName    string
}

func newOwnerInitCommand() *cobra.Command {
	var o ownerInitOptions
	command := newCommand("init --directory DIR --name NAME --seat-address HOST:PORT --worker-network CIDR --slots N",
		"Create an owner's keys, public description and seat configuration", cobra.NoArgs, o.run)
	addRequiredFlag(command, &o.directory, "directory", "the `DIR` to create")
	addRequiredFlag(command, &o.owner.Name, "name", "the owner's `NAME`, which starts its job IDs")
	addRequiredFlag(command, &o.owner.SeatAddress, "seat-address", "the `HOST:PORT` at which others reach the seat")
	flags := command.Flags()
	flags.StringSliceVar(&o.workerNetworks, "worker-network", nil, "a `CIDR` network of the owner's workers; repeatable (required)")
	flags.Uint32Var(&o.owner.ContractedSlots, "slots", 0, "the slots that the owner contracts to provide (required)")
	flags.Uint32Var(&o.owner.Share, "share", 0, "the weight of the owner's devices when capacity is divided (default --slots)")
	flags.Uint32Var(&o.owner.MaxDevices, "max-devices", provision.DefaultMaxDevices, "cap on device and reader names, revoked ones included")
	flags.Uint16Var(&o.owner.MaxWorkers, "max-workers", provision.DefaultMaxWorkers, "cap on worker names, revoked ones included")
	flags.StringVar(&o.operatorAddress, "operator-address", config.DefaultOperatorAddress, "the `HOST:PORT` of the operator endpoint")
	flags.StringVar(&o.replacedName, "replaces", "", "the `OWNER` of a running consortium whose seat this one takes")
	markRequired(command, "worker-network")
	markRequired(command, "slots")
	return command
}

func (o *ownerInitOptions) parseFlags() error {
	for _, text := range o.workerNetworks {
		network, err := netip.ParsePrefix(text)
		if err != nil || network != network.Masked() {
			return newUsageError("--worker-network %q must be a CIDR network without host bits, such as 10.3.0.0/16", text)
		}
		o.owner.WorkerNetworks = append(o.owner.WorkerNetworks, network)
	}
	if o.owner.ContractedSlots == 0 || o.owner.MaxDevices == 0 || o.owner.MaxWorkers == 0 {
		return newUsageError("--slots, --max-devices and --max-workers must be positive")
	}
	return errors.Join(
		wrapFlagError("name", record.ValidateName(o.owner.Name)),
		wrapFlagError("seat-address", config.ValidateAddress(o.owner.SeatAddress)),
		wrapFlagError("operator-address", config.ValidateAddress(o.operatorAddress)))
}

func (o *ownerInitOptions) run(_ context.Context, out *console, _ []string) error {
	if err := o.parseFlags(); err != nil {
		return err
	}
	ownerPath, seatPath := filepath.Join(o.directory, ownerFileName), filepath.Join(o.directory, seatFileName)
	if err := errors.Join(requireAbsent(ownerPath), requireAbsent(seatPath)); err != nil {
		return err
	}
	if _, err := provision.CreateOwnerKeys(o.directory, &o.owner); err != nil {
		return err
	}
	seatFile := provision.NewSeatFile(manifestFileName, o.owner.Name)
	seatFile.OperatorAddress, seatFile.Replaces = o.operatorAddress, o.replacedName
	if err := errors.Join(seatFile.Write(seatPath), config.WriteOwner(ownerPath, o.owner)); err != nil {
		return err
	}
	out.printf("created owner %s in %s", o.owner.Name, o.directory)
	out.printf("Send only %s to whoever runs \"tallyport manifest assemble\" or \"tallyport manifest amend\".", ownerPath)
	return nil
}

package cli

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"reflect"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/provision"
	"github.com/kaldmark-port/tallyport/internal/userkernel"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

func newManifestCommand() *cobra.Command {
	return newGroup("manifest", "Assemble, sign, verify and amend a consortium's manifest",
		newManifestAssembleCommand(), newManifestSignCommand(), newManifestMergeCommand(), newManifestVerifyCommand(),
		newManifestAmendCommand(), newManifestShowCommand(), newManifestSubmitCommand())
}

func newManifestAssembleCommand() *cobra.Command {
	var name, outputPath string
	var kernelDirectories []string
	command := newCommand("assemble --name NAME --output FILE OWNER_FILE...", "Build an unsigned manifest from the 7 owners' owner.toml files",
		cobra.ExactArgs(record.OwnerCount), func(_ context.Context, out *console, ownerPaths []string) error {
			return assembleManifest(out, name, outputPath, ownerPaths, kernelDirectories)
		})
	addRequiredFlag(command, &name, "name", "the consortium's `NAME`")
	addRequiredFlag(command, &outputPath, "output", "the manifest `FILE` to create")
	addKernelFlag(command, &kernelDirectories)
	return command
}

func assembleManifest(out *console, name, outputPath string, ownerPaths, kernelDirectories []string) (err error) {
	if err := cmp.Or(wrapFlagError("name", record.ValidateName(name)), requireAbsent(outputPath)); err != nil {
		return err
	}
	var owners [record.OwnerCount]manifest.Owner
	for index, path := range ownerPaths {
		if owners[index], err = config.LoadOwner(path); err != nil {
			return err
		}
	}
	// Sorting makes the consortium ID independent of the order of the arguments.
	slices.SortFunc(owners[:], func(a, b manifest.Owner) int { return strings.Compare(a.Name, b.Name) })
	bundles, err := loadPinnableBundles(kernelDirectories)
	if err != nil {
		return err
	}
	definition := provision.NewDefinition(name, owners)
	userkernel.PinBundles(&definition, bundles)
	m, err := manifest.New(definition)
	if err != nil {
		return err
	}
	return writeManifest(out, outputPath, m)
}

func writeManifest(out *console, path string, m *manifest.Manifest) error {
	if err := config.WriteManifest(path, m); err != nil {
		return err
	}
	missing := m.ListMissingApprovals()
	out.printf("wrote %s: consortium ID %s, %d of %d approvals", path, m.ID(), record.OwnerCount-len(missing), record.OwnerCount)
	printComparisons(out, m.Kernels, nil)
	if len(missing) > 0 {
		out.printf("still to sign: %s", strings.Join(missing, ", "))
	}
	return nil
}

func newManifestSignCommand() *cobra.Command {
	var manifestPath, draftPath, directory, rootKeyPath string
	var acceptedAddresses []string
	command := newCommand("sign --manifest FILE --directory DIR [--amendment FILE]", "Check an owner's entry in the manifest or an amendment, and add its approval", cobra.NoArgs,
		func(_ context.Context, out *console, _ []string) error {
			rootKeyPath = cmp.Or(rootKeyPath, filepath.Join(directory, provision.RootKeyFileName))
			if draftPath != "" {
				return signAmendment(out, manifestPath, draftPath, directory, rootKeyPath, acceptedAddresses)
			} else if len(acceptedAddresses) > 0 {
				return newUsageError("--accept-address needs --amendment")
			}
			return signManifest(out, manifestPath, filepath.Join(directory, ownerFileName), rootKeyPath)
		})
	addManifestFlag(command, &manifestPath)
	addRequiredFlag(command, &directory, "directory", "the `DIR` that \"owner init\" created")
	command.Flags().StringVar(&draftPath, "amendment", "", "sign this amendment `FILE` instead of the manifest")
	command.Flags().StringVar(&rootKeyPath, "root-key", "", "the root key `FILE` (default DIR/root.key)")
	command.Flags().StringArrayVar(&acceptedAddresses, "accept-address", nil, "sign a first amendment with this seat `ADDRESS`, although your files have another; repeatable")
	return command
}

func signManifest(out *console, manifestPath, ownerPath, rootKeyPath string) error {
	m, err := config.LoadManifest(manifestPath)
	if err != nil {
		return err
	}
	expected, err := config.LoadOwner(ownerPath)
	if err != nil {
		return err
	}
	rootKey, err := config.LoadKey(rootKeyPath)
	if err != nil {
		return err
	}
	m, owner, err := provision.ApproveManifest(m, rootKey)
	if err != nil {
		return err
	}
	// Without this check, the assembler could list a seat key of its own under this owner's name.
	if expected.Approval = m.Owners[owner].Approval; !reflect.DeepEqual(expected, m.Owners[owner]) {
		return fmt.Errorf("the entry of %s in %s differs from %s; nothing was signed", m.Owners[owner].Name, manifestPath, ownerPath)
	}
	return writeManifest(out, manifestPath, m)
}

func newManifestMergeCommand() *cobra.Command {
	var manifestPath string
	command := newCommand("merge --manifest FILE COPY...", "Add the approvals from separately signed copies", cobra.MinimumNArgs(1),
		func(_ context.Context, out *console, copyPaths []string) error {
			return mergeApprovals(out, manifestPath, copyPaths)
		})
	addManifestFlag(command, &manifestPath)
	return command
}

func mergeApprovals(out *console, manifestPath string, copyPaths []string) error {
	m, err := config.LoadManifest(manifestPath)
	if err != nil {
		return err
	}
	definition := m.Definition
	for _, path := range copyPaths {
		signed, err := config.LoadManifest(path)
		if err != nil {
			return err
		}
		if signed.ID() != m.ID() {
			return fmt.Errorf("%s has consortium ID %s, but %s has %s", path, signed.ID(), manifestPath, m.ID())
		}
		for index, owner := range signed.Owners {
			definition.Owners[index].Approval = cmp.Or(definition.Owners[index].Approval, owner.Approval)
		}
	}
	if m, err = manifest.New(definition); err != nil {
		return err
	}
	return writeManifest(out, manifestPath, m)
}

func newManifestVerifyCommand() *cobra.Command {
	var manifestPath, expectedID string
	command := newCommand("verify --manifest FILE", "Print a manifest and check that all 7 owners approved it", cobra.NoArgs,
		func(_ context.Context, out *console, _ []string) error {
			m, err := config.LoadManifest(manifestPath)
			if err != nil {
				return err
			}
			printManifest(out, m)
			if expectedID != "" && !strings.EqualFold(expectedID, m.ID().String()) {
				return fmt.Errorf("consortium ID is %s, but --id is %s", m.ID(), expectedID)
			}
			return requireApprovals(m)
		})
	addManifestFlag(command, &manifestPath)
	command.Flags().StringVar(&expectedID, "id", "", "the expected consortium `ID`, from a source that you trust")
	return command
}

func printManifest(out *console, m *manifest.Manifest) {
	out.printf("consortium %s, ID %s", m.Name, m.ID())
	out.printf("rules_version %d, gc_depth_rounds %d, leaders_per_round %d, snapshot_interval_ms %d\n", m.RulesVersion, m.GCDepthRounds, m.LeadersPerRound, m.SnapshotIntervalMs)
	owners := table{{"OWNER", "SEAT", "SLOTS", "SHARE", "MAX DEVICES", "MAX WORKERS", "WORKER NETWORKS", "APPROVED"}}
	for seat, owner := range m.Owners {
		owners.addRow(owner.Name, owner.SeatAddress, owner.ContractedSlots, owner.GetShare(), owner.MaxDevices, owner.MaxWorkers, owner.WorkerNetworks, m.IsApprovedBy(record.Owner(seat)))
	}
	out.printTable(owners)
	out.printf("")
	kernels := table{{"KERNEL", "VERSION", "MIN COST MS", "MAX COST MS", "MAX INPUT BYTES", "INPUT COST MS/MIB"}}
	for _, kernel := range m.Kernels {
		kernels.addRow(kernel.Name, kernel.Version, kernel.MinCostMs, kernel.MaxCostMs, kernel.MaxInputBytes, kernel.InputCostMsPerMiB)
	}
	out.printTable(kernels)
	for _, kernel := range m.Kernels {
		if kernel.IsUserKernel() {
			out.printf("%s version %d has digest %s, memory_mib %d, vector count %d", kernel.Name, kernel.Version, kernel.Digest, kernel.MemoryMiB, len(kernel.Vectors))
		}
	}
	printComparisons(out, m.Kernels, nil)
}

func requireApprovals(m *manifest.Manifest) error {
	if missing := m.ListMissingApprovals(); len(missing) > 0 {
		return fmt.Errorf("manifest lacks the approval of %s; each must run \"tallyport manifest sign\"", strings.Join(missing, ", "))
	}
	return nil
}

package cli

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/epochs"
	"github.com/kaldmark-port/tallyport/internal/provision"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	defaultAmendmentLifetime = 14 * 24 * time.Hour
	// enactTimeout covers the open jobs of a replaced owner, which end first.
	enactTimeout = time.Minute
	// proposeInterval separates the proposals of one amendment, since a seat can lose a queued one.
	proposeInterval = 5 * time.Second
)

type amendOptions struct {
	manifestPath, outputPath, replacedName string
	ownerPaths                             []string
	addedKernelDirectories, retiredKernels []string
	rulesVersion                           uint16
	lifetime                               time.Duration
}

func newManifestAmendCommand() *cobra.Command {
	var o amendOptions
	command := newCommand("amend --manifest FILE --output FILE", "Draft an amendment from the manifest in force", cobra.NoArgs, o.run)
	command.Long = `Ask the seats for the manifest in force, and write the next epoch's as an unsigned draft.
The flags change keys, members, kernels and the rules version. To change contracts, shares or addresses,
edit the draft before anyone signs it.`
	addManifestFlag(command, &o.manifestPath)
	addRequiredFlag(command, &o.outputPath, "output", "the amendment `FILE` to create")
	flags := command.Flags()
	flags.StringArrayVar(&o.ownerPaths, "owner-file", nil, "take an owner's keys from its owner.toml `FILE`; repeatable")
	flags.StringVar(&o.replacedName, "replace", "", "give the seat of this `OWNER` to the new owner in --owner-file")
	flags.StringArrayVar(&o.addedKernelDirectories, "add-kernel", nil, "add the kernel version in `DIR`; repeatable")
	flags.StringArrayVar(&o.retiredKernels, "retire-kernel", nil, "remove the kernel `NAME/VERSION`; repeatable")
	flags.Uint16Var(&o.rulesVersion, "rules-version", 0, "switch to the staged binaries with this rules version")
	flags.DurationVar(&o.lifetime, "expires-in", defaultAmendmentLifetime, "how long the draft can be enacted")
	return command
}

func (o *amendOptions) run(ctx context.Context, out *console, _ []string) error {
	if err := requireAbsent(o.outputPath); err != nil {
		return err
	}
	m, hellos, err := fetchManifest(ctx, o.manifestPath)
	if err != nil {
		return err
	} else if len(hellos) < record.Quorum {
		return fmt.Errorf("%d seats answered, but it takes %d to know the manifest in force", len(hellos), record.Quorum)
	}
	definition := m.Definition
	definition.RulesVersion = cmp.Or(o.rulesVersion, max(m.RulesVersion, findRulesInForce(hellos)))
	if m.Epoch == 0 {
		applyCommonAddresses(out, &definition, epochs.Client{Manifest: m, Network: transport.TCP{}}.FetchCommonAddresses(ctx, hellos))
	}
	for _, path := range o.ownerPaths {
		if err := o.applyOwnerFile(m, &definition, path); err != nil {
			return err
		}
	}
	if o.replacedName != "" && len(m.ListReplacedSeats(&definition)) == 0 {
		return newUsageError("--replace needs an --owner-file with a new name")
	}
	if len(o.addedKernelDirectories) > 0 {
		fetchCatalog(ctx, m) // The draft must not give a released version other files.
	}
	if definition.Kernels, err = o.changeKernels(m.Kernels); err != nil {
		return err
	}
	draft, err := config.NewDraft(m, definition, time.Now().Add(o.lifetime).Truncate(time.Second))
	if err != nil {
		return err
	}
	if m.Epoch == 0 {
		draft.RecordAddresses()
	}
	return writeDraft(out, o.outputPath, draft)
}

// applyCommonAddresses replaces the addresses of the drafter's manifest file, which may be private, with the result of FetchCommonAddresses.
func applyCommonAddresses(out *console, definition *manifest.Definition, addresses [record.OwnerCount]string) {
	var unconfirmedNames []string
	for seat, address := range addresses {
		if owner := &definition.Owners[seat]; address == "" {
			unconfirmedNames = append(unconfirmedNames, owner.Name)
		} else if address != owner.SeatAddress {
			out.printf("the draft has %s as the seat_address of %s, as most seats do; your manifest file has %s", address, owner.Name, owner.SeatAddress)
			owner.SeatAddress = address
		}
	}
	if len(unconfirmedNames) > 0 {
		out.printf("fewer than %d seats confirmed a seat_address of %s, so the draft has that of your manifest file", record.VoteQuorum, strings.Join(unconfirmedNames, ", "))
	}
}

// findRulesInForce returns a rules version that two faulty seats cannot move.
func findRulesInForce(hellos map[record.Owner]epochs.Hello) uint16 {
	var versions [record.OwnerCount]uint16
	for seat, hello := range hellos {
		versions[seat] = hello.RulesVersion
	}
	slices.Sort(versions[:])
	return versions[record.OwnerCount-record.VoteQuorum]
}

func (o *amendOptions) applyOwnerFile(m *manifest.Manifest, definition *manifest.Definition, path string) error {
	owner, err := config.LoadOwner(path)
	if err != nil {
		return err
	}
	if seat, err := m.FindOwner(owner.Name); err == nil {
		entry := &definition.Owners[seat]
		entry.RootKey, entry.SeatSigningKey, entry.SeatTLSKey = owner.RootKey, owner.SeatSigningKey, owner.SeatTLSKey
		return nil
	} else if o.replacedName == "" {
		return newUsageError("%s describes the new owner %s; name its predecessor with --replace", path, owner.Name)
	}
	seat, err := definition.FindOwner(o.replacedName)
	if err == nil {
		definition.Owners[seat] = owner
	}
	return wrapFlagError("replace", err)
}

func (o *amendOptions) changeKernels(previous []manifest.Kernel) ([]manifest.Kernel, error) {
	kernels := slices.Clone(previous)
	for _, retired := range o.retiredKernels {
		index := slices.IndexFunc(kernels, func(k manifest.Kernel) bool { return fmt.Sprintf("%s/%d", k.Name, k.Version) == retired })
		if index < 0 {
			return nil, newUsageError("--retire-kernel %q is not the NAME/VERSION of a kernel in the manifest", retired)
		}
		kernels = slices.Delete(kernels, index, index+1)
	}
	bundles, err := loadPinnableBundles(o.addedKernelDirectories)
	for _, bundle := range bundles {
		kernels = append(kernels, bundle.Kernel)
	}
	return kernels, err
}

func writeDraft(out *console, path string, draft *config.Draft) error {
	if err := draft.Write(path); err != nil {
		return err
	}
	out.printf("wrote %s", path)
	printDraft(out, draft)
	return nil
}

func printDraft(out *console, draft *config.Draft) {
	out.printf("amendment %s for epoch %d, expires %s", draft.Next.GetDigest(), draft.Next.Epoch, draft.GetExpiry().Format(time.RFC3339))
	changes := draft.ListChanges()
	if draft.Previous.Epoch == 0 {
		// Each holder may have edited its copy's addresses, so a comparison with that copy can hide a change.
		changes = append(changes, "the first amendment replaces the addresses of everyone's manifest file with these; check that all owners and devices reach them:")
		for _, owner := range draft.Next.Owners {
			changes = append(changes, fmt.Sprintf("  owner %s: %s", owner.Name, owner.SeatAddress))
		}
	}
	out.printf("%s", cmp.Or(strings.Join(changes, "\n"), "it changes nothing"))
	printComparisons(out, draft.Next.Kernels, draft.Previous.Kernels)
	if err := draft.Previous.RequireSigners(draft.Next, draft.Signatures); err != nil {
		out.printf("%v", err)
	} else {
		out.printf(`amendment has all the signatures that it needs; enact it with "tallyport manifest submit"`)
	}
}

func loadDraft(manifestPath, draftPath string) (*config.Draft, error) {
	m, err := config.LoadManifest(manifestPath)
	if err != nil {
		return nil, err
	}
	return config.LoadDraft(draftPath, m)
}

// signAmendment signs with the owner's present root key, if it is a member, and with each of its new keys. It
// signs nothing unless the owner has all of them, so no drafter can list a key of its own under this owner's name.
func signAmendment(out *console, manifestPath, draftPath, directory, rootKeyPath string, acceptedAddresses []string) error {
	draft, err := loadDraft(manifestPath, draftPath)
	if err != nil {
		return err
	}
	owner, err := config.LoadOwner(filepath.Join(directory, ownerFileName))
	if err != nil {
		return err
	}
	if err := checkDraftAddresses(draft, &owner, acceptedAddresses); err != nil {
		return err
	}
	keyPaths := map[record.PublicKey]string{}
	if seat, err := draft.Previous.FindOwner(owner.Name); err == nil {
		keyPaths[draft.Previous.Owners[seat].RootKey] = rootKeyPath
	}
	if seat, err := draft.Next.FindOwner(owner.Name); err == nil {
		for index, key := range draft.Next.Owners[seat].ListKeys() {
			if key != draft.Previous.Owners[seat].ListKeys()[index] {
				keyPaths[key] = provision.ListKeyPaths(directory, rootKeyPath)[index]
			}
		}
	} else if len(keyPaths) == 0 {
		return err
	}
	for _, publicKey := range slices.SortedFunc(maps.Keys(keyPaths), func(a, b record.PublicKey) int { return bytes.Compare(a[:], b[:]) }) {
		key, err := findOwnerKey(directory, keyPaths[publicKey], publicKey)
		if err != nil {
			return fmt.Errorf("nothing was signed, since %s lacks a key that the amendment lists for it: %w", owner.Name, err)
		}
		draft.AddSignature(record.KeySignature{Key: publicKey, Signature: draft.Next.ID().Sign(key, &draft.Amendment)})
	}
	return writeDraft(out, draftPath, draft)
}

// checkDraftAddresses keeps a first amendment from moving a seat to a private address of the drafter's manifest file. Each
// address must be the one that signer knows, unless someone has edited it in the draft or it is in acceptedAddresses.
func checkDraftAddresses(draft *config.Draft, signer *manifest.Owner, acceptedAddresses []string) error {
	if draft.Previous.Epoch > 0 {
		return nil
	}
	var differences, flags []string
	for seat, previous := range draft.Previous.Owners {
		next, expected, source := &draft.Next.Owners[seat], previous.SeatAddress, "manifest file"
		if previous.Name == signer.Name {
			// The signer's manifest file may have the same private address, but its owner file has the one that it published.
			expected, source = signer.SeatAddress, ownerFileName
		}
		if address := next.SeatAddress; next.Name == previous.Name && address != expected && !draft.IsAddressEdited(address) && !slices.Contains(acceptedAddresses, address) {
			differences = append(differences, fmt.Sprintf("  owner %s: the draft has %s, your %s has %s", next.Name, address, source, expected))
			flags = append(flags, fmt.Sprintf("--accept-address '%s'", address))
		}
	}
	if len(differences) == 0 {
		return nil
	}
	return fmt.Errorf("nothing was signed, since the first amendment replaces each seat_address for everyone, and these may be private:\n%s\n"+
		"have the drafter correct the draft; or, if all owners and devices reach its addresses, pass %s", strings.Join(differences, "\n"), strings.Join(flags, " "))
}

// findOwnerKey also finds the new root key that rotate-keys wrote into directory while the present one is elsewhere.
func findOwnerKey(directory, path string, publicKey record.PublicKey) (ed25519.PrivateKey, error) {
	if key, err := config.FindKey(filepath.Join(directory, provision.RootKeyFileName), publicKey); err == nil {
		return key, nil
	}
	return config.FindKey(path, publicKey)
}

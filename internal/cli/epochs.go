package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/epochs"
	"github.com/kaldmark-port/tallyport/internal/provision"
	"github.com/kaldmark-port/tallyport/internal/seat"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// fetchManifest returns the newest manifest that the seats can prove from the founding one at path.
func fetchManifest(ctx context.Context, path string) (*manifest.Manifest, map[record.Owner]epochs.Hello, error) {
	m, err := config.LoadManifest(path)
	if err != nil {
		return nil, nil, err
	}
	hellos := epochs.PollSeats(ctx, m)
	return m.GetLatest(), hellos, nil
}

func newManifestShowCommand() *cobra.Command {
	var manifestPath, draftPath string
	command := newCommand("show --manifest FILE [--amendment FILE]", "Print the manifest in force, or what an amendment changes", cobra.NoArgs,
		func(ctx context.Context, out *console, _ []string) error {
			if draftPath == "" {
				return showManifest(ctx, out, manifestPath)
			}
			draft, err := loadDraft(manifestPath, draftPath)
			if err == nil {
				printDraft(out, draft)
			}
			return err
		})
	addManifestFlag(command, &manifestPath)
	command.Flags().StringVar(&draftPath, "amendment", "", "print this amendment `FILE`, without network access")
	return command
}

func showManifest(ctx context.Context, out *console, path string) error {
	m, hellos, err := fetchManifest(ctx, path)
	if err != nil {
		return err
	} else if len(hellos) == 0 {
		return errors.New(`no seat answered; "tallyport manifest verify" prints the founding manifest`)
	}
	out.printf("epoch %d, since height %d", m.Epoch, m.GetBaseHeight()+1)
	printManifest(out, m)
	out.printf("")
	rows := table{{"SEAT", "EPOCH", "RULES", "STAGED RULES"}}
	for seat, owner := range m.Owners {
		if hello, answered := hellos[record.Owner(seat)]; !answered {
			rows.addRow(owner.Name, "unreachable", "-", "-")
		} else if hello.StagedRulesVersion == 0 {
			rows.addRow(owner.Name, hello.Epoch, hello.RulesVersion, "-")
		} else {
			rows.addRow(owner.Name, hello.Epoch, hello.RulesVersion, hello.StagedRulesVersion)
		}
	}
	out.printTable(rows)
	return nil
}

func newOwnerRotateCommand() *cobra.Command {
	var directory string
	var includesRoot bool
	command := newCommand("rotate-keys --directory DIR", "Create new seat keys, for an amendment to enact", cobra.NoArgs,
		func(ctx context.Context, out *console, _ []string) error {
			path := filepath.Join(directory, ownerFileName)
			owner, err := config.LoadOwner(path)
			if err == nil {
				if !includesRoot {
					discardAbandonedRootKey(ctx, directory, &owner)
				}
				err = provision.CreateNextKeys(directory, &owner, includesRoot)
			}
			if err == nil {
				err = config.WriteOwner(path, owner)
			}
			if err == nil {
				out.printf("the new keys are in %s/*%s; send only %s to whoever runs \"tallyport manifest amend --owner-file\"", directory, config.NextKeySuffix, path)
				out.printf("enrollments that the old key made before the seat's last start stay valid: if it leaked, check \"worker list\", \"device list\" and \"reader list\" after the amendment")
			}
			return err
		})
	addRequiredFlag(command, &directory, "directory", "the `DIR` that \"owner init\" created")
	command.Flags().BoolVar(&includesRoot, "root", false, "also create a new root key")
	return command
}

// discardAbandonedRootKey resets owner to the root key in force, unless a new one awaits its amendment in directory.
// The private key may be offline, so only the seats can tell. Without their answers, owner stays as it is.
func discardAbandonedRootKey(ctx context.Context, directory string, owner *manifest.Owner) {
	if _, err := os.Stat(filepath.Join(directory, provision.RootKeyFileName+config.NextKeySuffix)); !errors.Is(err, os.ErrNotExist) {
		return
	}
	seatConfig, err := config.LoadAmended(ctx, filepath.Join(directory, seatFileName), config.Loader.LoadSeat)
	if err != nil || len(epochs.PollSeats(ctx, seatConfig.Manifest)) < record.Quorum {
		return
	}
	latest := seatConfig.Manifest.GetLatest()
	if index, err := latest.FindOwner(owner.Name); err == nil {
		owner.RootKey = latest.Owners[index].RootKey
	}
}

func stageBinary(_ context.Context, out *console, seatConfig *config.Seat) error {
	path, err := os.Executable()
	if err != nil {
		return err
	}
	height, err := seat.Stage(seatConfig, path)
	if err == nil {
		out.printf("staged %s for rules version %d; it converted a copy of the state at height %d", path, manifest.RulesVersion, height)
	}
	return err
}

// executeStagedBinary replaces this process, with the same arguments, if runErr asks for that. Otherwise it returns runErr.
func executeStagedBinary(runErr error) error {
	staged, isSwitch := errors.AsType[*seat.SwitchError](runErr)
	if !isSwitch {
		return runErr
	}
	if isOwnExecutable(staged.Path) {
		return fmt.Errorf("%w: that file now has rules version %d", runErr, manifest.RulesVersion)
	}
	return fmt.Errorf("%w: %w", runErr, syscall.Exec(staged.Path, append([]string{staged.Path}, os.Args[1:]...), os.Environ()))
}

// isOwnExecutable compares files, not paths, since a newer binary may have replaced this one at its path.
func isOwnExecutable(path string) bool {
	own, ownErr := os.Stat("/proc/self/exe")
	if ownErr != nil {
		ownPath, _ := os.Executable() // An error gives an empty path.
		return ownPath == path
	}
	other, err := os.Stat(path)
	return err == nil && os.SameFile(own, other)
}

// initJoiningSeat creates the data directory of an owner whose amendment is not enacted, so that its keys have signed nothing.
func initJoiningSeat(ctx context.Context, out *console, seatConfig *config.Seat) error {
	m := seatConfig.Manifest
	if answerCount := len(epochs.PollSeats(ctx, m)); answerCount < record.Quorum {
		return fmt.Errorf("%d seats answered, but it takes %d to know that %s has not joined yet", answerCount, record.Quorum, seatConfig.OwnerName)
	} else if _, err := m.FindOwnerInAnyEpoch(seatConfig.OwnerName); err == nil {
		return fmt.Errorf("%s has already joined, so its keys may have signed; use \"tallyport seat recover\"", seatConfig.OwnerName)
	}
	err := seat.Init(seatConfig)
	if err == nil {
		out.printf("initialized %s for consortium %s; the seat joins once its amendment is enacted", seatConfig.DataDirectory, m.ID())
	}
	return err
}

package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

func addRequiredFlag(command *cobra.Command, destination *string, name, usage string) {
	command.Flags().StringVar(destination, name, "", usage+" (required)")
	markRequired(command, name)
}

func markRequired(command *cobra.Command, name string) {
	_ = command.MarkFlagRequired(name) // It fails only for an undefined flag.
}

// rejectEmptyFlags keeps an unset shell variable from acting like an absent flag, which can skip a check or make a
// second job. The flags of free text may be empty.
func rejectEmptyFlags(command *cobra.Command, _ []string) (err error) {
	command.Flags().Visit(func(flag *pflag.Flag) {
		if flag.Value.Type() == "string" && flag.Value.String() == "" && !slices.Contains([]string{"parameters", "reference"}, flag.Name) {
			err = errors.Join(err, fmt.Errorf("--%s is empty", flag.Name))
		}
	})
	return err
}

func addManifestFlag(command *cobra.Command, destination *string) {
	addRequiredFlag(command, destination, "manifest", "the consortium's manifest `FILE`")
}

func addJSONFlag(command *cobra.Command, destination *bool) {
	command.Flags().BoolVar(destination, "json", false, "print JSON")
}

// positiveDuration is a flag value above zero.
type positiveDuration time.Duration

func (d *positiveDuration) Type() string { return "duration" }

// String returns "" for an unset flag, so that the help shows no default.
func (d *positiveDuration) String() string {
	if *d == 0 {
		return ""
	}
	return time.Duration(*d).String()
}

func (d *positiveDuration) Set(text string) error {
	parsed, err := time.ParseDuration(text)
	if err != nil || parsed <= 0 {
		return errors.New("expected a positive duration with a unit, such as 200ms or 60s")
	}
	*d = positiveDuration(parsed)
	return nil
}

// timeFlag is a flag value that takes a UTC date, or an RFC 3339 time.
type timeFlag struct {
	// includesDay makes a date stand for its end instead of its start.
	includesDay bool
	text        string
	value       time.Time
}

func (f *timeFlag) Type() string { return "time" }

func (f *timeFlag) String() string { return f.text }

func (f *timeFlag) Set(text string) error {
	value, err := time.Parse(time.DateOnly, text)
	if err != nil {
		value, err = time.Parse(time.RFC3339, text)
	} else if f.includesDay {
		value = value.AddDate(0, 0, 1)
	}
	if err != nil {
		return errors.New("expected a UTC date such as 2027-03-01, or a time with its zone such as 2027-03-01T06:00:00+01:00")
	}
	f.text, f.value = text, value
	return nil
}

func addTimeoutFlag(command *cobra.Command, destination *time.Duration, defaultValue time.Duration) {
	*destination = defaultValue
	command.Flags().Var((*positiveDuration)(destination), "timeout", "give up after this `DURATION`")
}

// parseOwner accepts an owner's name, or its index in the manifest.
func parseOwner(m *manifest.Manifest, text string) (record.Owner, error) {
	owner, err := m.FindOwner(text)
	if err == nil {
		return owner, nil
	}
	if index, parseError := strconv.ParseUint(text, 10, 8); parseError == nil && index < record.OwnerCount {
		return record.Owner(index), nil
	}
	return 0, codedError{exitUsage, err}
}

// requireAbsent protects a file that a set-up command would otherwise replace.
func requireAbsent(path string) error {
	_, err := os.Lstat(path)
	if err == nil {
		return fmt.Errorf("%s already exists; choose another path, or delete it first", path)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// wrapFlagError returns err, if there is one, as a usage error of the named flag.
func wrapFlagError(name string, err error) error {
	if err == nil {
		return nil
	}
	return newUsageError("--%s: %w", name, err)
}

package cli

import (
	"bytes"
	"cmp"
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/durable"
	"github.com/kaldmark-port/tallyport/internal/epochs"
	"github.com/kaldmark-port/tallyport/internal/gateway"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// gatewayDeviceOptions are the flags that select a gateway's devices, and set their defaults.
type gatewayDeviceOptions struct {
	configFlags   configFlags
	name, csvPath string
	defaults      config.GatewayDevice
	replacesToken bool
}

func (o *gatewayDeviceOptions) registerFlags(command *cobra.Command, csvUsage string) {
	o.configFlags.registerFlags(command, "gateway", config.GatewaySettings...)
	command.Flags().StringVar(&o.name, "name", "", "the `NAME` of one device")
	command.Flags().StringVar(&o.csvPath, "csv", "", csvUsage)
	command.MarkFlagsOneRequired("name", "csv")
	command.MarkFlagsMutuallyExclusive("name", "csv")
}

// load returns the configuration, and the devices of --name or --csv without tokens.
func (o *gatewayDeviceOptions) load(ctx context.Context, out *console) (*config.Gateway, []*gateway.Device, error) {
	settings, err := o.configFlags.loadGateway(ctx)
	if err != nil {
		return nil, nil, err
	} else if o.csvPath == "" {
		return settings, []*gateway.Device{{Name: o.name, GatewayDevice: o.defaults}}, wrapFlagError("name", record.ValidateName(o.name))
	}
	content, err := out.readInputFile(o.csvPath, maxCSVBytes)
	if err != nil {
		return nil, nil, err
	}
	var devices []*gateway.Device
	if content, err = io.ReadAll(config.NewTextReader(bytes.NewReader(content))); err == nil {
		devices, err = parseGatewayCSV(string(content), o.defaults)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", o.csvPath, err)
	}
	return settings, devices, nil
}

// parseGatewayCSV reads an enrollment CSV that may have the further columns kernel, parameters and reference.
func parseGatewayCSV(text string, defaults config.GatewayDevice) (devices []*gateway.Device, _ error) {
	known := map[string]config.GatewayDevice{}
	_, err := visitEnrollmentCSV(text, record.RoleDevice, false, func(name string, header, row []string) error {
		getCell := func(titles ...string) string {
			if index := findColumn(header, titles); index >= 0 && index < len(row) {
				return strings.TrimSpace(row[index])
			}
			return ""
		}
		settings := config.GatewayDevice{
			Kernel: cmp.Or(getCell("kernel"), defaults.Kernel), Parameters: cmp.Or(getCell("parameters"), defaults.Parameters), Reference: cmp.Or(getCell("reference"), defaults.Reference),
		}
		if earlier, isRepeated := known[name]; !isRepeated {
			devices, known[name] = append(devices, &gateway.Device{Name: name, GatewayDevice: settings}), settings
		} else if earlier != settings {
			return fmt.Errorf("name %s appears earlier with another kernel, parameters or reference", name)
		}
		return nil
	})
	return devices, err
}

func newGatewayAddCommand() *cobra.Command {
	var o gatewayDeviceOptions
	command := newCommand("add --config FILE (--name NAME | --csv FILE)", "Create the keys and tokens of devices, or change their defaults, and print the tokens", cobra.NoArgs, o.addDevices)
	command.Long = `Create the keys and tokens of devices, or change their defaults, and print the tokens.

With --csv, the output is a CSV with the columns name and token. A known device keeps its key, its token
and each default that is not given, so repeating the command is safe. A running gateway follows within a second.`
	o.registerFlags(command, "a CSV `FILE` with the column name, and optionally kernel, parameters and reference")
	command.Flags().StringVar(&o.defaults.Kernel, "kernel", "", "the `KERNEL` of a job that names none")
	command.Flags().StringVar(&o.defaults.Parameters, "parameters", "", "that kernel's default parameters, as `QUERY` text")
	command.Flags().StringVar(&o.defaults.Reference, "reference", "", "the reference `TEXT` of a job that has none")
	command.Flags().BoolVar(&o.replacesToken, "new-token", false, "replace the token of a known device")
	return command
}

// completeDevice gives device a token and its earlier defaults, and validates it.
func (o *gatewayDeviceOptions) completeDevice(registry *gateway.Registry, m *manifest.Manifest, device *gateway.Device) error {
	known, err := registry.FindDevice(device.Name)
	if err == nil {
		if device.Kernel = cmp.Or(device.Kernel, known.Kernel); device.Kernel == known.Kernel {
			device.Parameters = cmp.Or(device.Parameters, known.Parameters)
		}
		device.Reference, device.Token = cmp.Or(device.Reference, known.Reference), known.Token
	} else if !errors.Is(err, gateway.ErrUnknownDevice) {
		return err
	}
	if device.Token == "" || o.replacesToken {
		device.Token = gateway.NewToken(device.Name)
	}
	if device.Kernel == "" && device.Parameters != "" {
		return errors.New("default parameters need a default kernel")
	}
	_, err = gateway.ValidateJob(m.GetLatest(), client.Job{Kernel: cmp.Or(device.Kernel, m.GetLatest().Kernels[0].Name), Parameters: device.Parameters, Reference: device.Reference})
	return err
}

func (o *gatewayDeviceOptions) addDevices(ctx context.Context, out *console, _ []string) error {
	settings, devices, err := o.load(ctx, out)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(devices, func(device *gateway.Device) bool {
		return device.Kernel != "" && !hasKernel(settings.Consortium, device.Kernel)
	}) {
		fetchCatalog(ctx, settings.Consortium)
	}
	registry, hasPolled := gateway.NewRegistry(settings), false
	for _, device := range devices {
		if err = o.completeDevice(registry, settings.Consortium, device); err != nil && !hasPolled {
			epochs.PollSeats(ctx, settings.Consortium) // An amendment may have added the kernel.
			err, hasPolled = o.completeDevice(registry, settings.Consortium, device), true
		}
		if err != nil {
			return fmt.Errorf("device %s: %w; no device was changed", device.Name, err)
		}
	}
	if err := writeGatewayDevices(ctx, settings, devices); err != nil {
		return fmt.Errorf("%w; repeat the command to continue", err)
	}
	out.logf("Enroll new devices with: tallyport gateway list --config %s | tallyport device enroll --config seat.toml --csv -", o.configFlags.path)
	if o.csvPath == "" {
		out.printf("%s", devices[0].Token)
		return nil
	}
	rows := [][]string{{"name", "token"}}
	for _, device := range devices {
		rows = append(rows, []string{device.Name, device.Token})
	}
	return printCSV(out, rows)
}

func writeGatewayDevices(ctx context.Context, settings *config.Gateway, devices []*gateway.Device) error {
	if err := durable.CreateDirectory(vfs.Default, settings.DeviceDirectory, 0o700); err != nil {
		return err
	}
	registry := gateway.NewRegistry(settings)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxParallelCreations)
	for _, device := range devices {
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			principal := record.Principal{Owner: settings.Seat, Role: record.RoleDevice, Name: device.Name}
			if _, err := loadOrCreateCredential(registry.GetDirectory(device.Name), settings.Consortium, principal, 0); err != nil {
				return err
			}
			return registry.WriteDevice(device)
		})
	}
	return errors.Join(group.Wait(), durable.SyncDirectory(vfs.Default, settings.DeviceDirectory))
}

func printCSV(out *console, rows [][]string) error {
	var text strings.Builder
	if err := csv.NewWriter(&text).WriteAll(rows); err != nil {
		return err
	}
	out.printf("%s", strings.TrimSuffix(text.String(), "\n"))
	return nil
}

func newGatewayListCommand() *cobra.Command {
	var flags configFlags
	command := newCommand("list --config FILE", `Print the devices' public keys and defaults, as a CSV that "device enroll" reads`, cobra.NoArgs,
		func(ctx context.Context, out *console, _ []string) error {
			settings, err := flags.loadGateway(ctx)
			if err != nil {
				return err
			}
			registry, rows := gateway.NewRegistry(settings), [][]string{{"name", "public_key", "kernel", "parameters", "reference"}}
			names, err := registry.ListNames()
			if err != nil {
				return err
			}
			for _, name := range names {
				device, deviceError := registry.FindDevice(name)
				identity, identityError := registry.LoadIdentity(name)
				if err := errors.Join(deviceError, identityError); err != nil {
					return err
				}
				rows = append(rows, []string{name, identity.GetPublicKey().String(), device.Kernel, device.Parameters, device.Reference})
			}
			return printCSV(out, rows)
		})
	flags.registerFlags(command, "gateway", config.GatewaySettings...)
	return command
}

func newGatewayRemoveCommand() *cobra.Command {
	var o gatewayDeviceOptions
	command := newCommand("remove --config FILE (--name NAME | --csv FILE)", "Delete the tokens and defaults of devices; their keys stay, for their open jobs", cobra.NoArgs,
		func(ctx context.Context, out *console, _ []string) error {
			settings, devices, err := o.load(ctx, out)
			if err != nil {
				return err
			}
			registry, removedCount := gateway.NewRegistry(settings), 0
			for _, device := range devices {
				if removalError := registry.RemoveDevice(device.Name); removalError != nil {
					err = errors.Join(err, removalError)
				} else {
					removedCount++
				}
			}
			out.printf("devices removed: %d", removedCount)
			return err
		})
	o.registerFlags(command, "a CSV `FILE` with the column name")
	return command
}

package cli

import (
	"context"
	"os"

	"github.com/spf13/cobra"

	"github.com/kaldmark-port/tallyport/internal/config"
)

// configFlags select a server's configuration. A flag overrides its environment variable, which overrides the file.
type configFlags struct {
	path   string
	values map[*config.Setting]*string
}

// registerFlags adds --config for the file of role, and a flag for each of settings.
func (f *configFlags) registerFlags(command *cobra.Command, role string, settings ...*config.Setting) {
	addRequiredFlag(command, &f.path, "config", "the "+role+"'s configuration `FILE`")
	f.values = map[*config.Setting]*string{}
	for _, setting := range settings {
		f.values[setting] = command.Flags().String(setting.Flag, "", setting.Usage+" (default: "+setting.GetVariable()+", or the file's)")
	}
}

// registerOperatorFlags is registerFlags for a client of a seat's operator endpoint.
func (f *configFlags) registerOperatorFlags(command *cobra.Command) {
	f.registerFlags(command, "seat", config.OperatorAddress)
}

// readOverrides treats an empty variable as unset.
func (f *configFlags) readOverrides() (config.Overrides, error) {
	overrides := config.Overrides{}
	for setting, value := range f.values {
		override := config.Override{Value: *value, Source: "--" + setting.Flag}
		if override.Value == "" {
			override = config.Override{Value: os.Getenv(setting.GetVariable()), Source: setting.GetVariable()}
		}
		if override.Value == "" {
			continue
		} else if err := setting.Validate(override.Value); err != nil {
			return nil, newUsageError("%s: %w", override.Source, err)
		}
		overrides[setting] = override
	}
	return overrides, nil
}

func loadConfig[T any](ctx context.Context, flags *configFlags, load func(config.Loader, string) (*T, error)) (*T, error) {
	overrides, err := flags.readOverrides()
	if err != nil {
		return nil, err
	}
	return config.LoadAmended(ctx, flags.path, func(loader config.Loader, path string) (*T, error) {
		loader.Overrides = overrides
		return load(loader, path)
	})
}

func (f *configFlags) loadSeat(ctx context.Context) (*config.Seat, error) {
	return loadConfig(ctx, f, config.Loader.LoadSeat)
}

func (f *configFlags) loadGateway(ctx context.Context) (*config.Gateway, error) {
	return loadConfig(ctx, f, config.Loader.LoadGateway)
}

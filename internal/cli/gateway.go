package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/gateway"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	gatewayFileName            = "gateway.toml"
	gatewayCertificateFileName = "tls-certificate.pem"
	gatewayKeyFileName         = "tls-key.pem"
	defaultGatewayAddress      = ":8443"
)

func newGatewayCommand() *cobra.Command {
	return newGroup("gateway", "Create and run a gateway, which submits jobs for devices that have no SDK",
		newGatewayInitCommand(), newGatewayAddCommand(), newGatewayListCommand(), newGatewayRemoveCommand(), newGatewayRunCommand())
}

func newGatewayRunCommand() *cobra.Command {
	var flags configFlags
	command := newCommand("run --config FILE", "Run a gateway; SIGTERM stores its open jobs and stops it", cobra.NoArgs,
		func(ctx context.Context, out *console, _ []string) error {
			settings, err := flags.loadGateway(ctx)
			if err != nil {
				return err
			}
			gateway.LimitMemory(settings)
			return runWithLogger(out, settings.Log, func(logger *slog.Logger) error {
				return runTracedGateway(ctx, settings, gateway.Options{Logger: logger})
			})
		})
	flags.registerFlags(command, "gateway", config.GatewaySettings...)
	return command
}

func newGatewayInitCommand() *cobra.Command {
	o := initOptions{name: "gateway"}
	var hosts []string
	file := config.GatewayFile{Manifest: manifestFileName, HTTP: config.GatewayHTTP{CertificateFile: gatewayCertificateFileName, KeyFile: gatewayKeyFileName}}
	command := newCommand("init --directory DIR --manifest FILE --owner OWNER", "Create a gateway's configuration and a self-signed TLS certificate", cobra.NoArgs,
		func(ctx context.Context, out *console, _ []string) error {
			return initGateway(ctx, out, &o, file, hosts)
		})
	addRequiredFlag(command, &o.directory, "directory", "the `DIR` to create")
	addManifestFlag(command, &o.manifestPath)
	addRequiredFlag(command, &o.ownerName, "owner", "the `OWNER` of the gateway's devices")
	command.Flags().StringVar(&file.HTTP.ListenAddress, "listen-address", defaultGatewayAddress, "the `HOST:PORT` for devices")
	command.Flags().StringSliceVar(&hosts, "host", nil, "a `NAME` or IP address by which devices reach the gateway, for its certificate; repeatable (default: the machine's name)")
	return command
}

// listCertificateHosts adds the names by which a gateway at listenAddress is reached in any case.
func listCertificateHosts(hosts []string, listenAddress string) ([]string, error) {
	for _, host := range hosts {
		if _, err := netip.ParseAddr(host); err != nil && (host == "" || config.ValidateAddress(host+":1") != nil) {
			return nil, newUsageError("--host is %.80q, expected a DNS name or an IP address, without a port", host)
		}
	}
	if name, err := os.Hostname(); err == nil && len(hosts) == 0 {
		hosts = []string{name}
	}
	listenHost, _, _ := net.SplitHostPort(listenAddress)
	for _, host := range []string{listenHost, "localhost", "127.0.0.1", "::1"} {
		if host != "" && !net.ParseIP(host).IsUnspecified() && !slices.Contains(hosts, host) {
			hosts = append(hosts, host)
		}
	}
	return hosts, nil
}

func initGateway(ctx context.Context, out *console, o *initOptions, file config.GatewayFile, hosts []string) error {
	m, principal, err := o.load(ctx, record.RoleDevice)
	if err != nil {
		return err
	}
	configPath, certificatePath, keyPath := filepath.Join(o.directory, gatewayFileName), filepath.Join(o.directory, gatewayCertificateFileName), filepath.Join(o.directory, gatewayKeyFileName)
	hosts, err = listCertificateHosts(hosts, file.HTTP.ListenAddress)
	if err := errors.Join(err, wrapFlagError("listen-address", config.ValidateAddress(file.HTTP.ListenAddress)), requireAbsent(configPath), requireAbsent(keyPath)); err != nil {
		return err
	}
	if err := os.MkdirAll(o.directory, 0o700); err != nil {
		return err
	}
	if err := copyManifest(filepath.Join(o.directory, manifestFileName), m); err != nil {
		return err
	}
	if err := errors.Join(config.WriteEpochFile(o.directory, m), gateway.CreateTLSFiles(certificatePath, keyPath, hosts)); err != nil {
		return err
	}
	file.Owner = m.GetLatest().Owners[principal.Owner].Name
	if err := file.Write(configPath); err != nil {
		return err
	}
	out.printTable(table{{"configuration", configPath}, {"certificate", fmt.Sprintf("%s, for %s", certificatePath, strings.Join(hosts, ", "))}})
	out.logf("Add a device with: tallyport gateway add --config %s --name NAME --kernel KERNEL", configPath)
	return nil
}

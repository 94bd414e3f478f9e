package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/manifest"
)

func newKernelListCommand() *cobra.Command {
	var manifestPath string
	var timeout time.Duration
	var asJSON bool
	command := newCommand("list --manifest FILE", "List the versions of the users' kernels, and which owners offer them", cobra.NoArgs,
		func(ctx context.Context, out *console, _ []string) error {
			m, err := config.LoadManifest(manifestPath)
			if err != nil {
				return err
			}
			seats := client.New(m, client.Options{})
			defer seats.Close()
			ctx, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			seats.UpdateManifest(ctx) // An amendment may have replaced an owner.
			versions, err := seats.ListKernels(ctx)
			if err != nil {
				return err
			}
			slices.SortStableFunc(versions, func(a, b client.KernelVersion) int {
				return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Version, b.Version))
			})
			if asJSON {
				return out.printJSON(versions)
			}
			printKernelVersions(out, versions)
			return nil
		})
	command.Long = `List the versions of the users' kernels, as three seats confirm them.

Each owner's column has the number of its workers that offer the version. It has "-" if the owner has neither approved
nor installed the version, and "on request" if it offers the version only to devices that pin it.`
	addManifestFlag(command, &manifestPath)
	addTimeoutFlag(command, &timeout, readTimeout)
	addJSONFlag(command, &asJSON)
	return command
}

func printKernelVersions(out *console, versions []client.KernelVersion) {
	if len(versions) == 0 {
		out.printf("the consortium has only the built-in kernels")
		return
	}
	rows := table{{"KERNEL", "STATE"}}
	for _, offer := range versions[0].Owners {
		rows[0] = append(rows[0], offer.Owner)
	}
	rows[0] = append(rows[0], "DIGEST")
	for _, version := range versions {
		row := []any{fmt.Sprintf("%s/%d", version.Name, version.Version), "not released"}
		if version.IsDefault {
			row[1] = "default"
		} else if version.IsReleased {
			row[1] = "released"
		}
		for _, offer := range version.Owners {
			cell := fmt.Sprint(offer.WorkerCount)
			if offer.Approval == "on_request" {
				cell += " on request"
			} else if offer.Approval == "" && offer.WorkerCount == 0 {
				cell = "-"
			}
			row = append(row, cell)
		}
		rows.addRow(append(row, version.Digest)...)
	}
	out.printTable(rows)
}

// fetchCatalog lets m find the released kernels, unless too few seats answer in time.
func fetchCatalog(ctx context.Context, m *manifest.Manifest) {
	seats := client.New(m, client.Options{})
	defer seats.Close()
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	seats.FetchKernel(ctx, client.Job{}) // No kernel has this name, so the client asks.
}

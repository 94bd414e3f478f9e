package cli

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/record"
)

func newStatusCommand() *cobra.Command {
	var manifestPath string
	var timeout time.Duration
	var asJSON, listsLinks bool
	command := newCommand("status --manifest FILE", "Print the seats, log height, workers, load and standing", cobra.NoArgs,
		func(ctx context.Context, out *console, _ []string) error {
			m, err := config.LoadManifest(manifestPath)
			if err != nil {
				return err
			}
			statusClient := client.New(m, client.Options{})
			defer statusClient.Close()
			ctx, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			status, err := statusClient.GetStatus(ctx)
			if err != nil {
				return err
			}
			if asJSON {
				return out.printJSON(status)
			}
			printStatus(out, status)
			printKernelAgreements(out, status.KernelAgreements)
			printWorkerLinks(out, status, listsLinks)
			return nil
		})
	addManifestFlag(command, &manifestPath)
	addTimeoutFlag(command, &timeout, readTimeout)
	addJSONFlag(command, &asJSON)
	command.Flags().BoolVar(&listsLinks, "links", false, "list every worker, not only those that are down")
	return command
}

func printStatus(out *console, status *client.Status) {
	rows := table{{"OWNER", "SEAT", "HEIGHT", "LAG", "WORKERS UP", "SLOTS/CONTRACT", "OPEN RUNS", "OPEN JOBS", "EVIDENCE", "SUSPECTS", "RULES", "BUILD"}}
	rulesVersions := map[uint32]bool{}
	reachableCount := 0
	for _, owner := range status.Owners {
		phase, height, rules := "unreachable", "-", "-"
		if owner.Reachable {
			phase, height, rules = owner.Phase, fmt.Sprint(owner.Height), fmt.Sprint(owner.RulesVersion)
			rulesVersions[owner.RulesVersion] = true
			reachableCount++
		}
		rows.addRow(owner.Name, phase, height, owner.LagRounds, fmt.Sprintf("%d/%d", owner.WorkersUp, owner.WorkersEnrolled),
			fmt.Sprintf("%d/%d", owner.Slots, owner.ContractedSlots), owner.OpenRuns, owner.OpenJobs, owner.EvidenceCount, formatSuspects(status, owner),
			rules, cmp.Or(owner.Build, "-"))
	}
	out.printf("%d of %d seats answered; the log needs %d", reachableCount, record.OwnerCount, record.Quorum)
	if len(rulesVersions) > 1 {
		out.printf("the seats have different rules versions, and refuse each other; see the upgrade steps in docs/upgrades.md")
	}
	out.printf("height %d, round %d, %d open jobs, as the seat of %s reports without proof\n", status.Height, status.Round, status.OpenJobs, status.Seat)
	out.printTable(rows)
}

// formatSuspects lists the owners whose workers have served owner's devices badly.
func formatSuspects(status *client.Status, owner client.OwnerStatus) string {
	var names []string
	for index, standing := range owner.Standing {
		if standing.Suspect && index < len(status.Owners) {
			names = append(names, status.Owners[index].Name)
		}
	}
	if len(names) == 0 {
		return "-"
	}
	return strings.Join(names, ",")
}

// printKernelAgreements prints nothing about a kernel whose votes have always matched.
func printKernelAgreements(out *console, kernels []client.KernelAgreement) {
	for _, kernel := range kernels {
		if kernel.DisputedJobs == 0 {
			continue
		}
		verdict := "at most two lying owners, or ones with other CPUs or files, can explain that"
		if kernel.HonestOwnersDisagree {
			verdict = "HONEST OWNERS DISAGREE, so the kernel is not deterministic, and one input can be certified with two outputs"
		}
		out.printf("kernel %s version %d: votes differed in %d of %d jobs (outvoted: %s); %s",
			kernel.Name, kernel.Version, kernel.DisputedJobs, kernel.Jobs, cmp.Or(strings.Join(kernel.OutvotedOwners, ","), "none"), verdict)
	}
}

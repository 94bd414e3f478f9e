package cli

import (
	"context"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/kaldmark-port/tallyport/internal/audit"
)

func newAuditUsageCommand() *cobra.Command {
	var inputCosts map[string]int64
	command := newAuditReportCommand("usage", "Sum the compute that owners gave and used, by contract, kernel and pair of owners",
		func(ctx context.Context, out *console, source audit.Source, asJSON bool) error {
			source.InputCostsMsPerMiB = map[string]uint16{}
			for kernel, costMs := range inputCosts {
				if !strings.Contains(kernel, "/") || costMs < 0 || costMs > math.MaxUint16 {
					return newUsageError("--input-cost is %s=%d, expected NAME/VERSION=MS with 0 to %d ms", kernel, costMs, math.MaxUint16)
				}
				source.InputCostsMsPerMiB[kernel] = uint16(costMs)
			}
			return printUsage(ctx, out, source, asJSON)
		})
	command.Flags().StringToInt64Var(&inputCosts, "input-cost", nil, "the input_cost_ms_per_mib of a released kernel, as `NAME/VERSION=MS`; repeatable")
	return command
}

func printUsage(ctx context.Context, out *console, source audit.Source, asJSON bool) error {
	usage, err := audit.ComputeUsage(ctx, source)
	if err != nil {
		return err
	}
	if asJSON {
		return out.printJSON(usage)
	}
	out.printf("heights %s, %s of log time", usage.Heights, time.Duration(usage.ElapsedMs)*time.Millisecond)
	out.printTable(buildContractTable(usage))
	if len(usage.Kernels) > 0 {
		out.printf("\nslot-seconds that each owner's workers gave, and that its devices used:")
		out.printTable(buildKernelTable(usage))
		out.printf("\nslot-seconds that each row's workers gave to each column's devices:")
		out.printTable(buildPairTable(&usage.Exchange))
	}
	printNotes(out, usage.Coverage)
	return nil
}

func buildContractTable(usage *audit.Usage) table {
	formatRounded := func(durationMs uint64) string { return fmt.Sprintf("%.1f", float64(durationMs)/1000) }
	rows := table{{"OWNER", "JOBS", "CERTIFIED", "FAILED", "COUNTED RUNS", "DELIVERED SLOT-S", "CONTRACTED SLOT-S", "UTILIZATION"}}
	for _, owner := range usage.Owners {
		rows.addRow(owner.Name, owner.JobsSubmitted, owner.JobsCertified, owner.JobsFailed, owner.CountedRuns,
			formatRounded(owner.CountedCostMs), formatRounded(owner.ContractedCostMs), fmt.Sprintf("%.1f%%", 100*owner.Utilization))
	}
	return rows
}

// formatSlotSeconds does not round, so that rows and columns add up.
func formatSlotSeconds(costMs uint64) string {
	return fmt.Sprintf("%d.%03d", costMs/1000, costMs%1000)
}

func buildKernelTable(usage *audit.Usage) table {
	rows := table{{"KERNEL", "VERSION", "OWNER", "GIVEN", "USED", "NET"}}
	addBalances := func(kernel string, version any, exchange *audit.Exchange) {
		for _, balance := range exchange.Balances {
			givenMs, usedMs := balance.Given.CostMs, balance.Used.CostMs
			if balance.Given.Runs+balance.Used.Runs > 0 {
				rows.addRow(kernel, version, balance.Owner, formatSlotSeconds(givenMs), formatSlotSeconds(usedMs), fmt.Sprintf("%+.3f", float64(int64(givenMs-usedMs))/1000))
			}
		}
	}
	for _, kernel := range usage.Kernels {
		addBalances(kernel.Name, kernel.Version, &kernel.Exchange)
	}
	addBalances("(all)", "-", &usage.Exchange)
	return rows
}

func buildPairTable(exchange *audit.Exchange) table {
	costsMs := map[[2]string]uint64{}
	for _, pair := range exchange.Pairs {
		costsMs[[2]string{pair.WorkerOwner, pair.DeviceOwner}] = pair.CostMs
	}
	rows := table{{"WORKERS OF"}}
	for _, giver := range exchange.Balances {
		row := []any{giver.Owner}
		for _, user := range exchange.Balances {
			row = append(row, formatSlotSeconds(costsMs[[2]string{giver.Owner, user.Owner}]))
		}
		rows[0] = append(rows[0], giver.Owner)
		rows.addRow(row...)
	}
	return rows
}

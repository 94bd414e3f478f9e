package cli

import (
	"cmp"
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/kaldmark-port/tallyport/internal/seat/operator"
	"github.com/kaldmark-port/tallyport/record"
)

func newListCommand(role record.Role) *cobra.Command {
	var flags configFlags
	var asJSON bool
	command := newCommand("list --config FILE", fmt.Sprintf("List the owner's enrolled and revoked %ss", role), cobra.NoArgs,
		func(ctx context.Context, out *console, _ []string) error {
			seatConfig, err := flags.loadSeat(ctx)
			if err != nil {
				return err
			}
			ctx, cancel := context.WithTimeout(ctx, readTimeout)
			defer cancel()
			principals, err := newOperatorClient(seatConfig).ListPrincipals(ctx, role)
			if err != nil {
				return err
			}
			if asJSON {
				return out.printJSON(principals)
			}
			out.printTable(newPrincipalTable(role, principals))
			return nil
		})
	flags.registerOperatorFlags(command)
	addJSONFlag(command, &asJSON)
	return command
}

func newPrincipalTable(role record.Role, principals []operator.Principal) (rows table) {
	addRow := func(name, state, lastSequence, address, slots, openRuns, key any) {
		switch role {
		case record.RoleDevice:
			rows.addRow(name, state, lastSequence, key)
		case record.RoleWorker:
			rows.addRow(name, state, address, slots, openRuns, key)
		default:
			rows.addRow(name, state, key)
		}
	}
	addRow("NAME", "STATE", "LAST SEQUENCE", "ADDRESS", "SLOTS", "OPEN RUNS", "PUBLIC KEY")
	for _, listed := range principals {
		key := "-"
		if listed.Key != (record.PublicKey{}) {
			key = listed.Key.String()
		}
		addRow(listed.Name, listed.State, listed.LastSequence, cmp.Or(listed.Address, "-"), listed.Slots, listed.OpenRuns, key)
	}
	return rows
}

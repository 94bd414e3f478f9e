package cli

import (
	"fmt"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/worker/seatlink"
)

// printWorkerLinks lists the links that are not healthy, or all if listsAll.
func printWorkerLinks(out *console, status *client.Status, listsAll bool) {
	formatMbit := func(bytesPerSecond uint64) string { return fmt.Sprintf("%.1f", float64(bytesPerSecond)*8/1e6) }
	rows := table{{"WORKER", "LINK", "IN MBIT/S", "OUT MBIT/S", "MB IN FLIGHT", "PROBE MS"}}
	for _, owner := range status.Owners {
		for _, link := range owner.WorkerLinks {
			if listsAll || link.State != seatlink.LinkHealthy.String() {
				rows.addRow(owner.Name+"/"+link.Worker, link.State, formatMbit(link.ReceivedBytesPerSecond), formatMbit(link.SentBytesPerSecond),
					fmt.Sprintf("%.1f", float64(link.BytesInFlight)/1e6), fmt.Sprintf("%.1f", link.ProbeMs))
			}
		}
	}
	if len(rows) > 1 {
		out.printf("")
		out.printTable(rows)
	}
}

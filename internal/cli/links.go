package cli

import (
	"github.com/kaldmark-port/tallyport/client"
)

// printWorkerLinks lists the links that are not healthy, or all if listsAll.
func printWorkerLinks(out *console, status *client.Status, listsAll bool) {
	rows := table{{"WORKER", "LINK"}}
	for _, owner := range status.Owners {
		for _, link := range owner.WorkerLinks {
			if listsAll || link.State != "healthy" {
				rows.addRow(owner.Name+"/"+link.Worker, link.State)
			}
		}
	}
	if len(rows) > 1 {
		out.printf("")
		out.printTable(rows)
	}
}

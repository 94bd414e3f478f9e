package relay

import "github.com/kaldmark-port/tallyport/record"

// ListSiblings returns the workers of this one's owner that were up in the last view.
func (d *Directory) ListSiblings() (siblings []record.Endpoint) {
	for index, worker := range d.view.Owners[d.owner].Workers {
		if endpoint := d.FindWorker(record.WorkerID{Owner: d.owner, Index: uint16(index)}); endpoint != nil && worker.Slots > 0 {
			siblings = append(siblings, *endpoint)
		}
	}
	return siblings
}

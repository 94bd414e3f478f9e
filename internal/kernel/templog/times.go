package templog

import (
	"cmp"

	"github.com/kaldmark-port/tallyport/internal/kernel/timestamp"
)

// timeState collects the times of the readings, whose date order only the whole file decides.
type timeState struct {
	timestamps timestamp.Parser
	// times holds each reading's Unix milliseconds under each order, and firstInvalid the first date that rules an order out.
	times        [][timestamp.OrderCount]int64
	firstInvalid [timestamp.OrderCount]location
	// offsetMs belongs to offsetZone, the zone of the last row.
	offsetZone                                          string
	offsetMs                                            int64
	mayBeCounter, mayBeCompactDates, hasOnlyDottedDates bool
}

func (p *parser) addTime(parsed timestamp.Timestamp, cell location) {
	if zone := p.zone.resolveValue(parsed.Zone, cell); zone != p.offsetZone {
		p.offsetZone, p.offsetMs = timestamp.ParseZone(zone)
	}
	for order, localMs := range parsed.LocalMs {
		if parsed.LocalMs[order] -= p.offsetMs; localMs == timestamp.Invalid && p.firstInvalid[order].Line == 0 {
			p.firstInvalid[order], p.timestamps.IsExcluded[order] = cell, true
		}
	}
	p.mayBeCounter = p.mayBeCounter && (len(p.times) == 0 || abs(parsed.LocalMs[0]-p.times[len(p.times)-1][0]) <= 1000)
	p.mayBeCompactDates = p.mayBeCompactDates && timestamp.MayBeCompactDate(cell.Text)
	p.times, p.hasOnlyDottedDates = append(p.times, parsed.LocalMs), p.hasOnlyDottedDates && parsed.HasDots
}

// resolveTimes sets the times of the readings under the one date order that fits the whole file.
func (p *parser) resolveTimes() error {
	declared, cell := cmp.Or(p.DateOrder, p.dateOrder.stated), p.firstRow.LocateCell(p.timeColumns[0])
	if declared == "" && p.hasOnlyDottedDates {
		declared = "dmy"
	}
	if p.TimeColumn == "" && (p.mayBeCompactDates || (p.mayBeCounter && len(p.times) > 1)) {
		return cell.Rejectf("may be Unix time, a counter or a date without separators; export dates, or set time_column")
	}
	isResolved := false
	for order, invalid := range p.firstInvalid {
		if timestamp.Orders[order] == declared && invalid.Line > 0 {
			return invalid.Rejectf("is not a date in the order %s; set date_order", declared)
		} else if invalid.Line > 0 || (declared != "" && timestamp.Orders[order] != declared) {
			continue
		}
		for index, times := range p.times {
			if isResolved && p.log.Readings[index].UnixMs != times[order] {
				return cell.Rejectf("fits several orders of day, month and year; set date_order to dmy, mdy or ymd")
			}
			p.log.Readings[index].UnixMs = times[order]
		}
		isResolved = true
	}
	return nil
}

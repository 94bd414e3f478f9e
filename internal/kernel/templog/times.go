package templog

import (
	"cmp"
	"strings"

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
	// These tell how complete the times of day are. hasFullClock is set once one cannot lack an AM or a PM.
	firstTimeOfDayMs                                         int64
	hasFirstClock, hasMinutes, hasVaryingClock, hasFullClock bool
	// meridiemNote is the first name or note that says that times are PM.
	meridiemNote location
	// These count the rows whose offset may be the end of a range: it differs from the last one, or follows the time of day.
	changedOffsetCount, laterOffsetCount int
}

const msPerMinute, msPerHour = 60_000, 3_600_000

// parseTime sets parsed to the time of row. A date cell may have a time of day beside the
// clock's column. It must then agree, or be the midnight that spreadsheets and databases add, unless time_column decides.
func (p *parser) parseTime(row record, parsed *timestamp.Timestamp) (cell location, isValid bool, err error) {
	cell = row.LocateCell(p.timeColumns[0])
	dateCell := cell
	if p.hasClockColumn {
		cell.Text = timestamp.TrimClock(cell.Text)
	}
	hasOwnClock := len(cell.Text) < len(dateCell.Text)
	for _, index := range p.timeColumns[1:] {
		cell.Text += " " + row.GetCell(index)
	}
	*parsed, isValid = p.timestamps.Parse(cell.Text)
	if hasOwnClock {
		switch own, isOwnValid := p.timestamps.Parse(dateCell.Text); {
		case !isOwnValid:
			isValid = false
		case isValid && own.GetTimeOfDayMs()/msPerMinute == parsed.GetTimeOfDayMs()/msPerMinute && (own.GetTimeOfDayMs() != 0 || parsed.GetTimeOfDayMs() == 0),
			row.GetCell(p.timeColumns[1]) == "" && own.GetTimeOfDayMs() != 0:
			*parsed, cell, isValid = own, dateCell, true
		case own.GetTimeOfDayMs() != 0 && !p.isClockSelected:
			err = dateCell.Rejectf("has another time of day than column %d; set time_column=%[1]d if that column is right, or else ignore_columns=%[1]d",
				p.timeColumns[1]+1)
		case own.Zone != "" && parsed.Zone == "":
			p.zone.addException(dateCell)
		}
	}
	return cell, isValid, err
}

// checkRanges rejects times such as 04:00-05:00 whose offsets behave like the ends of ranges.
func (p *parser) checkRanges() error {
	const minChangeCount = 3 // The first offset counts too, and daylight-saving time explains a second one.
	cell := p.firstRow.LocateCell(p.timeColumns[len(p.timeColumns)-1])
	if p.changedOffsetCount >= minChangeCount && 2*p.changedOffsetCount > len(p.times) {
		return cell.Rejectf("may be a range of times, since the offset changes from row to row; keep one time in each cell, or set time_column to another column")
	} else if p.laterOffsetCount == len(p.times) && p.zone.used != p.TimeZone {
		return cell.Rejectf("may be a range of times; keep one time in each cell, or set time_zone=%s if it ends with an offset", p.offsetZone)
	}
	return nil
}

func (p *parser) addTime(parsed *timestamp.Timestamp, cell location) {
	if zone := p.zone.resolveValue(parsed.Zone, cell); zone != p.offsetZone {
		if p.offsetZone, p.offsetMs = timestamp.ParseZone(zone); parsed.MayBeRange {
			p.changedOffsetCount++
		}
	}
	timeOfDayMs := parsed.GetTimeOfDayMs()
	if len(p.times) == 0 {
		p.firstTimeOfDayMs, p.hasFirstClock = timeOfDayMs, parsed.HasClock
	}
	p.hasVaryingClock = p.hasVaryingClock || timeOfDayMs != p.firstTimeOfDayMs
	p.hasMinutes = p.hasMinutes || timeOfDayMs%msPerHour != 0
	p.hasFullClock = p.hasFullClock || parsed.HasMeridiem || parsed.IsUnix || timeOfDayMs < msPerHour || timeOfDayMs >= 13*msPerHour
	if parsed.MayBeRange && (-p.offsetMs > timeOfDayMs || p.offsetMs == 0) && !strings.Contains(cell.Text, "T") {
		p.laterOffsetCount++
	}
	for order, localMs := range &parsed.LocalMs {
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
	if p.meridiemNote.Line > 0 && !p.hasFullClock {
		return p.meridiemNote.Rejectf("may give the AM or PM that the times lack; write it in each row, or set ignore_lines=%d if they are 24-hour times", p.meridiemNote.Line)
	} else if p.TimeColumn == "" && (p.mayBeCompactDates || (p.mayBeCounter && len(p.times) > 1)) {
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

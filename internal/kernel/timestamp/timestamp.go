// Package timestamp derives layouts of package time from the dates in a file, and parses them. It uses no time zone data.
package timestamp

import (
	"bytes"
	"math"
	"strconv"
	"strings"
	"time"
)

const (
	// OrderCount is the length of Orders.
	OrderCount = 3
	// Invalid stands for a date that does not exist in an order.
	Invalid = math.MinInt64
	// MaxUnixMs is the start of the year 2201, and bounds all times.
	MaxUnixMs = 7_289_654_400_000

	secondsDigits = 10
	// maxTextBytes and maxFormatCount bound the work for one cell, and for all formats of a file.
	maxTextBytes, maxFormatCount = 80, 4096
)

// Orders are the interpretations of a date such as 01/02/03.
var Orders = [OrderCount]string{"dmy", "mdy", "ymd"}

// Timestamp is a parsed cell.
type Timestamp struct {
	*Format
	// LocalMs holds the time before any offset applies, under each of Orders, or Invalid.
	LocalMs [OrderCount]int64
	// Zone is a name from ParseZone, or empty.
	Zone string
}

// MsPerDay is the length of a day at a fixed offset.
const MsPerDay = 24 * 60 * 60 * 1000

// GetTimeOfDayMs returns the local time since midnight, which is the same under each order.
func (t *Timestamp) GetTimeOfDayMs() int64 {
	return max(t.LocalMs[0], t.LocalMs[1], t.LocalMs[2]) % MsPerDay
}

// Parser caches formats and zones, so that a row costs no regular expression. The zero value is ready to use.
type Parser struct {
	// IsExcluded marks the Orders that the caller has ruled out.
	IsExcluded [OrderCount]bool
	formats    map[string]*Format
	zones      map[string]string
}

// IsFull reports whether the cache of formats is at its limit, after which Parse fails for each text of a new format.
func (p *Parser) IsFull() bool { return len(p.formats) >= maxFormatCount }

func (p *Parser) findFormat(text string) *Format {
	if len(text) > maxTextBytes {
		return nil
	}
	shape := append(make([]byte, 0, maxTextBytes), text...)
	for index, character := range shape {
		if isDigit(character) {
			shape[index] = '0'
		}
	}
	format, isCached := p.formats[string(shape)]
	if !isCached && !p.IsFull() && bytes.IndexByte(shape, '0') >= 0 {
		if p.formats == nil {
			p.formats, p.zones = map[string]*Format{}, map[string]string{}
		}
		format = deriveFormat(text)
		p.formats[string(shape)] = format
	}
	return format
}

// Parse reads Unix seconds or milliseconds, or a date with an optional zone and an optional time of day before or after it.
func (p *Parser) Parse(text string) (parsed Timestamp, isValid bool) {
	switch parsed.Format = p.findFormat(text); {
	case parsed.Format == nil:
		return parsed, false
	case parsed.IsUnix: // Both forms start with the seconds. The years 2001 to 2096 are accepted.
		whole, _ := strconv.ParseInt(text[:secondsDigits], 10, 64)
		unixMs := whole * 1000
		if fraction := strings.TrimLeft(text[secondsDigits:], ".,"); fraction != "" {
			milliseconds, _ := strconv.Atoi((fraction + "00")[:3])
			unixMs += int64(milliseconds)
		}
		return Timestamp{parsed.Format, [...]int64{unixMs, unixMs, unixMs}, "UTC"}, unixMs >= 1e12 && unixMs < 4e12
	case !parsed.isNormalized:
		text = normalize(text)
	}
	if parsed.layouts[0] == "2006-1-2T15:04:05" && strings.HasSuffix(text, "Z") { // Package time has a faster parser for this form.
		if instant, err := time.Parse(time.RFC3339, text); err == nil && isInRange(instant) {
			return Timestamp{parsed.Format, [...]int64{instant.UnixMilli(), instant.UnixMilli(), instant.UnixMilli()}, "UTC"}, true
		}
	}
	text, zoneText := text[:len(text)-parsed.zoneBytes], text[len(text)-parsed.zoneBytes:]
	if parsed.Zone = p.zones[zoneText]; zoneText != "" && parsed.Zone == "" {
		if parsed.Zone, _ = ParseZone(zoneText); parsed.Zone == "" {
			return parsed, false
		}
		p.zones[zoneText] = parsed.Zone
	}
	for index, layout := range parsed.layouts {
		if parsed.LocalMs[index] = Invalid; layout == "" || p.IsExcluded[index] {
			continue
		}
		if index > 0 && layout == parsed.layouts[0] && !p.IsExcluded[0] {
			parsed.LocalMs[index] = parsed.LocalMs[0]
		} else if instant, err := time.ParseInLocation(layout, text, time.UTC); err == nil && isInRange(instant) {
			parsed.LocalMs[index], isValid = instant.UnixMilli(), true
		}
	}
	return parsed, isValid
}

func isInRange(instant time.Time) bool { return instant.Unix() >= 0 && instant.UnixMilli() < MaxUnixMs }

// IsTimestamp reports whether Parse accepts text.
func (p *Parser) IsTimestamp(text string) bool {
	_, isValid := p.Parse(text)
	return isValid
}

// MayBeCompactDate reports whether a Unix time is also a date such as 2026031308 or 2603130800.
func MayBeCompactDate(text string) bool {
	_, hourError := time.Parse("2006010215", text)
	_, minuteError := time.Parse("0601021504", text)
	return strings.HasPrefix(text, "2") && (hourError == nil || minuteError == nil)
}

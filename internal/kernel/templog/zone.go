package templog

import (
	"fmt"
	"regexp"
	"strings"
)

const zoneAbbreviations = `\b((A?[ECMPW]|AK|NZ|SA|[ABDGHIJKN])[SD]T|[CEW]ES?T|MES?Z|SGT|HKT|MSK|BRT)\b`

var (
	// offsetPattern matches text that is meant as an offset from UTC.
	offsetPattern     = regexp.MustCompile(`\b(utc|gmt)( ?([-+−–\d]|plus|minus)[^)\],;|\t]*|\b)|[ ,;|\t(][-+]\d\d:?[034][05]\b|\+\d\d:?\d\d\b|-\d\d:\d\d\b`)
	bareOffsetPattern = regexp.MustCompile(`[-+−] ?\d\d?\b`)
	// zoneRowPattern matches the key of a metadata row that gives the zone.
	zoneRowPattern = regexp.MustCompile(`time ?zone( offset)?|zeitzone|fuseau horaire|\btz\b|(utc|gmt|time) ?offset|offset (from|to) (utc|gmt)`)
	// These match the name of a zone. It cannot be converted, because replicas share no zone database.
	zoneAbbreviationPattern = regexp.MustCompile(zoneAbbreviations + `|(:\d\d( [AP]M)?|[Tt]ime(stamp)?) \(?([A-FH-Z][A-Z]{1,3}T)\b`)
	zoneNamePattern         = regexp.MustCompile(
		`(^\W*|[,;|\t])(zone|offset) ?([:=,;|\t]|$)|` +
			`local ?time|times? (\w+ )?local|(standard|summer|eastern|central|mountain|pacific) time|daylight|(orts|sommer)zeit|\b(africa|america|asia|atlantic|australia|europe|pacific|us|etc)/`)
	// bracketPattern matches a remark in a column name, and timeFormatPattern one that gives only the format.
	bracketPattern    = regexp.MustCompile(`[(\[][^)\]]*`)
	timeFormatPattern = regexp.MustCompile(`^([^a-z+]|\b([ymdhsfjt]+|ts|am|pm|iso\d*|hours?)\b|\dh\b)*$`)
)

// ParseZone returns the canonical form of an offset such as "GMT-6" or "+05:30", or "".
func ParseZone(text string) string {
	cursor := scanner{text: strings.NewReplacer("utc", "UTC", "gmt", "GMT").Replace(toLowerASCII(text))}
	offsetMs, hasZone := readZone(&cursor)
	if !hasZone || strings.TrimSpace(cursor.text) != "" {
		return ""
	}
	return formatZone(offsetMs)
}

func formatZone(offsetMs int64) string {
	if offsetMs == 0 {
		return "UTC"
	}
	sign, minutes := '+', offsetMs/msPerMinute
	if minutes < 0 {
		sign, minutes = '-', -minutes
	}
	return fmt.Sprintf("%c%02d:%02d", sign, minutes/60, minutes%60)
}

// findZones returns each zone that label names, with "" for one that is not a fixed offset.
func findZones(label string) (zones []string) {
	text := normalizeLabel(label)
	for _, match := range offsetPattern.FindAllString(text, -1) {
		zones = append(zones, ParseZone(strings.TrimLeft(match, " ,;|\t(")))
	}
	if zoneAbbreviationPattern.MatchString(label) || zoneNamePattern.MatchString(text) {
		zones = append(zones, "")
	}
	return zones
}

// readColumnZone adds what the header of a time column says.
func (t *table) readColumnZone(header location) {
	zones, text := findZones(header.text), offsetPattern.ReplaceAllString(normalizeLabel(header.text), "")
	isUnknown := hasWordPrefix(text, "local", "lokal") || bareOffsetPattern.MatchString(text) ||
		zoneAbbreviationPattern.MatchString(strings.ToUpper(strings.Join(splitWords(header.text), " ")))
	for _, remark := range bracketPattern.FindAllString(text, -1) {
		isUnknown = isUnknown || !timeFormatPattern.MatchString(remark) || strings.HasPrefix(remark[1:], "-")
	}
	if isUnknown {
		zones = []string{""}
	}
	t.zone.addStatements(header, rankColumn, zones...)
}

// readNoteZone adds what a row outside the readings says, with a rank of at most maxRank.
func (t *table) readNoteZone(note location, maxRank rank) {
	text := normalizeLabel(note.text)
	if key := zoneRowPattern.FindStringIndex(text); key != nil {
		t.zone.addStatements(note, maxRank, ParseZone(strings.Trim(text[key[1]:], " :=,;|\t()\"")))
	} else {
		t.zone.addStatements(note, rankMention, findZones(note.text)...)
	}
}

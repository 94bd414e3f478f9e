package templog

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

var (
	// offsetPattern matches text that is meant as an offset from UTC.
	offsetPattern = regexp.MustCompile(`\b(utc|gmt)( ?([-+−–\d]|plus|minus)[^)\],;|\t]*|\b)|[ ,;|\t(][-+]\d\d:?[034][05]\b|\+\d\d:?\d\d\b|-\d\d:\d\d\b`)
	// zoneRowPattern matches the key of a metadata row that gives the zone.
	zoneRowPattern = regexp.MustCompile(`time ?zone( offset)?|zeitzone|fuseau horaire|\btz\b|(utc|gmt|time) ?offset|offset (from|to) (utc|gmt)`)
	// These match the name of a zone. It cannot be converted, because replicas share no zone database.
	zoneAbbreviationPattern = regexp.MustCompile(
		`\b((A?[ECMPW]|AK|NZ|SA|[ABDGHIJKN])[SD]T|[CEW]ES?T|MES?Z|SGT|HKT|MSK|BRT)\b|(:\d\d( [AP]M)?|[Tt]ime(stamp)?) \(?([A-FH-Z][A-Z]{1,3}T)\b`)
	zoneNamePattern = regexp.MustCompile(
		`(^\W*|[,;|\t])(zone|offset) ?([:=,;|\t]|$)|` +
			`local ?time|times? (\w+ )?local|(standard|summer|eastern|central|mountain|pacific) time|daylight|(orts|sommer)zeit|\b(africa|america|asia|atlantic|australia|europe|pacific|us|etc)/`)
	// knownTimeNamePattern matches a column name of which every word is known not to name a zone.
	knownTimeNamePattern = regexp.MustCompile(`^(([ymdhsfj]+|t+|z|ts|am|pm|iso|(date|time|stamp|log|sample|reading|record)+|` +
		`datum|dato|data|fecha|horodatage|et|y|e|und|og|och|en|(uhr)?zeit(punkt|stempel)?|clock|hours?|heure|h?ora|tijd|tid(spunkt)?|klokke(slett)?|` +
		`device|logger|created|recorded|logged|measured|measurement|event|gps|start|end|and|at|of|for|in|every|frequency|min)( |$))*$`)
	// trailingYearPattern matches the year of a time such as "Jun 15 08:00:00 UTC 2026", which is no offset.
	trailingYearPattern = regexp.MustCompile(`(:\d\d UTC) 20\d\d[,;\t]*$`)
	rtcPattern          = regexp.MustCompile(`(?i)\brtc\b`)
	bareOffsetPattern   = regexp.MustCompile(`[-+] ?\d`)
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

// chargedCellPattern matches the level of a lithium cell that keeps a clock running: 2.5 to 4.9 V, or at least 20%.
var chargedCellPattern = regexp.MustCompile(`(?i)^((2[.,][5-9]\d*|[34]([.,]\d+)?) ?(v|volts?)?|(2[5-9]|[34]\d)\d\d ?(mv)?|([2-9]\d|100) ?%)$`)

// removeUnrelatedRTC returns a row without "RTC" if that is part of a name, or the row only says that the real-time clock works.
func removeUnrelatedRTC(text string) string {
	if !rtcPattern.MatchString(text) {
		return text
	}
	key, value := splitKeyValue(text)
	keyWords, words := splitWords(key), splitWords(value)
	isHealthy := len(words) > 0 && healthyWords.matchAll(words) && !strings.ContainsAny(value, digits)
	if namesConsignment(keyWords) || isHealthy || (hasWordPrefix(key, "batt", "volt") && chargedCellPattern.MatchString(value)) {
		return rtcPattern.ReplaceAllString(text, "")
	}
	return text
}

// readColumnZone adds what the header of a time column says.
func (t *table) readColumnZone(header location) {
	zones, text := findZones(header.text), offsetPattern.ReplaceAllString(normalizeLabel(header.text), "")
	if !matchWholeName(knownTimeNamePattern, text) || bareOffsetPattern.MatchString(text) {
		if !bareOffsetPattern.MatchString(text) {
			t.zone.addStatements(header, rankConstraint, zones...)
		}
		zones = []string{""}
	}
	t.zone.addStatements(header, rankColumn, zones...)
}

// namesUTC tells a zone from a signed number or the letter Z, which ParseZone also accepts.
func namesUTC(text string) bool {
	text = toLowerASCII(text)
	return strings.Contains(text, "utc") || strings.Contains(text, "gmt")
}

// readNoteZone adds what a row outside the readings says, with a rank of at most maxRank.
func (t *table) readNoteZone(note location, maxRank rank) {
	text := normalizeLabel(note.text)
	if key := zoneRowPattern.FindStringIndex(text); key != nil {
		t.zone.addStatements(note, maxRank, ParseZone(strings.Trim(text[key[1]:], " :=,;|\t()\"")))
		return
	}
	zones := findZones(trailingYearPattern.ReplaceAllString(note.text, "$1"))
	if key, value := splitKeyValue(note.text); isFalseFlag(value) && value != "0" && ParseZone(key) != "" && namesUTC(key) {
		zones = []string{""} // "UTC,No" does not say which zone applies.
	}
	// Text about the clock that has no number cannot be a time or a duration, so it may name a zone.
	isUnknown := slices.ContainsFunc(strings.Split(removeUnrelatedRTC(note.text), string(t.delimiter)), func(cell string) bool {
		return matchName(clockNamePattern, cell) && !matchWholeName(knownTimeNamePattern, cell)
	})
	if isUnknown && len(zones) == 0 && note.line != t.headerLine && !strings.ContainsAny(text, digits) {
		zones = []string{""}
	}
	// A zone beside a time may be that of this time alone.
	if len(zones) > 0 && timePattern.MatchString(text) {
		maxRank = rankMention
	}
	t.zone.addStatements(note, min(maxRank, rankConstraint), zones...)
}

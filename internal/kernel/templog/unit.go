package templog

import (
	"regexp"
	"slices"
	"strings"
)

var unitNames = map[string]string{
	"c": "c", "oc": "c", "degc": "c", "celsius": "c", "centigrade": "c", "tempc": "c",
	"f": "f", "degf": "f", "fahrenheit": "f", "tempf": "f",
	"k": "k", "kelvin": "k",
}

var (
	// unitSymbolPattern matches a unit letter after a bracket, an underscore or a degree sign. A degree
	// sign in a legacy encoding has become U+FFFD.
	unitSymbolPattern = regexp.MustCompile(`[(\[_°º˚*\x{fffd}] ?([CFKcfk])(?:$|[^A-Za-z0-9-])`)
	// scaledUnitPattern matches a column name such as "Temp (0.1 °C)" or "Temp x10".
	scaledUnitPattern = regexp.MustCompile(`\b0[.,]0*1|[x*×/] ?10+\b|tenth|hundredth|milli|(deci|centi)(deg|c|k|\b)|\b[mcd]°`)
	// knownTemperatureNamePattern matches a column name of which every word is known not to name a unit.
	knownTemperatureNamePattern = regexp.MustCompile(`^((temp|temperatu(re?|ra|ur)|value|reading|actual|avg|average|mean|[abt]|type [jk]|` +
		`ch|channel|probe|sensor|thermocouple|air|supply|return|cargo|product|pulp|usda|reefer|fridge|freezer|container|internal|external|ambient)( |$))*$`)
	// unitRowPattern matches a metadata row that gives the unit, and not "Reefer unit: F".
	unitRowPattern = regexp.MustCompile(`^\W*((temp[a-z]*|measurement)\W*)?(units?|scale|uom|einheit) ?[:=,;|\t]+ ?[^\s,;|]`)
	// unitTopicPattern matches other text about a unit.
	unitTopicPattern = regexp.MustCompile(`°|\bdegrees?\b|(temp[a-z]*|sensor|probe|channel|display|data|engineering) ?units?\b|\bunits? of\b`)
	// unitPhrasePattern matches a row such as "All temperatures in degrees F".
	unitPhrasePattern = regexp.MustCompile(`^(\W*(all|temp[a-z]*|values|readings|units?|are|in|deg[a-z]*)\b)+\W*[a-z]+\W*$`)
	// bareFahrenheitPattern matches an F that is a whole cell or value, or follows a number.
	bareFahrenheitPattern = regexp.MustCompile(`(^|[:=,;|\t]) ?o?[Ff]($|[,;|\t])|\b\d+ ?F\b|[Ff]ah?re|[Ii]mperial`)
)

// parseUnit returns the unit that all of text, such as "°F" or "DEGREE C", denotes, or "".
func parseUnit(text string) string {
	text = strings.TrimLeft(toLowerASCII(unitSymbolReplacer.Replace(text)), " \u00a0°º˚*\ufffd")
	for _, prefix := range []string{"degrees", "degree", "deg", "o"} {
		text = strings.TrimPrefix(text, prefix)
	}
	return unitNames[strings.TrimLeft(text, ". ")]
}

// findUnits returns the temperature units that label names. A single letter counts only where it
// cannot be the name of a probe, as it is in "Type K probe".
func findUnits(label string) (units []string) {
	for _, match := range unitSymbolPattern.FindAllStringSubmatch(unitSymbolReplacer.Replace(label), -1) {
		units = append(units, toLowerASCII(match[1]))
	}
	words := splitWords(label)
	for index, word := range words {
		previous := getCell(words, index-1)
		isLastAfterKeyword := index == len(words)-1 && (index == 0 || hasWordPrefix(previous, "temp", "unit", "scale", "einheit") || previous == "in")
		if unit, isUnit := unitNames[word]; isUnit && (len(word) > 1 || isLastAfterKeyword || previous == "o" || hasWordPrefix(previous, "deg", "grad")) {
			units = append(units, unit)
		}
	}
	slices.Sort(units)
	return slices.Compact(units)
}

// readColumnUnit adds what the header of the temperature column says.
func (t *table) readColumnUnit(header location, hasPreamble bool) {
	units, text := findUnits(header.text), normalizeLabel(header.text)
	// Any row above a column named "Value" may say that it holds another quantity.
	lacksQuantity := hasPreamble && len(t.unit.statements) == 0 && isValueName(header.text)
	isUnknown := lacksQuantity || !matchWholeName(knownTemperatureNamePattern, header.text)
	if scaledUnitPattern.MatchString(text) || (len(units) == 0 && isUnknown) {
		units = []string{""}
	}
	t.unit.addStatements(header, rankColumn, units...)
}

// readNoteUnit adds what a row outside the readings says, with a rank of at most maxRank.
func (t *table) readNoteUnit(note location, maxRank rank) {
	units, text := findUnits(note.text), normalizeLabel(note.text)
	isUnitRow := unitRowPattern.MatchString(text)
	switch {
	case len(units) == 1 && (isUnitRow || unitPhrasePattern.MatchString(text)):
		if scaledUnitPattern.MatchString(text) {
			units[0] = ""
		}
		t.unit.addStatements(note, maxRank, units...)
	case len(units) == 0 && (isUnitRow || (maxRank == rankDeclaration && unitTopicPattern.MatchString(text))),
		!slices.Contains(units, "f") && bareFahrenheitPattern.MatchString(note.text):
		t.unit.addStatements(note, rankMention, "")
	default:
		t.unit.addStatements(note, rankMention, units...)
	}
}

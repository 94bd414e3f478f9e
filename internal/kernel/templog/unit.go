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
	// unitSymbolPattern matches a unit letter after a degree sign, or alone in brackets.
	unitSymbolPattern = regexp.MustCompile(`[°º˚*] ?([CFKcfk])(?:$|[^-A-Za-z0-9\x{c0}-\x{1fff}\x{fffd}])|[(\[] ?([CFKcfk]) ?[)\]]`)
	// numberedLetterPattern matches the name of a probe such as "F1" or "K-2".
	numberedLetterPattern = regexp.MustCompile(`(^|[^A-Za-z]|emp)[CFKcfk][-.#/ ]?\d`)
	// quantityPattern matches a number with a unit, or one that is a whole cell or value, in lowercase text.
	quantityPattern = regexp.MustCompile(`\d ?([°º˚℃℉\x{fffd}]|deg|[cfk]\b)|[:=,;|\t] ?[-+]?\d`)
	// locationLetterPattern matches a location or a person whose name ends in a bracketed letter, in lowercase text.
	locationLetterPattern = regexp.MustCompile(`^(location|site|address|origin|destination|operator) ?[:=,;|\t][a-z\d ]+\([cfk]\)\W*$`)
	// scalingPattern matches a note that the values need arithmetic.
	scalingPattern = regexp.MustCompile(`tenths|hundredths|zehntel|multipl(y|ie)|divide|divisor|scal(e|ing) factor|(values?|temp[a-z]*) ?[x*×] ?10`)
	// fahrenheitNamePattern matches other words for Fahrenheit in lowercase text.
	fahrenheitNamePattern = regexp.MustCompile(`fah?renh|units?\W+imperial|[华華]氏|화씨|аренгейт`)
	// otherScalePattern matches a value that names a scale without a conversion, in lowercase text.
	otherScalePattern = regexp.MustCompile(`[:=,;|\t] ?(rankine|r.aumur)\W*$`)
	// scaledUnitPattern matches a column name such as "Temp (0.1 °C)" or "Temp x10".
	scaledUnitPattern = regexp.MustCompile(`\b0[.,]0*1|[x*×/] ?10+\b|tenth|hundredth|milli|(deci|centi)(deg|c|k|\b)|\b[mcd]°`)
	// knownTemperatureNamePattern matches a column name of which every word is known not to name a unit.
	knownTemperatureNamePattern = regexp.MustCompile(`^((temp|temp[e_]ratu(re?|ra|ur)|f_h?ler|fuehler|sonde|value|reading|actual|avg|average|mean|[abt]|type [jk]|` +
		`ch|channel|probe|sensor|thermocouple|air|supply|return|cargo|product|pulp|usda|reefer|fridge|refrigerator|freezer|vaccine|food|core|room|storage|container|internal|external|ambient)( |$))*$`)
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
	if len(text) > maxValueBytes {
		return ""
	}
	text = strings.TrimLeft(toLowerASCII(unitSymbolReplacer.Replace(text)), " \u00a0°º˚*\ufffd")
	for _, prefix := range []string{"degrees", "degree", "deg", "o"} {
		text = strings.TrimPrefix(text, prefix)
	}
	return unitNames[strings.TrimLeft(text, ". ")]
}

// findUnits returns the temperature units that label names. A single letter counts only where it
// cannot be the name of a probe, as it is in "Type K probe".
func findUnits(label string) (units []string) {
	for _, match := range unitSymbolPattern.FindAllStringSubmatch(normalizeDegreeSigns(label), -1) {
		units = append(units, toLowerASCII(match[1]+match[2]))
	}
	words := splitWords(numberedLetterPattern.ReplaceAllString(label, "${1} probe "))
	units = append(units, findSuffixUnits(label)...)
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

// findSuffixUnits returns the units in a name such as "air_temp_f_avg". In "temp_hold_f", the letter may name the hold.
func findSuffixUnits(label string) (units []string) {
	parts := strings.Split(toLowerASCII(label), "_")
	for index, part := range parts[1:] {
		if end := strings.IndexAny(part, delimiters); end >= 0 {
			part = part[:end]
		}
		if part != "c" && part != "f" && part != "k" {
			continue
		}
		words := splitWords(parts[index])
		if previous := words[max(0, len(words)-1):]; part == "c" || unitPrefixWords.matchAny(previous) {
			units = append(units, part)
		}
	}
	return units
}

var unitPrefixWords = newVocabulary("*temp* t deg* value reading actual avg average mean min max air supply return cargo product pulp ambient setpoint")

// readColumnUnit adds what the header of the temperature column says.
func (t *table) readColumnUnit(header location, hasPreamble bool) {
	units, text := findUnits(header.text), normalizeLabel(header.text)
	// Any row above a column named "Value" may say that it holds another quantity.
	lacksQuantity := hasPreamble && len(t.unit.statements) == 0 && isValueName(header.text)
	isUnknown := lacksQuantity || !matchWholeName(knownTemperatureNamePattern, header.text)
	if scaledUnitPattern.MatchString(text) {
		units = []string{scaledUnit}
	} else if len(units) == 0 && isUnknown {
		units = []string{""}
	}
	t.unit.addStatements(header, rankColumn, units...)
}

// readNoteUnit adds what a row outside the readings says, with a rank of at most maxRank.
func (t *table) readNoteUnit(note location, maxRank rank) {
	units, text := findUnits(note.text), normalizeLabel(note.text)
	isUnitRow := unitRowPattern.MatchString(text)
	key, value := splitKeyValue(note.text)
	// A unit beside a number may be that of the number alone.
	level := min(maxRank, rankConstraint)
	if quantityPattern.MatchString(text) || locationLetterPattern.MatchString(text) {
		level = rankMention
	}
	switch {
	case maxRank > rankMention && scalingPattern.MatchString(text):
		t.unit.addStatements(note, rankConstraint, scaledUnit)
	case len(units) == 1 && isFalseFlag(value) && (parseUnit(key) != "" || (value != "0" && unitPhrasePattern.MatchString(normalizeLabel(key)))):
		t.unit.addStatements(note, rankMention, "") // "Celsius,No" does not say which unit applies.
	case !isUnitRow && len(units) == 0 && unitWords.matchAny(splitWords(key)) && parseUnit(value) != "":
		t.unit.addStatements(note, level, parseUnit(value))
	case len(units) == 0 && otherScalePattern.MatchString(text):
		t.unit.addStatements(note, level, scaledUnit)
	case len(units) == 0 && fahrenheitNamePattern.MatchString(text):
		t.unit.addStatements(note, level, "f")
	case len(units) == 1 && (isUnitRow || unitPhrasePattern.MatchString(text)):
		if scaledUnitPattern.MatchString(text) {
			units[0] = scaledUnit
		}
		t.unit.addStatements(note, maxRank, units...)
	case len(units) == 0 && (isUnitRow || (maxRank == rankDeclaration && unitTopicPattern.MatchString(text))),
		!slices.Contains(units, "f") && bareFahrenheitPattern.MatchString(note.text):
		t.unit.addStatements(note, rankMention, "")
	default:
		t.unit.addStatements(note, level, units...)
	}
}

package templog

import (
	"regexp"
	"slices"
	"strings"
)

var (
	// errorCodePattern matches what a thermometer displays in place of a reading, such as "E01".
	errorCodePattern = regexp.MustCompile(`^[Ee][Rr]?[-. ]?\d{1,3}$`)
	// numberSignPattern matches the "No." of "No. 12", which is no negation.
	numberSignPattern = regexp.MustCompile(`(?i)\bno(?:\. ?| )(\d+)$`)
	// deviationPattern matches an error of the readings, such as "2C low".
	deviationPattern = regexp.MustCompile(`(?i)\d ?(°?[CFK]|°|deg\w*)? (high|low|hi|lo|above|below|over|under|warm|cold|hoch|niedrig)\b`)
	// displacementPattern matches a known word as a verb, as in "left at dock", and not as a position or an attribute.
	displacementPattern = regexp.MustCompile(`(?i)^(left|taken|frozen) (in|at|on|by|with|from|to)\b`)
	// negativeNumberPattern matches a negative number, and no hyphen within a date.
	negativeNumberPattern = regexp.MustCompile(`(^|[ (:])[-−]\d`)
	// brandPattern matches the name of a product with an inner capital.
	brandPattern = regexp.MustCompile(`^[A-Z]([a-z]+[A-Z]|[A-Z]{2,})[a-z]`)
)

// removeTimes returns the row's text with "@" for each date and time.
func (n note) removeTimes() string {
	return timeRemnantPattern.ReplaceAllString(timePattern.ReplaceAllString(n.text, "${1} @ "), "@ ")
}

// hasHarmlessText reports whether the words of a row outside the table are known to leave the readings valid.
func (n note) hasHarmlessText(options Options) bool {
	key, value := splitKeyValue(strings.Replace(n.removeTimes(), "? ", ":", 1))
	keyWords := splitWords(key)
	isStatus, isFreeText := statusWords.matchAny(keyWords), freeTextWords.matchAny(keyWords)
	switch {
	case deniesFault(n.words), verdictWords.matchAll(n.words), n.isSummary():
		return true
	case (isFreeText || sensorWords.matchAll(keyWords)) && deviationPattern.MatchString(value) && !alarmWords.matchAny(n.words):
		return false
	case namesChannel(key) && reportsCondition(value):
		return isHarmlessChannelState(keyWords, value)
	case nameWords.matchAny(keyWords) && value != "" && !isStatus && !isFreeText:
		return isHarmlessName(keyWords, value)
	case doubtWords.matchAny(n.words) && !journeyWords.matchAny(n.words):
		return isFalseFlag(value)
	case options.Unit != "" && (unitWords.matchAny(n.words) || len(findUnits(n.text)) > 0),
		options.TimeZone != "" && (zoneWords.matchAny(n.words) || len(findZones(n.text)) > 0):
		return true
	case value == "":
		return isHarmlessPhrase(key)
	case isFreeText:
		isDescription := !remarkWords.matchAny(keyWords) && metadataWords.matchAny(keyWords) && classifyText(splitWords(value)) >= textUnknown
		return isDescription || isHarmlessPhrase(value) || isMissingValue(value)
	default:
		return isHarmlessSetting(keyWords, value)
	}
}

// isHarmlessName allows any value, except a sentence or a denial in place of the name of the logger or its probe.
func isHarmlessName(key []string, value string) bool {
	const minSentenceWords = 3
	words := splitWords(value)
	isSentence := isNegated(words) || (len(key) == 1 && len(words) >= minSentenceWords && !areKnownWords(words) && !isProperName(value))
	if strings.ContainsAny(value, digits) {
		isSentence = isSentence && reportsCondition(value)
	}
	return !sensorWords.matchAny(key) || !isSentence
}

// reportsCondition reports whether value, whose subject is a probe or a channel, states a condition that is not known to be
// good. A name has no negation, no predicate such as "expired" or "2C low", and no clause.
func reportsCondition(value string) bool {
	words := splitWords(value)
	if isIdentifier(value) || len(words) == 0 {
		return errorCodePattern.MatchString(value)
	}
	lastWord := words[len(words)-1:]
	isDeviation := strings.ContainsAny(value, digits) && directionWords.matchAny(lastWord)
	hasUnknownVerb := !nameWords.matchAny(lastWord) && slices.ContainsFunc(words, func(word string) bool { return isParticiple(word) && !areKnownWords([]string{word}) })
	return isNegated(words) || conditionWords.matchAny(words) || isDeviation || hasUnknownVerb || errorCodePattern.MatchString(value) ||
		(clauseWords.matchAny(words) && !areKnownWords(words))
}

// isLocationName reports whether value is a noun phrase with a known head and any modifiers, such as "Milk fridge".
func isLocationName(value string) bool {
	words := splitWords(value)
	head := words[max(0, len(words)-1):]
	return (nameWords.matchAny(head) || descriptiveWords.matchAny(head)) && !isAboutMeasurement(head) && !validStatusWords.matchAny(head) && !reportsCondition(value)
}

// describesProbe reports whether value, under a label about the probe or its calibration, consists of model numbers and of
// words that are known to be harmless there. Neither the case nor the position of an unknown word makes it harmless.
func describesProbe(value string) bool {
	value = numberSignPattern.ReplaceAllString(value, "number $1")
	allWords := splitWords(value)
	if isIdentifier(value) {
		return !errorCodePattern.MatchString(value) && !conditionWords.matchAny(allWords)
	}
	if namesGoods(allWords) {
		return true
	}
	words := splitWords(strings.Join(slices.DeleteFunc(strings.Fields(value), func(field string) bool { return isLetter(field[0]) && isIdentifier(field) }), " "))
	hasUnknownWord := slices.ContainsFunc(words, func(word string) bool {
		return !areKnownWords([]string{word}) && !probeDescriptionWords.matchAny([]string{word})
	})
	isDueWithoutDate := dueWords.matchAny(words) && (!strings.ContainsAny(value, digits) || slices.Contains(words, "since") || negativeNumberPattern.MatchString(value))
	return !hasUnknownWord && !isDueWithoutDate && !namesUnknownPosition(words) && !slices.Contains(words, "test") && !isNegated(allWords) && !conditionWords.matchAny(allWords) && !isFalseFlag(value) &&
		!errorCodePattern.MatchString(value) && !deviationPattern.MatchString(value) && !displacementPattern.MatchString(value)
}

// namesUnknownPosition reports whether words put a probe on or at something that is not known to be with the goods, as "On dock" does.
func namesUnknownPosition(words []string) bool {
	index := slices.IndexFunc(words, func(word string) bool { return word == "on" || word == "at" || word == "near" })
	return index >= 0 && slices.ContainsFunc(words[index+1:], func(word string) bool {
		single := []string{word}
		return len(word) > 1 && nameWords.matchAny(single) && !descriptiveWords.matchAny(single) && !cargoSpaceWords.matchAny(single)
	})
}

// namesGoods reports whether words are known goods and their attributes, such as "Cut Flowers".
func namesGoods(words []string) bool {
	return goodsWords.matchAny(words) && goodsPhraseWords.matchAll(words)
}

func startsWithBrand(text string) bool {
	return brandPattern.MatchString(text) && !reportsCondition(text)
}

// isTitleWithSubject reports whether words are known ones and then a known location or shipment, as in "Temperature data for salmon shipment".
func isTitleWithSubject(words []string) bool {
	index := slices.IndexFunc(words, func(word string) bool { return word == "for" || word == "from" || word == "of" })
	if index <= 0 {
		return false
	}
	subject := strings.Join(words[index+1:], " ")
	return areKnownWords(words[:index]) && !measurementWords.matchAny(words[index:]) && isLocationName(subject) && describesProbe(subject)
}

// isParticiple reports whether word has the form of an English participle.
func isParticiple(word string) bool {
	return (len(word) > len("feed") && strings.HasSuffix(word, "ed")) || (len(word) > len("ring") && strings.HasSuffix(word, "ing"))
}

// isHarmlessSetting requires a known good value of the probe, its calibration or a status, and allows any value of another subject.
func isHarmlessSetting(key []string, value string) bool {
	words, isAboutProbe := splitWords(value), probeWords.matchAny(key) || calibrationWords.matchAny(key)
	switch {
	case equipmentWords.matchAny(key), alarmWords.matchAny(key), isZoneLabel(key), !isAboutProbe && quantityWords.matchAny(key) && isAmount(value):
		return true
	case isFlag(value) && (validityWords.matchAny(key) || slices.Contains(key, "calibrated") || slices.Contains(key, "applied")):
		return !isFalseFlag(value) || (value == "0" && adjustmentWords.matchAny(key))
	case isMissingValue(value):
		return len(key) == 0 || !probeWords.matchAll(key)
	case isAboutProbe && statusWords.matchAny(key) && strings.ContainsAny(value, digits):
		firstWord := words[:min(1, len(words))]
		isState := descriptiveWords.matchAny(firstWord) || dueWords.matchAny(firstWord) || standardWords.matchAny(firstWord)
		return slices.Contains(successCodes, strings.TrimRight(value, " %")) || (isState && describesProbe(value))
	case len(words) == 0:
		return !isAboutProbe || !strings.Contains(value, "@") || periodWords.matchAny(key) || areKnownWords(key)
	case isAboutProbe && strings.ContainsAny(value, digits):
		// Under a key such as "Sensor accuracy", the value describes that property, and not the probe's condition.
		return !calibrationLabelWords.matchAll(key) || describesProbe(value)
	case isAboutProbe && statusWords.matchAny(key):
		return areKnownWords(words) && describesProbe(value)
	case isAboutProbe:
		return describesProbe(value) || (calibrationSourceWords.matchAny(key) && !reportsCondition(value))
	case statusWords.matchAny(key) && !numericSubjectWords.matchAny(key) && !periodWords.matchAny(key):
		return classifyText(words) >= textEvent || (!strings.ContainsAny(value, digits) && len(value) > 1 && areKnownWords(words))
	default:
		return metadataWords.matchAny(key) || isDigit(value[0]) || isHarmlessPhrase(value)
	}
}

// isHarmlessPhrase reports whether text is a title, a name, or about another subject than the measurement. That subject
// can be ruled out only in a known language, so a sentence without a known word is not harmless.
func isHarmlessPhrase(text string) bool {
	words := splitWords(text)
	isTitle := documentWords.matchAny(words) || companyWords.matchAny(words)
	switch {
	case isTitleWithSubject(words):
		return true
	case probeWords.matchAny(words), calibrationWords.matchAny(words), hasAdjustmentTerm(words):
		return !isNegated(words) && (areKnownWords(words) || (isTitle && describesProbe(text)))
	case recordingWords.matchAny(words) && !alarmWords.matchAny(words):
		isProduct := isProperName(text) && (areKnownWords(words[len(words)-1:]) || startsWithBrand(text))
		return !isNegated(words) && (areKnownWords(words) || isTitle || isProduct)
	case isNegated(words) && (operationWords.matchAny(words) || sensorWords.matchAny(words)), getCell(words, 0) == "out" && !isRangeVerdict(words[:min(3, len(words))]):
		return false
	default:
		return len(words) <= 1 || isProperName(text) || metadataWords.matchAny(words) || eventWords.matchAny(words) || descriptiveWords.matchAny(words)
	}
}

func isNegated(words []string) bool {
	return slices.Contains(words, "not") || slices.Contains(words, "nicht") || negationWords.matchAny(words[:min(1, len(words))])
}

// areKnownWords reports whether no word can say that a reading is false. A compound such as "Sensorausfall" can.
func areKnownWords(words []string) bool {
	return !slices.ContainsFunc(words, func(word string) bool {
		single := []string{word}
		if len(word) == 1 || descriptiveWords.matchAny(single) || nameWords.matchAny(single) || documentWords.matchAny(single) || otherUnitWords.matchAny(single) {
			return false
		}
		return probeWords.matchAny(single) || recordingWords.matchAny(single) || !metadataWords.matchAny(single)
	})
}

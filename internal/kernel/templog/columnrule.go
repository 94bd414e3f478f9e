package templog

import (
	"regexp"
	"slices"
	"strings"
)

// columnRole tells which cells of an extra column leave the answer unchanged.
type columnRole int

const (
	// roleUnknown allows a constant, a row counter, timestamps, or statuses of valid readings.
	roleUnknown columnRole = iota
	// roleQuantity allows the values of something else, such as humidity or a door.
	roleQuantity
	// roleRowNumber allows the same as roleUnknown, and gaps in the counter.
	roleRowNumber
	// roleSeries allows a constant. roleSerial also allows a row counter.
	roleSeries
	roleSerial
	// roleStatus allows statuses of valid readings.
	roleStatus
	// roleRemark allows text that is not about the measurement. roleAlarm also allows numbers and flags.
	roleRemark
	roleAlarm
)

var (
	// otherUnitPattern matches the unit of a quantity other than temperature in a column's label.
	otherUnitPattern = regexp.MustCompile(`%|^O2\b|[(\[](m?[VA]|k?Wh?|k?VA|m?Ah|dB[mi]?|[km]?g|lbs?|lx|ppm|rpm|[hk]?Pa|bar|psi|k?m|km/h|m/s|[kM]?Hz)[)\]]|_(db[mi]?|mv|kwh?|[km]?hz|ppm|pct|kg|rpm)$`)
	falseFlags       = []string{"0", "false", "no", "n", "off", "nein", "non", "falsch"}
	trueFlags        = []string{"1", "true", "yes", "y", "on", "ja", "oui", "wahr"}
	// successCodes are the numbers that common protocols use for a good value.
	successCodes = []string{"0", "00", "0x00", "1", "100", "192", "200"}
)

// columnRule is all that a column's name says about its cells. It is derived once, so that the work for
// a row does not depend on the header.
type columnRule struct {
	role columnRole

	// validCodes are the codes that mean a valid reading in a status column, if they never change.
	validCodes []string
	// validWords, if not nil, replaces the general words for a valid reading: "active" is not one under "Fault".
	validWords *vocabulary
	// requiresValue is whether a blank status withdraws the validity that other rows state.
	requiresValue bool

	// mayBeProbe is whether the name's other subject may be only the position of a probe, as in "Door probe".
	mayBeProbe bool
	// allowsCodes is whether an integer there is a state, because the name has no other word.
	allowsCodes bool
	// mayBeHour is whether the name abbreviates the hour as well as a quantity.
	mayBeHour bool
	// mayDescribeSensor is whether the name also has a word for the sensor or its data, as in "Signal quality".
	mayDescribeSensor bool
	// isMachine is whether a bare fault in a cell is that of a machine, which leaves the reading valid.
	isMachine bool
	// isJourneyStatus is whether a remark column may also hold the state of the logger, as "Trip status" does.
	isJourneyStatus bool
	// isLimit is whether an alarm column may hold a threshold.
	isLimit bool
	// isHumidity and isIntermittent tell which series of integers the quantity can form.
	isHumidity, isIntermittent bool

	// isConstantQuantity is whether the quantity is a setting, and isOpaque whether its values are text of any form.
	isConstantQuantity, isOpaque bool
	// namesState is whether the name says that the cells are states of the quantity, as "Power source" does.
	namesState bool
	// namesPerson is whether the cells may name people, and mayNameDevice whether they may also name devices, as under "Recorded by".
	namesPerson, mayNameDevice bool
	// isAdjustment is whether the column holds an offset or a factor.
	isAdjustment bool
	neutralValue int64

	// identifiesRow is whether the column may hold a key of the row, as "Message ID" does.
	identifiesRow          bool
	namesSeries, hasDigits bool
}

func classifyColumn(name, label string) columnRule {
	rule := columnRule{hasDigits: strings.ContainsAny(name, digits)}
	name, _, _ = strings.Cut(name, "S/N:") // Some loggers append their serial number to every name.
	words := splitWords(name)
	lastWord := words[max(0, len(words)-1):]
	rule.namesSeries, rule.isAdjustment = seriesWords.matchAny(words), isAdjustment(words) && !isZoneLabel(words)
	rule.neutralValue = getNeutralValue(words)
	hasUnit := otherUnitPattern.MatchString(label) || (len(label) > 1 && len(findUnits(label)) > 0)
	switch {
	case slices.Contains(words, "power") && measurementWords.matchAny(words) && !factorWords.matchAny(words):
	case isOtherQuantity(words):
		rule.setQuantity(words, hasUnit)
	case isInterfaceState(words):
		rule.role = roleAlarm
	case statusWords.matchAny(lastWord) && len(words) == 2 && journeyWords.matchAny(words):
		rule.role, rule.isJourneyStatus = roleRemark, true
	case rule.setStatus(words):
	case hasUnit:
		rule.setQuantity(words, hasUnit)
	case rule.namesSeries && !hasWordPrefix(getCell(lastWord, 0), "temp", "time"):
		rule.role = roleSeries
		if probeWords.matchAny(words) {
			rule.validWords = &workingProbeWords
		}
	case remarkWords.matchAny(words):
		rule.role = roleRemark
	case serialWords.matchAny(words):
		rule.role = roleSerial
	case rowNumberWords.matchAny(words), name == "#":
		rule.role = roleRowNumber
	}
	isKey := len(words) > 1 || !matchName(indexNamePattern, name) // A bare "ID" may be the sensor's.
	rule.identifiesRow = isKey && rowKeyWords.matchAll(words) && (keyWords.matchAny(words) || strings.Contains(name, "#"))
	return rule
}

// isInterfaceState reports whether words name the connection of a download interface. In "USB probe connected", the subject is the probe.
func isInterfaceState(words []string) bool {
	return interfaceWords.matchAny(words) && (validityWords.matchAny(words) || detachmentWords.matchAny(words)) &&
		!probeWords.matchAny(words) && !readingWords.matchAny(words)
}

// isOtherQuantity reports whether a word for another quantity is the subject of the name, and does
// not merely qualify a sensor, its identifier or its status.
func isOtherQuantity(words []string) bool {
	if !quantityWords.matchAny(words) || remarkWords.matchAny(words) {
		return false
	}
	lastWord, namesReadings := words[len(words)-1:], readingWords.matchAny(words)
	switch {
	case faultWords.matchAny(words), validityWords.matchAny(words):
		return !namesReadings && !sensorWords.matchAny(words)
	case personWords.matchAny(words) && seriesWords.matchAny(words):
		return false
	case probeWords.matchAny(words) && (statusWords.matchAny(words) || alarmWords.matchAny(words)):
		hasOwnSensor := machineWords.matchAny(words) || humidityWords.matchAny(words) || intermittentWords.matchAny(words)
		return hasOwnSensor && !namesReadings
	case statusWords.matchAny(words), seriesWords.matchAny(lastWord):
		return !namesReadings
	case identifierWords.matchAny(lastWord):
		return personWords.matchAny(words) || slices.Contains(words, "version")
	default:
		return !slices.Equal(words, []string{"data", "set"}) // Elsewhere "set" means a setpoint.
	}
}

func (r *columnRule) setQuantity(words []string, hasUnit bool) {
	subjects := slices.DeleteFunc(slices.Clone(words), func(word string) bool { return !quantityWords.matchAny([]string{word}) })
	r.isConstantQuantity, r.isOpaque = constantWords.matchAny(words), opaqueWords.matchAny(words)
	r.namesState = statusWords.matchAny(words) || slices.Contains(words, "mode") || slices.Contains(words, "source")
	r.namesPerson = personWords.matchAny(words)
	r.mayNameDevice = slices.Contains(words, "by") && !approvalWords.matchAny(words)
	r.role, r.isMachine = roleQuantity, machineWords.matchAny(words)
	r.mayBeProbe = !hasUnit && mayNamePosition(words, subjects)
	r.mayDescribeSensor = !personWords.matchAny(words) && (seriesWords.matchAny(words[max(0, len(words)-1):]) || sensorWords.matchAny(words))
	r.allowsCodes, r.mayBeHour = len(subjects) == len(words), !hasUnit && slices.Equal(words, []string{"hr"})
	r.isHumidity, r.isIntermittent = humidityWords.matchAny(words), intermittentWords.matchAny(words)
}

// mayNamePosition reports whether the quantities in a column's name may only tell where a probe is: they are places
// such as a door, or a word that does not qualify them follows, as in "Battery room".
func mayNamePosition(words, quantities []string) bool {
	if humidityWords.matchAll(quantities) && len(quantities) > 0 {
		return false
	}
	for _, word := range slices.Backward(words) {
		single := []string{word}
		if slices.Contains(quantities, word) {
			break
		}
		isOwnSensor := (probeWords.matchAny(single) && sensedQuantityWords.matchAny(quantities)) || readingWords.matchAny(single)
		if !qualifierWords.matchAny(single) && !amountWords.matchAny(single) && !isOwnSensor && !mayBeUnit(word, quantities) {
			return true
		}
	}
	isMounting := mountingWords.matchAll(quantities) && seriesWords.matchAny(words)
	// In a compound of equipment, such as "Battery lid", the last word is the subject.
	endsWithLocation := equipmentWords.matchAll(quantities) && locationWords.matchAny(quantities[max(0, len(quantities)-1):])
	return (locationWords.matchAll(quantities) || endsWithLocation || isMounting || prepositionWords.matchAny(words)) && !amountWords.matchAny(words)
}

// mayBeUnit reports whether word, which follows quantities in a column's name, may be their unit. After a property such as a speed,
// any word may, except a known position. After an object such as a battery, it must be a symbol or a plural.
func mayBeUnit(word string, quantities []string) bool {
	const maxSymbolBytes = 3
	single := []string{word}
	if mountingWords.matchAll(quantities) { // A short word after a machine is its index or a part, as in "Fan B".
		return len(word) > 1 && otherUnitWords.matchAny(single)
	}
	if len(word) == 1 {
		return parseUnit(word) == ""
	}
	isPosition := nameWords.matchAny(single) || descriptiveWords.matchAny(single) || seriesWords.matchAny(single)
	return !isPosition && (propertyWords.matchAny(quantities) || len(word) <= maxSymbolBytes || isPlural(word) || otherUnitWords.matchAny(single))
}

// setStatus reports whether words name a status or an alarm, and then sets the rule for it.
func (r *columnRule) setStatus(words []string) bool {
	isAlarm, isNegated := alarmWords.matchAny(words) || (len(words) > 1 && isRangeVerdict(words)), slices.Contains(words, "not") || getCell(words, 0) == "no"
	isFault, isValidity := faultWords.matchAny(words), validityWords.matchAny(words)
	if isNegated {
		isFault, isValidity = isValidity, isFault
	}
	switch {
	case isAlarm && (isFault || measurementWords.matchAny(words) || slices.Contains(words, "code")):
		r.validCodes, r.validWords = falseFlags, &noSensorAlarmWords
	case isFault:
		r.validCodes, r.validWords = falseFlags, &noFaultWords
	case isValidity:
		r.validCodes, r.validWords, r.requiresValue = trueFlags, &confirmationWords, true
	case isAlarm:
		r.role, r.isLimit = roleAlarm, directionWords.matchAny(words)
		return true
	case qualityWords.matchAny(words):
		r.validCodes, r.validWords, r.requiresValue = successCodes, &confirmationWords, true
	case statusWords.matchAny(words) && probeWords.matchAny(words):
		r.validCodes, r.validWords, r.requiresValue = successCodes, &workingProbeWords, true
	case statusWords.matchAny(words):
		r.validCodes = successCodes
	default:
		return false
	}
	r.role = roleStatus
	return true
}

func isFalseFlag(text string) bool { return slices.Contains(falseFlags, toLowerASCII(text)) }

func isFlag(text string) bool {
	return isFalseFlag(text) || slices.Contains(trueFlags, toLowerASCII(text))
}

// isIdentifier reports whether text is one token with a digit.
func isIdentifier(text string) bool {
	return strings.ContainsAny(text, digits) && !strings.Contains(text, " ")
}

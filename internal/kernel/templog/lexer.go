package templog

import (
	"cmp"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/kaldmark-port/tallyport/internal/kernel/work"
)

// lexemes are tried in order. They are ASCII, so the Unicode tables of a toolchain change no result.
var lexemes = []struct {
	kind    kind
	pattern string
}{
	{0, `(?:[A-Z]{3} )?S/N:? ?[A-Z]*\d[A-Z\d-]*\b|\d+(?:st|nd|rd|th)\b`},
	{kindGood, `(?i:no (?:alarm|alert|error|fault|excursion)s?\b)`},
	{kindSummary | kindCount, `(?i:(?:standard|std\.?) ?dev[a-z]*)`},
	{kindQuantity, `(?i:(?:dew|set)[ _]?point)`},
	{kindDevice | kindLabel, `(?i:\bs/n\b)`},
	{kindAdjustment, `(?i:(?:time|zero) shift)`},
	{kindEquipment, `(?i:door[ _]sensor)`},
	{kindUnitLabel, `(?i:\buom\b)`},
	{kindFault, `\bE-?\d\d?\b`},
	{kindReserved, `(?i:no [a-z]{3,}\b|ice bath)`},
	{kindUnit, `(?i:celsius|centigrade|fahrenheit|kelvin|(?:°|deg(?:ree)?s?)[ ._]?[cfk](?:\b|_)|[(\[][o?*]?[cfk][)\]])|o[CF]\b`},
	{kindOffset, `(?i:(?:utc|gmt)(?: ?[+-] ?\d+(?:[:.,]\d+)*)?)`},
	{kindDate, `\d{1,4}[-/.]\d\d?[-/.]\d{2,4}T?|\d\d/\d{4}|(?:\d\d?\.?[ -])?(?i:jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*[ -](?:\d\d?,? )?\d{4}`},
	{kindMeasure, `[+-]?\d+:\d\d(?:[:.]\d+)*(?i: ?[ap]m\b|z)?|\d+/\d+\b|\+\d[\d ()-]{7,}|(?:±|\+/-) ?[\d.,]+|[+-]?\d[\d.,]*(?: ?°?[CF])?(?: to | bis |\.\.+|~|-| - )[+-]?\d[\d.,]*|` +
		`[+-]?\d[\d.,]* ?(?:%|(?i:[smhdvgt]|sec|second|min|minute|hr|hour|day|kg|lb|km|mv|dbm|hpa|lux)s?\b)`},
	{kindIdentifier, `(?:[A-Za-z]+[.]?|[A-Z]+-|[Vv] |\d+[A-Za-z]+)\d[A-Za-z\d]*(?:[-./]\d+)*|\d+(?:\.\d+){2,}|\d{5,}|(?:[02-9]\d{3}|1[1-9]\d\d)\b|\d-[A-Za-z]+`},
	{kindDecimal, `[+-]\d+(?:[.,]\d+)?|\d+[.,]\d+`},
	{kindInteger, `\d+`},
	{kindWord, `(?:[A-Z]|[^\x00-\x7f°±])+(?:[a-z]|[^\x00-\x7f°±])*|(?:[a-z]|[^\x00-\x7f°±])+`},
}

var (
	lexer = compileLexer()
	// lostDegreePattern matches a degree sign of Windows-1252, unless it stands where a letter such as the Ü of PRÜF may.
	lostDegreePattern = regexp.MustCompile(`(^|[^A-Za-z\x{fffd}]|(?i:temp[a-z\x{fffd}]*|\bt))\x{fffd}([CF])\b|([a-z])\x{fffd}(C)\b`)
	// These match what continues a word, as in Fühler, and what joins a letter to a name, as in F-12, F&B and F/V.
	continuationPattern = regexp.MustCompile(`^(?:[A-Za-z\d]|[?'][A-Za-z]|[^\x00-\x7f°])`)
	jointPattern        = regexp.MustCompile(`^(?:[-./:#*+\\] ?[A-Za-z\d]| ?&|\?)`)
	nonASCIIPattern     = regexp.MustCompile(`[^\x00-\x7f]+`)
	symbolFolder        = strings.NewReplacer("℃", "°C", "℉", "°F", "Â°", "°", "º", "°", "˚", "°", "\ufeff", "", "\ufffd0", "±0", "\u2212", "-", "–", "-", "—", "-",
		"\u00a0", " ", "\u202f", " ", "（", "(", "）", ")", "：", ":", "©", "copyright ", "®", "", "™", "", "²", "2", "³", "3", "₂", "2", "✓", "ok", "✔", "ok")
)

func compileLexer() *regexp.Regexp {
	var alternatives []string
	for _, lexeme := range lexemes {
		alternatives = append(alternatives, "("+lexeme.pattern+")")
	}
	return regexp.MustCompile("^(?:" + strings.Join(alternatives, "|") + ")")
}

// foldWord replaces other letters with "?", so that "Température" is one word in UTF-8 and in Windows-1252.
func foldWord(word string) string {
	return strings.ToLower(nonASCIIPattern.ReplaceAllString(word, "?"))
}

func indexKeywords(lists map[kind]string) map[string]kind {
	index := map[string]kind{}
	for class, list := range lists {
		for _, word := range strings.Fields(list) {
			index[foldWord(word)] |= class
		}
	}
	return index
}

func lookUpKeyword(text string) kind {
	const minPrefixBytes, maxPrefixBytes = 3, 12
	word := foldWord(text)
	class := keywords[word]
	for length := minPrefixBytes; length <= min(len(word), maxPrefixBytes); length++ {
		class |= keywords[word[:length]+"*"]
	}
	if class == 0 && len(word) > minPrefixBytes {
		return keywords[strings.TrimSuffix(word, "s")]
	}
	return class
}

type token struct {
	kind kind
	text string
}

type phrase []token

// splitTokens returns the tokens of text, or none once budget has an error. It splits camelCase and snake_case, and drops punctuation.
func splitTokens(text string, budget *work.Budget) (tokens phrase) {
	// maxTokenBytes keeps the work linear, whatever the lexemes are.
	const maxTokenBytes, unitsPerMatch, unitsPerByte = 80, 4000, 250
	if text = symbolFolder.Replace(text); strings.ContainsRune(text, utf8.RuneError) {
		text = lostDegreePattern.ReplaceAllString(text, "$1$3°$2$4")
	}
	for start := 0; start < len(text); {
		if text[start] == ' ' {
			start++
			continue
		}
		// A lexeme that fails may examine the whole word, however short the token is.
		window := text[start:min(len(text), start+maxTokenBytes)]
		word, _, _ := strings.Cut(window, " ")
		if bounds := lexer.FindStringSubmatchIndex(window); budget.Spend(unitsPerMatch+unitsPerByte*int64(len(word))) != nil {
			return nil
		} else if bounds == nil {
			_, size := utf8.DecodeRuneInString(text[start:])
			start += size
		} else {
			end := start + bounds[1]
			current := token{lexemes[slices.Index(bounds[2:], 0)/2].kind, text[start:end]}
			tokens, start = append(tokens, classifyToken(current, tokens[max(0, len(tokens)-1):], text[:start], text[end:])), end
		}
	}
	return tokens
}

// classifyToken completes the kind of a lexeme's match, which has the token previous and the texts before and after around it.
func classifyToken(current token, previous phrase, before, after string) token {
	// A bare letter is a unit only on its own, after a word for temperature, or in uppercase after a number.
	isBareLetter := current.kind == kindWord && len(current.text) == 1 && parseUnit(current.text) != "" &&
		(len(before)+len(after) == 0 || previous.hasAny(kindTemperature) || (previous.hasAny(kindsNumber) && current.text < "a"))
	if current.kind == kindUnit || isBareLetter {
		if unit, isUnit := classifyUnit(current.text, before, after); isUnit {
			return unit
		}
		return token{kindWord, current.text}
	}
	switch {
	case current.kind == kindWord && current.text[0] >= 'A' && current.text[0] <= 'Z':
		current.kind = cmp.Or(lookUpKeyword(current.text), kindName)
	case current.kind == kindWord:
		current.kind = cmp.Or(lookUpKeyword(current.text), kindWord)
	case current.kind == kindIdentifier: // "CH1" is also a sensor.
		if current.kind |= kindFiller; len(current.text) > len("T1") {
			current.kind |= lookUpKeyword(strings.TrimRight(current.text, "0123456789.-"))
		}
	case current.kind == 0 || current.kind > kindWord:
		current.kind |= kindFiller
	}
	return current
}

// classifyUnit returns the token of a unit, unless text is a part of a longer name.
func classifyUnit(text, before, after string) (unit token, isUnit bool) {
	unit = token{kindUnit | kindFiller, parseUnit(strings.TrimSuffix(text, "_"))}
	isEnclosed, lastByte := text[0] == '(' || text[0] == '[', before[max(0, len(before)-1):]
	if isEnclosed || (strings.ContainsAny(lastByte, "([") && strings.ContainsAny(after[:min(len(after), 1)], ")]")) {
		unit.kind |= kindBracketed
	}
	// The sign in N°F and 2°F may be that of a number or an ordinal.
	if len(strings.Trim(text, "()[]o?*")) == 1 || (strings.HasPrefix(text, "°") && (isInteger(lastByte) || isNumberSign(before))) {
		unit.kind |= kindLetter
	}
	isSpelledOut := len(text) >= len("kelvin") && !strings.EqualFold(text[:3], "deg")
	switch after = after[:min(len(after), 8)]; {
	case isEnclosed || text[len(text)-1] == '_':
		return unit, true
	case isSpelledOut: // Before another word, it may be a company's name.
		if len(after) > 1 && after[0] == ' ' && isLetter(after[1]) {
			unit.kind |= kindLetter
		}
		return unit, after == "" || after[0] < 'a' || after[0] > 'z'
	case jointPattern.MatchString(after):
		if unit.kind&kindLetter != 0 {
			unit.kind |= kindJoined
		}
		unit.kind |= kindLetter
		fallthrough
	default:
		return unit, !continuationPattern.MatchString(after)
	}
}

// isNumberSign reports whether text ends with the word N.
func isNumberSign(text string) bool {
	end := lowerASCII(text[max(0, len(text)-2):])
	return strings.HasSuffix(end, "n") && (len(end) == 1 || !isLetter(end[0]))
}

func (p phrase) hasAny(kinds kind) bool {
	return slices.ContainsFunc(p, func(t token) bool { return t.kind&kinds != 0 })
}

// hasOnly reports whether each token is of one of kinds or a filler.
func (p phrase) hasOnly(kinds kind) bool {
	return !slices.ContainsFunc(p, func(t token) bool { return t.kind&(kinds|kindFiller) == 0 })
}

// matches reports whether the phrase has a token of the kinds head, and otherwise only modifiers.
func (p phrase) matches(head, modifiers kind) bool {
	return p.hasAny(head) && p.hasOnly(head|modifiers)
}

// listTexts returns the texts of the tokens of kinds, without adjacent repetitions.
func (p phrase) listTexts(kinds kind) (texts []string) {
	for _, t := range p {
		if t.kind&kinds != 0 {
			texts = append(texts, t.text)
		}
	}
	return slices.Compact(texts)
}

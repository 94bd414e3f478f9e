package templog

import (
	"cmp"
	"regexp"
	"slices"
	"strings"
)

// lexemes are tried in order. They are ASCII, so the Unicode tables of a toolchain change no result.
var lexemes = []struct {
	kind    kind
	pattern string
}{
	{0, `(?i:\([^)]*s/n[^)]*\))|\d+(?:st|nd|rd|th)\b`},
	{kindGood, `(?i:no (?:alarm|alert|error|fault|excursion)s?\b)`},
	{kindSummary, `(?i:(?:standard|std\.?) ?dev[a-z]*)`},
	{kindQuantity, `(?i:(?:dew|set)[ _]?point)`},
	{kindDevice | kindLabel, `(?i:\bs/n\b)`},
	{kindAdjustment, `(?i:(?:time|zero) shift)`},
	{kindEquipment, `(?i:door[ _]sensor)`},
	{kindUnitLabel, `(?i:\buom\b)`},
	{kindFault, `\bE-?\d\d?\b`},
	{kindReserved, `(?i:no [a-z]{3,}\b|ice bath)`},
	{kindUnit, `(?i:celsius|centigrade|fahrenheit|kelvin|(?:°|deg(?:ree)?s?)[ ._]?[cfk](?:\b|_)|[(\[][o?*]?[cfk][)\]])|\bo[CF]\b`},
	{kindOffset, `(?i:(?:utc|gmt)(?: ?[+-]\d[\d:]*)?)`},
	{kindDate, `\d{1,4}[-/.]\d\d?[-/.]\d{2,4}T?|\d\d/\d{4}|(?:\d\d?\.?[ -])?(?i:jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*[ -](?:\d\d?,? )?\d{4}`},
	{kindMeasure, `[+-]?\d+:\d\d(?:[:.]\d+)*(?i: ?[ap]m\b|z)?|\+\d[\d ()-]{7,}|(?:±|\+/-) ?[\d.,]+|[+-]?\d[\d.,]*(?: ?°?[CF])?(?: to | bis |\.\.+|~|-| - )[+-]?\d[\d.,]*|` +
		`[+-]?\d[\d.,]* ?(?:%|(?i:[smhdvgt]|sec|second|min|minute|hr|hour|day|kg|lb|km|mv|dbm|hpa|lux)s?\b)`},
	{kindIdentifier, `(?:[A-Za-z]+[.]?|[A-Z]+-|[Vv] |\d+[A-Za-z]+)\d[A-Za-z\d]*(?:[-./]\d+)*|\d+(?:\.\d+){2,}|\d{5,}|(?:[02-9]\d{3}|1[1-9]\d\d)\b|\d-[A-Za-z]+`},
	{kindDecimal, `[+-]\d+(?:[.,]\d+)?|\d+[.,]\d+`},
	{kindInteger, `\d+`},
	{kindWord, `(?:[A-Z]|[^\x00-\x7f°±])+(?:[a-z]|[^\x00-\x7f°±])*|(?:[a-z]|[^\x00-\x7f°±])+`},
}

var (
	lexer           = compileLexer()
	nonASCIIPattern = regexp.MustCompile(`[^\x00-\x7f]+`)
	symbolFolder    = strings.NewReplacer("℃", "°C", "℉", "°F", "Â°", "°", "º", "°", "˚", "°", "\ufffdC", "°C", "\ufffdF", "°F", "\ufffd0", "±0", "\u2212", "-", "–", "-", "—", "-",
		"\u00a0", " ", "\u202f", " ", "（", "(", "）", ")", "：", ":", "©", "copyright ", "®", "", "™", "", "²", "2", "³", "3", "₂", "2", "✓", "ok", "✔", "ok")
)

func compileLexer() *regexp.Regexp {
	var alternatives []string
	for _, lexeme := range lexemes {
		alternatives = append(alternatives, "("+lexeme.pattern+")")
	}
	return regexp.MustCompile(strings.Join(alternatives, "|"))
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

// splitTokens returns the tokens of text. It splits camelCase and snake_case, and drops punctuation.
func splitTokens(text string) (tokens phrase) {
	for _, groups := range lexer.FindAllStringSubmatch(symbolFolder.Replace(text), -1) {
		current := token{lexemes[slices.Index(groups[1:], groups[0])].kind, groups[0]}
		// A bare letter is a unit only on its own, after a word for temperature, or in uppercase after a number.
		isUnitPosition := len(text) == 1 || tokens[max(0, len(tokens)-1):].hasAny(kindTemperature) || (tokens[max(0, len(tokens)-1):].hasAny(kindsNumber) && groups[0] < "a")
		switch {
		case current.kind == kindUnit || (current.kind == kindWord && isUnitPosition && len(current.text) == 1 && parseUnit(current.text) != ""):
			current = token{kindUnit | kindFiller, parseUnit(strings.TrimSuffix(current.text, "_"))}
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
		tokens = append(tokens, current)
	}
	return tokens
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

package templog

import "strings"

// maxValueBytes bounds the text of a time, a temperature or a unit, and so the work for one cell.
const maxValueBytes = 80

// scanner consumes the text of one cell from the left.
type scanner struct{ text string }

func isDigit(character byte) bool { return character-'0' <= 9 }

func isLetter(character byte) bool { return (character|0x20)-'a' < 26 }

func (s *scanner) skipPrefix(prefix string) (wasPresent bool) {
	s.text, wasPresent = strings.CutPrefix(s.text, prefix)
	return wasPresent
}

// skipSign consumes a plus sign, a hyphen or a Unicode minus sign, if present.
func (s *scanner) skipSign() (isNegative bool) {
	return !s.skipPrefix("+") && (s.skipPrefix("-") || s.skipPrefix("\u2212"))
}

// skipSeparators consumes any spaces and bytes of separators.
func (s *scanner) skipSeparators(separators string) {
	for s.text != "" {
		if s.text[0] == ' ' || (!isDigit(s.text[0]) && strings.IndexByte(separators, s.text[0]) >= 0) {
			s.text = s.text[1:]
		} else if !s.skipPrefix("\u00a0") && !s.skipPrefix("\u202f") {
			return
		}
	}
}

// readNumber consumes all leading digits. value is meaningful only if digitCount is at most 18.
func (s *scanner) readNumber() (value int64, digitCount int) {
	for digitCount < len(s.text) && isDigit(s.text[digitCount]) {
		value = value*10 + int64(s.text[digitCount]-'0')
		digitCount++
	}
	s.text = s.text[digitCount:]
	return value, digitCount
}

// readFraction consumes a decimal point or comma and its digits, if present, and returns the
// fraction times scale, truncated.
func (s *scanner) readFraction(scale int64) (value int64, digitCount int) {
	if !s.skipPrefix(".") && !s.skipPrefix(",") {
		return 0, 0
	}
	for digitCount < len(s.text) && isDigit(s.text[digitCount]) {
		scale /= 10
		value += scale * int64(s.text[digitCount]-'0')
		digitCount++
	}
	s.text = s.text[digitCount:]
	return value, digitCount
}

// readWord consumes all leading ASCII letters.
func (s *scanner) readWord() string {
	length := 0
	for length < len(s.text) && isLetter(s.text[length]) {
		length++
	}
	word := s.text[:length]
	s.text = s.text[length:]
	return word
}

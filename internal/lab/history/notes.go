package history

import (
	"fmt"
	"strings"
)

const maxPrintedNotes = 10

// FormatNotes returns the lines for a report's first notes in a terminal.
func FormatNotes(notes []string) string {
	var text strings.Builder
	for _, note := range notes[:min(len(notes), maxPrintedNotes)] {
		fmt.Fprintf(&text, "note          %s\n", note)
	}
	if count := len(notes) - maxPrintedNotes; count > 0 {
		fmt.Fprintf(&text, "note          The report has %d more notes.\n", count)
	}
	return text.String()
}

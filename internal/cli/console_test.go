package cli

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const controlText = "Größe \x1b[2J\r\u009b\u202e\U000e0041\tend\nstatus certified"

func TestTableEscapesControlCharacters(t *testing.T) {
	var output strings.Builder
	(&console{stdout: &output}).printTable(table{{"reference", controlText}})
	require.Equal(t, `reference  Größe \u001b[2J\u000d\u009b\u202e\udb40\udc41\u0009end\nstatus certified`+"\n", output.String())
}

func TestInvisibleLettersAndMarksAreEscaped(t *testing.T) {
	require.Equal(t, `A\u034f\u3164\ufe0f\u200b\u00a0B`, escapeText("A\u034f\u3164\ufe0f\u200b\u00a0B"))
}

func TestEscapedJSONKeepsItsValue(t *testing.T) {
	var output strings.Builder
	require.NoError(t, (&console{stdout: &output}).printJSON(controlText))
	require.False(t, strings.ContainsAny(output.String(), "\x1b\r\u009b\u202e\U000e0041"))
	var decoded string
	require.NoError(t, json.Unmarshal([]byte(output.String()), &decoded))
	require.Equal(t, controlText, decoded)
}

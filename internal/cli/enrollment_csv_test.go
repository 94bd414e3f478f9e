package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/seat/operator"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/record"
)

var (
	firstKey     = record.GetPublicKey(testconsortium.DeriveKey("first"))
	secondKey    = record.GetPublicKey(testconsortium.DeriveKey("second"))
	insertKeys   = strings.NewReplacer("$1", firstKey.String(), "$2", secondKey.String(), "$U", strings.ToUpper(secondKey.String())).Replace
	validCSVText = map[string]string{
		"clean":              "name,public_key\ncam-1,$1\n007,$2\n",
		"CRLF":               "name,public_key\r\ncam-1,$1\r\n007,$2",
		"CR":                 "name,public_key\rcam-1,$1\r007,$2\r",
		"semicolons":         "sep=;\nName;Public key\ncam-1;$1\n007;$U\n",
		"tabs":               "note\tDevice name\tkey\n\tcam-1\t$1\na, b\t007\t$2\n",
		"title rows":         "Gate \"A\" cameras,\n\n,,\nname,public_key\ncam-1,$1\n,\n\n007,$2\n,,\n",
		"quotes and spaces":  "\"public_key\", \"name\"\n\"$1\", \"cam-1\"\n $2 ,\u00a0007 \n",
		"multi-line cell":    "name,note,public_key\ncam-1,\"a,\nb\",$1\n007,,$2\n",
		"multi-line address": "name,key,address\ncam-1,$1,\"Pier 4\nKaldmark, Norway\"\n007,$2,\n",
		"concatenated":       "name,public_key\ncam-1,$1\nname,public_key\ncam-1,$1\n007,$2\n",
	}
)

func TestParseEnrollmentCSV(t *testing.T) {
	for name, text := range validCSVText {
		entries, err := parseEnrollmentCSV(insertKeys(text), record.RoleWorker, true)
		require.NoError(t, err, name)
		require.Equal(t, []operator.Entry{{Name: "cam-1", Key: firstKey}, {Name: "007", Key: secondKey}}, entries, name)

		entries, err = parseEnrollmentCSV(insertKeys(text), record.RoleWorker, false)
		require.NoError(t, err, name)
		require.Equal(t, []operator.Entry{{Name: "cam-1"}, {Name: "007"}}, entries, name)
	}
}

func TestParseEnrollmentCSVErrors(t *testing.T) {
	for text, expected := range map[string]string{
		"":                                 "no header row",
		"cam-1,$1\n":                       "no header row",
		"name,public_key\n\n":              "no rows follow the header in line 1",
		"title\n\nname,key\ncam 1,$1\n":    `line 4: name "cam 1" must be`,
		"name,key\ncam-1,$1\ncam-2\n":      `line 3: public key must be 64 hexadecimal digits, got ""`,
		"name,key\ncam-1,1.2E+63\n":        `line 2: public key must be 64 hexadecimal digits, got "1.2E+63"`,
		"name,key\ncam-1,$1\n\ncam-1,$2\n": "line 4: name cam-1 appears earlier with another key",
		"name,key\ncam-1,02" + strings.Repeat("0", 62): "line 2: public key",
		"name,key\ncam-1,$1\ncam-2,$1\n":               "line 3: worker cam-2 has the key of worker cam-1",
		"name,key,note\ncam-1,$1,\"x\nb,$2":            "line 2",
	} {
		_, err := parseEnrollmentCSV(insertKeys(text), record.RoleWorker, true)
		require.ErrorContains(t, err, expected, text)
	}
}

func TestNoRowIsSkippedAsATitleOrInsideQuotes(t *testing.T) {
	for text, expected := range map[string]string{
		"12\" dome,cam-1,$1\nmodel,name,key\nx,cam-2,$2":  "line 1: ",
		"\"a\nb\",cam-1,$1\nnote,name,key\nx,cam-2,$2":    "line 2: ",
		"cam-1,$1\nname,key\nyard-1,$2\n":                 "line 1: ",
		"name,key,note\ncam-1,$1,\"\ncam-2,$2,\"\n":       "line 3: ",
		"title;\nnote;name;key\n\";cam-1;$1\n\";cam-2;$2": "line 3: ",
	} {
		for _, needsKeys := range []bool{true, false} {
			_, err := parseEnrollmentCSV(insertKeys(text), record.RoleDevice, needsKeys)
			require.ErrorContains(t, err, expected, text)
		}
	}
}

func TestQuotedLineWithANameIsAmbiguousInAListWithoutKeys(t *testing.T) {
	_, err := parseEnrollmentCSV("name,note\ncam-1,\"north gate\ncam-2,yard\ncam-3,dome 12\"\n", record.RoleDevice, false)
	require.ErrorContains(t, err, "line 3: cam-2")
}

func FuzzParseEnrollmentCSV(f *testing.F) {
	for _, text := range validCSVText {
		f.Add(insertKeys(text), true)
	}
	f.Fuzz(func(t *testing.T, text string, needsKeys bool) {
		entries, err := parseEnrollmentCSV(text, record.RoleWorker, needsKeys)
		require.Equal(t, err == nil, len(entries) > 0)
		names := map[string]bool{}
		for _, entry := range entries {
			require.NoError(t, record.ValidateName(entry.Name))
			require.False(t, names[entry.Name])
			names[entry.Name] = true
		}
	})
}

package codec

import (
	"encoding/hex"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

type sample struct {
	flag     bool
	signed   int64
	count    uint64
	text     string
	data     []byte
	numbers  []uint16
	optional *uint32
}

func (s *sample) Code(c *Codec) {
	c.Bool(&s.flag)
	c.Int64(&s.signed)
	c.SafeInteger("count", &s.count)
	c.Text("text", &s.text, 4)
	c.Bytes("data", &s.data, 256)
	List(c, "numbers", &s.numbers, 1<<30, func(number *uint16, c *Codec) { c.Uint16(number) })
	Optional(c, "optional", &s.optional, func(number *uint32, c *Codec) { c.Uint32(number) })
}

const sampleHex = "01 fffffffffffffffe 0000000000000003 02c3a6 0001aa 000000010102 0100000007"

func decodeHex(t testing.TB, text string) []byte {
	data, err := hex.DecodeString(strings.ReplaceAll(text, " ", ""))
	require.NoError(t, err)
	return data
}

func TestLayoutRoundTrip(t *testing.T) {
	value := sample{flag: true, signed: -2, count: 3, text: "æ", data: []byte{0xaa}, numbers: []uint16{0x0102}, optional: new(uint32(7))}
	encoded := decodeHex(t, sampleHex)
	require.Equal(t, encoded, Append(nil, &value))
	var decoded sample
	require.NoError(t, Decode(encoded, &decoded))
	require.Equal(t, value, decoded)
	for length := range encoded {
		require.ErrorIs(t, Decode(encoded[:length], new(sample)), ErrTruncated)
	}
}

func TestDecodeRejectsValuesOutsideTheLayout(t *testing.T) {
	for expected, change := range map[string][2]string{
		"boolean is 2":       {"01 ff", "02 ff"},
		"above the limit of": {"0000000000000003", "0020000000000000"},
		"text has length 5":  {"02c3a6", "056161616161"},
		"not valid UTF-8":    {"02c3a6", "01c3"},
		"truncated":          {"000000010102", "3fffffff0102"},
		"1 trailing bytes":   {"0100000007", "010000000700"},
	} {
		require.ErrorContains(t, Decode(decodeHex(t, strings.Replace(sampleHex, change[0], change[1], 1)), new(sample)), expected)
	}
}

func TestEncodingAValueOutsideTheLayoutFails(t *testing.T) {
	oversized := &sample{text: strings.Repeat("a", 256)}
	require.ErrorContains(t, Validate(oversized), "text has length 256")
	require.Panics(t, func() { Append(nil, oversized) })
}

func FuzzEncodingIsUnique(f *testing.F) {
	f.Add(decodeHex(f, sampleHex))
	f.Fuzz(func(t *testing.T, data []byte) {
		if decoded := new(sample); Decode(data, decoded) == nil {
			require.Equal(t, data, Append(nil, decoded))
		}
	})
}

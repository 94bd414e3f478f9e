package seatlink

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/codec"
)

func FuzzDecodeFleet(f *testing.F) {
	f.Add(codec.Append(nil, &fleet{{Address: "127.0.0.1:1"}}))
	f.Fuzz(func(t *testing.T, body []byte) {
		if endpoints := new(fleet); codec.Decode(body, endpoints) == nil {
			require.Equal(t, body, codec.Append(nil, endpoints))
		}
	})
}

package client_test

import (
	"bytes"
	"crypto/sha256"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/seat/deviceapi/deviceapitest"
	"github.com/kaldmark-port/tallyport/record"
)

func TestFetchInputAcceptsOnlyTheRequestsBytes(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		reader, input := f.enroll(0, record.RoleReader, "analyst"), bytes.Repeat([]byte("photo"), 2<<20)
		request := &record.Request{InputDigest: sha256.Sum256(input), InputBytes: uint32(len(input))}
		fetchInput := func(sent []byte) ([]byte, error) {
			f.Seats[0].SetFaults(deviceapitest.Faults{KeptInput: sent})
			return f.client.FetchInput(f.newContext(time.Minute), reader, request)
		}
		fetched, err := fetchInput(input)
		require.NoError(t, err)
		require.True(t, bytes.Equal(input, fetched))
		for _, altered := range [][]byte{nil, input[1:], bytes.ToUpper(input), append(input, 0)} {
			_, err = fetchInput(altered)
			require.ErrorIs(t, err, client.ErrInvalidProof)
		}
	})
}

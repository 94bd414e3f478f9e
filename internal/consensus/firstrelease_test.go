package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/record"
)

func TestUpgradedConsortiumMakesNoBlockThatTheFirstReleaseAccepts(t *testing.T) {
	c := testconsortium.New(testconsortium.SetFirstRulesVersion)
	for _, payload := range [][]byte{nil, []byte("payload")} {
		block, err := DecodeBlock(c.Manifest, NewBlock(c.Manifest, c.SigningKeys[0], record.BlockHeader{Round: 1}, payload).Encoding)
		require.NoError(t, err)
		firstReleaseDigest := c.Manifest.ID().HashBody(record.TagBlockPayload, payload)
		require.NotEqual(t, firstReleaseDigest, block.Header.PayloadDigest)

		block.Header.PayloadDigest = firstReleaseDigest
		require.NoError(t, verifyPayload(c.Manifest, block), "the DAG continues from the blocks of that release")
		block.Payload = []byte("other")
		require.Error(t, verifyPayload(c.Manifest, block))
	}
}

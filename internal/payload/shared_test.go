package payload_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/record"
)

// sharedCheck is the payload.SharedCheck of one seat, with what it has attested.
type sharedCheck struct {
	*payload.SharedCheck
	attested  []payload.Attestation
	isLagging bool
}

func newSharedCheck(self record.Owner) *sharedCheck {
	check := new(sharedCheck)
	check.SharedCheck = payload.NewSharedCheck(self, func(a payload.Attestation, _ int) { check.attested = append(check.attested, a) })
	return check
}

// addSubmissions adds a block of author, and returns the attestation that would name it.
func (c *sharedCheck) addSubmissions(round uint64, submissionCount int, forged bool) (*payload.Parsed, payload.Attestation) {
	entries := newPayload(submissionCount)
	if forged {
		entries.Submissions[0].Request.CostMs++
	}
	parsed, name := parsePayload(entries), payload.Attestation{Author: author, PayloadDigest: record.Digest{byte(round)}}
	c.AddBlock(&record.BlockHeader{Author: author, Round: round, PayloadDigest: name.PayloadDigest}, parsed, c.isLagging)
	return parsed, name
}

func (c *sharedCheck) addAttestation(round uint64, attestation payload.Attestation, attesters ...record.Owner) {
	entries := payload.Payload{InputReports: []payload.InputReport{{}}, Attestations: []payload.Attestation{attestation}}
	for _, attester := range attesters {
		c.AddBlock(&record.BlockHeader{Author: attester, Round: round}, payload.Parse(consortium.Manifest, attester, entries.Append(nil)), c.isLagging)
	}
}

// deliverPayloads returns how many of payloadCount valid payloads the seat attested.
func (c *sharedCheck) deliverPayloads(payloadCount int, attesters ...record.Owner) int {
	previousCount := len(c.attested)
	for range payloadCount {
		_, attestation := c.addSubmissions(1, 1, false)
		c.addAttestation(1, attestation, attesters...)
		c.FinishChecks(1, []payload.Attestation{attestation})
	}
	return len(c.attested) - previousCount
}

func (c *sharedCheck) stopChecking() {
	c.deliverPayloads(10, 4, 5)
	c.attested = nil
}

// A forged payload shows whether a seat checked it or relied on the attestations.
func TestPayloadIsTrustedOnlyWithThreeSeats(t *testing.T) {
	for name, test := range map[string]struct {
		attesters []record.Owner
		trusted   bool
	}{
		"nobody":                 {},
		"one":                    {attesters: []record.Owner{4}},
		"one twice":              {attesters: []record.Owner{4, 4}},
		"one and the author":     {attesters: []record.Owner{4, author}},
		"two besides the author": {attesters: []record.Owner{4, 6}, trusted: true},
	} {
		for _, route := range []struct{ isEarly, isInBlock bool }{{true, true}, {true, false}, {false, true}, {false, false}} {
			check, attestation := newSharedCheck(0), payload.Attestation{Author: author, PayloadDigest: record.Digest{2}}
			check.stopChecking()
			attest := func() {
				for _, attester := range test.attesters {
					if route.isInBlock {
						check.addAttestation(3, attestation, attester)
					} else {
						check.AddAttestation(attester, attestation)
					}
				}
			}
			if route.isEarly {
				attest()
			}
			parsed, _ := check.addSubmissions(2, 3, true)
			if !route.isEarly {
				attest()
			}
			check.FinishChecks(2, []payload.Attestation{attestation})
			require.Equal(t, test.trusted, parsed.VerifySubmissions(), name)
			require.Empty(t, check.attested, name)
		}
	}
}

func TestAttestationNamesTheAuthor(t *testing.T) {
	check := newSharedCheck(0)
	check.stopChecking()
	parsed, attestation := check.addSubmissions(2, 3, true)
	attestation.Author = 6
	check.addAttestation(3, attestation, 4, 5)
	require.False(t, parsed.VerifySubmissions())
}

func TestSeatChecksWhileThePrecedingSeatsFailTo(t *testing.T) {
	check := newSharedCheck(6)
	require.Equal(t, 1, check.deliverPayloads(20, 4, 5))
	require.Zero(t, check.deliverPayloads(2)+check.deliverPayloads(20, 4, 5), "a brief delay changes nothing")
	require.Equal(t, 17, check.deliverPayloads(20, 4, 0, 1), "seat 5 has stopped, and later seats do not count")

	attestedCount := len(check.attested)
	check.addSubmissions(2, 1, true)
	require.Len(t, check.attested, attestedCount, "a forgery gets no attestation")
	require.Equal(t, 5, check.deliverPayloads(20, 4, 5))
}

func TestOccasionalAttestationsDoNotDeferChecksToTheCommit(t *testing.T) {
	check := newSharedCheck(6)
	for range 20 {
		require.Equal(t, 2, check.deliverPayloads(1, 4)+check.deliverPayloads(1, 4, 5))
	}
}

func TestUnattestedPayloadsAreCheckedEach(t *testing.T) {
	for _, forgedIndex := range []int{-1, 0, 2} {
		check := newSharedCheck(0)
		check.stopChecking()
		var payloads []*payload.Parsed
		var names []payload.Attestation
		for index, submissionCount := range []int{20, 1, 70, 20} {
			parsed, name := check.addSubmissions(uint64(2+index), submissionCount, index == forgedIndex)
			payloads, names = append(payloads, parsed), append(names, name)
		}
		check.FinishChecks(5, names)
		for index, parsed := range payloads {
			require.Equal(t, index != forgedIndex, parsed.VerifySubmissions())
		}
	}
}

func TestLaggingSeatChecksOnlyWhatLacksAttestations(t *testing.T) {
	for _, attesters := range [][]record.Owner{{4}, {4, 5}} {
		check := newSharedCheck(author + 1)
		check.isLagging = true
		parsed, attestation := check.addSubmissions(2, 1, true)
		check.addAttestation(3, attestation, attesters...)
		check.FinishChecks(4, []payload.Attestation{attestation})
		require.Equal(t, len(attesters) == record.MaxFaultyOwners, parsed.VerifySubmissions())
		require.Zero(t, check.deliverPayloads(3))
	}
}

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
	attested []payload.Attestation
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
	c.AddBlock(&record.BlockHeader{Author: author, Round: round, PayloadDigest: name.PayloadDigest}, parsed)
	return parsed, name
}

func (c *sharedCheck) addAttestation(round uint64, attestation payload.Attestation, attesters ...record.Owner) {
	entries := payload.Payload{Holds: []payload.Hold{{}}, Attestations: []payload.Attestation{attestation}}
	for _, attester := range attesters {
		c.AddBlock(&record.BlockHeader{Author: attester, Round: round}, payload.Parse(consortium.Manifest, attester, entries.Append(nil)))
	}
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
			check.addAttestation(1, payload.Attestation{}, 4, 5)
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
	check.addAttestation(1, payload.Attestation{}, 4, 5)
	parsed, attestation := check.addSubmissions(2, 3, true)
	attestation.Author = 6
	check.addAttestation(3, attestation, 4, 5)
	require.False(t, parsed.VerifySubmissions())
}

func TestCheckersAreTheNextSeatsThatAttest(t *testing.T) {
	check := newSharedCheck(6)
	check.addAttestation(1, payload.Attestation{}, 4, 5)
	check.addSubmissions(2, 1, false)
	require.Empty(t, check.attested)

	check.addSubmissions(50, 1, false)
	require.Empty(t, check.attested, "the checkers may have had nothing to attest")

	check.addAttestation(199, payload.Attestation{}, 4, 0, 1)
	_, attestation := check.addSubmissions(200, 1, false)
	check.addSubmissions(201, 1, true)
	require.Equal(t, []payload.Attestation{attestation}, check.attested, "seat 5 has stopped, and a forgery gets no attestation")
}

func TestUnattestedPayloadsAreCheckedEach(t *testing.T) {
	for _, forgedIndex := range []int{-1, 0, 2} {
		check := newSharedCheck(0)
		check.addAttestation(1, payload.Attestation{}, 4, 5)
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

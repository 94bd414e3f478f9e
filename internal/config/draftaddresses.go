package config

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/kaldmark-port/tallyport/record"
)

// A first amendment's file records the seat addresses that it was drafted with, so that a signer can tell an edit from an
// address of the drafter's manifest file. The record is a comment, since 06d8b20 rejects an unknown key. It has digests,
// which a search and replace leaves alone. It is not signed, and guards only against mistakes.
const addressCommentPrefix = "# Do not edit. Digests of the drafted seat addresses: "

var addressCommentPattern = regexp.MustCompile(regexp.QuoteMeta(addressCommentPrefix) + fmt.Sprintf(`((?:[0-9a-f]{8} ?){%d})`, record.OwnerCount))

func hashAddress(address string) string {
	digest := sha256.Sum256([]byte(address))
	return hex.EncodeToString(digest[:4])
}

// RecordAddresses makes Write record the draft's present seat addresses, for IsAddressEdited.
func (d *Draft) RecordAddresses() {
	d.addressDigests = nil
	for _, owner := range d.Next.Owners {
		d.addressDigests = append(d.addressDigests, hashAddress(owner.SeatAddress))
	}
}

// IsAddressEdited reports whether address is none of those that RecordAddresses saw. It is false for a draft without that record.
func (d *Draft) IsAddressEdited(address string) bool {
	return d.addressDigests != nil && !slices.Contains(d.addressDigests, hashAddress(address))
}

func (d *Draft) formatAddressComment() string {
	if d.addressDigests == nil {
		return ""
	}
	return addressCommentPrefix + strings.Join(d.addressDigests, " ") + "\n"
}

func parseAddressComment(content []byte) []string {
	if match := addressCommentPattern.FindSubmatch(content); match != nil {
		return strings.Fields(string(match[1]))
	}
	return nil
}

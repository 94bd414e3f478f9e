package deviceprotocol

import (
	"encoding/base64"
	"errors"
	"fmt"
	"strings"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// RetryAfterMsHeader repeats the Retry-After header of a refusal, in milliseconds.
const RetryAfterMsHeader = "Retry-After-Ms"

// The number of jobs that FindJobs returns.
const (
	DefaultFindLimit = 100
	MaxFindLimit     = 1000
)

// FormatToken returns owner/role/name/signature, where signature covers the principal's
// record.ReadAuthorization for one seat. The owner has its name in m.
func FormatToken(m *manifest.Manifest, principal record.Principal, signature record.Signature) string {
	return fmt.Sprintf("%s/%s/%s/%x", m.Owners[principal.Owner].Name, principal.Role, principal.Name, signature[:])
}

// AppendGrant returns the token of a scoped reader: token, a slash, and the body of grant in base64url. It returns
// token itself if grant is nil.
func AppendGrant(token string, grant *record.Grant) string {
	if grant == nil {
		return token
	}
	return token + "/" + base64.RawURLEncoding.EncodeToString(codec.Append(nil, grant))
}

// CutGrant is the inverse of AppendGrant.
func CutGrant(scopedToken string) (token string, grant *record.Grant, err error) {
	parts := strings.SplitN(scopedToken, "/", 5)
	if len(parts) < 5 {
		return scopedToken, nil, nil
	}
	body, err := base64.RawURLEncoding.Strict().DecodeString(parts[4])
	if grant = new(record.Grant); err == nil {
		err = codec.Decode(body, grant)
	}
	if err != nil {
		return "", nil, fmt.Errorf("grant: %w", err)
	}
	return strings.Join(parts[:4], "/"), grant, grant.Validate()
}

// ParseToken is the inverse of FormatToken.
func ParseToken(m *manifest.Manifest, token string) (principal record.Principal, signature record.Signature, err error) {
	parts := strings.SplitN(token, "/", 4)
	if len(parts) != 4 {
		return principal, signature, errors.New("token must have the form owner/role/name/signature")
	}
	principal.Name = parts[2]
	principal.Owner, err = m.FindOwnerInAnyEpoch(parts[0])
	err = errors.Join(err, principal.Role.UnmarshalText([]byte(parts[1])), record.ValidateName(principal.Name), signature.UnmarshalText([]byte(parts[3])))
	return principal, signature, err
}

package operator

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"

	"github.com/kaldmark-port/tallyport/internal/ledger"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// maxEntriesPerRequest keeps a request with the longest names below maxBodyBytes.
	maxEntriesPerRequest = 50_000
	maxErrorBytes        = 4096
	// maxResponseBytes holds a list of a million principals.
	maxResponseBytes = 256 << 20
)

// Client calls one seat's operator endpoint. It is safe for concurrent use.
type Client struct {
	address    string
	token      string
	httpClient *http.Client
}

// NewClient returns a client of the endpoint that listens on address.
func NewClient(address, token string) *Client {
	if host, port, err := net.SplitHostPort(address); err == nil && (host == "" || net.ParseIP(host).IsUnspecified()) {
		address = net.JoinHostPort("localhost", port)
	}
	// This transport ignores proxy variables, which would send the token to another host.
	return &Client{address, token, &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}}
}

// GetStatus returns the seat's status.
func (c *Client) GetStatus(ctx context.Context) (status Status, err error) {
	err = c.callEndpoint(ctx, http.MethodGet, statusPath, nil, &status)
	return status, err
}

// ListPrincipals returns the owner's principals of role, by name.
func (c *Client) ListPrincipals(ctx context.Context, role record.Role) (principals []Principal, err error) {
	err = c.callEndpoint(ctx, http.MethodGet, principalsPath+"?role="+role.String(), nil, &principals)
	return principals, err
}

// Enroll returns when all of the request's entries are in the final log. It sends a long list in
// parts, so after an error the response counts the entries that took effect. A retry is safe.
func (c *Client) Enroll(ctx context.Context, request EnrollRequest) (total EnrollResponse, err error) {
	for entries := range slices.Chunk(request.Entries, maxEntriesPerRequest) {
		request.Entries = entries
		var response EnrollResponse
		if err := c.callEndpoint(ctx, http.MethodPost, enrollmentsPath, &request, &response); err != nil {
			return total, err
		}
		total.Add(response)
	}
	return total, nil
}

// ArchiveLedger returns when the archive holds a checked copy of every sealed segment.
func (c *Client) ArchiveLedger(ctx context.Context, request ArchiveRequest) (summary ledger.Summary, err error) {
	err = c.callEndpoint(ctx, http.MethodPost, archivePath, &request, &summary)
	return summary, err
}

// PruneLedger deletes archived segments from the seat.
func (c *Client) PruneLedger(ctx context.Context, request PruneRequest) (summary ledger.Summary, err error) {
	err = c.callEndpoint(ctx, http.MethodPost, prunePath, &request, &summary)
	return summary, err
}

// IsUnavailable reports whether err is a seat's answer that it cannot serve the request yet.
func IsUnavailable(err error) bool {
	failure, ok := errors.AsType[statusError](err)
	return ok && failure.code == http.StatusServiceUnavailable
}

func (c *Client) callEndpoint(ctx context.Context, method, path string, body, result any) error {
	var encoded bytes.Buffer
	if body != nil {
		if err := json.NewEncoder(&encoded).Encode(body); err != nil {
			return err
		}
	}
	request, err := http.NewRequestWithContext(ctx, method, "http://"+c.address+path, &encoded)
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+c.token)
	response, err := c.httpClient.Do(request)
	if err != nil {
		return fmt.Errorf("no answer from the seat's operator endpoint; check that the seat is running and ready: %w", err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		message, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBytes))
		return statusError{response.StatusCode, fmt.Errorf("seat answered with status %d: %s", response.StatusCode, strings.TrimSpace(string(message)))}
	}
	if err := json.NewDecoder(io.LimitReader(response.Body, maxResponseBytes)).Decode(result); err != nil {
		return fmt.Errorf("decode the response from %s: %w", c.address, err)
	}
	return nil
}

package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/durable"
	"github.com/kaldmark-port/tallyport/internal/seat/operator"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// maxParallelCreations overlaps the syncs of many new credential directories.
	maxParallelCreations = 32
	// unenrolledFileName marks a credential of --create-in until its enrollment is confirmed. It holds the name's
	// revision at the creation, so the key was never enrolled while the name still has that revision.
	unenrolledFileName = "unenrolled"
)

// createCredentials sets the key of every entry to that of its credential directory.
func (o *enrollOptions) createCredentials(ctx context.Context, seatConfig *config.Seat, revisions map[string]uint32) error {
	if err := durable.CreateDirectory(vfs.Default, o.createDirectory, 0o700); err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(maxParallelCreations)
	for index := range o.request.Entries {
		group.Go(func() (err error) {
			if ctx.Err() != nil {
				return fmt.Errorf("%s lacks some credentials, and nothing was enrolled; repeat the command to continue: %w", o.createDirectory, ctx.Err())
			}
			entry := &o.request.Entries[index]
			principal := record.Principal{Owner: seatConfig.Owner, Role: o.request.Role, Name: entry.Name}
			entry.Key, err = loadOrCreateCredential(filepath.Join(o.createDirectory, entry.Name), seatConfig.Manifest, principal, revisions[entry.Name])
			return err
		})
	}
	return errors.Join(group.Wait(), durable.SyncDirectory(vfs.Default, o.createDirectory))
}

// createCredential creates directory whole or not at all, so that an interrupted command can be repeated.
func createCredential(directory string, m *manifest.Manifest, principal record.Principal, revision uint32) error {
	temporaryDirectory, err := os.MkdirTemp(filepath.Dir(directory), ".tmp-*")
	if err != nil {
		return err
	}
	defer os.RemoveAll(temporaryDirectory)
	if _, err := client.CreateIdentity(temporaryDirectory, m, principal); err != nil {
		return err
	}
	if err := os.WriteFile(filepath.Join(temporaryDirectory, unenrolledFileName), fmt.Append(nil, revision), 0o600); err != nil {
		return err
	}
	return os.Rename(temporaryDirectory, directory)
}

func loadOrCreateCredential(directory string, m *manifest.Manifest, principal record.Principal, revision uint32) (record.PublicKey, error) {
	if _, err := os.Stat(directory); errors.Is(err, fs.ErrNotExist) {
		if err := createCredential(directory, m, principal, revision); err != nil {
			return record.PublicKey{}, err
		}
	}
	identity, err := client.LoadIdentity(directory, m)
	if err != nil {
		return record.PublicKey{}, err
	}
	if identity.Principal != principal {
		return record.PublicKey{}, fmt.Errorf("%s holds the credential of another owner, role or name", directory)
	}
	return identity.GetPublicKey(), nil
}

// sendRequest first creates the credentials of --create-in.
func (o *enrollOptions) sendRequest(ctx context.Context, out *console, seatConfig *config.Seat) (operator.EnrollResponse, error) {
	seatClient := newOperatorClient(seatConfig)
	if o.createDirectory == "" {
		o.request.SkipFormerKeys = o.csvPath != ""
		return seatClient.Enroll(ctx, o.request)
	}
	principals, err := seatClient.ListPrincipals(ctx, o.request.Role)
	revisions := map[string]uint32{}
	for _, listed := range principals {
		revisions[listed.Name] = listed.Revision
	}
	if err == nil {
		err = o.createCredentials(ctx, seatConfig, revisions)
	}
	if err != nil {
		return operator.EnrollResponse{}, err
	}
	return o.enrollCredentials(ctx, out, seatClient, revisions)
}

// enrollCredentials applies --replace to a credential of --create-in only if it was never enrolled. Any other may be
// the leaked key that the operator means to replace.
func (o *enrollOptions) enrollCredentials(ctx context.Context, out *console, seatClient *operator.Client, revisions map[string]uint32) (operator.EnrollResponse, error) {
	reused := operator.EnrollRequest{Role: o.request.Role, SkipFormerKeys: o.csvPath != ""}
	var created []operator.Entry
	var markerPaths []string
	for _, entry := range o.request.Entries {
		path := filepath.Join(o.createDirectory, entry.Name, unenrolledFileName)
		if marker, _ := os.ReadFile(path); string(marker) == fmt.Sprint(revisions[entry.Name]) {
			created, markerPaths = append(created, entry), append(markerPaths, path)
		} else {
			reused.Entries = append(reused.Entries, entry)
		}
	}
	var reusedCounts operator.EnrollResponse
	request := o.request
	if request.Replace && len(reused.Entries) > 0 {
		out.logf("%s holds earlier keys of %d names, to which --replace does not apply; for new keys, use another directory", o.createDirectory, len(reused.Entries))
	}
	if (request.Replace || reused.SkipFormerKeys) && len(reused.Entries) > 0 {
		var err error
		if reusedCounts, err = seatClient.Enroll(ctx, reused); err != nil || len(markerPaths) == 0 {
			return reusedCounts, err
		}
		request.Entries = created
	}
	counts, err := seatClient.Enroll(ctx, request)
	for _, path := range markerPaths {
		if err == nil {
			err = os.RemoveAll(path)
		}
	}
	counts.Add(reusedCounts)
	return counts, err
}

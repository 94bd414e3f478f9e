package userkernel

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kaldmark-port/tallyport/internal/durable"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// fetchTimeout bounds a whole download, and stallTimeout the wait for any of its bytes.
	fetchTimeout = 30 * time.Minute
	stallTimeout = 30 * time.Second
	// stagingPrefix starts the names of incomplete directories. A Registry ignores them, since they are hidden.
	stagingPrefix = ".staging-"
)

// ValidateSource requires an http or https URL, or an absolute path.
func ValidateSource(source string) error {
	switch parsed, err := url.Parse(source); {
	case len(source) > payload.MaxSourceBytes:
		return fmt.Errorf("the source has %d bytes, above the limit of %d", len(source), payload.MaxSourceBytes)
	case filepath.IsAbs(source):
		return nil
	case err != nil || parsed.Scheme != "http" && parsed.Scheme != "https" || parsed.Host == "":
		return fmt.Errorf("the source %.200q is neither an http or https URL nor an absolute path", source)
	case parsed.User != nil:
		return errors.New("the source has a user name or a password, which the log would show to all owners")
	}
	return nil
}

// Fetch downloads the archive at source, and unpacks it only if its files have digest. It creates directory whole or not at all.
func Fetch(ctx context.Context, source string, digest record.Digest, directory string) error {
	if err := errors.Join(ValidateSource(source), os.MkdirAll(filepath.Dir(directory), 0o700)); err != nil {
		return err
	}
	staging, err := os.MkdirTemp(filepath.Dir(directory), stagingPrefix)
	if err != nil {
		return err
	}
	defer os.RemoveAll(staging)
	archive, err := os.Create(filepath.Join(staging, "archive"))
	if err != nil {
		return err
	}
	defer archive.Close()
	archiveBytes, err := downloadArchive(ctx, source, archive, maxArchiveBytes)
	if err != nil {
		return fmt.Errorf("fetch %s: %w", source, err)
	} else if err := VerifyArchive(io.NewSectionReader(archive, 0, archiveBytes), digest); err != nil {
		return fmt.Errorf("%s: %w", source, err)
	}
	unpacked := filepath.Join(staging, "files")
	if err := os.Mkdir(unpacked, installedFileMode); err != nil {
		return err
	} else if err := unpackArchive(io.NewSectionReader(archive, 0, archiveBytes), unpacked); err != nil {
		return fmt.Errorf("unpack %s: %w", source, err)
	}
	return os.Rename(unpacked, directory)
}

func downloadArchive(ctx context.Context, source string, destination io.Writer, maxBytes int64) (byteCount int64, err error) {
	ctx, endTimeout := context.WithTimeoutCause(ctx, fetchTimeout, fmt.Errorf("the download took over %s", fetchTimeout))
	defer endTimeout()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stall := time.AfterFunc(stallTimeout, func() { cancel(fmt.Errorf("no bytes arrived for %s", stallTimeout)) })
	defer stall.Stop()
	body, statedBytes, err := openSource(ctx, source)
	if err != nil {
		return 0, err
	}
	defer body.Close()
	for err == nil && max(byteCount, statedBytes) <= maxBytes {
		const stepBytes = 32 << 10
		var copiedBytes int64
		copiedBytes, err = io.CopyN(destination, body, stepBytes)
		if byteCount += copiedBytes; ctx.Err() != nil {
			return 0, context.Cause(ctx)
		}
		stall.Reset(stallTimeout)
	}
	if max(byteCount, statedBytes) > maxBytes {
		return 0, fmt.Errorf("the archive exceeds the limit of %d bytes", maxBytes)
	} else if !errors.Is(err, io.EOF) {
		return 0, err
	}
	return byteCount, nil
}

// openSource returns a negative size if that is unknown.
func openSource(ctx context.Context, source string) (_ io.ReadCloser, sizeBytes int64, _ error) {
	if filepath.IsAbs(source) {
		file, info, err := durable.OpenFile(vfs.Default, source) // It refuses a pipe or a device, which could block.
		if err != nil {
			return nil, 0, err
		}
		return file, info.Size(), nil
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, source, nil)
	if err != nil {
		return nil, 0, err
	}
	// Otherwise net/http would decompress an archive that its server labels as Content-Encoding: gzip.
	request.Header.Set("Accept-Encoding", "identity")
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, 0, err
	} else if response.StatusCode != http.StatusOK {
		return nil, 0, errors.Join(fmt.Errorf("the HTTP status is %d, expected 200", response.StatusCode), response.Body.Close())
	}
	return response.Body, response.ContentLength, nil
}

package gateway

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"golang.org/x/time/rate"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/durable"
	"github.com/kaldmark-port/tallyport/internal/precisetimer"
)

const (
	cursorFileVersion = 1
	// cursorStoreInterval bounds the deliveries that a crash repeats.
	cursorStoreInterval = time.Second
	webhookTimeout      = 30 * time.Second
	// The delay after a failure doubles between these. A Retry-After may ask for up to maxRetryAfter.
	minWebhookDelay, maxWebhookDelay = 100 * time.Millisecond, 30 * time.Second
	maxRetryAfter                    = 10 * time.Minute
	// feedRetryInterval follows an error of the feed, such as a missing enrollment.
	feedRetryInterval = 2 * time.Second
	// feedStallTimeout is how long a webhook waits for a batch before it counts as blocked.
	feedStallTimeout = 10 * time.Second
	// maxWebhookResponseBytes is how much of a response is read, so that its connection can be used again.
	maxWebhookResponseBytes = 64 << 10
)

// cursorFile is the content of DATA/webhooks/NAME.json.
type cursorFile struct {
	Version int    `json:"version"`
	Cursor  string `json:"cursor"`
}

// webhook delivers the feed of results in order, and skips none: it repeats a request until it gets a status of 2xx.
type webhook struct {
	*gateway
	settings                *config.Webhook
	log                     *slog.Logger
	warnings, stallWarnings rate.Sometimes
	httpClient              *http.Client
	cursorPath              string
	// cursor follows the last delivered result, and storedCursor is what the file has had since storedAt.
	cursor, storedCursor string
	storedAt             time.Time
	// lease is that of the last feed.
	lease *feedLease
}

func (g *gateway) runWebhook(ctx context.Context, settings *config.Webhook) error {
	transport := &http.Transport{Proxy: http.ProxyFromEnvironment, TLSClientConfig: &tls.Config{RootCAs: settings.RootCAs}, ForceAttemptHTTP2: true}
	defer transport.CloseIdleConnections()
	w := &webhook{
		gateway: g, settings: settings, log: g.logger.With("webhook", settings.Name),
		warnings: rate.Sometimes{Interval: warningInterval}, stallWarnings: rate.Sometimes{Interval: warningInterval},
		// A redirection would turn the POST into a GET, whose success would lose the event.
		httpClient: &http.Client{Transport: transport, Timeout: webhookTimeout, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }},
		cursorPath: g.fileSystem.PathJoin(g.config.DataDirectory, "webhooks", settings.Name+".json"),
	}
	reader, err := client.LoadIdentity(settings.ReaderDirectory, g.config.Consortium)
	if err == nil {
		err = w.loadCursor()
	}
	if err != nil {
		return fmt.Errorf("webhook %s: %w", settings.Name, err)
	}
	defer w.storeCursor()
	for w.setBlocked(false); ctx.Err() == nil; {
		err := w.followFeed(ctx, reader)
		// After an inconclusive denial, the seats that have not answered may still hold the results.
		if pruned, isPruned := errors.AsType[*client.PrunedError](err); isPruned && !errors.Is(err, client.ErrInconclusive) {
			w.log.Error("the seats have pruned undelivered results; export them from an archive", "cursor", w.cursor, "resume_cursor", pruned.ResumeCursor)
			w.deliverEvents(ctx, []cloudEvent{newGapEvent(g.client.GetManifest(), w.cursor, pruned.ResumeCursor)})
		} else if errors.Is(err, client.ErrInvalidWatch) {
			return fmt.Errorf("webhook %s: %w", settings.Name, err)
		} else if ctx.Err() == nil && !errors.Is(err, errLeaseReleased) {
			w.reportFailure("cannot read the feed", err)
			precisetimer.SleepUnlessCanceled(ctx, feedRetryInterval)
		}
	}
	return nil
}

func (w *webhook) loadCursor() error {
	stored := cursorFile{cursorFileVersion, w.settings.FirstCursor}
	if _, err := durable.ReadJSON(w.fileSystem, w.cursorPath, &stored); err != nil {
		return err
	} else if stored.Version != cursorFileVersion {
		return fmt.Errorf("%s has version %d, but this program reads version %d", w.cursorPath, stored.Version, cursorFileVersion)
	}
	w.cursor, w.storedCursor = stored.Cursor, stored.Cursor
	return durable.CreateDirectory(w.fileSystem, w.fileSystem.PathDir(w.cursorPath), 0o700)
}

func (w *webhook) storeCursor() {
	if w.cursor == w.storedCursor {
		return
	}
	w.storedAt = time.Now()
	if err := durable.WriteJSON(w.fileSystem, w.cursorPath, cursorFile{cursorFileVersion, w.cursor}); err != nil {
		w.warnings.Do(func() { w.log.Warn("cannot store the cursor, so a restart would repeat deliveries", "error", err) })
	} else {
		w.storedCursor = w.cursor
	}
}

func (w *webhook) advanceCursor(cursor string) {
	if w.cursor = cursor; time.Since(w.storedAt) >= cursorStoreInterval {
		w.storeCursor()
	}
}

func (w *webhook) setBlocked(isBlocked bool) {
	w.metrics.blockedWebhooks.WithLabelValues(w.settings.Name).Set(convertToNumber(isBlocked))
}

func (w *webhook) reportFailure(message string, err error) {
	w.setBlocked(true)
	w.warnings.Do(func() { w.log.Warn(message, "error", err) })
	w.storeCursor()
}

// followFeed returns the error that ends the feed.
func (w *webhook) followFeed(ctx context.Context, reader client.Identity) error {
	stallTimer := time.AfterFunc(feedStallTimeout, func() {
		w.setBlocked(true)
		w.stallWarnings.Do(func() { w.log.Warn("the seats have not confirmed the feed", "timeout", feedStallTimeout) })
	})
	defer stallTimer.Stop()
	if w.cursor == client.LatestCursor {
		// The first batch needs no stream. After a wait for the lease, it would skip the results of that time.
		for batch, err := range w.client.WatchResults(ctx, reader, client.WatchOptions{Cursor: w.cursor}) {
			if err != nil {
				return err
			}
			w.advanceCursor(batch.Cursor)
			break
		}
	}
	var err error
	if w.lease, err = w.feedLimiter.acquireLease(ctx, reader.Principal); err != nil {
		return err
	}
	defer w.lease.release()
	options := client.WatchOptions{Cursor: w.cursor, Kernel: w.settings.Kernel, DeviceName: w.settings.DeviceName, Reference: w.settings.Reference, ReportsIdle: true}
	for batch, err := range w.client.WatchResults(w.lease.ctx, reader, options) {
		if stallTimer.Stop(); err != nil {
			return err
		}
		for results := range slices.Chunk(batch.Results, int(w.settings.BatchSize)) {
			events := make([]cloudEvent, len(results))
			for index, result := range results {
				if events[index], err = newResultEvent(w.client.GetManifest(), result); err != nil {
					return err
				}
			}
			if !w.deliverEvents(ctx, events) {
				return ctx.Err()
			}
		}
		w.setBlocked(false)
		w.advanceCursor(batch.Cursor)
		w.lease.releaseIfContended()
		stallTimer.Reset(feedStallTimeout)
	}
	return ctx.Err()
}

// deliverEvents moves the cursor past events, or reports false if ctx ends first.
func (w *webhook) deliverEvents(ctx context.Context, events []cloudEvent) bool {
	for delay := minWebhookDelay; ctx.Err() == nil; delay = min(2*delay, maxWebhookDelay) {
		retryAfter, err := w.postEvents(ctx, events)
		if err == nil {
			w.metrics.webhookEvents.WithLabelValues(w.settings.Name).Add(float64(len(events)))
			w.setBlocked(false)
			w.advanceCursor(events[len(events)-1].Cursor)
			w.lease.releaseIfContended()
			return true
		}
		w.lease.release() // The endpoint may stay down.
		w.reportFailure("cannot deliver "+events[0].ID, err)
		precisetimer.SleepUnlessCanceled(ctx, max(delay, min(retryAfter, maxRetryAfter)))
	}
	return false
}

func (w *webhook) postEvents(ctx context.Context, events []cloudEvent) (retryAfter time.Duration, _ error) {
	// A request in progress may finish when the gateway stops, so that the next start need not repeat it.
	requestContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(stopTimeout, cancel) })()
	body, contentType, err := encodeEvents(events, w.settings.BatchSize > 1)
	if err != nil {
		return 0, err
	}
	request, err := http.NewRequestWithContext(requestContext, http.MethodPost, w.settings.URL, bytes.NewReader(body))
	if err != nil {
		return 0, err
	}
	if request.Header.Set("Content-Type", contentType); w.settings.Token != "" {
		request.Header.Set("Authorization", "Bearer "+w.settings.Token)
	}
	response, err := w.httpClient.Do(request)
	if urlError, ok := errors.AsType[*url.Error](err); ok {
		return 0, urlError.Err // The URL may hold a secret.
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(io.LimitReader(response.Body, maxWebhookResponseBytes)) // The status decides.
	if response.StatusCode/100 == 2 {
		return 0, nil
	}
	seconds, _ := strconv.ParseUint(response.Header.Get("Retry-After"), 10, 16)
	retryTime, _ := http.ParseTime(response.Header.Get("Retry-After"))
	return cmp.Or(time.Duration(seconds)*time.Second, time.Until(retryTime)), fmt.Errorf("the response is %s: %.200q", response.Status, text)
}

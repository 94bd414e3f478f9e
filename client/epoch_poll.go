package client

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/kaldmark-port/tallyport/record"
)

// This file asks all seats for the newest epoch. One seat cannot show that there is no later one, and until the
// client knows which keys are retired, it would accept their forgeries.

const (
	// epochPollTimeout, plus coldRoundTrips, is how long a caller waits for a poll that lacks a quorum.
	epochPollTimeout = time.Second
	// No proof is used unless a poll began within maxEpochAge. A busy client repeats it earlier, and so never waits.
	maxEpochAge = 10 * time.Minute
	// maxKernelAge replaces maxEpochAge for the choice of a kernel's version.
	maxKernelAge = time.Second
	// firstSampleTimeout covers the two round trips of 2 s that precede a client's first sample of the round trip.
	firstSampleTimeout = 4500 * time.Millisecond
	// minUpdateInterval separates the polls that failures start.
	minUpdateInterval = 10 * time.Second
)

// epochPoll is one run of epochs.Client.PollQuorum.
type epochPoll struct {
	startedAt time.Duration
	// firstStartedAt is startedAt of the client's first poll.
	firstStartedAt time.Duration
	// wait ends with the poll, or after epochPollTimeout.
	wait context.Context
	// run ends with the poll.
	run context.Context
}

// epochDownload ends with its epochPoll, or once that has adopted every epoch that a seat has announced.
type epochDownload struct {
	ctx context.Context
	end context.CancelFunc
}

func newEpochDownload(poll context.Context) *epochDownload {
	ctx, end := context.WithCancel(poll)
	return &epochDownload{ctx, end}
}

// getEpochDownload returns the running download that has received a new proof, or nil. It may fill the
// link, and no ack can be verified before it ends.
func (c *Client) getEpochDownload() *epochDownload {
	if download := c.epochDownload.Load(); download != nil && download.ctx.Err() == nil {
		return download
	}
	return nil
}

// waitForEpochDownload reports false if ctx ends first.
func (c *Client) waitForEpochDownload(ctx context.Context) bool {
	for download := c.getEpochDownload(); download != nil; download = c.getEpochDownload() {
		if !waitForEnd(ctx, download.ctx) {
			return false
		}
	}
	return true
}

// startEpochPoll returns the poll that runs, or that began within maxAge, or else a new one.
func (c *Client) startEpochPoll(maxAge time.Duration) *epochPoll {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := c.getTime()
	if last := c.lastEpochPoll; last != nil && (last.wait.Err() == nil || c.getEpochDownload() != nil || now-last.startedAt < maxAge) {
		return last
	} else if c.devices == nil {
		return &epochPoll{wait: c.ctx, run: c.ctx}
	}
	wait, endWait := c.withTimeout(c.ctx, epochPollTimeout)
	run, endRun := context.WithCancel(c.ctx)
	started := &epochPoll{startedAt: now, firstStartedAt: now, wait: wait, run: run}
	if c.lastEpochPoll != nil {
		started.firstStartedAt = c.lastEpochPoll.firstStartedAt
	}
	c.lastEpochPoll = started
	c.goroutines.Go(func() {
		defer endWait()
		defer endRun()
		proofs := c.getProofClient()
		var download atomic.Pointer[epochDownload]
		download.Store(newEpochDownload(run))
		proofs.OnOffer = func() { c.epochDownload.Store(download.Load()) }
		proofs.OnCaughtUp = func() { download.Swap(newEpochDownload(run)).end() }
		if len(proofs.PollQuorum(c.ctx)) >= record.Quorum {
			c.epochValidUntil.Store(int64(now + maxEpochAge))
		}
	})
	return started
}

// waitUntilDone reports whether the wait ended before ctx.
func (p *epochPoll) waitUntilDone(ctx context.Context) bool { return waitForEnd(ctx, p.wait) }

// waitForEnd reports whether operation ended before ctx.
func waitForEnd(ctx, operation context.Context) bool {
	select {
	case <-operation.Done():
		return true
	case <-ctx.Done():
		return false
	}
}

// refreshEpoch starts a poll if confirmEpoch would soon have to wait for one.
func (c *Client) refreshEpoch() {
	if c.getTime()+maxEpochAge/2 > time.Duration(c.epochValidUntil.Load()) {
		c.startEpochPoll(minUpdateInterval)
	}
}

// confirmEpoch precedes the use of a seat's answer, which must have arrived. Its error is that of ctx.
func (c *Client) confirmEpoch(ctx context.Context) error {
	hasWaited, err := c.waitForEpochPoll(ctx)
	if hasWaited && err == nil {
		c.epochValidUntil.Store(int64(c.getTime() + maxEpochAge))
	}
	return err
}

// waitForEpochPoll returns at once while the epoch is confirmed. It confirms nothing, since a proof may still precede the answer.
func (c *Client) waitForEpochPoll(ctx context.Context) (hasWaited bool, _ error) {
	c.refreshEpoch()
	if c.getTime() < time.Duration(c.epochValidUntil.Load()) {
		return false, nil
	}
	// An older poll may have failed only because the link was down.
	// A proof that the poll has received, but not yet adopted, may retire the keys of the answer.
	if !c.startEpochPoll(epochPollTimeout).waitUntilDone(ctx) || !c.waitForEpochDownload(ctx) {
		return true, ctx.Err()
	}
	return true, nil
}

var errUnprovenEpoch = errors.New("the seats do not prove the epoch that a relay has named")

// fetchEpoch polls the seats unless the client knows epoch, which a relay has named. A running poll may be older than that epoch.
func (c *Client) fetchEpoch(epoch uint32) error {
	for pollCount := 0; c.GetManifest().Epoch < epoch; pollCount++ {
		if pollCount == 2 {
			return errUnprovenEpoch
		}
		poll := c.startEpochPoll(0)
		for known := c.GetManifest(); known.Epoch < epoch && poll.run.Err() == nil; known = c.GetManifest() {
			select {
			case <-known.Superseded():
			case <-poll.run.Done():
			}
		}
	}
	return nil
}

// fetchKernelVersions waits for a poll that began within maxKernelAge, and for the proofs that it is receiving.
func (c *Client) fetchKernelVersions(ctx context.Context) {
	poll := c.startEpochPoll(maxKernelAge)
	poll.waitUntilDone(ctx)
	// Without a sample, poll.wait has allowed for no round trip. A silent link costs this longer wait only once.
	if remaining := poll.firstStartedAt + firstSampleTimeout - c.getTime(); remaining > 0 && c.roundTrip.get() == 0 {
		wait, endWait := c.withTimeout(poll.run, remaining)
		defer endWait()
		waitForEnd(ctx, wait)
	}
	c.waitForEpochDownload(ctx)
}

// startUpdate polls the seats in the background, unless the client did so recently.
func (c *Client) startUpdate() *epochPoll { return c.startEpochPoll(minUpdateInterval) }

// FetchKernel is FetchAmendments without the error.
func (c *Client) FetchKernel(ctx context.Context, job Job) { _ = c.FetchAmendments(ctx, job) }

// FetchAmendments asks the seats for amendments and releases if one may have added the kernel of job, or the version that it
// should use, or raised a limit that it exceeds. For a job that is valid already, it uses at most half of the time that ctx has left.
// It returns a *RefusedError if the known manifest does not allow job, and too few seats answered to rule out a later one.
func (c *Client) FetchAmendments(ctx context.Context, job Job) error {
	selected, err := job.selectKernel(c.GetManifest())
	if err != nil || job.exceedsLimits(selected) {
		answerCount, isConclusive := c.fetchKernels(ctx)
		if selected, err = job.selectKernel(c.GetManifest()); isConclusive || err == nil && !job.exceedsLimits(selected) {
			return nil
		}
		_, err = job.buildRequest(c.GetManifest(), record.DeviceID{})
		return &RefusedError{RetryAfter: defaultRetryAfter, Reason: fmt.Sprintf("%v; an amendment may allow that, but only %d seats answered", err, answerCount), cause: ErrInconclusive}
	} else if job.KernelVersion != 0 || !selected.IsUserKernel() || c.isEpochCurrent() {
		return nil
	}
	ctx, cancel := withHalfTimeout(ctx)
	defer cancel()
	c.fetchDefaultVersions(ctx)
	return nil
}

// withHalfTimeout returns a context that ends after half of the time that ctx has left.
func withHalfTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		return context.WithTimeout(ctx, time.Until(deadline)/2)
	}
	return context.WithCancel(ctx)
}

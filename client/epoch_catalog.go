package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/gen/devicev1"
	"github.com/kaldmark-port/tallyport/internal/gen/devicev1/devicev1connect"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// This file follows the catalog of users' kernels, which has the released versions and the defaults. It has no proof, so the
// client takes one that record.VoteQuorum seats send. A client that submits no job for a user's kernel never asks.

// catalogRefreshAge is the age at which a busy client asks again, so that it never waits.
const catalogRefreshAge = maxKernelAge * 3 / 4

type catalogState struct {
	mutex sync.Mutex
	// poll ends with the last poll, which began at startedAt.
	poll      context.Context
	startedAt time.Duration
	// answer is the last confirmed one. It is current until validUntil.
	answer     catalogAnswer
	validUntil time.Duration
}

// catalogAnswer is zero for a seat of an earlier release.
type catalogAnswer struct {
	catalog string
	epoch   uint32
}

// startCatalogPoll returns the poll that runs or that began within maxAge, or else a new one. It also reports
// whether the client already has a current catalog, and the proofs of its epoch.
func (c *Client) startCatalogPoll(maxAge time.Duration) (poll context.Context, isCurrent bool) {
	state, now := &c.catalog, c.getTime()
	state.mutex.Lock()
	defer state.mutex.Unlock()
	isCurrent = now < state.validUntil && state.answer.catalog != "" && state.answer.epoch <= c.GetManifest().Epoch
	if state.poll != nil && (state.poll.Err() == nil || now-state.startedAt < maxAge) {
		return state.poll, isCurrent
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.devices == nil {
		return c.ctx, false
	}
	poll, endPoll := context.WithCancel(c.ctx)
	state.poll, state.startedAt = poll, now
	c.goroutines.Go(func() {
		defer endPoll()
		if answer := c.pollCatalog(poll); answer != nil {
			c.adoptCatalog(*answer, now+maxKernelAge)
		}
	})
	return poll, isCurrent
}

// pollCatalog returns nil if too few seats agree in time.
func (c *Client) pollCatalog(ctx context.Context) (confirmed *catalogAnswer) {
	timeout := epochPollTimeout
	if c.roundTrip.get() == 0 && c.getTime() < firstSampleTimeout {
		timeout = firstSampleTimeout
	}
	ctx, cancel := c.withTimeout(ctx, timeout)
	defer cancel()
	confirmed, _ = pollAgreedValue(ctx, c, func(ctx context.Context, seat devicev1connect.DeviceServiceClient) (catalogAnswer, error) {
		response, err := seat.ListKernels(ctx, new(devicev1.ListKernelsRequest))
		return catalogAnswer{string(response.GetCatalog()), response.GetEpoch()}, err
	}, nil)
	return confirmed
}

// pollAgreedValue returns the value that record.VoteQuorum seats give. A seat of a release without the call gives the zero value.
func pollAgreedValue[T any](ctx context.Context, c *Client, ask func(context.Context, devicev1connect.DeviceServiceClient) (T, error), isFinal func(T) bool) (agreed *T, _ error) {
	question := poll[T]{seats: c.listSeats(0), isFinal: isFinal}
	question.ask = func(ctx context.Context, seat devicev1connect.DeviceServiceClient, _ bool) (zero T, _ error) {
		if value, err := ask(ctx, seat); connect.CodeOf(err) != connect.CodeUnimplemented {
			return value, err
		}
		return zero, nil
	}
	replies, err := question.run(ctx, c, func(replies []reply[T]) time.Duration {
		counts := map[string]int{}
		for _, value := range listValues(replies) {
			key := fmt.Sprintf("%#v", value)
			if counts[key]++; counts[key] == record.VoteQuorum {
				agreed = &value
				return noGrace
			}
		}
		return unlimitedGrace
	})
	if err != nil || agreed != nil {
		return agreed, err
	}
	for _, current := range replies {
		err = cmp.Or(err, current.err)
	}
	return nil, fmt.Errorf("%d seats listed the kernels, but it takes %d that agree: %w", len(listValues(replies)), record.VoteQuorum, cmp.Or(err, context.Cause(ctx), ErrInconclusive))
}

// adoptCatalog runs in one poll at a time.
func (c *Client) adoptCatalog(answer catalogAnswer, validUntil time.Duration) {
	var catalog manifest.Catalog
	hasChanged := answer.catalog != c.catalog.answer.catalog && codec.Decode([]byte(answer.catalog), &catalog) == nil
	if hasChanged {
		c.manifest.SetCatalog(append(manifest.Catalog{}, catalog...))
	}
	c.catalog.mutex.Lock()
	c.catalog.answer, c.catalog.validUntil = answer, validUntil
	c.catalog.mutex.Unlock()
	if hasChanged {
		c.mutex.Lock()
		directories := c.epochDirectories
		c.mutex.Unlock()
		c.storeCatalog(directories...)
	}
}

// storeCatalog writes only a catalog that this client has fetched, since another process may have stored a newer one than it loaded.
func (c *Client) storeCatalog(directories ...string) {
	c.catalog.mutex.Lock()
	isFetched := c.catalog.answer.catalog != ""
	c.catalog.mutex.Unlock()
	for index := 0; index < len(directories) && isFetched; index++ {
		if err := config.WriteCatalogFile(directories[index], c.manifest); err != nil {
			c.options.Logger.Warn("storing the catalog of kernels failed", "error", err)
		}
	}
}

// refreshCatalog starts a poll if the choice of job's version depends on an old catalog. It does not wait.
func (c *Client) refreshCatalog(job *Job) {
	if selected := c.GetManifest().SelectKernel(job.Kernel, job.KernelVersion); selected == nil || selected.IsUserKernel() && job.KernelVersion == 0 {
		c.startCatalogPoll(catalogRefreshAge)
	}
}

// fetchDefaultVersions waits until the catalog and the epochs are at most maxKernelAge old, or until their polls have failed.
func (c *Client) fetchDefaultVersions(ctx context.Context) {
	if poll, isCurrent := c.startCatalogPoll(catalogRefreshAge); !isCurrent {
		c.fetchKernelVersions(ctx)
		waitForEnd(ctx, poll)
	}
}

// fetchKernels asks for the catalog and the epochs now, and reports whether enough seats answered both to rule out a kernel.
func (c *Client) fetchKernels(ctx context.Context) (answerCount int, isConclusive bool) {
	startedAt := c.getTime()
	poll, _ := c.startCatalogPoll(0)
	answerCount = len(c.getProofClient().PollSeats(ctx))
	waitForEnd(ctx, poll)
	c.catalog.mutex.Lock()
	defer c.catalog.mutex.Unlock()
	return answerCount, answerCount >= record.VoteQuorum && startedAt < c.catalog.validUntil
}

// KernelVersion describes one version of a user's kernel.
type KernelVersion struct {
	Name    string `json:"name"`
	Version uint32 `json:"version"`
	Digest  string `json:"digest"`
	// IsReleased is true if a job can request the version: the manifest pins it, or five owners have approved it.
	IsReleased bool `json:"released"`
	IsPinned   bool `json:"pinned"`
	// IsDefault is true if a job without a version gets this one.
	IsDefault bool `json:"default"`
	// Owners is in the manifest's order.
	Owners []KernelOffer `json:"owners"`
}

// KernelOffer is one owner's part in a KernelVersion.
type KernelOffer struct {
	Owner string `json:"owner"`
	// Approval is "approved", "on_request" after a rollback, or empty.
	Approval string `json:"approval"`
	// WorkerCount counts the owner's workers that are up and offer the version.
	WorkerCount uint32 `json:"workers"`
}

// ListKernels returns the versions that can run, and the others that an owner has approved. record.VoteQuorum seats confirm the list.
func (c *Client) ListKernels(ctx context.Context) ([]KernelVersion, error) {
	agreed, err := pollAgreedValue(ctx, c, func(ctx context.Context, seat devicev1connect.DeviceServiceClient) ([]KernelVersion, error) {
		response, err := seat.ListKernels(ctx, &devicev1.ListKernelsRequest{IncludeOffers: true})
		return c.convertKernelVersions(response.GetVersions()), err
	}, func([]KernelVersion) bool { return false })
	if err != nil {
		return nil, err
	} else if *agreed == nil {
		return nil, errors.New("the seats run an earlier release, which has only the manifest's kernels and does not list them")
	}
	return *agreed, nil
}

func (c *Client) convertKernelVersions(stated []*devicev1.KernelVersion) []KernelVersion {
	versions := []KernelVersion{}
	for _, next := range stated {
		version := KernelVersion{next.GetName(), next.GetVersion(), next.GetDigest(), next.GetReleased(), next.GetPinned(), next.GetDefault(), nil}
		for index, owner := range c.GetManifest().Owners {
			offer := getElement(next.GetOwners(), index)
			version.Owners = append(version.Owners, KernelOffer{owner.Name, offer.GetApproval(), offer.GetWorkers()})
		}
		versions = append(versions, version)
	}
	return versions
}

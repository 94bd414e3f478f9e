package userkernel

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/kernel/work"
)

// minIdleTime keeps the processes that a steady load needs now and then from being reclaimed.
const minIdleTime = 30 * time.Second

var errPoolClosed = errors.New("the kernel is no longer offered")

// waiter is a run without a process. Its results are set under the pool's mutex, before done is closed.
type waiter struct {
	needsUnused bool
	done        chan struct{}
	instance    *process
	err         error
}

// acquireProcess returns the first process that is free, whether it has just loaded or another run has ended.
// A suspended run leaves its turn to others.
func (p *Pool) acquireProcess(ctx context.Context, needsUnused bool, memoryMiB uint32) (*process, error) {
	for {
		if err := work.Yield(ctx); err != nil {
			return nil, err
		}
		w := &waiter{needsUnused: needsUnused, done: make(chan struct{})}
		p.addWaiter(w, memoryMiB)
		select {
		case <-w.done:
		case <-ctx.Done():
		case <-work.NotifySuspension(ctx):
		}
		p.mutex.Lock()
		p.waiters = slices.DeleteFunc(p.waiters, func(other *waiter) bool { return other == w })
		p.mutex.Unlock()
		if w.instance != nil || w.err != nil && ctx.Err() == nil {
			return w.instance, w.err
		}
	}
}

// addWaiter serves w at once if it can, with the process that ran last, so that the others stay idle and can be reclaimed.
func (p *Pool) addWaiter(w *waiter, memoryMiB uint32) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.waiters = append(p.waiters, w)
	if p.lifetime.Err() != nil {
		p.serveWaiterLocked(len(p.waiters)-1, nil, errPoolClosed)
		return
	}
	for index, instance := range slices.Backward(p.idle) {
		// An unused process that was killed while it was idle must not be blamed on this run.
		if instance.isUsed = instance.isUsed || instance.group.HasExited(); !w.needsUnused || !instance.isUsed {
			p.idle = slices.Delete(p.idle, index, index+1)
			p.serveWaiterLocked(len(p.waiters)-1, instance, nil)
			return
		}
	}
	if p.loadCount < len(p.waiters) {
		p.beginLoadLocked(memoryMiB)
	}
}

func (p *Pool) serveWaiterLocked(index int, instance *process, err error) {
	w := p.waiters[index]
	w.instance, w.err, p.waiters = instance, err, slices.Delete(p.waiters, index, index+1)
	close(w.done)
}

// loadSpareProcess replaces a lost process if the next run would otherwise wait for a whole load. Only one spare loads at
// a time, since no slot pays for it.
func (p *Pool) loadSpareProcess(memoryMiB uint32) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.idle) == 0 && p.loadCount == len(p.waiters) && p.lifetime.Err() == nil {
		p.beginLoadLocked(memoryMiB)
	}
}

// beginLoadLocked starts a process in the background. Its failure is that of the oldest waiter, if no other load is left for that.
func (p *Pool) beginLoadLocked(memoryMiB uint32) {
	p.loadCount++
	p.loads.Go(func() {
		instance, err := p.startProcess(p.lifetime, memoryMiB)
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if p.loadCount--; err == nil {
			p.releaseProcessLocked(instance)
		} else if p.loadCount < len(p.waiters) {
			p.serveWaiterLocked(0, nil, err)
		}
	})
}

func (p *Pool) releaseProcess(instance *process) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.releaseProcessLocked(instance)
}

func (p *Pool) releaseProcessLocked(instance *process) {
	if p.lifetime.Err() != nil {
		instance.group.Close()
	} else if index := slices.IndexFunc(p.waiters, func(w *waiter) bool { return !w.needsUnused || !instance.isUsed }); index >= 0 {
		p.serveWaiterLocked(index, instance, nil)
	} else {
		instance.idleSince, p.idle = time.Now(), append(p.idle, instance)
	}
}

// Close kills the idle and the loading processes. The others end with their runs, and at once if those are canceled.
func (p *Pool) Close() {
	p.mutex.Lock()
	p.endLifetime()
	for len(p.waiters) > 0 {
		p.serveWaiterLocked(0, nil, errPoolClosed)
	}
	idle := p.idle
	p.idle = nil
	p.mutex.Unlock()
	for _, instance := range idle {
		instance.group.Close()
	}
	p.loads.Wait()
}

// reclaimIdleProcesses kills those that have been idle since before cutoff, the oldest first, until the rest of them hold at
// most limitBytes. It leaves each pool's latest idle process out of both.
func reclaimIdleProcesses(pools []*Pool, cutoff time.Time, limitBytes int64) {
	type candidate struct {
		instance      *process
		idleSince     time.Time
		residentBytes int64
	}
	var candidates []candidate
	for _, pool := range pools {
		pool.mutex.Lock()
		for _, instance := range pool.idle[:max(len(pool.idle)-1, 0)] {
			if instance.idleSince.Before(cutoff) {
				candidates = append(candidates, candidate{instance, instance.idleSince, instance.residentBytes})
			}
		}
		pool.mutex.Unlock()
	}
	slices.SortFunc(candidates, func(a, b candidate) int { return b.idleSince.Compare(a.idleSince) })
	for _, next := range candidates {
		if limitBytes -= next.residentBytes; limitBytes < 0 && next.instance.pool.removeIdleProcess(next.instance, cutoff) {
			next.instance.group.Close()
		}
	}
}

// removeIdleProcess reports false if a run has taken the process meanwhile.
func (p *Pool) removeIdleProcess(instance *process, cutoff time.Time) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	index := slices.Index(p.idle, instance)
	if index < 0 || !instance.idleSince.Before(cutoff) {
		return false
	}
	p.idle = slices.Delete(p.idle, index, index+1)
	return true
}

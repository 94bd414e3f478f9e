// Package byzantine implements the Byzantine behaviors of faults.json, as wrappers of the product's
// interfaces. docs/byzantine-behaviors.md describes each.
//
// Invariants:
//   - A wrapper changes nothing while its behavior has no active fault.
//   - A fault applies to the owner of its target, in whichever process has the means. Only a target
//     that is one worker narrows it, to that worker's votes, status, offers, replies and inputs.
//   - Colluders exchange only the blocks of a private chain. They derive each shared choice from the job or the round.
//   - A counter grows only when a message really differs from the honest one.
package byzantine

import (
	"context"
	"encoding/binary"
	"hash/fnv"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"github.com/kaldmark-port/tallyport/internal/lab/counters"
	"github.com/kaldmark-port/tallyport/internal/lab/faults"
	"github.com/kaldmark-port/tallyport/internal/localcluster"
	"github.com/kaldmark-port/tallyport/record"
)

// Config describes one process of a lab run.
type Config struct {
	Layout *localcluster.Layout
	// Faults is the whole file, which also names the colluders.
	Faults  []faults.Fault
	Process faults.Target
	// Schedule has the start of the trace.
	Schedule *faults.Schedule
	Counters *counters.File
	Logger   *slog.Logger
}

// listOwners returns the owners that any Byzantine fault targets, and the others.
func (c *Config) listOwners() (colluders, honestOwners []record.Owner) {
	for owner := range record.Owner(record.OwnerCount) {
		if !faults.IsHonest(c.Faults, owner) {
			colluders = append(colluders, owner)
		} else {
			honestOwners = append(honestOwners, owner)
		}
	}
	return colluders, honestOwners
}

// behavior holds the faults of this process's owner that have one faults.Behavior.
type behavior struct {
	config *Config
	name   faults.Behavior
	faults []*faults.Fault
	// seed makes the random draws of different behaviors independent.
	seed        uint64
	effectCount *atomic.Uint64 // nil without faults
}

func (c *Config) newBehavior(name faults.Behavior) *behavior {
	hash := fnv.New64a()
	hash.Write([]byte(name))
	b := &behavior{config: c, name: name, seed: hash.Sum64()}
	for index := range c.Faults {
		if fault := &c.Faults[index]; fault.Behavior == name && !faults.IsHonest(c.Faults[index:index+1], c.Process.Owner) {
			b.faults = append(b.faults, fault)
		}
	}
	if b.isConfigured() {
		b.effectCount = c.Counters.Get(counters.FaultPrefix + string(name))
	}
	return b
}

func (b *behavior) isConfigured() bool { return len(b.faults) > 0 }

// isActive reports whether any fault is active, whatever its probability and victim.
func (b *behavior) isActive() bool { return slices.ContainsFunc(b.faults, b.config.Schedule.IsActive) }

// isAimedAt reports whether any fault has owner as its victim, or has no victim.
func (b *behavior) isAimedAt(owner record.Owner) bool {
	return slices.ContainsFunc(b.faults, func(fault *faults.Fault) bool { return fault.VictimOwner == nil || *fault.VictimOwner == owner })
}

// event is one opportunity for a behavior.
type event struct {
	// key identifies the job or the round. Equal keys give equal random draws in every process.
	key uint64
	// affectedOwners must include a fault's victim. Nil matches every victim.
	affectedOwners []record.Owner
	// worker is the own worker that the event concerns, or nil.
	worker *record.WorkerID
}

// findFault returns an active fault that applies to e, or nil.
func (b *behavior) findFault(e event) *faults.Fault {
	for _, fault := range b.faults {
		isOtherWorker := fault.Target.Kind == faults.TargetWorker && e.worker != nil && int(e.worker.Index) != fault.Target.WorkerIndex
		isOtherVictim := fault.VictimOwner != nil && e.affectedOwners != nil && !slices.Contains(e.affectedOwners, *fault.VictimOwner)
		if !isOtherWorker && !isOtherVictim && b.config.Schedule.IsActive(fault) &&
			(fault.Probability == nil || b.drawFraction(e.key) < *fault.Probability) {
			return fault
		}
	}
	return nil
}

// drawFraction maps key to a uniform value in [0, 1).
func (b *behavior) drawFraction(key uint64) float64 {
	var generator rand.PCG
	generator.Seed(b.seed, key)
	generator.Uint64() // The first output is close for close keys.
	return float64(generator.Uint64()>>11) / (1 << 53)
}

func (b *behavior) countEffect() { b.effectCount.Add(1) }

// countVariant counts an effect under the behavior's name and under "name.variant".
func (b *behavior) countVariant(variant string) {
	b.countEffect()
	b.countOutcome(variant)
}

// countOutcome counts what became of an effect, under "name.outcome" alone.
func (b *behavior) countOutcome(outcome string) {
	b.config.Counters.Get(counters.FaultPrefix + string(b.name) + "." + outcome).Add(1)
}

// getVictim returns the victim of fault. It defaults to the first honest owner.
func (b *behavior) getVictim(fault *faults.Fault) record.Owner {
	if fault.VictimOwner != nil {
		return *fault.VictimOwner
	}
	if _, honestOwners := b.config.listOwners(); len(honestOwners) > 0 {
		return honestOwners[0]
	}
	return (b.config.Process.Owner + 1) % record.OwnerCount
}

func getJobKey(digest record.Digest) uint64 { return binary.BigEndian.Uint64(digest[:]) }

// runAfter calls run in a goroutine once ready is closed, unless ctx ends first.
func runAfter(ctx context.Context, ready <-chan struct{}, run func(context.Context)) {
	go func() {
		select {
		case <-ready:
			run(ctx)
		case <-ctx.Done():
		}
	}()
}

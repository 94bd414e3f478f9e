// Package admission divides the fleet among the device owners by their agreed shares.
//
// share.go gives each job its priority class, and quota.go bounds the open work. An owner's entitlement follows from the
// manifest, the fleet's capacity and the work that its workers delivered (delivery.go), never from any owner's past traffic.
package admission

import (
	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/record"
)

// certifiedWindowSeconds is the time constant of the sums of certified work.
const certifiedWindowSeconds = 8

// Capacity describes the workers of the owners that are neither silent nor widely suspect.
type Capacity struct {
	// OwnerSlots is the slot count of the median owner, or 0 if no job can be certified.
	OwnerSlots int64
	Slots      int64
	// SlowdownPercent is their mean run time as a percentage of cost.
	SlowdownPercent int64
	// CostPerSecondMs is the job cost that they can certify in a second, at their measured speed.
	CostPerSecondMs int64
}

// Account is the work of one device owner.
type Account struct {
	// Share is the owner's weight in the manifest.
	Share int64
	// Delivery is that of the owner's workers. It lowers the weight below Share.
	Delivery Delivery
	// Open is the work of all jobs without an outcome.
	Open Work
	// Stalled is the part of Open that lacks its input, or is so late that it probably does.
	Stalled Work

	// backlogMicros is a leaky bucket of admitted cost, which drains at rateMs.
	backlogMicros int64
	// fairBacklogMicros is the same for the rate of fairSlots. It is the owner's queue in an ideal weighted fair server.
	fairBacklogMicros                  int64
	certifiedJobCount, certifiedCostMs int64
	// penaltyMs is the remaining time of a penalty.
	penaltyMs int64
	// isFlooding lasts from a withholding owner's excess demand until it is no longer suspect.
	isFlooding bool
	// excessMicros is the cost that was open when placement began to avoid the owner or was admitted since, less its share
	// of that time. It is at least -maxDurationMs of the share.
	excessMicros int64
	// floodMs rises while mayFlood holds, and otherwise falls.
	floodMs int64
	// observedSlowdownPercent is the decaying maximum of ObserveSlowdown.
	observedSlowdownPercent int64

	// These are derived by Accounts.Update. rateMs is the share as cost per second, and slots the share of the slots.
	rateMs, slots int64
	// fairSlots is slots plus the owner's part, by weight, of the slots that the others' open jobs leave unused.
	fairSlots   int64
	isPenalized bool
	// slowdownPercent is the part of Capacity.SlowdownPercent that applies to the owner.
	slowdownPercent int64
	// isWithholding is derived by SetSuspicion.
	isWithholding bool
	// isSubset marks the copy that CheckSubset tests.
	isSubset bool
}

// CountCertified adds a certified job.
func (a *Account) CountCertified(costMs int64) {
	a.certifiedJobCount++
	a.certifiedCostMs += costMs
	a.decaySlowdown()
}

// Accounts is the state of admission.
type Accounts struct {
	Owners   [record.OwnerCount]Account
	Capacity Capacity
	// isOversubscribed lasts while the fleet may share cores, since the limit on open cost itself lowers the slowdown.
	isOversubscribed bool
}

func (a *Accounts) sumCertifiedCostMs() (costMs int64) {
	for index := range a.Owners {
		costMs += a.Owners[index].certifiedCostMs
	}
	return costMs
}

// Code lists the fields that follow neither from the open jobs nor from Update alone.
func (a *Accounts) Code(c *codec.Codec) {
	c.Bool(&a.isOversubscribed)
	for index := range a.Owners {
		account := &a.Owners[index]
		c.Int64(&account.backlogMicros)
		c.Int64(&account.fairBacklogMicros)
		c.Int64(&account.certifiedJobCount)
		c.Int64(&account.certifiedCostMs)
		c.Int64(&account.penaltyMs)
	}
}

// CodeDeliveries lists the delivered work, and the floods that it does not cover.
func (a *Accounts) CodeDeliveries(c *codec.Codec) {
	for index := range a.Owners {
		a.Owners[index].Delivery.Code(c)
		c.Bool(&a.Owners[index].isFlooding)
	}
}

// CodeExcesses lists the owners' demand beyond their shares.
func (a *Accounts) CodeExcesses(c *codec.Codec) {
	for index := range a.Owners {
		c.Int64(&a.Owners[index].excessMicros)
	}
}

// CodeFloodTimes lists for how long each owner has seemed to flood.
func (a *Accounts) CodeFloodTimes(c *codec.Codec) {
	for index := range a.Owners {
		c.Int64(&a.Owners[index].floodMs)
	}
}

// AdvanceClock applies stepMs of log time, in which secondCount seconds have begun.
func (a *Accounts) AdvanceClock(stepMs, secondCount int64) {
	for index := range a.Owners {
		account := &a.Owners[index]
		if account.mayFlood() {
			account.floodMs = min(account.floodMs+stepMs, maxFloodMs)
		} else {
			account.floodMs = max(account.floodMs-stepMs, 0)
		}
		account.backlogMicros = max(account.backlogMicros-account.rateMs*stepMs, 0)
		fairRateMs := max(a.Capacity.CostPerSecondMs/max(a.Capacity.Slots, 1)*account.fairSlots, account.rateMs)
		account.fairBacklogMicros = max(account.fairBacklogMicros-fairRateMs*stepMs, 0)
		account.excessMicros = max(account.excessMicros-account.rateMs*stepMs, -account.rateMs*maxDurationMs)
		account.penaltyMs = max(account.penaltyMs-stepMs, 0)
		for range secondCount {
			account.Delivery.advanceSecond()
			account.certifiedJobCount -= account.certifiedJobCount / certifiedWindowSeconds
			account.certifiedCostMs -= account.certifiedCostMs / certifiedWindowSeconds
			if account.Open.JobCount == 0 {
				account.decaySlowdown()
			}
		}
	}
}

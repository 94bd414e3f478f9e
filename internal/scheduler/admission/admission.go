// Package admission divides the fleet among the device owners by their agreed shares.
//
// share.go gives each job its priority class, and window.go bounds the open work. An owner's entitlement follows from the
// manifest, the fleet's capacity and its standing, never from any owner's past traffic.
package admission

import (
	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// recentMs is the time constant of the sums of recent cost.
	recentMs = 8000
	// lateDurationMs outlasts the gaps between the few jobs of a slow fleet.
	lateDurationMs = 14_000
)

// Capacity describes the workers of the owners that are neither silent nor widely suspect.
type Capacity struct {
	// OwnerSlots is the slot count of the median owner, or 0 if no job can be certified.
	OwnerSlots int64
	Slots      int64
	// CostPerSecondMs is the job cost that they can certify in a second, at their declared speed.
	CostPerSecondMs int64
	// SlowdownPercent is a run time, as a percentage of the cost, that an honest owner declares.
	SlowdownPercent int64
}

// Account is the work of one device owner.
type Account struct {
	// Open is the work of all jobs without an outcome.
	Open Work
	// LateCount counts those of them whose first vote is late.
	LateCount int64
	// The caller sets these before Accounts.Update. Weight is the owner's share, less what it has lost, in hundredths.
	Weight              int64
	IsSuspect, IsForger bool

	// backlogMicros is a leaky bucket of admitted cost, which drains at rateMs.
	backlogMicros int64
	// These are the recent cost of the jobs that were certified, and of those that failed without an input.
	certifiedMicros, lostMicros int64
	// lateMs is the remaining time for which its jobs count as late.
	lateMs int64
	// floodMs rises while the owner is suspect and beyond its share, and otherwise falls.
	floodMs int64
	// penaltyMs is the remaining time of a penalty.
	penaltyMs int64

	// These are derived by Accounts.Update. The owner's share is Weight/totalWeight of the fleet, or rateMs of cost in each second, or slots.
	totalWeight, rateMs, slots int64
	// fairSlots is its part, by weight, of the slots that the others' open jobs leave unused.
	fairSlots             int64
	isPenalized, isBehind bool
}

// CountCertified adds a certified job.
func (a *Account) CountCertified(costMs int64) { a.certifiedMicros += costMs * 1000 }

// Accounts is the state of admission.
type Accounts struct {
	Owners   [record.OwnerCount]Account
	Capacity Capacity
	// certifiedMicros is the sum over Owners, which Update derives.
	certifiedMicros int64
	// isSlow is whether IsSlow holds for all owners.
	isSlow bool
}

// Code lists the fields that follow neither from the open jobs nor from Update.
func (a *Accounts) Code(c *codec.Codec) {
	c.Bool(&a.isSlow)
	for index := range a.Owners {
		account := &a.Owners[index]
		for _, value := range []*int64{&account.backlogMicros, &account.certifiedMicros, &account.lateMs, &account.lostMicros, &account.floodMs, &account.penaltyMs} {
			c.Int64(value)
		}
	}
}

// AdvanceClock applies stepMs of log time.
func (a *Accounts) AdvanceClock(stepMs int64) {
	for index := range a.Owners {
		account := &a.Owners[index]
		account.advancePenalty(stepMs)
		account.backlogMicros = max(account.backlogMicros-account.rateMs*stepMs, 0)
		if account.lateMs = max(account.lateMs-stepMs, 0); account.LateCount > 0 {
			account.lateMs = lateDurationMs
		}
		account.certifiedMicros = account.certifiedMicros * recentMs / (recentMs + stepMs)
		account.lostMicros = account.lostMicros * recentMs / (recentMs + stepMs)
	}
}

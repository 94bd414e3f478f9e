// Package operator is a seat's HTTP endpoint for its owner's staff, and the client of that endpoint.
//
// Health, metrics and status need no credential. Every other request needs the bearer
// token. The endpoint has no TLS, so it belongs on loopback or behind a proxy.
package operator

import (
	"context"
	"time"

	"github.com/kaldmark-port/tallyport/record"
)

// Backend is what the endpoint needs from the seat. Its methods are called concurrently.
type Backend interface {
	// GetStatus must not block, even while the seat is starting or recovering.
	GetStatus() Status
	// Enroll returns when every enrollment is in effect in the final log, also those that change
	// nothing. All are of the seat's owner, with distinct principals and valid or zero keys. It
	// returns an error if the scheduler skips one, as it does above the owner's cap. An enrollment
	// replaces only a key that checkKey has accepted.
	Enroll(ctx context.Context, enrollments []record.Enrollment, checkKey KeyCheck) error
}

// KeyCheck returns why enrollment must not replace currentKey, or nil. currentKey is zero if the principal
// is revoked, and known is whether it was ever enrolled.
type KeyCheck func(enrollment record.Enrollment, currentKey record.PublicKey, known bool) error

// Phase is a seat's progress toward serving devices.
type Phase string

// The phases.
const (
	// PhaseUpgrading means that the seat waits for its peers before it converts data of earlier rules.
	PhaseUpgrading Phase = "upgrading"
	// PhaseJoining means that the seat waits for an epoch that has its owner and its build's rules.
	PhaseJoining Phase = "joining"
	// PhaseStarting means that the seat is asking its peers what it may have signed.
	PhaseStarting Phase = "starting"
	// PhaseRecovering is PhaseStarting after the loss of the data directory.
	PhaseRecovering Phase = "recovering"
	// PhaseCatchingUp means that the seat is fetching a snapshot or blocks.
	PhaseCatchingUp Phase = "catching_up"
	// PhaseStalled means that the seat has resumed, but the log is not advancing.
	PhaseStalled Phase = "stalled"
	// PhaseReady means that the seat accepts jobs if enough owners have workers.
	PhaseReady Phase = "ready"
)

// Status is one seat's view of itself.
type Status struct {
	Owner        string `json:"owner"`
	Phase        Phase  `json:"phase"`
	Build        string `json:"build"`
	RulesVersion uint32 `json:"rules_version"`
	Epoch        uint32 `json:"epoch"`
	// TrustsDisk is true if the process runs on its data directory without a recovery.
	TrustsDisk bool `json:"trusts_disk"`
	// TimeSinceReady counts from the first time that the process was ready.
	TimeSinceReady time.Duration `json:"-"`
	// WaitingFor names the owners whose seats have not yet given a usable answer at start-up.
	WaitingFor []string `json:"waiting_for"`
	Round      uint64   `json:"round"`
	// Height is that of the newest final checkpoint.
	Height uint64 `json:"height"`
	// AppliedHeight is that of the newest checkpoint that the seat has computed.
	AppliedHeight uint64 `json:"applied_height"`
	// MissingHeights counts the ledger entries that remain to be backfilled.
	MissingHeights uint64 `json:"missing_heights"`
	// WorkersUp counts the workers of all owners that the log shows as up.
	WorkersUp int `json:"workers_up"`
	// OwnersWithWorkers counts the owners that have such a worker. A job needs record.VoteQuorum of them.
	OwnersWithWorkers int `json:"owners_with_workers"`
	// WorkersConnected counts the owner's workers that have a connection to this seat.
	WorkersConnected int          `json:"workers_connected"`
	OpenJobs         int          `json:"open_jobs"`
	Peers            []PeerStatus `json:"peers"`
}

// PeerStatus is a seat's view of another seat.
type PeerStatus struct {
	Owner     string `json:"owner"`
	Connected bool   `json:"connected"`
	// Round is that of the newest block from the peer.
	Round uint64 `json:"round"`
}

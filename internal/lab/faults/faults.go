// Package faults defines faults.json, and tells a process which of its faults are active.
package faults

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/record"
)

// Action is the kind of a Fault.
type Action string

// The actions.
const (
	Kill      Action = "kill"
	Pause     Action = "pause"
	Isolate   Action = "isolate"
	Delay     Action = "delay"
	Slow      Action = "slow"
	Byzantine Action = "byzantine"
	// LimitLink caps what each process of the target sends, and what it receives.
	LimitLink Action = "limit_link"
	// LimitCPU caps the CPU time of each process of the target.
	LimitCPU Action = "limit_cpu"
	// Partition silently cuts the links from the target's seat to some other seats.
	Partition Action = "partition"
	// RotateKeys enacts an amendment that replaces the signing key and the TLS key of the target's seat.
	RotateKeys Action = "rotate_keys"
)

// Disk is what a killed seat restarts with.
type Disk string

// The disks.
const (
	DiskKeep  Disk = "keep"
	DiskEmpty Disk = "empty"
	DiskStale Disk = "stale"
)

// Behavior is what a Byzantine owner does.
type Behavior string

// The behaviors.
const (
	ForgeOutput     Behavior = "forge_output"
	WithholdOutput  Behavior = "withhold_output"
	DelayOutput     Behavior = "delay_output"
	ReportIdle      Behavior = "report_idle"
	ReportBusy      Behavior = "report_busy"
	SteerToSelf     Behavior = "steer_to_self"
	SteerToVictim   Behavior = "steer_to_victim"
	WithholdInput   Behavior = "withhold_input"
	CorruptInput    Behavior = "corrupt_input"
	Equivocate      Behavior = "equivocate"
	WithholdBlocks  Behavior = "withhold_blocks"
	DelayBlocks     Behavior = "delay_blocks"
	ProbeTimeouts   Behavior = "probe_timeouts"
	ForwardBlocks   Behavior = "forward_blocks"
	Censor          Behavior = "censor"
	LieToDevice     Behavior = "lie_to_device"
	LieAboutTime    Behavior = "lie_about_time"
	Flood           Behavior = "flood"
	FloodWithInputs Behavior = "flood_with_inputs"
	PrivateChain    Behavior = "private_chain"
	LargeTwins      Behavior = "large_twins"
	InventParents   Behavior = "invent_parents"
	ServeSlowly     Behavior = "serve_slowly"
	StaySilent      Behavior = "stay_silent"
	FloodLinks      Behavior = "flood_links"
	TrickleInput    Behavior = "trickle_input"
	FrameReplica    Behavior = "frame_replica"
	PullInputs      Behavior = "pull_inputs"

	WithholdCostly     Behavior = "withhold_costly"
	WithholdCautiously Behavior = "withhold_cautiously"

	WithholdUnlessSpare Behavior = "withhold_unless_spare"
	DelayReplies        Behavior = "delay_replies"
	FalsifyReceipts     Behavior = "falsify_receipts"
	StealRuns           Behavior = "steal_runs"
	AbandonOffers       Behavior = "abandon_offers"
	NameUnaskedWorkers  Behavior = "name_unasked_workers"
	HoldBatches         Behavior = "hold_batches"
	ReplayBatches       Behavior = "replay_batches"
	IgnoreRelays        Behavior = "ignore_relays"
	OverstateWaits      Behavior = "overstate_waits"
	FloodHedges         Behavior = "flood_hedges"
	FalsifyReplies      Behavior = "falsify_replies"
)

// Behaviors lists every Behavior.
var Behaviors = []Behavior{
	ForgeOutput, WithholdOutput, DelayOutput, ReportIdle, ReportBusy, SteerToSelf, SteerToVictim, WithholdInput,
	CorruptInput, Equivocate, WithholdBlocks, DelayBlocks, Censor, LieToDevice, LieAboutTime, Flood, FloodWithInputs,
	PrivateChain, LargeTwins, InventParents, ServeSlowly, StaySilent, ProbeTimeouts, ForwardBlocks,
	FloodLinks, TrickleInput, FrameReplica, PullInputs,
	WithholdCostly, WithholdCautiously, WithholdUnlessSpare, DelayReplies, FalsifyReceipts,
	StealRuns, AbandonOffers, NameUnaskedWorkers, HoldBatches, ReplayBatches, IgnoreRelays, OverstateWaits, FloodHedges, FalsifyReplies,
}

// IsFlood reports whether the owner's own devices may be refused because of the behavior.
func (b Behavior) IsFlood() bool {
	return slices.Contains([]Behavior{Flood, FloodWithInputs, FloodLinks, StealRuns, AbandonOffers}, b)
}

// NeedsStreamedInputs reports whether the behavior has no effect on inputs that travel in one frame.
func (b Behavior) NeedsStreamedInputs() bool {
	return b == TrickleInput || b == FrameReplica || b == PullInputs || b == FalsifyReceipts
}

var (
	actions = []Action{Kill, Pause, Isolate, Delay, Slow, Byzantine, Partition, LimitLink, LimitCPU, RotateKeys}
	disks   = []Disk{DiskKeep, DiskEmpty, DiskStale}
)

// maxMs bounds every time in a fault, so that sums of them do not overflow.
const maxMs = 1e10

// minMbitPerSecond keeps the time that a limited link takes from overflowing.
const minMbitPerSecond = 0.001

// minCores keeps a process's stops within seconds.
const minCores = 0.001

// Fault is one entry of faults.json.
type Fault struct {
	AtMs float64 `json:"at_ms"`
	// DurationMs is nil for a fault that lasts to the end of the trace.
	DurationMs *float64 `json:"duration_ms,omitempty"`
	Action     Action   `json:"action"`
	Target     Target   `json:"target"`
	// Disk belongs to Kill. Empty means DiskKeep.
	Disk Disk `json:"disk,omitempty"`
	// DelayMs belongs to Delay, and Factor to Slow.
	DelayMs float64 `json:"delay_ms,omitempty"`
	Factor  float64 `json:"factor,omitempty"`
	// Noise belongs to Slow. It is the relative standard deviation of Factor between runs.
	Noise float64 `json:"noise,omitempty"`
	// MbitPerSecond belongs to LimitLink.
	MbitPerSecond float64 `json:"mbit_s,omitempty"`
	// Cores belongs to LimitCPU.
	Cores float64 `json:"cores,omitempty"`
	// Behavior, Probability (nil means 1) and VictimOwner belong to Byzantine.
	Behavior    Behavior      `json:"behavior,omitempty"`
	Probability *float64      `json:"probability,omitempty"`
	VictimOwner *record.Owner `json:"victim_owner,omitempty"`
	// Peers and OneWay belong to Partition. With OneWay, the target still receives from Peers.
	Peers  []int `json:"peers,omitempty"`
	OneWay bool  `json:"one_way,omitempty"`
}

// ConvertMs converts milliseconds with decimals.
func ConvertMs(milliseconds float64) time.Duration {
	return time.Duration(math.Round(milliseconds * float64(time.Millisecond)))
}

// GetInterval returns the offsets from the start of the trace between which the fault is active.
func (f *Fault) GetInterval(traceDuration time.Duration) (start, end time.Duration) {
	start = ConvertMs(f.AtMs)
	if f.Action == RotateKeys {
		return start, start
	} else if f.DurationMs == nil {
		return start, max(start, traceDuration)
	}
	return start, start + ConvertMs(*f.DurationMs)
}

// Load reads a faults.json. An empty path gives no faults.
func Load(path string) ([]Fault, error) {
	if path == "" {
		return nil, nil
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	list, err := Parse(content)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return list, nil
}

// Parse decodes and validates the content of a faults.json. Unknown keys are errors.
func Parse(content []byte) ([]Fault, error) {
	var entries []json.RawMessage
	if err := json.Unmarshal(bytes.TrimPrefix(content, []byte("\ufeff")), &entries); err != nil {
		return nil, fmt.Errorf("expected a JSON list of faults: %w", err)
	}
	list := make([]Fault, len(entries))
	for index, entry := range entries {
		decoder := json.NewDecoder(bytes.NewReader(entry))
		decoder.DisallowUnknownFields()
		err := decoder.Decode(&list[index])
		if err == nil {
			err = list[index].validate()
		}
		if err != nil {
			return nil, fmt.Errorf("fault %d: %w", index+1, err)
		}
	}
	return list, nil
}

func (f *Fault) validate() error {
	switch {
	case !slices.Contains(actions, f.Action):
		return fmt.Errorf("action is %.40q, expected one of %q", f.Action, actions)
	case f.Target.Kind == "":
		return errors.New("target is missing")
	case f.AtMs < 0 || f.AtMs > maxMs:
		return fmt.Errorf("at_ms is %v, expected 0 to %v", f.AtMs, maxMs)
	case f.DurationMs != nil && (*f.DurationMs < 0 || *f.DurationMs > maxMs):
		return fmt.Errorf("duration_ms is %v, expected 0 to %v", *f.DurationMs, maxMs)
	case f.Disk != "" && (f.Action != Kill || !slices.Contains(disks, f.Disk)):
		return fmt.Errorf("disk is %.40q, expected one of %q, and only with action kill", f.Disk, disks)
	case f.DelayMs < 0 || f.DelayMs > maxMs || (f.DelayMs > 0) != (f.Action == Delay):
		return fmt.Errorf("delay_ms is %v, expected a positive value exactly with action delay", f.DelayMs)
	case f.Action == Slow && f.Factor < 1 || f.Action != Slow && f.Factor != 0:
		return fmt.Errorf("factor is %v, expected at least 1 exactly with action slow", f.Factor)
	case f.Noise < 0 || f.Noise > 1 || f.Noise != 0 && f.Action != Slow:
		return fmt.Errorf("noise is %v, expected 0 to 1, and only with action slow", f.Noise)
	case f.Action == LimitLink && f.MbitPerSecond < minMbitPerSecond || f.Action != LimitLink && f.MbitPerSecond != 0:
		return fmt.Errorf("mbit_s is %v, expected at least %v exactly with action limit_link", f.MbitPerSecond, minMbitPerSecond)
	case f.Action == LimitCPU && f.Cores < minCores || f.Action != LimitCPU && f.Cores != 0:
		return fmt.Errorf("cores is %v, expected at least %v exactly with action limit_cpu", f.Cores, minCores)
	case f.Action != Byzantine && (f.Behavior != "" || f.Probability != nil || f.VictimOwner != nil):
		return fmt.Errorf("behavior, probability and victim_owner need action byzantine, not %s", f.Action)
	case f.Action == Byzantine && !slices.Contains(Behaviors, f.Behavior):
		return fmt.Errorf("behavior is %.40q, expected one of %q", f.Behavior, Behaviors)
	case f.Probability != nil && (*f.Probability < 0 || *f.Probability > 1):
		return fmt.Errorf("probability is %v, expected 0 to 1", *f.Probability)
	case f.Action == RotateKeys && (f.Target.Kind != TargetSeat || f.DurationMs != nil):
		return fmt.Errorf("action rotate_keys needs a target seat:O and no duration_ms; target is %s", f.Target)
	case f.VictimOwner != nil && *f.VictimOwner >= record.OwnerCount:
		return fmt.Errorf("victim_owner is %d, expected 0 to %d", *f.VictimOwner, record.OwnerCount-1)
	}
	return f.validatePartition()
}

func (f *Fault) validatePartition() error {
	switch {
	case f.Action != Partition && (f.Peers != nil || f.OneWay):
		return fmt.Errorf("peers and one_way need action partition, not %s", f.Action)
	case f.Action != Partition:
	case f.Target.Kind == TargetWorker || f.Target.Kind == TargetWorkers:
		return fmt.Errorf("target is %s, but a partition separates seats", f.Target)
	case len(f.Peers) == 0 || slices.Min(f.Peers) < 0 || slices.Max(f.Peers) >= record.OwnerCount:
		return fmt.Errorf("peers is %.40s, expected a list of owners from 0 to %d", fmt.Sprint(f.Peers), record.OwnerCount-1)
	}
	return nil
}

// CutsLink reports whether the fault is a partition that stops what one seat sends to another.
func (f *Fault) CutsLink(from, to record.Owner) bool {
	isListed := func(target, peer record.Owner) bool {
		return f.Target.Includes(NewSeatTarget(target)) && slices.Contains(f.Peers, int(peer))
	}
	return from != to && (isListed(from, to) || !f.OneWay && isListed(to, from))
}

package simulator

// pathBug is planted in a state machine of a job's path. All share one build, so the new text of patch asks isPlanted for its name.
type pathBug struct {
	name string
	// run is a key of runs.
	run     string
	concern Concern
	patch   patch
}

var pathBugs = []pathBug{
	{"relay drops a job without an answer", "path", ConcernSilence, patch{
		"internal/relay/devices.go", "r.answerDevice(next, later)", "if !isPlanted($) { r.answerDevice(next, later) }",
	}},
	{"relay answers under its own tag", "service", ConcernDeviceView, patch{
		"internal/relay/devices.go", "r.emit(AnswerDevice{j.Subscriber.Link, answer})", "if isPlanted($) { answer.Tag = j.getTag() }; r.emit(AnswerDevice{j.Subscriber.Link, answer})",
	}},
	{"relay keeps the subscribers of ended jobs", "path", ConcernLeak, patch{
		"internal/relay/relay.go", "delete(r.bySubscriber, j.Subscriber)", "if !isPlanted($) { delete(r.bySubscriber, j.Subscriber) }",
	}},
	{"relay never replaces its carriers", "service", ConcernService, patch{
		"internal/relay/carriers.go", "(candidates []*carrier) {", "(candidates []*carrier) { if isPlanted($) { return nil }",
	}},
	{"replica gives unlimited credit", "path", ConcernUnloggedWork, patch{
		"internal/relay/credit.go", "return c.debts[owner] < c.limit", "return isPlanted($) || c.debts[owner] < c.limit",
	}},
	{"replica repays a run that has voted", "path", ConcernUnloggedWork, patch{
		"internal/relay/credit.go", "case !known.holdsCredit ||", "case isPlanted($) && known.hasEnded || !known.holdsCredit ||",
	}},
	{"replica ignores the input cost", "kernels", ConcernUnloggedWork, patch{
		"internal/relay/replica.go", "p.byDigest[requestDigest], p.runs =", `if isPlanted($) {
			added.cost = time.Duration(request.CostMs) * time.Millisecond
		}
		p.byDigest[requestDigest], p.runs =`,
	}},
	{"replica charges a run only until its release", "kernels", ConcernUnloggedWork, patch{
		"internal/relay/replica.go", "known.hasEnded = true", `if isPlanted($) && known.isRunning {
			known.isRunning, known.runTime = false, min(now-known.inputAt, known.cost)
			defer func() { known.holdsCredit, known.charge = false, 0 }()
		}
		known.hasEnded = true`,
	}},
	{"replica charges a run at most its cost", "kernels", ConcernUnloggedWork, patch{
		"internal/relay/credit.go", "known.isRunning, known.runTime = false,", `if isPlanted($) {
			runTime = min(runTime, known.cost)
		}
		known.isRunning, known.runTime = false,`,
	}},
	{"replica takes no proof from a relay", "service", ConcernService, patch{
		"internal/relay/replica.go", "isAwaited := known != nil &&", "isAwaited := !isPlanted($) && known != nil &&",
	}},
	{"replica gives no vote to its seat", "path", ConcernJobFailure, patch{
		"internal/relay/replica.go", "p.emit(ReportVote{vote.RequestDigest})", "if !isPlanted($) { p.emit(ReportVote{vote.RequestDigest}) }",
	}},
	{"carrier proposes without a check", "path", ConcernStanding, patch{
		"internal/seat/carrier/carrier.go", `return errors.New("the delivery has an invalid signature")`, `if !isPlanted($) { return errors.New("the delivery has an invalid signature") }`,
	}},
	{"carrier hides the workers of a silent seat", "service", ConcernService, patch{
		"internal/seat/carrier/directory.go", "c.sendChangeLocked(relayprotocol.KindView,", "if isPlanted($) { state.FillView(c.config.Owner, &view.View) }; c.sendChangeLocked(relayprotocol.KindView,",
	}},
	{"worker follows no rival", "fleet", ConcernService, patch{
		"internal/relay/sources.go", "return lags ||", "if isPlanted($) { return false }; return lags ||",
	}},
	{"worker waits for a paused seat", "fleet", ConcernRevocation, patch{
		"internal/relay/sources.go", "lags := getThirdHighest", "if isPlanted($) { return !r.carriers.seats[d.owner].isConnected }; lags := getThirdHighest",
	}},
	{"relay takes older device keys", "fleet", ConcernRevocation, patch{
		"internal/relay/sources.go", "timeMs == knownTimeMs && seat == d.owner", "(timeMs == knownTimeMs || isPlanted($)) && seat == d.owner",
	}},
	{"directory takes one rival's word", "fleet", ConcernRevocation, patch{
		"internal/relay/sources.go", "if timeMs := getThirdHighest(timesMs);", "if isPlanted($) { timesMs = [7]uint64(slices.Repeat([]uint64{slices.Max(timesMs[:])}, 7)) }; if timeMs := getThirdHighest(timesMs);",
	}},
	{"relay that is cut off only refuses", "fleet", ConcernService, patch{
		"internal/relay/availability.go", "if j.silenceCount == 0 ||", "if isPlanted($) || j.silenceCount == 0 ||",
	}},
	{"sender never turns to the seats for an outcome", "path", ConcernDeadline, patch{
		"internal/sender/sender.go", "s.emit(Escalate{j})", "if !isPlanted($) { s.emit(Escalate{j}) }",
	}},
	{"sender does not send a refused request again", "path", ConcernProgress, patch{
		"internal/sender/flow.go", "func (d *Device) handleTimer(s *Sender) {", "func (d *Device) handleTimer(s *Sender) { if isPlanted($) { return }",
	}},
	{"sender counts canceled requests as open", "path", ConcernLeak, patch{
		"internal/sender/flow.go", "s.emit(Cancel{j.link, j.tag})", "s.emit(Cancel{j.link, j.tag}); if isPlanted($) { j.link.unackedCount++ }",
	}},
}

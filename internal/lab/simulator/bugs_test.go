package simulator

// patch replaces the only occurrence of old in a file of the module. With an empty old, it adds the file.
type patch struct{ file, old, new string }

// removeStallTwins removes the allowance that would end the halts of two other bugs.
var removeStallTwins = patch{"internal/consensus/twins.go", "takeAllowance(&counts.stalled[signer],", "false && takeAllowance(&counts.stalled[signer],"}

type plantedBug struct {
	name     string
	concerns []Concern
	patches  []patch
}

// plantedEpochBugs need runs with amendments.
var plantedEpochBugs = []plantedBug{
	{"votes of retired keys kept", []Concern{ConcernDistinctOwners}, []patch{
		{"internal/scheduler/epoch.go", "s.jobs.dropVotes(owner, slices.Contains(s.departingOwners, owner))", ""},
	}},
	{"evidence of retired keys recorded", []Concern{ConcernDoubleSignature}, []patch{
		{"internal/scheduler/evidence.go", "evidence.GetEpoch() != s.manifest.Epoch || ", ""},
	}},
	{"last checkpoint signed at once", []Concern{ConcernDurability}, []patch{
		{"internal/checkpoint/collector.go", "current.minSyncedHeight = height - 1", ""},
	}},
	{"every new epoch is a first start", []Concern{ConcernDoubleSignature}, []patch{
		{"internal/consensus/core.go", "if config.IsFirstStart {", "if config.Manifest.Epoch > 0 {"},
	}},
}

var plantedBugs = []plantedBug{
	{"quorum 4", []Concern{ConcernAgreement, ConcernDurability}, []patch{
		{"record/primitives.go", "Quorum = OwnerCount - MaxFaultyOwners", "Quorum = 4"},
	}},
	{"no sync before send", []Concern{ConcernDoubleSignature}, []patch{
		{"internal/consensus/propose.go", "c.output.Sync = true", ""},
	}},
	{"no recovery fence", []Concern{ConcernDoubleSignature}, []patch{
		{"internal/recovery/recovery.go", "t.fenceRound = max(t.fenceRound, answer.ProvenRound+1)", "_ = answer"},
	}},
	{"two votes from one owner counted", []Concern{ConcernDistinctOwners}, []patch{
		{"internal/scheduler/job.go", "return j.runs[owner].state == runPending", "return j.runs[owner].state == runVoted || j.runs[owner].state == runPending"},
		{"internal/scheduler/vote.go", "t.output.stats.CountedVotes++", "repeatCount := countTrue(r.state == runVoted)"},
		{"internal/scheduler/vote.go", "j.countVotesFor(r.outputIndex) == record.VoteQuorum", "j.countVotesFor(r.outputIndex)+repeatCount >= record.VoteQuorum"},
	}},
	{"no duplicate check", []Concern{ConcernOneOutcome, ConcernDeviceOrder}, []patch{
		{"internal/scheduler/submit.go", "return Skip{Reason: SkipDuplicate, HeadSequence: device.Sequence}", ""},
	}},
	{"maximum instead of median clock", []Concern{ConcernLogClock}, []patch{
		{"internal/consensus/linearize.go", "values[len(values)/2]", "values[len(values)-1]"},
	}},
	{"no snapshot request", []Concern{ConcernProgress}, []patch{
		{"internal/consensus/catchup.go", "= true, now+snapshotInterval", "= false, now+snapshotInterval"},
	}},
	{"suspension limit drops needed blocks", []Concern{ConcernProgress}, limitBySource("true", `
		!isAwaited && c.undeliveredBytes[reference.Author] > limits.getAuthorBytes() ||
		lacksParents && (usedBytes >= 2*limits.SuspendedBytes || !isAwaited && usedBytes >= limits.SuspendedBytes)`),
	},
	{"suspended blocks relayed", []Concern{ConcernProgress}, append(
		// Only blocks of relayed authors count, so that no other way of filling the limit is taken for this bug.
		limitBySource("!arrived.isInRange && arrived.source != reference.Author && c.reputation.getRelayAuthors(0).contains(reference.Author)",
			"lacksParents && !isAwaited && usedBytes >= limits.SuspendedBytes"),
		patch{"internal/consensus/admit.go", "c.pending.spreadHolders(entry, holders, c.scheduleFetch)", `c.pending.spreadHolders(entry, holders, c.scheduleFetch)
		if hasRoom && !arrived.isInRange && arrived.source == reference.Author && !c.isRestricted(reference.Author) {
			recipients := c.selectPeers(func(other *peer) bool { return other.relayAuthors.contains(reference.Author) })
			c.sendMessage(recipients, &Message{Kind: KindFetchResponse, encodings: [][]byte{block.Encoding}})
		}`},
	)},
	{"block behind large twins not served", []Concern{ConcernProgress}, []patch{
		// The limit is 11 MiB by default.
		{"internal/consensus/serve.go", "return Read{", "return Read{maxRoundBytes: 11 * c.config.Limits.PayloadBytes, "},
		{"internal/consensus/read.go", "type Read struct {", "type Read struct {\nmaxRoundBytes int"},
		{"internal/consensus/read.go", "encoding, err := store.ReadBlock(reference)", `_, isInMemory := store.(*dag)
			readBytes := 0
			for _, stored := range store.ListBlocks(reference.Round) {
				storedEncoding, _ := store.ReadBlock(stored)
				if readBytes += len(storedEncoding); !isInMemory && stored == reference && readBytes >= r.maxRoundBytes {
					return nil
				}
			}
			encoding, err := store.ReadBlock(reference)`},
	}},
	{"slow range peer kept", []Concern{ConcernProgress}, []patch{
		{"internal/consensus/catchup.go", "type catchUp struct {", "type catchUp struct {\ngapRounds int64"},
		{"internal/consensus/catchup.go", "func (c *Core) requestRange(aheadPeers seatSet) {", `func (c *Core) requestRange(aheadPeers seatSet) {
			gapRounds := int64(c.getFrontierRound() - c.dag.quorumRound)
			isGaining := !c.catchUp.isAwaiting && gapRounds < c.catchUp.gapRounds
			c.catchUp.gapRounds = gapRounds`},
		{"internal/consensus/catchup.go", "state.choosePeer(candidates)", "if !isGaining || !candidates.contains(state.peer) { state.peer = candidates.findNext(state.peer) }"},
	}},
	{"any awaited twin kept", []Concern{ConcernStorage}, []patch{
		{"internal/consensus/admit.go", "return !isTwin ||", "return !isTwin || isAwaited ||"},
	}},
	{"any twin linked", []Concern{ConcernProgress}, []patch{
		removeStallTwins,
		{"internal/consensus/dag.go", "added.twinRound = d.findTwinRound(&block.Header)", ""},
	}},
	{"no sponsored twins", []Concern{ConcernProgress}, []patch{
		removeStallTwins,
		{"internal/consensus/twins.go", "else if isSponsored &&", "else if isSponsored && false &&"},
	}},
	{"no payload evicted", []Concern{ConcernMemory}, []patch{
		{"internal/consensus/payloads.go", "c.evictPayload(added)", ""},
	}},
	{"evicted payload not loaded", []Concern{ConcernPayload}, []patch{
		{"internal/consensus/payloads.go", "if block.Encoding != nil {", "if true {"},
	}},
}

// limitBySource replaces the limits on payloads by one that drops a whole block if condition holds.
// usedBytes counts the suspended payloads that the block's source sent, and for which isCounted held.
func limitBySource(isCounted, condition string) []patch {
	const file = "internal/consensus/admit.go"
	return []patch{
		{file, "c.admitPayload(block, holders.all, len(unresolvedParents) > 0)", "true"},
		{file, "c.pending.keepPayload(entry, block, findSponsor(reference.Author, holders.all))",
			"account := provenSponsor; if " + isCounted + " { account = sponsor(arrived.source) }; c.pending.keepPayload(entry, block, account)"},
		{file, "isFlood :=", "if limits, usedBytes := &c.config.Limits, c.pending.suspendedBytes[arrived.source]; " + condition + " { return false }\nisFlood :="},
	}
}

package seat

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/consensus"
	"github.com/kaldmark-port/tallyport/internal/engine"
	"github.com/kaldmark-port/tallyport/internal/seat/operator"
)

func TestRestartedSeatAcceptsKeysOnlyOnceItCannotLearnMore(t *testing.T) {
	isolated, catchingUp := startProgress{phase: operator.PhaseStarting}, startProgress{phase: operator.PhaseCatchingUp, hasQuorum: true}
	replaying := startProgress{phase: operator.PhaseStarting, lacksKnownRecords: true}
	for name, test := range map[string]struct {
		steps    []startProgress
		expected bool
	}{
		"just started":        {[]startProgress{isolated}, false},
		"replaying":           {[]startProgress{replaying, replaying}, false},
		"catching up":         {[]startProgress{catchingUp, catchingUp}, false},
		"recovering":          {[]startProgress{{phase: operator.PhaseRecovering}, isolated, isolated}, false},
		"isolated":            {[]startProgress{isolated, isolated}, true},
		"quorum has returned": {[]startProgress{isolated, isolated, catchingUp}, false},
		"was ready":           {[]startProgress{{phase: operator.PhaseReady}, catchingUp}, true},
	} {
		var gate keyGate
		for index, step := range test.steps {
			gate.applyProgress(step, time.Unix(1, 0).Add(time.Duration(index)*isolationTimeout))
		}
		require.Equal(t, test.expected, gate.isOpen.Load(), name)
	}
}

func TestConnectedPeersDelayKeysOnlyWhileTheSeatCanCatchUp(t *testing.T) {
	caughtUp := consensus.Status{Resumed: true, CaughtUp: true, QuorumRound: 5}
	for name, test := range map[string]struct {
		status   engine.Status
		expected bool
	}{
		"too few answers":          {engine.Status{}, false},
		"follows without resuming": {engine.Status{Status: consensus.Status{QuorumRound: 6}}, false},
		"log does not advance":     {engine.Status{Status: caughtUp}, false},
		"below its fence":          {engine.Status{Status: consensus.Status{FenceRound: 9}}, true},
		"fetching a snapshot":      {engine.Status{FetchingSnapshot: true}, true},
		"far behind":               {engine.Status{Status: consensus.Status{Resumed: true, QuorumRound: 5}}, true},
		"applying commits":         {engine.Status{Status: caughtUp, AppliedIndex: 1}, true},
	} {
		var gate keyGate
		gate.canCatchUp(&engine.Status{Status: caughtUp})
		require.Equal(t, test.expected, gate.canCatchUp(&test.status), name)
	}
}

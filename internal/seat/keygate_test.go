package seat

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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

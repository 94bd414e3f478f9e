package feed

import (
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
)

// The feed has waited for its seats, and five of them return together. Two have pruned less than the others.
func TestConclusiveDenialSkipsOnlyWhatFiveSeatsHavePruned(t *testing.T) {
	c := &confirmer{blockedSince: time.Now().Add(-denialTimeout)}
	var failures []*streamFailure
	for _, height := range []uint64{10, 10, 90, 90, 90} {
		failures = append(failures, &streamFailure{code: connect.CodeOutOfRange, resume: Position{Height: height}})
	}
	require.Equal(t, &DenialError{connect.CodeOutOfRange, 5, Position{Height: 10}}, c.assessFailures(failures))
}

package knownbug

import (
	"errors"
	"testing"
)

type failureRecorder struct {
	testing.TB
	hasFailed bool
}

func (r *failureRecorder) Errorf(string, ...any) { r.hasFailed = true }

func TestExpectFailureFailsOnlyWithoutAViolation(t *testing.T) {
	for _, violation := range []error{nil, errors.New("the log halted")} {
		recorder := &failureRecorder{TB: t}
		ExpectFailure(recorder, "X1", violation)
		if expected := violation == nil; recorder.hasFailed != expected {
			t.Errorf("violation %v: hasFailed is %t, expected %t", violation, recorder.hasFailed, expected)
		}
	}
}

// Package knownbug marks the tests of open bugs as expected to fail. The README's known issues list each such bug.
package knownbug

import "testing"

// ExpectFailure takes the result of a check that the open bug bugID violates. It fails the test if violation is nil,
// so that a fix must also turn the test into a regression test.
func ExpectFailure(tb testing.TB, bugID string, violation error) {
	tb.Helper()
	if violation == nil {
		tb.Errorf("bug %s no longer shows; assert the correct behavior, and delete the bug from the README's known issues", bugID)
		return
	}
	tb.Logf("expected failure of bug %s: %v", bugID, violation)
}

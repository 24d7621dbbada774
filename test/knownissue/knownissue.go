// Package knownissue marks the tests of the bugs that docs/known-issues.md lists.
package knownissue

import "testing"

// ExpectFailure reports violation, the way in which a test's case broke a promise, without failing t.
// It fails t if violation is nil: the bug is then fixed, or the test no longer reaches it. The case must
// therefore be deterministic, and its setup must use ordinary assertions.
func ExpectFailure(t testing.TB, violation error) {
	t.Helper()
	if violation == nil {
		t.Fatal("the expected failure did not occur; if the bug is fixed, assert the promise and remove the known issue from docs/known-issues.md")
	}
	t.Logf("expected failure: %v", violation)
}

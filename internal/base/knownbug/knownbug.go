// Package knownbug marks a test as expected to fail, because it shows a bug that is still open.
//
// Such a test sets its case up as any other does, so a failure there still fails it. It then hands its verdict
// to Always or Sometimes: nil if the system behaved, or else an error that says what the bug did. The name is
// that of the bug's file in journal/bugs.
package knownbug

import "testing"

// Always is for a bug that shows in every run. The test fails once the bug does not show, so that the mark is removed.
func Always(t testing.TB, name string, evidence error) {
	t.Helper()
	if evidence == nil {
		t.Fatalf("the open bug %s no longer shows: make this a plain test, and update journal/bugs/%[1]s.md and the known issues", name)
	}
	t.Logf("expected failure, for the open bug %s: %v", name, evidence)
}

// Sometimes is for a bug that depends on timing. The test passes either way, since a run without the bug proves nothing.
func Sometimes(t testing.TB, name string, evidence error) {
	t.Helper()
	if evidence == nil {
		t.Logf("the open bug %s did not show in this run", name)
		return
	}
	t.Logf("expected failure, for the open bug %s: %v", name, evidence)
}

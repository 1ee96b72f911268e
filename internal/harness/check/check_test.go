package check

import (
	"errors"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"time"

	"tidewater/internal/base/knownbug"
	"tidewater/internal/base/shortcut"
	"tidewater/internal/harness/check/history"
	"tidewater/internal/harness/check/judge"
	"tidewater/internal/harness/lab/labtest"
)

// timed holds the promises that a busy machine can break by being slow, or by making a node seem lost.
var timed = []history.Promise{
	history.Fencing, history.PlaceInLine, history.Conflicts, history.Errors, history.Door, history.AnswerTime, history.Pause,
	history.NoHarm,
}

// TestAnswersStayRightThroughFaults runs the real binary through three faults, and requires right
// answers, recovery and progress. It leaves slowness to TestPausesKeepTheirLimits.
func TestAnswersStayRightThroughFaults(t *testing.T) {
	err := Run(t.Context(), Options{
		Executable: build(t), Placement: "auto", NodesPerSite: 1,
		Seed: 1, Faults: []string{"cut-site", "power-loss", "empty-disk"}, Trials: 1, Hold: 6 * time.Second,
		Clients: 6, Hot: 0.1, Load: 100,
	}, labtest.Progress(t))
	if !onlyTimed(err) {
		t.Fatal(err)
	}
}

// A light load takes few shortcuts by itself. .ci/race runs this too.
func TestAnswersStayRightThroughFaultsWithAllShortcuts(t *testing.T) {
	err := Run(t.Context(), Options{
		Executable: build(t), Placement: "auto", NodesPerSite: 1, Shortcuts: shortcut.All(shortcut.Forced),
		Seed: 1, Faults: []string{"pause-site"}, Trials: 1, Hold: 4 * time.Second, Clients: 6, Hot: 0.1, Load: 100,
	}, labtest.Progress(t))
	if !onlyTimed(err) {
		t.Fatal(err)
	}
}

// TestClusterKeepsItsPromises judges every promise, with the adjudicators spread, but for the limits
// on the pause, which it only reports, because speed is not judged in tests.
func TestClusterKeepsItsPromises(t *testing.T) {
	err := Run(t.Context(), Options{
		Executable: build(t), Placement: "spread", NodesPerSite: 2,
		Seed: 1, Faults: []string{"clock-skew", "power-loss", "empty-disk"}, Trials: 1, Hold: 6 * time.Second,
		Clients: 6, Hot: 0.1,
	}, labtest.Progress(t))
	if !onlyBroke(err, history.Pause) {
		t.Fatal(err)
	}
	knownbug.Sometimes(t, "pauses-exceed-their-limits", err)
}

// TestAimedClientsGetRightAnswers leaves the timed promises, and the other aimed faults, to `tidewater check --aimed`.
func TestAimedClientsGetRightAnswers(t *testing.T) {
	err := Run(t.Context(), Options{
		Executable: build(t), Placement: "auto", NodesPerSite: 2,
		Seed: 1, Faults: []string{"late-node"}, Trials: 1, Hold: 9 * time.Second, Clients: 4, Hot: 0.1, Aimed: true,
	}, labtest.Progress(t))
	if !onlyTimed(err) {
		t.Fatal(err)
	}
}

func TestMoneyAddsUpAfterTheAdjudicatorReturns(t *testing.T) {
	err := Run(t.Context(), Options{
		Executable: build(t), Placement: "auto", NodesPerSite: 1,
		Seed: 1, Faults: []string{adjudicatorAway}, Trials: 1, Hold: 3 * time.Second, Clients: 4, Hot: 0.1,
	}, labtest.Progress(t))
	if !onlyTimed(err) {
		t.Fatal(err)
	}
}

// TestLimitsHoldAgainstAHostileClient makes every attack. It requires right answers, that the stated limits hold, that no node
// ends or runs out of files or memory, and that the others are neither refused nor kept waiting for 10 s. It only reports on
// their p99 and their turns, which are speed: `tidewater check --hostile` judges those.
func TestLimitsHoldAgainstAHostileClient(t *testing.T) {
	err := Run(t.Context(), Options{
		Executable: build(t), Placement: "auto", NodesPerSite: 1, Seed: 1, Faults: []string{"none"}, Hold: time.Second,
		Hostile: []string{"all"}, Clients: 6, Hot: 0.1,
	}, labtest.Progress(t))
	excused := []history.Promise{history.NoHarm, history.Pause, history.PlaceInLine, history.Conflicts}
	// A node keeps one processor free of long statements, which does no good unless each of the three has two
	// to itself, and so has the check.
	if runtime.NumCPU() < 8 {
		excused = timed
	}
	if !onlyBroke(err, excused...) {
		t.Fatal(err)
	}
	knownbug.Sometimes(t, "hot-rows-are-at-the-hostile-limit", err)
}

func TestSlownessExcusesNoWrongError(t *testing.T) {
	for code, excused := range map[string]bool{"40003": true, "XX000": false, "40001": false} {
		h := &history.History{Txns: []history.Txn{{ID: 1, Form: history.Statement, Code: code}}}
		found := false
		for promise, finding := range judge.Judge(h).Broken {
			if slices.Contains(timed, promise) {
				if found = true; (finding.Slow == finding.Count) != excused {
					t.Errorf("%s for one message: %+v", code, finding)
				}
			}
		}
		if !found {
			t.Errorf("%s for one message breaks no promise", code)
		}
	}
	if onlyTimed(&brokenError{promises: []string{string(history.Errors)}, outright: true}) {
		t.Error("a wrong error is excused")
	}
}

func build(t *testing.T) string {
	if testing.Short() {
		t.Skip("it starts a cluster")
	}
	t.Setenv("TMPDIR", t.TempDir())
	executable := filepath.Join(t.TempDir(), "tidewater")
	if output, err := exec.Command("go", "build", "-o", executable, "tidewater/cmd/tidewater").CombinedOutput(); err != nil {
		t.Fatalf("build the binary: %v\n%s", err, output)
	}
	return executable
}

func onlyTimed(err error) bool { return onlyBroke(err, timed...) }

// onlyBroke reports whether a check has broken no other promises, and these only in ways that slowness explains.
func onlyBroke(err error, promises ...history.Promise) bool {
	if joined, ok := err.(interface{ Unwrap() []error }); ok {
		return !slices.ContainsFunc(joined.Unwrap(), func(err error) bool { return !onlyBroke(err, promises...) })
	}
	var broken *brokenError
	return err == nil || errors.As(err, &broken) && !broken.outright &&
		!slices.ContainsFunc(broken.promises, func(name string) bool { return !slices.Contains(promises, history.Promise(name)) })
}

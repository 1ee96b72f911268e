//go:build clients

package clients

import (
	"context"
	"regexp"
	"testing"
	"time"

	"tidewater/internal/harness/lab"
	"tidewater/internal/harness/lab/labtest"
	"tidewater/internal/harness/workload"
)

// TestConsole has headless Chromium draw the page: under load, and on a node that has lost both other sites.
func TestConsole(t *testing.T) {
	l := labtest.Up(t, labtest.Options(1))
	var targets workload.Targets
	for _, n := range l.Nodes {
		if err := targets.Add(n.Site, n.SQL); err != nil {
			t.Fatal(err)
		}
	}
	if err := workload.Init(t.Context(), workload.InitOptions{Targets: targets, Workload: workload.Peak, Cards: 5000}); err != nil {
		t.Fatal(err)
	}
	ctx, stop := context.WithCancel(t.Context())
	ended := make(chan error)
	go func() {
		plan := workload.Plan{Workload: workload.Peak, Rate: 500, RTT: workload.RTTOf(l.RTT)}
		_, err := workload.Run(ctx, workload.RunOptions{Plan: plan, Targets: targets})
		ended <- err
	}()
	shows(t, l.Nodes[0], `The cluster is healthy`, `central-1 adjudicates`, `west<b>[1-9]\d+</b>`, `floor 11\d ms`, `median 1\d\d ms`,
		`accounts </span>id = \d+`, `clock offset, against ±80 ms`, `epoch 1 began`)
	if stop(); <-ended != nil {
		t.Error("the load failed")
	}

	if err := l.Cut("east", lab.Others); err != nil {
		t.Fatal(err)
	}
	shows(t, l.Nodes[0], `east-1 is cut off`, `Site west is out of reach`, `>unknown</text>`, `east-1: cut off`)
}

// shows loads a node's console until it matches all of the patterns.
func shows(t *testing.T, n lab.Node, patterns ...string) {
	t.Helper()
	profile := t.TempDir()
	for began := time.Now(); ; {
		page := mustRun(t, "", "chromium", "--headless", "--no-sandbox", "--disable-gpu", "--disable-background-networking",
			"--user-data-dir="+profile, "--virtual-time-budget=900", "--dump-dom", n.HTTP)
		missing := ""
		for _, pattern := range patterns {
			if !regexp.MustCompile(pattern).MatchString(page) {
				missing = pattern
			}
		}
		if missing == "" {
			return
		} else if time.Since(began) > time.Minute {
			t.Fatalf("the console does not show %s:\n%s", missing, page)
		}
	}
}

package lint

import (
	"regexp"
	"strings"
	"testing"
)

// unsimulated are the files and folders of sessions' code that no seed runs, or whose chance reaches no outcome.
var unsimulated = []string{
	"sql/advisory/", "sql/notify/", "sql/password/", "sql/replication/", "sql/parse/child/", "sql/sequence/recall.go", "sql/engine/migrate.go", "sql/engine/audit.go",
	"sql/session/advisory.go", "sql/session/janitor.go", "sql/session/login.go", "sql/session/temporary.go",
	"sql/engine/query.go", "sql/exec/figures.go", // EXPLAIN ANALYZE
	"sql/exec/sample.go",   // the memory of large values
	"sql/system/system.go", // pg_sleep
	"sql/monitor/",         // It times every statement, but only its views tell of that.
	"txn/answerkey.go",     // The simulator replaces the key.
	"txn/txntest/", "txn/watchdog.go",
}

// A seed replays only if sessions take their time, goroutines and randomness from a sched.Env.
func TestSessionsLeaveChanceToTheirEnv(t *testing.T) {
	chance := regexp.MustCompile(`(?m)^\s*go \w|\b(time\.(Now|Since|Until|Sleep|After|AfterFunc|NewTimer|NewTicker)|context\.With(Timeout|Deadline)\w*|rand\.(Int\w*|Uint\w*|Float\w*|N|Read|Text)|weak\.Make)\(`)
files:
	for path, text := range sources(t) {
		inner, _ := strings.CutPrefix(path, "internal/")
		if !strings.HasPrefix(inner, "sql/") && !strings.HasPrefix(inner, "txn/") || strings.HasSuffix(path, "_test.go") {
			continue
		}
		for _, exempt := range unsimulated {
			if strings.HasPrefix(inner, exempt) {
				continue files
			}
		}
		if found := chance.Find(text); found != nil {
			t.Errorf("%s has %q; use package sched, or list the file in test/lint/sched_test.go if no simulated statement comes there", path, strings.TrimSpace(string(found)))
		}
	}
}

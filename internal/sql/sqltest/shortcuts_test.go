package sqltest

import (
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"tidewater/internal/base/keys"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/plan"
	"tidewater/internal/sql/session"
	"tidewater/internal/txn/txntest"
)

// way is one choice of shortcuts and of their thresholds.
type way struct {
	name      string
	shortcuts exec.Shortcuts
	txntest.Options
}

// A script's tables have a few rows, and so reach no threshold of a node's.
var (
	plainWay  = way{name: "plain", shortcuts: exec.UsualShortcuts().Without(exec.AllShortcuts)}
	eagerWays = []way{
		{"batches of one", exec.EagerShortcuts(1), txntest.Options{}},
		{"spills", exec.EagerShortcuts(3), txntest.Options{WorkMemory: 1}},
		{"summaries", exec.EagerShortcuts(2), txntest.Options{Summarize: plan.Summarize}},
		{"seemingly large", exec.EagerShortcuts(2), txntest.Options{Summarize: plan.Summarize, WorkMemory: 1, Scale: func(keys.Table) float64 { return 1e5 }}},
	}
)

// isExtraRun is set under the race detector and beside PostgreSQL, which are slow, and need not repeat all of the plain run.
var isExtraRun bool

func isThorough() bool { return !testing.Short() && !isExtraRun }

func allWays() []way {
	all := append([]way{plainWay}, eagerWays...)
	for one := exec.Shortcut(1); one < exec.AllShortcuts && isThorough(); one <<= 1 {
		all = append(all, way{name: fmt.Sprintf("without %#x", one), shortcuts: exec.EagerShortcuts(2).Without(one)})
	}
	return all
}

// connect connects to an empty database.
func (w way) connect(t testing.TB) *client {
	engine := session.NewEngine()
	engine.UseShortcuts(w.shortcuts)
	return dialURL(t, serveWith(t, engine, txntest.New(w.Options)))
}

func dialURL(t testing.TB, url string) *client {
	config, err := pgconn.ParseConfig(url)
	if err != nil {
		t.Fatal(err)
	}
	return dial(t, config)
}

// reorders reports whether rows may come in another order, where their query asks for none.
func (w way) reorders() bool { return w.Summarize != nil || w.WorkMemory > 0 }

var endsWithOrder = regexp.MustCompile(`(?i)ORDER BY ([^()]|\([^()]*\))*$`)

// sameAnswer lets rows differ in their order if the way may change it, and the query does not end with an ORDER BY.
func sameAnswer(reorders bool, sql string, got, want []string) bool {
	if reorders && !endsWithOrder.MatchString(sql) {
		got, want = slices.Sorted(slices.Values(got)), slices.Sorted(slices.Values(want))
	}
	return slices.Equal(got, want)
}

func TestShortcutsChangeNoAnswer(t *testing.T) {
	for _, w := range allWays() {
		for _, path := range scripts(t) {
			t.Run(w.name+"/"+filepath.Base(path), func(t *testing.T) {
				t.Parallel()
				c := w.connect(t)
				for _, s := range readScript(t, path) {
					c.judge(path, s, c.run(s.sql), w.reorders())
				}
			})
		}
	}
}

func (c *client) judge(path string, s step, got []string, reorders bool) {
	if s.unsupported() {
		s.answer = []string{"ERROR 0A000"}
	}
	if !sameAnswer(reorders, s.sql, got, s.answer) {
		c.t.Errorf("%s:%d: %s\ngot:  %s %s\nwant: %s", path, s.line, s.sql, strings.Join(got, " "), c.message, strings.Join(s.answer, " "))
	}
}

func TestFlatProgramsChangeNoAnswer(t *testing.T) {
	var runs, steps atomic.Int64
	t.Cleanup(func() {
		if t.Log(runs.Load(), "of", steps.Load()); runs.Load() < steps.Load()/20 { // Most only read, fail, or change the schema.
			t.Errorf("flat programs decided only %d of %d steps", runs.Load(), steps.Load())
		}
	})
	for _, path := range scripts(t) {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			engine := session.NewEngine()
			db := txntest.New(txntest.Options{Rerun: engine.NewRerun(), Routines: engine.RoutineOf})
			c := dialURL(t, serveWith(t, engine, db))
			for _, s := range readScript(t, path) {
				c.judge(path, s, c.run(s.sql), false)
				steps.Add(1)
			}
			runs.Add(db.FlatRuns())
		})
	}
}

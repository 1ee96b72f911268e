package system

import (
	"slices"

	"tidewater/internal/base/clock"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/plan"
	"tidewater/internal/sql/types"
)

func tidewaterFunctions() []plan.Native {
	define := func(name string, run func(*plan.Schema, *exec.Frame), args []catalog.Param, results ...catalog.Param) plan.Native {
		def := catalog.Function{Name: "tidewater." + name, Args: args, Results: results, Set: true, Strict: true, Volatility: "volatile"}
		return plan.Native{Function: def, Local: true, Run: run}
	}
	status := define("status", nodeStatus, nil, param("", types.JSONB))
	status.Set = false
	changeFeed := define("changes", changes, []catalog.Param{param("after_ts", types.Int8), param("max_commits", types.Int8)},
		param("commit_ts", types.Int8), param("start_ts", types.Int8), param("name", types.Text), param("table_name", types.Text),
		param("op", types.Text), param("key", types.JSONB), param("new_row", types.JSONB), param("old_row", types.JSONB))
	changeFeed.ReadsCatalog = true
	withAlters := changeFeed
	withAlters.Args, withAlters.Run = append(slices.Clone(changeFeed.Args), param("with_alters", types.Bool)), changesWithAlters
	withAlters.OfFormat10 = true
	unfinished := define("builds", builds, nil, param("table_name", types.Text), param("index_name", types.Text))
	unfinished.ReadsCatalog = true
	last := define("last_transaction", lastTransaction, nil, param("start_ts", types.Int8), param("commit_ts", types.Int8), param("attempts", types.Int4))
	fate := define("outcome", outcome, []catalog.Param{param("name", types.Text)}, param("committed", types.Bool), param("commit_ts", types.Int8))
	last.OneRow, fate.OneRow = true, true
	return []plan.Native{
		unfinished,
		status,
		last,
		fate,
		changeFeed,
		withAlters,
	}
}

func timestamp(t clock.Timestamp) types.Value {
	if t == 0 {
		return types.Null
	}
	return types.NewInt(int64(t))
}

func lastTransaction(_ *plan.Schema, f *exec.Frame) {
	last := f.Env.Last()
	if last.OnlyName {
		last.Commit = 0
	}
	f.Return(timestamp(last.Start), timestamp(last.Commit), types.NewInt(int64(last.Attempts)))
}

// builds lists the indexes and primary keys that are being built, or whose builders have gone.
func builds(c *plan.Schema, f *exec.Frame) {
	for _, t := range local(inventoryOf(c), c.Catalog.Tables) {
		if t.Successor != nil {
			f.Return(types.NewText(t.Name), types.NewText(t.Successor.KeyName))
		}
		for _, index := range t.Indexes {
			if !index.Exists() {
				f.Return(types.NewText(t.Name), types.NewText(index.Name))
			}
		}
	}
}

func nodeStatus(_ *plan.Schema, f *exec.Frame) {
	status, allowed := f.Env.Setting("tidewater.status")
	if !allowed {
		fail.With(plan.InsufficientPrivilege, "permission denied for function tidewater.status; a grant counts from the next login")
	}
	f.Slots[0] = fail.Must(types.ParseText(types.JSONB, status, nil))
}

func outcome(_ *plan.Schema, f *exec.Frame) {
	at, err := f.Env.Outcome(f.Slots[0].Text(), f.NewestRole())
	f.Check(err)
	f.Return(types.NewBool(at != 0), timestamp(at))
}

package system

import (
	"encoding/hex"
	"math"
	"slices"

	"tidewater/internal/clock"
	"tidewater/internal/keys"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/plan"
	"tidewater/internal/sql/types"
	"tidewater/internal/txn"
)

func tidewaterFunctions() []plan.Native {
	define := func(name string, run func(*catalog.Catalog, *exec.Frame), args []catalog.Param, results ...catalog.Param) plan.Native {
		def := catalog.Function{Name: "tidewater." + name, Args: args, Results: results, Set: true, Strict: true, Volatility: "volatile"}
		return plan.Native{Function: def, Local: true, Run: run}
	}
	status := define("status", nodeStatus, nil, param("", types.JSONB))
	status.Set = false
	changeFeed := define("changes", changes, []catalog.Param{param("after_ts", types.Int8), param("max_commits", types.Int8)},
		param("commit_ts", types.Int8), param("start_ts", types.Int8), param("name", types.Text), param("table_name", types.Text),
		param("op", types.Text), param("key", types.JSONB), param("new_row", types.JSONB))
	changeFeed.ReadsCatalog = true
	unfinished := define("builds", builds, nil, param("table_name", types.Text), param("index_name", types.Text))
	unfinished.ReadsCatalog = true
	return []plan.Native{
		unfinished,
		status,
		define("last_transaction", lastTransaction, nil,
			param("start_ts", types.Int8), param("commit_ts", types.Int8), param("attempts", types.Int4)),
		define("outcome", outcome, []catalog.Param{param("name", types.Text)},
			param("committed", types.Bool), param("commit_ts", types.Int8)),
		changeFeed,
	}
}

func timestamp(t clock.Timestamp) types.Value {
	if t == 0 {
		return types.Null
	}
	return types.NewInt(int64(t))
}

func lastTransaction(_ *catalog.Catalog, f *exec.Frame) {
	last := f.Env.Last()
	if last.OnlyName {
		last.Commit = 0
	}
	f.Return(timestamp(last.Start), timestamp(last.Commit), types.NewInt(int64(last.Attempts)))
}

// builds lists the indexes and primary keys that are being built, or whose builders have gone.
func builds(c *catalog.Catalog, f *exec.Frame) {
	for _, t := range c.Tables {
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

func nodeStatus(_ *catalog.Catalog, f *exec.Frame) {
	status, allowed := f.Env.Setting("tidewater.status")
	if !allowed {
		fail.With(plan.InsufficientPrivilege, "permission denied for function tidewater.status; a grant counts from the next login")
	}
	f.Slots[0] = fail.Must(types.ParseText(types.JSONB, status, nil))
}

func outcome(_ *catalog.Catalog, f *exec.Frame) {
	at, err := f.Env.Outcome(f.Slots[0].Text())
	f.Check(err)
	f.Return(types.NewBool(at != 0), timestamp(at))
}

// maxFeedBytes ends a call of tidewater.changes early, so that one more commit still fits in its memory.
const maxFeedBytes = exec.StatementMemory / 2

// feed turns commits into rows.
type feed struct {
	*exec.Frame
	catalog *catalog.Catalog
	// tables is nil for an id that is no table's, such as an index's.
	tables map[keys.Table]*exec.Table
}

func changes(c *catalog.Catalog, f *exec.Frame) {
	after, wanted := clock.Timestamp(f.Slots[0].Int()), int(min(f.Slots[1].Int(), math.MaxInt32))
	if wanted < 0 {
		fail.With("22023", "max_commits must not be negative")
	}
	d := feed{f, c, map[keys.Table]*exec.Table{}}
	for _, def := range c.Tables {
		d.tables[def.ID] = exec.NewTable(def)
	}
	// A commit that only filled an index shows no rows and does not count, or a reader could never pass it.
	for wanted > 0 {
		asked := wanted
		commits, err := f.Tx.Changes(after, asked)
		f.Check(err)
		for _, commit := range commits {
			if slices.ContainsFunc(commit.Writes, d.tooNew) || f.ResultBytes() > maxFeedBytes {
				return
			}
			after = commit.Timestamp
			if d.show(commit) {
				wanted--
			}
		}
		if len(commits) == 0 || len(commits) < asked && len(f.Result) > 0 {
			return
		}
	}
}

func (d feed) table(id keys.Table) *exec.Table {
	t, ok := d.tables[id]
	if !ok {
		if def := d.Get(catalog.RetiredKey(id), txn.Plain); def != nil {
			t = exec.NewTable(fail.Must(catalog.Decode[catalog.Table](def)))
		}
		d.tables[id] = t
	}
	return t
}

// tooNew reports whether a write needs a later schema than this transaction's snapshot has.
func (d feed) tooNew(w keys.Write) bool {
	if w.Key.Table().Family() >= d.catalog.NextID {
		return true
	}
	t := d.table(w.Key.Table())
	return t != nil && w.Value != nil && t.Codec.Lacks(w.Value) < 0
}

// show returns the rows that a commit wrote, and reports whether there were any.
func (d feed) show(commit txn.Commit) (shown bool) {
	written := map[keys.Table]bool{}
	for _, w := range commit.Writes {
		written[w.Key.Table()] = true
	}
	name := types.Null
	if commit.Name != "" {
		name = types.NewText(commit.Name)
	}
	for _, w := range commit.Writes {
		d.Tick()
		if t := d.table(w.Key.Table()); t != nil && !written[t.Predecessor] && !written[t.Progress] {
			key, row := objects(t, w)
			d.Return(timestamp(commit.Timestamp), types.NewInt(int64(commit.Start)), name, types.NewText(t.Name), types.NewText(w.Op.String()), key, row)
			shown = true
		}
	}
	return shown
}

// objects returns a write's key and new row, as they are at every site and whatever happens to the
// table later: in UTC, and without columns that have been added since.
func objects(t *exec.Table, w keys.Write) (key, row types.Value) {
	values := make([]types.Value, len(t.Columns))
	object := func(ordinals []int) types.Value {
		names, columnTypes, fields := make([]string, len(ordinals)), make([]types.Type, len(ordinals)), make([]types.Value, len(ordinals))
		for i, ordinal := range ordinals {
			names[i], columnTypes[i], fields[i] = t.Columns[ordinal].Name, t.Columns[ordinal].Type, values[ordinal]
		}
		return types.ObjectOf(names, columnTypes, fields, nil)
	}
	if t.Keyless() {
		key = types.ObjectOf([]string{"rowid"}, []types.Type{types.Text}, []types.Value{types.NewText(hex.EncodeToString(w.Key.Columns()))}, nil)
	} else {
		fail.If(t.Codec.DecodeWholeKey(values, w.Key))
		key = object(t.Key)
	}
	if w.Op != keys.Delete {
		fail.If(t.Codec.Decode(values, nil, w.Key, w.Value))
		row = object(exec.Span(0, len(t.Columns)-t.Codec.Lacks(w.Value)))
	}
	return key, row
}

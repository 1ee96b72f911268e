package main

import "slices"

const awayInALab = "--faults adjudicator-away --load 0"

var (
	fetchedRowOutlivesACut = []edit{
		{"adjudicator/resident.go", "r.FillNewest(row.Key, row.Value, at)", "r.FillNewest(row.Key, row.Value, t.last)"},
		{"adjudicator/resident.go", "	r.readAt = max(r.readAt, at)\n", "	if r.readAt = max(r.readAt, at); at >= r.Horizon() { rows = r.FillAll(rows, t.last) }\n"},
		{"adjudicator/rowtable/fill.go", "t.filledAt = max(t.filledAt, row.Version)", ""},
		{"adjudicator/rowtable/fill.go", "t.filledAt = max(t.filledAt, at)", ""},
	}
	// noAssertions leaves a bug of the table of rows to be found by the data that it loses.
	noAssertions = []edit{
		{"adjudicator/rowtable/invariants.go", "\tif !holds {", "\tif holds = true; !holds {"},
	}
)

// These lie in the adjudicator's side of calls, and in its table of rows.
func init() {
	bugs = append(bugs, []bug{
		{name: "rerun-ignores-what-labels-meant", edits: []edit{
			{"sql/session/runner.go", "r.session == nil && !o.meanings.holdIn(", "false && !o.meanings.holdIn("},
		}},
		{name: "call-ignores-locks", edits: []edit{
			{"adjudicator/calls.go", "writes, locked); found {", "writes, locked); found && false {"},
		}},
		{name: "call-locks-what-is-locked", edits: []edit{
			{"adjudicator/calls.go", "client, writes, locked)", "client, writes, nil)"},
		}},
		{name: "call-commits-with-rows-missing", edits: []edit{
			{"adjudicator/calls.go", "	case s.Missed():", "	case s.Missed() && c.fetches == 0:"},
		}},
		{name: "call-keeps-an-old-schema", edits: []edit{
			{"adjudicator/decide.go", "t.calls.schema++", ""},
		}},
		{name: "carried-call-runs-again", edits: []edit{
			{"adjudicator/calls.go", "if (c.Carried || ahead) &&", "if ahead &&"},
		}},
		{name: "calls-stay-out-of-the-history", edits: []edit{
			{"adjudicator/decide.go", "	if role == staged.Ordinary && t.board", "	if c.Request == t.calls.last { t.noteWrites(c.Writes) } else if role == staged.Ordinary && t.board"},
			{"adjudicator/calls.go", "	t.recordHashed(&commit, result.Hashes, result.Places, result.Locked, floor)", "	t.calls.last = c.ID; t.recordHashed(&commit, result.Hashes, result.Places, result.Locked, floor); t.calls.last = 1 << 60"},
			{"adjudicator/calls.go", "type calling struct {", "type calling struct { last uint64;"},
			{"adjudicator/adjudicator.go", "schema: 1}", "schema: 1, last: 1 << 60}"},
		}},
		{name: "history-does-not-catch-up", edits: []edit{
			{"adjudicator/conflict/trail.go", "h.trail.asked = true\n\t\th.catchUp()", "h.trail.asked = true\n\t\th.takeBack()"},
		}},
		{name: "trailing-history-fills-below-the-horizon", edits: []edit{
			{"adjudicator/rowtable/fill.go", "for len(rows) > 0 && at >= t.horizon {", "for len(rows) > 0 {"},
			{"adjudicator/rowtable/fill.go", "if at < t.horizon {", "if false {"},
		}},
		{name: "fetched-row-ignores-later-writes", edits: []edit{
			{"adjudicator/resident.go", "r.FillNewest(row.Key, newer.Value, newer.Version)", "r.FillNewest(row.Key, row.Value, newer.Version)"},
		}},
		{name: "table-forgets-what-it-has-evicted", edits: []edit{
			{"adjudicator/rowtable/queues.go", "t.horizon = max(t.horizon, r.asOf())", ""},
		}},
		{name: "table-keeps-void-writes", edits: []edit{
			{"adjudicator/resident.go", "t.history.KeysAbove(cut)", "t.history.KeysAbove(t.last)"},
		}},
		{name: "fetched-row-outlives-a-cut", edits: fetchedRowOutlivesACut},
		{"fetched-row-outlives-a-cut-unasserted", slices.Concat(fetchedRowOutlivesACut, noAssertions), awayInALab},
		{name: "void-large-commit-outlives-a-cut", edits: []edit{
			{"adjudicator/rowtable/table.go", "return v.at > to", "return false"},
		}},
		{name: "void-record-stays-beside-a-new-one", edits: []edit{
			{"adjudicator/rowtable/table.go", "t.remove(hash, place)\n\t\treturn nil, 0", "return nil, 0"},
		}},
		{name: "answer-outlives-a-doubt", edits: []edit{
			{"adjudicator/doubts.go", "t.doubts != doubts", "t.doubts < doubts"},
		}},
		{name: "successor-skips-the-tail", edits: []edit{
			{"adjudicator/resident.go", "r.applyEntries(tail.Entries, cut)", "r.applyEntries(nil, cut)"},
		}},
		{name: "successor-leaps-to-the-tail", edits: []edit{
			{"adjudicator/resident.go", "tail.After <= r.Through() && ", ""},
		}},
		{name: "heir-follows-beyond-what-is-durable", edits: []edit{
			{"storage/commitlog/durable.go", "r.readable(next.Cut)", "min(r.synced(), next.Cut)"},
			{"storage/commitlog/durable.go", "cut < m.After ||", "cut < 0 ||"},
		}},
		{name: "filter-is-believed-before-its-scan-ends", edits: []edit{
			{"adjudicator/rowtable/filter.go", "f.lacksOlder(key) && ", ""},
		}},
		{name: "outline-leaves-out-the-last-second", edits: []edit{
			{"storage/store/census.go", "census.Add(newer[i].Key, outline.MostRanges)", "_ = i"},
		}},
		{name: "outline-leaves-out-a-large-commit", edits: []edit{
			{"storage/store/census.go", "if b.isMoving(table) {", "if false {"},
		}},
		{name: "filter-keeps-one-stores-outline", edits: []edit{
			{"adjudicator/rowtable/stored.go", "f.stored.Absorb(&census.Outline, s.maxRanges())", "*f.stored = census.Outline"},
		}},
		{name: "file-has-the-outline-of-its-last-bucket", edits: []edit{
			{"storage/lsm/census.go", "if c.last = c.byTable[table]; c.last == nil {", "{"},
		}},
		{name: "call-believes-an-old-empty-range", edits: []edit{
			{"adjudicator/negativecache.go", "key.Hash(), at); written {", "key.Hash(), at); written && false {"},
		}},
		{name: "directory-misses-inserts", edits: []edit{
			{"adjudicator/rowtable/spans.go", "case listed == exists ||", "case exists || !listed ||"},
		}},
		{name: "directory-keeps-void-writes", edits: []edit{
			{"adjudicator/rowtable/table.go", "_ []byte) { t.remove(hash, place) })", "_ []byte) {})"},
		}},
		{name: "fetched-span-ignores-later-writes", edits: []edit{
			{"adjudicator/callscans.go", "_, ok := t.catchUp(&fetched); ok && ", ""},
			{"adjudicator/callscans.go", "t.catchUpAll(spans)", ""},
		}},
		{name: "call-commits-with-a-span-missing", edits: []edit{
			{"adjudicator/callscans.go", "s.missingScans = append(s.missingScans, widened(q, knowledge))", ""},
		}},
		{name: "filter-misses-new-keys", edits: []edit{
			{"adjudicator/rowtable/table.go", "t.filters.add(w.Key, true)", "if old, _ := t.locate(w.Key, w.Key.Hash()); old == nil {\nt.filters.add(w.Key, true)\n}"},
		}},
		{name: "retired-layer-leaves-no-outline", edits: []edit{
			{"adjudicator/rowtable/layers.go", "f.retired.Absorb(l.outline, s.maxRanges())", ""},
		}},
		{name: "filter-is-scanned-from-before-it-began", edits: []edit{
			{"adjudicator/rowtable/filter.go", "&filter{since: t.through}", "&filter{}"},
		}},
	}...)
}

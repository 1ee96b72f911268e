package main

import "slices"

const awayInALab = "--faults adjudicator-away --load 0"

var (
	fetchedRowOutlivesACut = []edit{
		{"adjudicator/resident.go", "r.FillNewest(row.Key, row.Value, at)", "r.FillNewest(row.Key, row.Value, t.last)"},
		{"adjudicator/rowtable/table.go", "t.filledAt = max(t.filledAt, row.Version)", ""},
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
			{"adjudicator/decide.go", "		t.history.AddHashed(", "		if c.Request != t.calls.last { t.history.AddHashed("},
			{"adjudicator/decide.go", "hashes, i), c.Timestamp)", "hashes, i), c.Timestamp) }"},
			{"adjudicator/calls.go", "	t.recordHashed(&commit, result.Hashes, result.Locked, floor)", "	t.calls.last = c.ID; t.recordHashed(&commit, result.Hashes, result.Locked, floor); t.calls.last = 1 << 60"},
			{"adjudicator/calls.go", "type calling struct {", "type calling struct { last uint64;"},
			{"adjudicator/adjudicator.go", "schema: 1}", "schema: 1, last: 1 << 60}"},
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
			{"adjudicator/rowtable/filter.go", "f.complete.Has(key.Bucket()) && ", ""},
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
			{"adjudicator/rowtable/table.go", "if w.Value != nil && !existed {", "if w.Value != nil && old == nil {"},
		}},
		{name: "retired-layer-leaves-no-outline", edits: []edit{
			{"adjudicator/rowtable/layers.go", "f.retired.absorb(l.outline, s.maxZones())", ""},
		}},
		{name: "filter-is-scanned-from-before-it-began", edits: []edit{
			{"adjudicator/rowtable/filter.go", "&filter{since: t.through}", "&filter{}"},
		}},
	}...)
}

package main

// These lie in code that only SQL runs, and show only when transactions meet. So of the seeds, only those of SQL can catch them.
func init() {
	bugs = append(bugs, []bug{
		{name: "amended-numeric-loses-an-addend", edits: []edit{
			{"sql/types/commutative.go", "exact.Add(&sum, &sum, terms[2])", "exact.Add(&sum, &sum, terms[0])"},
			{"sql/types/commutative.go", "sum.digits += made.digits - a.digits", "sum.digits = made.digits"},
		}},
		{name: "delta-ignores-its-bounds", edits: []edit{
			{"sql/types/commutative.go", "if len(bounds) > 0 &&", "if len(bounds) < 0 &&"},
		}},
		{name: "amended-update-returns-the-old-value", edits: []edit{
			{"sql/plan/commutative.go", "returned.has(w.New+i) && change != types.Replaced", "returned.has(w.New+i) && change == types.Kept"},
		}},
		{name: "plan-outlives-its-definitions", edits: []edit{
			{"sql/engine/executor.go", "x.run.Tx.Rely(p.checked)", ""},
		}},
		{name: "row-is-routed-by-old-bounds", edits: []edit{
			{"sql/exec/partitions.go", "r.Tx.Rely(p.definitions[place:][:1])", ""},
		}},
		{name: "default-partition-keeps-a-new-ones-rows", edits: []edit{
			{"sql/exec/partitions.go", "r.Tx.Rely(p.definitions[len(p.Tables):])", ""},
		}},
		{name: "scan-misses-an-attached-partition", edits: []edit{
			{"sql/plan/partitionread.go", "u.relyOn(catalog.PartitionsDefinition(p.item.table.OID))", ""},
		}},
		{name: "new-bound-misses-later-rows", edits: []edit{
			{"sql/plan/partitionwrite.go", "exec.Survey{Table: t.ID, Watches: []exec.Watch{test.Watch()}}", "exec.Survey{Table: t.ID}"},
		}},
		{name: "survey-ends-with-the-settings-of-its-commit", edits: []edit{
			{"sql/exec/order.go", "defer o.resume(base)()", "_ = base"},
		}},
		{name: "update-hides-its-last-column", edits: []edit{
			{"sql/types/mask.go", "!Identical(f.in(was), f.in(is)) {", "i < len(c.fields)-1 && !Identical(f.in(was), f.in(is)) {"},
		}},
		{name: "rejected-row-forgets-its-lookup", edits: []edit{
			{"sql/exec/lock.go", "l.skims(f).KeepEntry(key)", ""},
		}},
		{name: "name-forgets-other-roles-fates", edits: []edit{
			{"txn/names.go", "earlier.appendRow(nil, newest, of)", "Fates(nil).appendRow(nil, newest, of)"},
		}},
		{name: "replay-compares-no-results", edits: []edit{
			{"sql/session/replay.go", "digestOf(c.hash) != o.shown.digest || ", ""},
		}},
		// Without poison nothing shows this, until some change makes the buffer's next user come sooner.
		{name: "answer-is-recycled-before-it-is-sent", edits: []edit{
			{"sql/session/decide.go", "			if s.conclude(s.deliver(answer)); !s.skipping {", "			if s.answer = reuse(s.answer); true { s.conclude(s.deliver(answer)) }; if !s.skipping {"},
		}},
		{name: "partitions-disabled-triggers-still-cascade", edits: []edit{
			{"sql/catalog/partition.go", "own := t.Bound.Reacts[key.OID]; own {", "own := t.Bound.Reacts[key.OID]; own && false {"},
		}},
		{name: "failed-survey-goes-unchecked", edits: []edit{
			{"sql/exec/survey.go", "defer v.End(s.id, append([]keys.Table{s.Table}, s.Reads...))", ""},
		}},
		{name: "added-check-skips-the-existing-rows", edits: []edit{
			{"sql/ddl/column.go", "slices.ContainsFunc(checks, readsOthers) ||", "slices.ContainsFunc(checks[:0], readsOthers) ||"},
		}},
		{name: "dump-forgets-a-views-columns", edits: []edit{
			{"sql/system/definitions.go", "Columns: rel.columns, Query:", "Columns: rel.view.Columns, Query:"},
		}},
	}...)
}

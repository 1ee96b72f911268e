package main

// These lie in index builds, in procedures that commit, and in the stores' shortcuts for large commits.
func init() {
	bugs = append(bugs, []bug{
		{name: "writer-lists-no-suspect", edits: []edit{
			{"sql/exec/build.go", "len(f.oldEntry) <= MaxKeyBytes", "false"},
		}},
		{name: "suspect-comes-after-the-repairs", edits: []edit{
			{"sql/exec/backfill.go", "b.endFilling(f)", ""},
		}},
		{name: "rerun-trusts-an-absent-entry", edits: []edit{
			{"sql/exec/build.go", "return filled && ", "return filled && false && "},
		}},
		{name: "hopeful-batch-is-checked-only-since-its-snapshot", edits: []edit{
			{"txn/survey.go", "v.absent, v.s.stagedSince = tables, emptyAt", "v.absent = tables"},
		}},
		{name: "move-misses-a-later-write", edits: []edit{
			{"storage/store/overwrites.go", "return written", "return written && false"},
		}},
		{name: "filter-lacks-earlier-pieces", edits: []edit{
			{"storage/store/linkfilter.go", "id.After() < h.since", "false"},
		}},
		{name: "refusal-hides-a-procedures-commits", edits: []edit{
			{"sql/session/procedure.go", "s.procedure.wrote || s.last.Commit != 0", "false"},
		}},
	}...)
}

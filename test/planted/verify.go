package main

// These are bugs in the comparison of copies [R13].
func init() {
	bugs = append(bugs, []bug{
		{name: "half-of-the-copies-outvote-the-others", edits: []edit{
			{"storage/verify/vote.go", "2*len(majority) > copies", "2*len(majority) >= copies"},
		}},
		{name: "outvoted-row-is-served", edits: []edit{
			{"storage/store/read.go", "if s.quarantine.has(key) {", "if false {"},
		}},
		{name: "outvoted-row-is-copied", edits: []edit{
			{"storage/store/copy.go", "s.quarantine.trim(reply, c.rows(), func(table keys.Table) bool { return isQueued(b, table) })", ""},
		}},
		{name: "rebuilt-store-copies-more-than-its-outvoted-rows", edits: []edit{
			{"storage/store/copy.go", "b.outvoted.aim(&b.request, &c.store.quarantine)", ""},
		}},
		{name: "restart-ends-a-quarantine", edits: []edit{
			{"storage/store/store.go", "s.resumeQuarantine()", ""},
		}},
		{name: "dropped-table-is-compared", edits: []edit{
			{"storage/verify/pass.go", " && firstKey(r.listings()) == nil", ""},
		}},
	}...)
}

package main

// These let a shortcut of the executor change an answer. The SQL scripts catch them, when they take every shortcut early.
func init() {
	bugs = append(bugs, []bug{
		{name: "row-keeps-an-earlier-summary", edits: []edit{
			{"sql/exec/access.go", "if a.Summary != nil {", "if a.Summary != nil && !states.IsNull() {"},
		}},
		{name: "spilled-row-is-evaluated-late", edits: []edit{
			{"sql/plan/groupby.go", "(hasSets || len(pinned) > 0)", "hasSets"},
		}},
		{name: "rows-are-made-ahead-of-their-calls", edits: []edit{
			{"sql/plan/pacing.go", "drawing, quiet := surveySites(sites)", "drawing, quiet := surveySites(sites[:0])"},
		}},
	}...)
}

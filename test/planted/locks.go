package main

// These lie in what a lock adds to a read, and in what a run that is thrown away may leave.
func init() {
	bugs = append(bugs, []bug{
		{name: "key-share-drops-the-columns-read", edits: []edit{
			{"txn/columns.go", "	r.skimmedBy = nil\n", "	if r.skimmedBy = nil; mode == ForKeyShare { use = Existence }\n"},
		}, lab: awayInALab},
		{name: "lock-moves-a-cursors-snapshot", edits: []edit{
			{"sql/session/query.go", "	defer r.holdSnapshotFor(o.parts)\n", ""},
		}},
		{name: "every-pass-makes-its-setval", edits: []edit{
			{"sql/session/setval.go", "case d.finality == finalAtEnd:", "case false:"},
		}},
		{name: "unforeseen-lock-is-not-asked-for", edits: []edit{
			{"txn/locks.go", "case s.oneMessage || s.open.state == replaying:", "case !s.locks.oneByOne:"},
		}},
		{name: "retry-never-reserves-more", edits: []edit{
			{"txn/widen.go", "g.breadth = min(g.breadth+1, most)", "g.breadth = min(g.breadth, most)"},
		}},
	}...)
}

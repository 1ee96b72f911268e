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
		{name: "update-overwrites-an-unseen-change", edits: []edit{
			{"txn/lostupdate.go", "	case unseen != \"\":\n", "	case unseen != \"\" && false:\n"},
		}},
		{name: "passing-a-row-counts-as-reading-it-again", edits: []edit{
			{"txn/looks.go", "	if mode.Locks() {\n", "	if true {\n"},
		}},
		{name: "write-at-read-committed-takes-no-lock", edits: []edit{
			{"txn/readcommitted.go", "p == nil || i >= 0 && t.rows[i].op == keys.Insert {", "p == nil || i >= -1 {"},
		}},
		{name: "next-statement-moves-past-a-written-row", edits: []edit{
			{"txn/readcommitted.go", "s.changedUnderStatement(from); changed || err != nil {", "s.changedUnderStatement(from); changed && err != nil {"},
		}},
		{name: "early-claim-ignores-the-last-holder", edits: []edit{
			{"sql/session/nextval.go", "after = tx.Follows()", "after = min(tx.Follows(), 0)"},
		}},
		{name: "retry-never-reserves-more", edits: []edit{
			{"txn/widen.go", "g.breadth = min(g.breadth+1, most)", "g.breadth = min(g.breadth, most)"},
		}},
	}...)
}

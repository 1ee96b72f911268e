package main

// These make a subscriber's copy differ from its source.
func init() {
	bugs = append(bugs, []bug{
		{name: "stream-goes-by-the-newest-names", edits: []edit{
			{"sql/replication/names.go", "run.Tick(); at <= ts {", "run.Tick(); at <= ts || true {"},
		}},
		{name: "stream-has-no-steps-of-a-swap", edits: []edit{
			{"sql/exec/publish.go", "logsSteps: t.Published() && t.HasUniqueIndex()", "logsSteps: false"},
		}},
		{name: "stream-has-only-net-changes", edits: []edit{
			{"sql/exec/journal.go", "repeats || op&moves != 0", "repeats && false || op&moves != 0"},
		}},
		{name: "heir-of-a-unique-value-needs-no-journal", edits: []edit{
			{"sql/exec/index.go", "x.noteHeir(f)", ""},
		}},
		{name: "journal-has-undone-writes", edits: []edit{
			{"txn/buffer.go", "b.undoRemarks(point)", ""},
		}},
		{name: "journal-has-a-value-from-before-its-delta", edits: []edit{
			{"txn/remarks.go", "b.rows[m.row].delta = nil", ""},
		}},
		{name: "journal-gets-no-positions", edits: []edit{
			{"adjudicator/positions.go", "after, keys.MostChanges(c.Writes)", "after, len(c.Writes)"},
		}},
		{name: "unsent-truncate-hides-rows", edits: []edit{
			{"sql/changefeed/commit.go", "k.GetsEmptying == nil ||", "true ||"},
		}},
		{name: "writes-go-by-a-later-definition", edits: []edit{
			{"sql/changefeed/reader.go", "WrittenUnderKey(t.ID, n-1)", "WrittenUnderKey(t.ID, -1)"},
		}},
		{name: "writes-after-an-attach-are-not-sent", edits: []edit{
			{"sql/ddl/ddl.go", "c.notePublishedLate(old)", ""},
		}},
		{name: "stream-sends-truncated-rows", edits: []edit{
			{"sql/changefeed/commit.go", "id <= round.emptied[", "id == round.emptied["},
		}},
		{name: "large-commit-needs-no-journal", edits: []edit{
			{"txn/remarks.go", "return a.staysWhole", "return true"},
		}},
		{name: "truncate-needs-no-journal", edits: []edit{
			{"sql/ddl/truncate.go", "c.run.BeginTruncation()", ""},
		}},
		{name: "net-changes-outlast-an-upgrade", edits: []edit{
			{"sql/engine/migrate.go", "changed = append(changed, catalog.NetChanges)", ""},
		}},
		{name: "commit-leaves-no-room-for-its-changes", edits: []edit{
			{"base/position/position.go", "int64(changes)*l.lanes()-1", "0"},
		}},
		{name: "feed-shows-no-drop", edits: []edit{
			{"sql/ddl/ddl.go", "c.announce(t, keys.Removed)", ""},
		}},
		{name: "split-update-loses-its-insertion", edits: []edit{
			{"sql/replication/relation.go", "r.writesAlike = false", ""},
		}},
	}...)
}

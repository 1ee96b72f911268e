package main

// Only a script reads the logs as an archiver does.
func init() {
	bugs = append(bugs, []bug{
		{name: "archive-leaves-out-names-and-sequences", edits: []edit{
			{"txn/changes.go", "if only == commitlog.AllTables {", "if false {"},
		}},
		{name: "archive-reads-beyond-the-frontier", edits: []edit{
			{"txn/changes.go", "s.at, s.opts.Role = g.frontier(), role", "s.at, s.opts.Role = g.Now(), role"},
		}},
	}...)
}

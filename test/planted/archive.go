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
		{name: "archive-joins-two-histories", edits: []edit{
			{"server/backup/history.go", "return id != other && id != 0", "return false && id != other && id != 0"},
		}},
		{name: "restore-overlooks-a-later-lead", edits: []edit{
			{"server/backup/moment.go", "case stretch.through < at-1:", "case stretch.through < at-1 || stretch.after >= at:"},
		}},
		{name: "archive-has-a-new-format-too-soon", edits: []edit{
			{"server/backup/frames.go", "if active < wire.Format10 {", "if false {"},
		}},
		{name: "upload-replaces-an-object", edits: []edit{
			{"server/backup/place/upload.go", "send, ifFree())", "send, minio.PutObjectOptions{})"},
		}},
		{name: "slow-upload-is-given-up", edits: []edit{
			{"server/backup/place/patience.go", "b.alarm.Reset(b.limit)\n\treturn b.ReadCloser", "return b.ReadCloser"},
		}},
	}...)
}

package main

// These lie in what a connection keeps between its statements: its settings, names, drawn values and temporary tables.
func init() {
	bugs = append(bugs, []bug{
		{name: "session-outlives-its-temporary-tables", edits: []edit{
			{"sql/session/janitor.go", "j.endBereft(c, isMember)", ""},
		}},
		{name: "login-keeps-old-settings", edits: []edit{
			{"sql/session/login.go", "account.Provisional = true", ""},
		}},
		{name: "decline-leaves-its-name-free", edits: []edit{
			{"sql/session/name.go", "s.block == failedBlock || !isAnswer(err)", "true"},
		}},
		{name: "claimed-values-outlive-a-setval", edits: []edit{
			{"sql/session/nextval.go", "&& !r.holdOver(oid, run):", "&& false:"},
		}},
		{name: "function-that-writes-reads-stale", edits: []edit{
			{"sql/engine/query.go", "StaysReadOnly() bool {", "StaysReadOnly() bool { if p.ReadOnly { return true };"},
		}},
	}...)
}

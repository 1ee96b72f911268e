package main

// These lie in typed programs, and in the routines that run calls. Only seeds of SQL meet them.
func init() {
	bugs = append(bugs, []bug{
		{name: "routine-keeps-its-plans", edits: []edit{
			{"sql/session/routine.go", "r.repeats && schema == t.schema, schema", "r.repeats, schema"},
		}},
		{name: "routine-keeps-the-schemas-keys", edits: []edit{
			{"txn/calltx.go", "c.schema, c.schemaRows = schema, nil", "c.schema = schema"},
		}},
		{name: "flat-program-outlasts-its-schema", edits: []edit{
			{"sql/session/flat.go", "if flat.schema != t.schema {", "if flat.schema == 0 {"},
		}},
		{name: "flat-program-forgets-its-writes", edits: []edit{
			{"txn/flattx.go", "; !r.known {", "; !r.known || r.op == keys.Update {"},
		}},
		{name: "flat-program-hides-its-columns", edits: []edit{
			{"txn/flattx.go", "t.lastWrite.before.Union(changed)", "t.lastWrite.before"},
		}},
		{name: "fused-program-forgets-its-writes", edits: []edit{
			{"sql/fused/tx.go", "; !r.known {", "; !r.known || r.op == keys.Update {"},
		}},
		{name: "fused-program-hides-its-columns", edits: []edit{
			{"sql/fused/assemble.go", "made.column = keys.Column(i)", "made.column = keys.NoColumns"},
		}},
		{name: "patch-hides-its-columns", edits: []edit{
			{"sql/exec/point.go", "p.replace(f, f.found.key, changed)", "p.replace(f, f.found.key, changed&keys.NoColumns)"},
		}},
	}...)
}

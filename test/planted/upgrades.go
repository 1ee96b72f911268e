package main

// TestWhatADisplacedFunctionComputedIsSetAside in internal/sql/sqltest catches this.
func init() {
	bugs = append(bugs, bug{name: "upgrade-trusts-a-displaced-function", edits: []edit{
		{"sql/migrate/calls.go", "f.Extension == 0 && in.HasBuiltin(f.Name)", "false && in.HasBuiltin(f.Name)"},
	}})
}

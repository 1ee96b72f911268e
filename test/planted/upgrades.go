package main

// TestWhatADisplacedFunctionComputedIsSetAside in internal/sql/sqltest catches this.
func init() {
	bugs = append(bugs, bug{name: "upgrade-trusts-a-displaced-function", edits: []edit{
		{"sql/exec/audit.go", "!c.refuted && (c.Index == nil || c.Outcome == c.stored)", "!c.refuted"},
	}})
}

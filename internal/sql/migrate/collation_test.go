package migrate

import "testing"

func TestOldExpressionsKeepTheDefaultCollation(t *testing.T) {
	for old, want := range map[string]string{
		`lower(s COLLATE "C")`: `lower(s)`,
		`a COLLATE pg_catalog."POSIX" ~ 'COLLATE "C"' COLLATE ucs_basic`: `a ~ 'COLLATE "C"'`,
		`"collate" > 0`: `"collate" > 0`,
	} {
		if got := withoutCollate(old); got != want {
			t.Errorf("%s became %s, want %s", old, got, want)
		}
	}
}

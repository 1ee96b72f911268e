//go:build postgres

package sqltest

import (
	"os"
	"slices"
	"strings"
	"testing"
)

// knownMutantsFile lists the mutants that are known to get another answer than PostgreSQL's, one a line.
// Each is a small bug that has yet to be mended. A change to a script draws new mutants, and so may find more.
const knownMutantsFile = "testdata/mutants.known"

type knownMutants struct{ listed, found []string }

func readKnownMutants(t *testing.T) *knownMutants {
	text, err := os.ReadFile(knownMutantsFile)
	if err != nil {
		t.Fatal(err)
	}
	k := &knownMutants{listed: strings.Split(string(text), "\n")}
	t.Cleanup(func() {
		if t.Failed() {
			t.Log("mend what differs, or list it with: .ci/postgres ./internal/sql/sqltest -run Mutants -rewrite")
		} else if *rewrite {
			slices.Sort(k.found)
			if err := os.WriteFile(knownMutantsFile, []byte(strings.Join(slices.Compact(k.found), "\n")+"\n"), 0o644); err != nil {
				t.Error(err)
			}
		}
	})
	return k
}

// has is asked of statements that differ.
func (k *knownMutants) has(statements string) bool {
	line := strings.Join(strings.Fields(statements), " ")
	k.found = append(k.found, line)
	return *rewrite || slices.Contains(k.listed, line)
}

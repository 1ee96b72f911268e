//go:build postgres

package sqltest

import (
	"os"
	"slices"
	"strings"
	"testing"
)

// knownMutantsFile lists the mutants that are known to get another answer than PostgreSQL's, one a line. They
// stand in paragraphs, each of which begins with lines of # that say why. A change to a script draws new
// mutants, and so may find more.
const knownMutantsFile = "testdata/mutants.known"

// noReason heads the mutants that -rewrite has added.
const noReason = "# Mend these, or move each to a paragraph that says why it may differ."

type knownMutants struct{ listed, found []string }

func readKnownMutants(t *testing.T) *knownMutants {
	text, err := os.ReadFile(knownMutantsFile)
	if err != nil {
		t.Fatal(err)
	}
	k := &knownMutants{listed: strings.Split(strings.TrimSpace(string(text)), "\n")}
	for paragraph := range strings.SplitSeq(string(text), "\n\n") {
		if !*rewrite && (!strings.HasPrefix(paragraph, "# ") || strings.HasPrefix(paragraph, noReason)) {
			t.Errorf("%s gives no reason for:\n%s", knownMutantsFile, paragraph)
		}
	}
	t.Cleanup(func() {
		if t.Failed() {
			t.Log("mend what differs, or list it with: .ci/postgres ./internal/sql/sqltest -run Mutants -rewrite")
		} else if *rewrite {
			if err := os.WriteFile(knownMutantsFile, []byte(strings.Join(k.rewritten(), "\n")+"\n"), 0o644); err != nil {
				t.Error(err)
			}
		}
	})
	return k
}

// rewritten returns the lines of the file without the mutants that no longer differ, and with those that now do.
func (k *knownMutants) rewritten() []string {
	lines := slices.DeleteFunc(slices.Clone(k.listed), func(line string) bool {
		return line != "" && !strings.HasPrefix(line, "# ") && !slices.Contains(k.found, line)
	})
	added := slices.DeleteFunc(slices.Sorted(slices.Values(k.found)), func(line string) bool { return slices.Contains(lines, line) })
	if len(added) > 0 {
		lines = slices.Concat(lines, []string{"", noReason}, slices.Compact(added))
	}
	return lines
}

// has is asked of statements that differ.
func (k *knownMutants) has(statements string) bool {
	line := strings.Join(strings.Fields(statements), " ")
	k.found = append(k.found, line)
	return *rewrite || slices.Contains(k.listed, line)
}

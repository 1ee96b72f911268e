package e2e

import (
	"fmt"
	"slices"
	"testing"

	"tidewater/internal/base/knownbug"
	"tidewater/internal/harness/lab/labtest"
)

func TestWriteAfterARenamingIsSentUnderTheNewName(t *testing.T) {
	c, s := publish(t, labtest.Up(t, labtest.Options(1)), "spare", "CREATE TABLE spare (id int PRIMARY KEY)", "spare")
	c.must("INSERT INTO spare VALUES (1); ALTER TABLE spare RENAME TO live; INSERT INTO live VALUES (2)")
	check(t, s.start("spare", 0, "spare"))
	changes, _, err := s.transaction()
	check(t, err)
	var evidence error
	if !slices.Contains(changes, "I live N(2)") {
		evidence = fmt.Errorf("the subscriber got %q", changes)
	}
	knownbug.Always(t, "commit-gives-a-renamed-table-one-name", evidence)
}

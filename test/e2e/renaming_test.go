package e2e

import (
	"testing"

	"tidewater/internal/harness/lab/labtest"
)

func TestWriteAfterARenamingIsSentUnderTheNewName(t *testing.T) {
	c, s := publish(t, labtest.Up(t, labtest.Options(1)), "spare", "CREATE TABLE spare (id int PRIMARY KEY)", "spare")
	c.must("INSERT INTO spare VALUES (1); ALTER TABLE spare RENAME TO live; INSERT INTO live VALUES (2); DELETE FROM live WHERE id = 1; TRUNCATE live")
	check(t, s.start("spare", 0, "spare"))
	s.expectChanges("I spare N(1)", "I live N(2)", "D live K(1)", "T live")
}

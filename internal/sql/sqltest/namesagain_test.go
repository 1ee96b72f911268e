package sqltest

import (
	"errors"
	"slices"
	"testing"

	"tidewater/internal/base/knownbug"
)

func TestSuperuserGivesANameOnceWhateverItsRole(t *testing.T) {
	c := newServer(t).connect("tidewater", "tidewater")
	c.must(gatesAndGuests, "SET ROLE gate")
	c.charges("a", charged)
	c.must("RESET ROLE", "CREATE TABLE again (n int)", "SET tidewater.next_name = 'a'")
	var evidence error
	if slices.Contains(c.run("INSERT INTO again VALUES (1)"), "INSERT 0 1") {
		evidence = errors.New("one connection has committed a name twice")
	}
	knownbug.Always(t, "superusers-name-stays-with-its-role", evidence)
}

package sqltest

import (
	"strings"
	"testing"
)

const gatesAndGuests = `CREATE USER gate; CREATE USER guest; CREATE USER office; CREATE USER pool; CREATE ROLE reader;
	GRANT gate TO office, pool; GRANT reader TO pool, gate, guest; CREATE TABLE fares (); GRANT INSERT ON fares TO PUBLIC`

var gatesApartFromGuests = inSpace("fares", "gate") + inSpace("guests", "guest")

func (c *client) charges(name, answer string) {
	c.t.Helper()
	c.must("SET tidewater.next_name = '" + name + "'")
	c.gives("INSERT INTO fares DEFAULT VALUES", answer)
}

func (c *client) learns(name, committed string) {
	c.t.Helper()
	c.gives("SELECT committed FROM tidewater.outcome('"+name+"')", "| "+committed+" |")
}

const charged, spent = "INSERT 0 1", "ERROR 23505"

func TestNameBelongsToTheRoleThatGaveIt(t *testing.T) {
	inBothFormats(t, gatesApartFromGuests, testNameBelongsToTheRoleThatGaveIt)
}

func testNameBelongsToTheRoleThatGaveIt(t *testing.T, s server, said string) {
	as := func(user string) *client { return s.connect(user, "tidewater") }
	admin := as("tidewater")
	admin.must(gatesAndGuests, said)
	gate, guest, office, pool := as("gate"), as("guest"), as("office"), as("pool")

	// A stranger takes it neither by a question, nor by a commit, nor by an error under a role that it only claims.
	guest.learns("a", "f")
	guest.charges("b", charged)
	guest.must("SET tidewater.next_name = 'c'")
	guest.run("SET ROLE gate; SELECT 1 / count(*) FROM fares WHERE false")
	for _, name := range []string{"a", "b", "c"} {
		gate.charges(name, charged)
		gate.charges(name, spent)
		guest.charges(name, spent)
		office.learns(name, "t")
		admin.learns(name, "t")
	}
	guest.learns("c", "f")

	office.learns("d", "f")
	gate.charges("d", spent)
	guest.learns("e", "f")
	admin.learns("e", "f")
	gate.charges("e", spent)

	pool.must("SET ROLE gate")
	pool.charges("f", charged)
	gate.charges("f", spent)
	pool.must("SET ROLE reader")
	pool.learns("f", "t")
	pool.charges("f", spent)
	guest.learns("f", "f")

	admin.must("CREATE FUNCTION settle(n text) RETURNS bool SECURITY DEFINER LANGUAGE sql AS 'SELECT committed FROM tidewater.outcome(n)'",
		"ALTER FUNCTION settle OWNER TO gate")
	guest.gives("SELECT committed, settle('a') FROM tidewater.outcome('a')", "| f | t |")

	admin.must("DROP USER guest", "CREATE USER guest", strings.ReplaceAll(said, "guests", "newcomers"))
	as("guest").learns("b", "f")
}

func TestNameFromBeforeTheUpgradeHoldsForEverybody(t *testing.T) {
	s, finalize := upgradingServer(t)
	s.connect("tidewater", "tidewater").must(gatesAndGuests)
	gate, guest := s.connect("gate", "tidewater"), s.connect("guest", "tidewater")
	gate.charges("a", charged)
	guest.learns("b", "f")
	finalize()
	gate.charges("a", spent)
	gate.charges("b", spent)
	guest.learns("a", "t")
}

func TestSuperuserUnderARoleLearnsOfItsCommitInAnothersFunction(t *testing.T) {
	inBothFormats(t, gatesApartFromGuests, testSuperuserUnderARoleLearnsOfItsCommitInAnothersFunction)
}

func testSuperuserUnderARoleLearnsOfItsCommitInAnothersFunction(t *testing.T, s server, said string) {
	c := s.connect("tidewater", "tidewater")
	c.must(gatesAndGuests, said, "CREATE FUNCTION settle(n text) RETURNS bool SECURITY DEFINER LANGUAGE sql AS 'SELECT committed FROM tidewater.outcome(n)'",
		"ALTER FUNCTION settle OWNER TO guest", "SET ROLE gate")
	c.charges("a", charged)
	c.gives("SELECT settle('a'), settle('b')", "| t | f |")
	c.charges("b", spent)
}

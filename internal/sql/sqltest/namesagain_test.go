package sqltest

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"tidewater/internal/base/wire"
)

// inBothFormats runs a test where owners are inferred from grants, and where some statements have said who they are.
func inBothFormats(t *testing.T, said string, test func(t *testing.T, s server, said string)) {
	t.Run("inferred", func(t *testing.T) { test(t, serverOfFormat10(t), "SELECT") })
	t.Run("said", func(t *testing.T) { test(t, newServer(t), said) })
}

func serverOfFormat10(t *testing.T) server {
	s, _ := serverUpgrading(t, wire.Format10, wire.Format10)
	return s
}

func TestSuperuserGivesANameOnceWhateverItsRole(t *testing.T) {
	inBothFormats(t, gatesApartFromGuests, testSuperuserGivesANameOnceWhateverItsRole)
}

func testSuperuserGivesANameOnceWhateverItsRole(t *testing.T, s server, said string) {
	c := s.connect("tidewater", "tidewater")
	c.must(gatesAndGuests, said, "CREATE ROLE clerk IN ROLE gate", "SET ROLE gate")
	c.charges("a", charged)
	c.learns("b", "f")
	for _, change := range []string{"RESET ROLE", "SET ROLE clerk"} {
		c.must(change)
		c.learns("a", "t")
		c.charges("a", spent)
		c.charges("b", spent)
	}
	c.must("SET ROLE guest")
	if said == gatesApartFromGuests { // It may be a pool, whose other tenant has used the text.
		c.isDenied("a")
	} else {
		c.learns("a", "t")
	}
	c.charges("a", spent)
	c.charges("b", spent)
}

func TestLoginsThatInheritOneRoleShareTheirNames(t *testing.T) {
	inBothFormats(t, inSpace("fares", "app"), testLoginsThatInheritOneRoleShareTheirNames)
}

func testLoginsThatInheritOneRoleShareTheirNames(t *testing.T, s server, said string) {
	s.connect("tidewater", "tidewater").must(`CREATE ROLE app; CREATE ROLE fleet; CREATE USER blue; CREATE USER green;
		GRANT app TO blue, fleet; GRANT fleet TO green; CREATE TABLE fares (); GRANT INSERT ON fares TO app`, said)
	blue, green := s.connect("blue", "tidewater"), s.connect("green", "tidewater")
	blue.charges("a", charged)
	green.charges("a", spent)
	green.learns("a", "t")
	green.learns("b", "f")
	blue.charges("b", spent)
}

func TestOfficeWithoutItsGrantIsNotToldFalseOfACommit(t *testing.T) {
	s := serverOfFormat10(t)
	as := func(user string) *client { return s.connect(user, "tidewater") }
	admin := as("tidewater")
	admin.must(`CREATE USER gate; CREATE USER office; CREATE USER guest; CREATE TABLE fares ();
		GRANT INSERT ON fares TO gate; GRANT SELECT ON fares TO office; GRANT CREATE ON SCHEMA public TO guest`)
	gate, office, guest := as("gate"), as("office"), as("guest")
	gate.charges("a", charged)
	admin.charges("b", charged)
	for _, names := range []string{"{a}", "{b}", "{x,y,a,z}"} {
		office.gives("SELECT committed FROM unnest('"+names+"'::text[]) n, tidewater.outcome(n)", "ERROR 42501")
	}
	office.learns("c", "f")

	// A stranger cannot make itself a colleague.
	guest.must("CREATE TABLE bait ()", "GRANT ALL ON bait TO gate, guest")
	guest.learns("a", "f")

	admin.must("GRANT gate TO office")
	office.learns("a", "t")
}

// waysToCharge reach each of the places where a name commits.
var waysToCharge = [][]string{
	{"INSERT INTO fares DEFAULT VALUES"},
	{"SELECT count(*) FROM fares"},
	{"SELECT tap()"},
	{"DO 'BEGIN INSERT INTO fares DEFAULT VALUES; END'"},
	{"BEGIN", "SELECT count(*) FROM fares", "INSERT INTO fares DEFAULT VALUES", "COMMIT"},
	{"BEGIN", "SELECT count(*) FROM fares", "COMMIT"},
	{"SET tidewater.replay = on", "BEGIN", "SELECT count(*) FROM fares", "INSERT INTO fares DEFAULT VALUES", "COMMIT"},
}

const faresAndTap = `CREATE TABLE fares (); CREATE FUNCTION tap() RETURNS void SECURITY DEFINER LANGUAGE sql AS 'INSERT INTO fares DEFAULT VALUES'`

func (c *client) chargesBy(way []string, name string, commits bool) {
	c.t.Helper()
	c.must("SET tidewater.next_name = '" + name + "'")
	var got []string
	for _, sql := range way {
		got = append(got, c.run(sql)...)
	}
	failed := slices.ContainsFunc(got, func(line string) bool { return strings.HasPrefix(line, "ERROR") })
	if commits && failed || !commits && !slices.Contains(got, spent) {
		c.t.Errorf("%q named %s gave %q", way, name, got)
	}
}

func TestLoginsShareTheirNamesWhoeverOwnsTheirTables(t *testing.T) {
	for _, owner := range []string{"app", "blue", "migrator"} {
		inBothFormats(t, inSpace("fares", "app"), func(t *testing.T, s server, said string) {
			s.connect("tidewater", "tidewater").must(`CREATE ROLE app; CREATE ROLE migrator; CREATE USER blue; CREATE USER green;
				GRANT app TO blue, green; GRANT CREATE ON SCHEMA public TO `+owner, said, "SET ROLE "+owner, faresAndTap, "GRANT ALL ON fares TO app")
			logins := []*client{s.connect("blue", "tidewater"), s.connect("green", "tidewater")}
			ways := append(slices.Clone(waysToCharge), []string{"NOTIFY fares"})
			for i := range 4 * len(ways) {
				way, first, second := ways[i/4], logins[i%2], logins[1-i%2]
				sent, asked, declined := fmt.Sprint("a", i), fmt.Sprint("b", i), fmt.Sprint("c", i)
				first.chargesBy(way, sent, true)
				second.chargesBy(way, sent, false)
				second.chargesBy([]string{"SELECT 1 / count(*) FROM fares WHERE false"}, sent, false)
				second.learns(sent, "t")
				first.learns(asked, "f")
				second.chargesBy(way, asked, false)
				first.must("SET tidewater.next_name = '" + declined + "'")
				first.gives("SELECT 1 / count(*) FROM fares WHERE false", "ERROR 22012")
				second.chargesBy(way, declined, false)
			}

			// The copies overlap.
			logins[0].must("SET tidewater.replay = off", "SET tidewater.next_name = 'd'", "BEGIN", "INSERT INTO fares DEFAULT VALUES")
			logins[1].charges("d", charged)
			logins[0].gives("COMMIT", spent)
		})
	}
}

func TestOfficeOfAnOwnerIsNotToldFalseOfItsCommit(t *testing.T) {
	s := serverOfFormat10(t)
	s.connect("tidewater", "tidewater").must("CREATE USER gate; CREATE USER office; GRANT CREATE ON SCHEMA public TO gate")
	gate, office := s.connect("gate", "tidewater"), s.connect("office", "tidewater")
	gate.must("CREATE TABLE fares ()")
	gate.charges("a", charged)
	for _, privileges := range []string{"SELECT", "ALL"} {
		gate.must("GRANT " + privileges + " ON fares TO office")
		office.gives("SELECT committed FROM tidewater.outcome('a')", "ERROR 42501")
	}
}

func TestOfficeIsNotToldFalseOfACommitWhateverElseItMayWrite(t *testing.T) {
	for user, sql := range map[string]string{"office": "CREATE TABLE notes ()", "guest": "CREATE FUNCTION bait() RETURNS int SECURITY DEFINER RETURN 1"} {
		t.Run(user, func(t *testing.T) {
			s := serverOfFormat10(t)
			s.connect("tidewater", "tidewater").must("CREATE USER gate; CREATE USER office; CREATE USER guest; GRANT CREATE ON SCHEMA public TO PUBLIC")
			gate := s.connect("gate", "tidewater")
			gate.must("CREATE TABLE fares ()", "GRANT SELECT ON fares TO office")
			gate.charges("a", charged)
			s.connect(user, "tidewater").must(sql)
			s.connect("office", "tidewater").gives("SELECT committed FROM tidewater.outcome('a')", "ERROR 42501")
		})
	}
}

func TestLoginsShareTheirNamesWhateverACopyUses(t *testing.T) {
	inBothFormats(t, inSpace("fares", "app"), testLoginsShareTheirNamesWhateverACopyUses)
}

func testLoginsShareTheirNamesWhateverACopyUses(t *testing.T, s server, said string) {
	s.connect("tidewater", "tidewater").must(`CREATE ROLE app; CREATE ROLE migrator; CREATE USER blue; CREATE USER green; GRANT app TO blue, green;
		CREATE TABLE fares (); ALTER TABLE fares OWNER TO migrator; GRANT ALL ON fares TO app;
		CREATE TABLE blocked (); GRANT SELECT ON blocked TO app; CREATE TABLE visits (); GRANT INSERT ON visits TO PUBLIC`, said)
	blue, green := s.connect("blue", "tidewater"), s.connect("green", "tidewater")
	for i, sql := range []string{"SELECT count(*) FROM blocked", "INSERT INTO visits DEFAULT VALUES"} {
		sent, asked := fmt.Sprint("a", i), fmt.Sprint("b", i)
		blue.chargesBy([]string{sql}, sent, true)
		green.charges(sent, spent)
		green.learns(sent, "t")
		green.learns(asked, "f")
		blue.chargesBy([]string{sql}, asked, false)
	}
}

package sqltest

import (
	"fmt"
	"testing"

	"tidewater/internal/base/wire"
)

const denied = "ERROR 42501"

func inSpace(space string, roles ...string) (sql string) {
	for _, role := range roles {
		sql += fmt.Sprintf("ALTER ROLE %s SET tidewater.name_space = %s;", role, space)
	}
	return sql
}

func (c *client) isDenied(name string) {
	c.t.Helper()
	c.gives("SELECT committed FROM tidewater.outcome('"+name+"')", denied)
}

func TestFalseOfAnOfficeWithoutItsGrantIsFinal(t *testing.T) {
	s := newServer(t)
	admin := s.connect("tidewater", "tidewater")
	admin.must("CREATE USER gate; CREATE USER office; CREATE TABLE fares (); GRANT ALL ON fares TO gate, office")
	gate, office := s.connect("gate", "tidewater"), s.connect("office", "tidewater")
	office.isDenied("a")
	gate.charges("a", charged)
	office.isDenied("a")

	admin.must(inSpace("fares", "gate", "office"))
	office.learns("a", "t")
	office.charges("a", spent)
	office.learns("b", "f")
	gate.charges("b", spent)
}

func TestRoleInNoSpaceLearnsOnlyWhatHasEnded(t *testing.T) {
	s := newServer(t)
	s.connect("tidewater", "tidewater").must(gatesAndGuests)
	gate, office := s.connect("gate", "tidewater"), s.connect("office", "tidewater")
	gate.charges("a", charged)
	gate.must("SET tidewater.next_name = 'b'")
	gate.gives("SELECT 1 / count(*) FROM generate_series(1, 0)", "ERROR 22012")
	for _, c := range []*client{gate, office} {
		c.learns("a", "t")
		c.learns("b", "f")
		c.gives("SELECT count(*) FROM unnest('{a,b,c}'::text[]) n, tidewater.outcome(n)", denied)
	}
	gate.charges("c", charged)
}

const gateAndGuestOnStaff = `CREATE ROLE staff; CREATE USER gate; CREATE USER guest; GRANT staff TO gate, guest;
	CREATE TABLE fares (); GRANT INSERT ON fares TO PUBLIC; GRANT CREATE ON SCHEMA public TO guest`

func TestGrantToAGroupReachesNoNamesOfItsMembers(t *testing.T) {
	s := newServer(t)
	admin := s.connect("tidewater", "tidewater")
	admin.must(gateAndGuestOnStaff)
	gate, guest := s.connect("gate", "tidewater"), s.connect("guest", "tidewater")
	guest.must("CREATE TABLE bait ()", "GRANT INSERT ON bait TO staff")
	guest.isDenied("a")
	gate.charges("a", charged)
	guest.isDenied("a")

	admin.must(inSpace("fares", "gate"))
	guest.charges("b", charged)
	gate.isDenied("b")
	gate.charges("b", charged)
	gate.learns("b", "t")
	guest.charges("c", charged)
	gate.charges("c", charged)

	admin.must(inSpace("guests", "guest"))
	guest.learns("a", "f")
	guest.learns("d", "f")
	gate.charges("d", charged)
}

// The commit of a role in no space is in doubt for every space, with or without its grant.
func TestGrantOfAStrangerWithholdsNoOutcome(t *testing.T) {
	s := newServer(t)
	admin := s.connect("tidewater", "tidewater")
	admin.must(gateAndGuestOnStaff, "REVOKE staff FROM guest", inSpace("fares", "gate"))
	gate, guest := s.connect("gate", "tidewater"), s.connect("guest", "tidewater")
	guest.must("CREATE TABLE bait ()", "SET tidewater.next_name = 'before'", "INSERT INTO bait DEFAULT VALUES")
	gate.isDenied("before")
	guest.must("GRANT SELECT ON bait TO gate", "SET tidewater.next_name = 'a'", "INSERT INTO bait DEFAULT VALUES")
	gate.isDenied("a")
	gate.learns("unused", "f")
	gate.charges("before", charged)
	gate.learns("before", "t")

	admin.must(inSpace("guests", "guest"))
	gate.learns("a", "f")
	guest.must("SET tidewater.next_name = 'b'", "INSERT INTO bait DEFAULT VALUES")
	gate.learns("b", "f")
}

func TestRoleInTwoSpacesDoesNotJoinThem(t *testing.T) {
	s := newServer(t)
	s.connect("tidewater", "tidewater").must(`CREATE USER buses; CREATE USER trams; CREATE USER pool; GRANT buses, trams TO pool;
		CREATE TABLE fares (); GRANT INSERT ON fares TO PUBLIC`, inSpace("buses", "buses"), inSpace("trams", "trams"))
	buses, trams, pool := s.connect("buses", "tidewater"), s.connect("trams", "tidewater"), s.connect("pool", "tidewater")
	buses.charges("a", charged)
	trams.learns("a", "f")
	pool.isDenied("a") // It may mean either.
	pool.charges("a", spent)
	trams.learns("b", "f")
	buses.charges("b", charged)
	pool.learns("c", "f")
	buses.charges("c", spent)
	trams.charges("c", spent)
	pool.must("SET ROLE buses")
	pool.learns("a", "t")
	pool.charges("d", charged)
	buses.learns("d", "t")
	pool.must("SET ROLE trams")
	pool.charges("d", charged)
}

// Whatever changes between the first copy of a request and the second, or the question after it, nobody pays twice.
func TestNameOutlastsEveryChangeOfItsSpace(t *testing.T) {
	const roles = `CREATE ROLE app; CREATE ROLE fleet; CREATE USER blue; CREATE USER green; GRANT app, fleet TO blue, green;
		CREATE TABLE fares (); GRANT INSERT ON fares TO app`
	both := inSpace("fares", "blue", "green")
	for name, c := range map[string]struct{ before, change string }{
		"the logins get one":       {"", both},
		"their group gets one":     {"", inSpace("fares", "app")},
		"another group gets one":   {"", inSpace("fares", "fleet")},
		"it is renamed":            {both, inSpace("rides", "blue", "green")},
		"the first login has gone": {inSpace("fares", "app"), "DROP USER blue"},
	} {
		for _, formats := range [][2]wire.Format{
			{wire.Format10, wire.Format11}, {wire.Format10, wire.Format12}, {wire.Format11, wire.Format11}, {wire.Format11, wire.Format12}, {wire.Format12, wire.Format12},
		} {
			from, to := formats[0], formats[1]
			t.Run(fmt.Sprint(name, " from format ", from, " to ", to), func(t *testing.T) {
				s, finalize := serverUpgrading(t, from, to)
				admin := s.connect("tidewater", "tidewater")
				admin.must(roles + ";" + c.before)
				blue, green := s.connect("blue", "tidewater"), s.connect("green", "tidewater")
				blue.charges("a", charged)
				finalize()
				admin.must(c.change)
				green.charges("a", spent)
				if name == "it is renamed" { // That looks like a move into a space that has the same text.
					green.isDenied("a")
				} else {
					green.learns("a", "t")
				}
			})
		}
	}
}

func TestFalseBindsANameThatWasGivenBeforeTheUpgrade(t *testing.T) {
	s, finalize := serverUpgrading(t, wire.Format10, wire.Format11)
	s.connect("tidewater", "tidewater").must("CREATE USER gate; CREATE USER office; CREATE TABLE fares (); GRANT INSERT ON fares TO gate, office", inSpace("fares", "gate", "office"))
	gate, office := s.connect("gate", "tidewater"), s.connect("office", "tidewater")
	gate.learns("a", "f")
	gate.must("SET tidewater.next_name = 'b'", "BEGIN", "INSERT INTO fares DEFAULT VALUES")
	finalize()
	office.learns("b", "f")
	gate.gives("COMMIT", spent)
	office.charges("a", spent)
}

func TestOnlyASuperuserPutsARoleInASpace(t *testing.T) {
	s := newServer(t)
	admin := s.connect("tidewater", "tidewater")
	admin.must("CREATE USER gate", inSpace("fares", "gate"))
	gate := s.connect("gate", "tidewater")
	gate.gives(inSpace("others", "gate"), denied)
	gate.gives("ALTER ROLE gate RESET tidewater.name_space", denied)
	gate.must("ALTER ROLE gate RESET ALL")
	admin.gives("SELECT rolconfig FROM pg_roles WHERE rolname = 'gate'", "| {tidewater.name_space=fares} |")
	for sql, want := range map[string]string{
		"SET tidewater.name_space = fares":                                       "42704",
		"ALTER ROLE ALL SET tidewater.name_space = fares":                        "0A000",
		"ALTER DATABASE tidewater SET tidewater.name_space = fares":              "0A000",
		"ALTER ROLE gate IN DATABASE tidewater SET tidewater.name_space = fares": "0A000",
		inSpace("fares", "tidewater"):                                            "0A000",
		inSpace("''", "gate"):                                                    "22023",
	} {
		admin.gives(sql, "ERROR "+want)
	}
	gate.learns("a", "f")
	admin.must("ALTER ROLE gate RESET tidewater.name_space")
	gate.isDenied("b")
}

func TestListIsRefusedForASettingOfOneValue(t *testing.T) {
	admin := newServer(t).connect("tidewater", "tidewater")
	admin.must("CREATE USER office", "SET search_path = a, public", "SET DateStyle = ISO, MDY", "ALTER ROLE office SET search_path = a, b")
	for _, sql := range []string{
		"ALTER ROLE office SET tidewater.name_space = 'fares', 'refunds'", "SET tidewater.next_name = a, b", "SET application_name = a, b",
		"ALTER DATABASE tidewater SET app.tenant = 1, 2", "DO 'BEGIN SET app.tenant = 1, 2; END'", "CREATE FUNCTION f() RETURNS int SET app.tenant = 1, 2 RETURN 1",
	} {
		admin.gives(sql, "ERROR 22023")
	}
}

func TestFalseBindsEveryRequestInNoSpace(t *testing.T) {
	s := newServer(t)
	admin := s.connect("tidewater", "tidewater")
	admin.must(gatesAndGuests, inSpace("fares", "office"))
	office := s.connect("office", "tidewater")
	for i, giver := range []*client{admin, s.connect("guest", "tidewater")} {
		late, early := fmt.Sprint("late", i), fmt.Sprint("early", i)
		giver.must("SET tidewater.next_name = "+late, "BEGIN", "INSERT INTO fares DEFAULT VALUES")
		office.learns(late, "f")
		giver.gives("COMMIT", spent)
		giver.charges(early, charged)
		office.isDenied(early)
	}
	office.charges("theirs", charged)
	admin.charges("theirs", charged)
}

// A fellow member is a stranger if only its own grant has made the group write, and it could not have written what the request does.
func TestMemberOfAGroupTakesOnlyNamesThatItCouldHaveSent(t *testing.T) {
	for setUp, want := range map[string]string{
		"SELECT":                                            charged,
		"GRANT INSERT ON fares TO rival":                    spent,
		"GRANT INSERT ON fares TO staff":                    spent,
		"GRANT INSERT ON fares TO PUBLIC":                   spent,
		"CREATE TABLE log (); GRANT INSERT ON log TO staff": spent,
		"CREATE FUNCTION tap() RETURNS void SECURITY DEFINER LANGUAGE sql AS 'INSERT INTO fares DEFAULT VALUES'": spent,
	} {
		for _, format := range []wire.Format{wire.Format10, wire.Format11, wire.Format12} {
			t.Run(fmt.Sprint(setUp, " in ", format), func(t *testing.T) {
				s, _ := serverUpgrading(t, format, format)
				want := want
				if format < wire.Format12 { // Nothing says what it could write at the time.
					want = spent
				}
				admin := s.connect("tidewater", "tidewater")
				admin.must(`CREATE ROLE staff; CREATE USER gate IN ROLE staff; CREATE USER rival IN ROLE staff;
					CREATE TABLE fares (); GRANT ALL ON fares TO gate; GRANT CREATE ON SCHEMA public TO rival`, setUp)
				gate, rival := s.connect("gate", "tidewater"), s.connect("rival", "tidewater")
				rival.must("CREATE TABLE bait ()", "GRANT INSERT ON bait TO staff")
				for _, name := range []string{"a", "gone"} {
					rival.must("SET tidewater.next_name = "+name, "INSERT INTO bait DEFAULT VALUES")
				}
				rival.must("SET tidewater.next_name = declined")
				rival.gives("SELECT 1 / count(*) FROM bait WHERE false", "ERROR 22012")
				rival.must("REVOKE INSERT ON bait FROM staff; GRANT INSERT ON bait TO staff; CREATE TABLE junk (); DROP TABLE junk")
				gate.charges("a", want)
				gate.charges("declined", want)

				admin.must("REASSIGN OWNED BY rival TO staff", "DROP OWNED BY rival", "DROP USER rival")
				gate.charges("gone", spent) // Nobody can tell any more what it could write.
			})
		}
	}
}

// These copies meet in 0.3.0, through the group.
func TestMemberThatHasLostItsRightIsNoStranger(t *testing.T) {
	const (
		direct  = "GRANT INSERT ON fares TO blue"
		definer = "CREATE FUNCTION tap() RETURNS void SECURITY DEFINER LANGUAGE sql AS 'INSERT INTO fares DEFAULT VALUES';"
		insert  = "INSERT INTO fares DEFAULT VALUES"
	)
	for _, c := range []struct{ right, request, loss string }{
		{direct, insert, "REVOKE INSERT ON fares FROM blue"},
		{"GRANT INSERT ON fares TO PUBLIC", insert, "REVOKE INSERT ON fares FROM PUBLIC"},
		{"ALTER TABLE fares OWNER TO blue", insert, "ALTER TABLE fares OWNER TO green"},
		{direct, insert, "ALTER TABLE fares RENAME TO former; CREATE TABLE fares (); GRANT INSERT ON fares TO green"},
		{"ALTER USER blue SUPERUSER", insert, "ALTER USER blue NOSUPERUSER"},
		{definer, "SELECT tap()", "DROP FUNCTION tap"},
		{definer + "ALTER FUNCTION tap OWNER TO clerk; GRANT green TO clerk", "SELECT tap()", "REVOKE green FROM clerk"},
		{definer + "ALTER FUNCTION tap OWNER TO clerk; ALTER TABLE fares OWNER TO clerk", "SELECT tap()", "DROP FUNCTION tap; REASSIGN OWNED BY clerk TO green; DROP ROLE clerk"},
	} {
		for _, from := range []wire.Format{wire.Format11, wire.Format12} {
			t.Run(fmt.Sprint(c.loss, " from ", from), func(t *testing.T) {
				s, finalize := serverUpgrading(t, from, wire.Format12)
				admin := s.connect("tidewater", "tidewater")
				admin.must(`CREATE ROLE staff; CREATE ROLE clerk; CREATE USER blue IN ROLE staff; CREATE USER green IN ROLE staff;
					CREATE TABLE notes (); ALTER TABLE notes OWNER TO blue; GRANT INSERT ON notes TO staff;
					CREATE TABLE fares (); GRANT INSERT ON fares TO green`, c.right)
				s.connect("blue", "tidewater").must("SET tidewater.next_name = a", c.request)
				admin.must(c.loss)
				finalize()
				s.connect("green", "tidewater").charges("a", spent)
			})
		}
	}
}

func TestOutcomeIsNotKnownBeforeThereIsASchema(t *testing.T) {
	admin := newServer(t).connect("tidewater", "tidewater")
	admin.gives("SELECT committed FROM tidewater.outcome('a')", "ERROR 57P03")
	admin.must("SET tidewater.next_name = a")
	admin.gives("INSERT INTO fares DEFAULT VALUES", "ERROR 57P03") // To call that final would forbid the name too.
	admin.must("CREATE TABLE fares ()")
	admin.charges("a", charged)
	admin.learns("b", "f")
}

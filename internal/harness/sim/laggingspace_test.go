package sim

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"tidewater/internal/base/pgerr"
	sqlengine "tidewater/internal/sql/engine"
	"tidewater/internal/sql/session"
)

// logIn makes it a user's connection.
func (t *terminal) logIn(user string) {
	oid, _ := strconv.Atoi(t.does("SELECT oid FROM pg_roles WHERE rolname = '%s'", user))
	t.start(func() {
		c := t.conn
		login := session.Login{User: user, UserOID: uint32(oid), Database: sqlengine.DefaultScope.Database}
		opened, err := c.process.sql.NewSession(session.Options{Database: c.cores.Gateway, Output: c.driver, Login: login})
		t.expect(err == nil, "%s logs in, and does not get %v", user, err)
		c.driver.session.Close()
		c.driver.session, c.abandon = opened, opened.Abandon
	}).await()
}

// The copy is sent after a change of roles has been acknowledged, to a site that has yet to hear of that.
func TestCopyAtALaggingSiteGoesByThePresentRoles(t *testing.T) {
	t.Parallel()
	const ride, declined = "INSERT INTO rides VALUES (2)", "INSERT INTO rides VALUES (0)"
	for _, c := range []struct {
		change string
		code   pgerr.Code
	}{
		{"DROP USER old_gate", pgerr.UniqueViolation},
		{"ALTER ROLE old_gate SET tidewater.name_space = fares", pgerr.UniqueViolation},
		{"GRANT gates TO old_gate", pgerr.UniqueViolation},
	} {
		for _, messages := range [][]string{{ride}, {"BEGIN; " + ride, "COMMIT"}, {declined}, {"BEGIN; " + declined}} {
			t.Run(fmt.Sprint(c.change, messages), func(t *testing.T) {
				script(t, func(s *stage) {
					admin, _, gate := s.atEachSite()
					admin.run("CREATE TABLE rides (n int PRIMARY KEY CHECK (n > 0)); GRANT ALL ON rides TO PUBLIC")
					admin.run("CREATE USER old_gate; CREATE ROLE gates; CREATE USER gate IN ROLE gates")
					admin.run("ALTER ROLE gates SET tidewater.name_space = fares")
					s.runFor(time.Second)
					old := s.connect(s.east)
					old.logIn("old_gate")
					gate.logIn("gate")
					old.name("a")
					gate.does("SET tidewater.next_name = 'a'")

					heal := s.dropAll(s.machines, only(s.west), replication, "Feed")
					old.run("INSERT INTO rides VALUES (1)")
					admin.run("%s", c.change)
					gate.start(func() {
						for i := 0; i == 0 || i < len(messages) && gate.last.err == nil; i++ {
							gate.last = gate.conn.aside(messages[i])
						}
					})
					s.runFor(50 * ms)
					heal()
					gate.gets(c.code)
					s.runFor(time.Second)
					s.expect(admin.does("SELECT count(*) FROM rides") == "1", "the request has committed once")
				}, withSQL)
			})
		}
	}
}

// A gate has been moved to another space, and its site has yet to hear of that. Its request is a call, or is run again beside the adjudicator.
func TestNameIsGivenInTheSpaceOfItsCommit(t *testing.T) {
	t.Parallel()
	for name, send := range map[string]func(*terminal){
		"call":  func(gate *terminal) { gate.call("UPDATE tally SET n = n + 1 WHERE id = $1", 1) },
		"rerun": func(gate *terminal) { gate.send("UPDATE tally SET n = n * 2 WHERE n > 0") },
	} {
		t.Run(name, func(t *testing.T) {
			script(t, func(s *stage) {
				admin, _, gate := s.atEachSite()
				admin.run("CREATE TABLE tally (id int PRIMARY KEY, n bigint); INSERT INTO tally VALUES (1, 1); GRANT ALL ON tally TO PUBLIC")
				admin.run("CREATE USER gate; CREATE USER shop; CREATE USER cafe")
				admin.run("ALTER ROLE gate SET tidewater.name_space = shop; ALTER ROLE shop SET tidewater.name_space = shop; ALTER ROLE cafe SET tidewater.name_space = cafe")
				s.runFor(time.Second)
				shop, cafe := s.connect(s.east), s.connect(s.east)
				shop.logIn("shop")
				cafe.logIn("cafe")
				gate.logIn("gate")
				for i := range 5 {
					gate.name(fmt.Sprint("earlier", i))
					send(gate)
					gate.gets("")
				}
				gate.name("a")
				calls := countersOf(s.west).Calls.Load()

				heal := s.dropAll(s.machines, only(s.west), replication, "Feed")
				admin.run("ALTER ROLE gate SET tidewater.name_space = cafe")
				admin.run("UPDATE tally SET n = 3")
				send(gate)
				s.runFor(200 * ms)
				heal()
				gate.gets("")
				s.expect(name != "call" || countersOf(s.west).Calls.Load() > calls, "it was sent as a call")
				const ask = "SELECT committed::text FROM tidewater.outcome('a')"
				s.expect(cafe.does(ask) == "true", "the new space has the name")
				s.expect(shop.tries(ask) == "42501", "and the old one is not told that it has")
			}, withSQL, func(shape *shape) {
				if name == "call" {
					withCalls(shape)
				}
			})
		})
	}
}

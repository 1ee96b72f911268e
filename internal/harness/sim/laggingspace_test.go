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
		{"DROP USER old_gate", "42501"},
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

package sim

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"tidewater/internal/base/pgerr"
)

const (
	partsOfLoop = 12
	partOfLoop  = "UPDATE stops SET visits = visits + 1 WHERE id = 5; INSERT INTO parts SELECT %v, visits FROM stops WHERE id = 5"
)

// sendLoop sends a DO that commits each of its parts. The record gets each part as a transaction whose fate is unknown,
// so the model must explain every commit by a part of its own.
func (t *terminal) sendLoop() *terminal {
	return t.start(func() {
		var parts []*operation
		for n := 1; n <= partsOfLoop; n++ {
			op := t.conn.begin(request{})
			op.sql = &dialogue{exchanges: []exchange{{statements: []statement{sql(fmt.Sprintf(partOfLoop, n))}}}}
			parts = append(parts, op)
		}
		t.last = t.conn.aside(fmt.Sprintf("DO $$ DECLARE n int := 0; BEGIN WHILE n < %d LOOP n := n + 1; "+partOfLoop+"; COMMIT; "+
			"DELETE FROM parts; ROLLBACK; END LOOP; END $$", partsOfLoop, "n"))
		for _, op := range parts {
			op.asked = t.now // The limit on a wait is for each part, not for all together.
			t.conn.end(op, pgerr.New(pgerr.CompletionUnknown, "a part has no answer of its own"))
		}
	})
}

func TestNoFaultRepeatsOrSkipsAPartOfAProcedure(t *testing.T) {
	t.Parallel()
	for _, fault := range []struct {
		name     string
		begin    func(s *stage) (end func())
		finishes bool
	}{
		{"hand-off", func(s *stage) func() { s.handOff(); return func() {} }, true},
		{"adjudicator killed", func(s *stage) func() { s.central.kill(); return s.central.start }, true},
		{"gateway cut off", func(s *stage) func() { return s.isolate(s.east) }, false},
	} {
		for step := range 8 {
			t.Run(fmt.Sprint(fault.name, " ", step), func(t *testing.T) {
				script(t, func(s *stage) {
					east, _, west := s.withLines()
					east.run("CREATE TABLE parts (n int PRIMARY KEY, visits int)")
					const rivals = 4
					west.start(func() {
						for range rivals {
							west.conn.say(sql("UPDATE stops SET visits = visits + 100 WHERE id = 5"))
						}
					})
					east.sendLoop()
					s.runFor(time.Duration(20+step*115) * ms)
					end := fault.begin(s)
					err := east.await().last.err
					end()
					s.runFor(5 * time.Second)
					done, _ := strconv.Atoi(west.await().run("SELECT coalesce(max(n), 0) FROM parts"))
					s.expect(west.run("SELECT visits = %d AND %d = (SELECT count(*) FROM parts) FROM stops WHERE id = 5", 100*rivals+done, done) == "t",
						"each of the first %d parts counts once", done)
					s.expect(err == nil && done == partsOfLoop || err != nil && !fault.finishes && (done == 0 || err.Code == pgerr.CompletionUnknown),
						"the answer %v fits %d committed parts", east.last, done)
				}, withSQL)
			})
		}
	}
}

func TestEachPartOfAProcedureIsFresh(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		_, central, west := s.atEachSite()
		defer s.hinder(hindrance{from: s.others(only(s.west)), to: only(s.west), delay: 300 * ms})()
		west.start(func() {
			west.last = west.conn.aside("DO $$ BEGIN PERFORM pg_notify('c', ''); COMMIT; ASSERT (SELECT n FROM hot) = 1; END $$")
		})
		s.runFor(100 * ms)
		central.run(heat)
		s.expect(west.waiting(), "the first part has yet to end")
		west.gets("")
	}, withSQL)
}

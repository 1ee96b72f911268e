package session

import (
	"fmt"
	"slices"
	"testing"

	"tidewater/internal/txn/txntest"
)

// A rerun that wants a value which its gateway's attempt did not draw costs a round trip more, but only once.
func TestRerunThatIsShortOfValues(t *testing.T) {
	memory := txntest.New(txntest.Options{Rerun: NewEngine().NewRerun()})
	db := meddler{Database: memory, between: new(func())}
	s, out := start(t, db)
	other, _ := join(t, memory)
	s.Query([]byte("CREATE TABLE taken (id int GENERATED ALWAYS AS IDENTITY (CACHE 1024) PRIMARY KEY); INSERT INTO taken DEFAULT VALUES"))
	out.take()
	for _, want := range []int64{2, 1} {
		other.Query([]byte("DELETE FROM t"))
		var before int64
		*db.between = func() {
			other.Query([]byte("INSERT INTO t DEFAULT VALUES"))
			before = memory.RoundTrips() - 1
		}
		s.Query([]byte("INSERT INTO taken SELECT FROM t"))
		if out.expect(t, "INSERT 0 1, I"); memory.RoundTrips()-before != want {
			t.Errorf("it took %d round trips, want %d", memory.RoundTrips()-before, want)
		}
	}
}

func TestReplayKeepsItsValuesOfSequences(t *testing.T) {
	eachWayToReplay(t, func(r *replayer) {
		r.send("ROLLBACK; CREATE SEQUENCE s")
		r.send("BEGIN; UPDATE hot SET n = n + 1")
		r.send("INSERT INTO log SELECT nextval('s') FROM c WHERE id < 3 FOR UPDATE")
		r.commit("", "COMMIT")
		if got := r.send("SELECT entry FROM log UNION ALL SELECT nextval('s')::text ORDER BY 1"); !slices.Equal(got, []string{"1", "2", "3"}) {
			t.Errorf("the values are %q", got)
		}
	})
}

// Each engine is a node that has just started, and is lost with the rest of its block.
func TestRestartsDoNotUseUpASmallSequence(t *testing.T) {
	db := txntest.New(txntest.Options{})
	s, out := start(t, db)
	s.Query([]byte("CREATE TABLE few (id smallserial PRIMARY KEY)"))
	out.take()
	for range 100 {
		node, out := join(t, db)
		node.Query([]byte("INSERT INTO few SELECT FROM generate_series(1, 3)"))
		out.expect(t, "INSERT 0 3, I")
	}
	s.Query([]byte("SELECT FROM few WHERE id > 32767 / 10"))
	out.expect(t, "SELECT 0, I")
}

// An audit trigger reads a setting, and draws an id for its entry.
func TestRerunHasTheSettingsThatItsAttemptRead(t *testing.T) {
	const insert = "INSERT INTO audit (who) SELECT current_setting('app.' || CASE WHEN count(*) = 0 THEN 'who' ELSE '%s' END, true) FROM t"
	for _, c := range []struct {
		message, want string
		trips         int64
	}{
		{fmt.Sprintf(insert, "WHO"), "{ann}", 1},
		{"BEGIN; SET LOCAL app.who = 'bob'; " + fmt.Sprintf(insert, "who") + "; COMMIT", "{bob}", 1},
		{"INSERT INTO audit (who) SELECT current_setting('app.none', true)", "{NULL}", 1},
		// The rerun wants another setting, or the statements have different ones.
		{fmt.Sprintf(insert, "deputy"), "{dee}", 3},
		{fmt.Sprintf(insert, "who") + "; SET LOCAL app.who = 'bob'; " + fmt.Sprintf(insert, "who"), "{ann,bob}", 3},
	} {
		memory := txntest.New(txntest.Options{Rerun: NewEngine().NewRerun()})
		db := meddler{Database: memory, between: new(func())}
		s, out := start(t, db)
		other, seen := join(t, memory)
		s.Query([]byte("CREATE TABLE audit (id serial PRIMARY KEY, who text); SET app.who = 'ann'; SET app.deputy = 'dee'"))
		var before int64
		*db.between = func() {
			other.Query([]byte("INSERT INTO t DEFAULT VALUES; INSERT INTO audit (who) VALUES ('other')"))
			before = memory.RoundTrips() - 1
		}
		if s.Query([]byte(c.message)); memory.RoundTrips()-before != c.trips {
			t.Errorf("%s took %d round trips, want %d: %s", c.message, memory.RoundTrips()-before, c.trips, out.take())
		}
		seen.take()
		expectRow(t, other, seen, "SELECT FROM audit WHERE id > 1 HAVING array_agg(who ORDER BY id)::text = '"+c.want+"'", "I")
	}
}

package e2e

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"tidewater/internal/harness/lab"
)

// Writers at all sites share a hot row, so most of them are run again beside the adjudicator, while
// their table gets indexes and a constraint. None that is in flight at such a moment may miss it.
func testWritersInFlightMissNothing(t *testing.T, l *lab.Lab) {
	const writers = 18
	admin := connect(t, l, "central")
	admin.must(`CREATE TABLE tickets (id bigint PRIMARY KEY, a bigint, b bigint); CREATE TABLE dispenser (id int PRIMARY KEY, n bigint);
		INSERT INTO dispenser VALUES (1, 0);
		CREATE FUNCTION take_ticket() RETURNS bigint LANGUAGE plpgsql AS $$ DECLARE ticket bigint; BEGIN
			UPDATE dispenser SET n = n + 1 WHERE id = 1 RETURNING n INTO ticket;
			INSERT INTO tickets (id, a, b) VALUES (ticket, ticket, ticket);
			RETURN ticket;
		END $$`)
	var taken, refused atomic.Int64
	var done atomic.Bool
	together(t, 1+writers, func(t *testing.T, i int) {
		c := connect(t, l, site(i))
		if i > 0 {
			for !done.Load() {
				if answer := c.answer("SELECT take_ticket() > 0"); answer == "t" {
					taken.Add(1)
				} else if refused.Add(1); answer != "ERROR 23514" {
					t.Fatalf("a writer was told %s", answer)
				}
			}
			return
		}
		defer done.Store(true)
		for _, change := range []string{
			"CREATE INDEX ON tickets (a)",
			"CREATE TABLE beside_tickets (id int)",
			"CREATE UNIQUE INDEX ON tickets (b)",
			// From here on no new row is valid.
			"ALTER TABLE tickets ADD c int DEFAULT 0 CHECK (c = 0); ALTER TABLE tickets ALTER c SET DEFAULT 1",
		} {
			before := taken.Load()
			eventually(t, "the writers were busy", func() bool { return taken.Load() > before+writers })
			c.must("%s", change)
		}
		_, closed := c.lastCommit()
		eventually(t, "the writers were refused", func() bool { return refused.Load() > writers })
		c.expect("0", "SELECT count(*) FROM tidewater.changes(%d, 1000000) WHERE table_name = 'tickets'", closed)
	})
	for _, column := range []string{"id", "a", "b"} {
		admin.expect(fmt.Sprint(taken.Load()), "SELECT count(*) FROM tickets WHERE %s > 0", column)
	}
}

// Schema changes all conflict, and are run again beside the adjudicator. Each must be planned on the
// catalog that the one before it left, or tables would vanish, or share their rows.
func testSchemaChangesAtOnce(t *testing.T, l *lab.Lab) {
	const clients = 12
	var winners atomic.Int64
	together(t, clients, func(t *testing.T, i int) {
		c := connect(t, l, site(i))
		if answer := c.answer("CREATE TABLE coveted (id int)"); !strings.HasPrefix(answer, "ERROR") {
			winners.Add(1)
		} else if answer != "ERROR 42P07" {
			t.Errorf("a loser was told %s", answer)
		}
		c.must("CREATE TABLE suite_%d (id int PRIMARY KEY, v int); INSERT INTO suite_%[1]d VALUES (1, %[1]d), (2, -1)", i)
		c.must("CREATE TABLE IF NOT EXISTS coveted (id int); INSERT INTO coveted VALUES (%d)", i)
		c.must("CREATE UNIQUE INDEX ON suite_%d (v)", i)
		c.expect("ERROR 23505", "INSERT INTO suite_%d VALUES (3, -1)", i)
		c.expect("1", "SELECT id FROM suite_%d WHERE v = %[1]d", i)
		c.must("DROP TABLE suite_%d", i)
		c.expect("ERROR 42P01", "INSERT INTO suite_%d VALUES (3, 3)", i)
	})
	c := connect(t, l, "east")
	c.expect(fmt.Sprint(clients), "SELECT count(DISTINCT id) FROM coveted")
	c.expect("0", "SELECT count(*) FROM pg_class WHERE relname LIKE 'suite%%'")
	if winners.Load() != 1 {
		t.Errorf("%d clients made the same table", winners.Load())
	}
}

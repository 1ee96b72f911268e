package sim

import (
	"fmt"
	"testing"

	"tidewater/internal/base/knownbug"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/shortcut"
)

const peekSlot = "pg_logical_slot_peek_binary_changes('s', NULL, NULL, 'proto_version', '1', 'publication_names', 'p')"

// Writers at all sites add to one row, and pass an event through an outbox. Whatever decides them, each sum is sent once.
func TestJournalHasWhatTheAttemptThatCountedWrote(t *testing.T) {
	t.Parallel()
	const rounds = 4
	for _, calls := range []shortcut.Mode{shortcut.Off, shortcut.Forced} {
		script(t, func(s *stage) {
			east, central, west := s.connect(s.east), s.connect(s.central), s.connect(s.west)
			east.run("CREATE TABLE totals (id int PRIMARY KEY, sum int); INSERT INTO totals VALUES (1, 0); CREATE TABLE outbox (id int PRIMARY KEY)")
			east.run(`CREATE FUNCTION pay(event int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
				UPDATE totals SET sum = sum + 1 WHERE id = 1; INSERT INTO outbox VALUES (event); DELETE FROM outbox WHERE id = event; END $$`)
			east.run("CREATE PUBLICATION p FOR ALL TABLES")
			east.run("SELECT slot_name FROM pg_create_logical_replication_slot('s', 'pgoutput')")
			writers := []*terminal{east, central, west}
			for round := range rounds {
				for i, w := range writers {
					w.send(fmt.Sprintf("SELECT pay(%d)", round*len(writers)+i))
				}
				for _, w := range writers {
					w.gets("")
				}
			}
			got := east.aside("SELECT count(DISTINCT data) FROM " + peekSlot + " WHERE chr(get_byte(data, 0)) IN ('I', 'U', 'D')").value()
			s.expect(got == fmt.Sprint(3*rounds*len(writers)), "each commit has three changes of its own, but there are %s in all", got)
		}, withSQL, func(s *shape) { s.shortcuts[shortcut.Calls] = calls })
	}
}

// A journal has far more changes than keys.
func TestChangesOfCloseJournalsHavePositionsOfTheirOwn(t *testing.T) {
	t.Parallel()
	const writers, updates = 6, 300
	for _, wholeWrites := range []int{1 << 20, 0} {
		script(t, func(s *stage) {
			reader := s.connect(s.east)
			reader.run("CREATE TABLE totals (id int PRIMARY KEY, sum int); INSERT INTO totals SELECT generate_series(0, %d), 0", writers)
			reader.run("CREATE PUBLICATION p FOR TABLE totals")
			reader.run("SELECT slot_name FROM pg_create_logical_replication_slot('s', 'pgoutput')")
			var all [writers]*terminal
			for i := range all {
				all[i] = s.connect(s.east)
			}
			s.east.process.cores.Gateway.Sizes.WholeWrites = wholeWrites
			for i, w := range all {
				w.run("BEGIN; DO 'BEGIN FOR n IN 1..%d LOOP UPDATE totals SET sum = n WHERE id = %d; END LOOP; END'", updates, i)
			}
			for _, w := range all {
				w.send("COMMIT")
			}
			for _, w := range all {
				w.gets("")
			}
			got := reader.aside("SELECT count(DISTINCT lsn) FROM " + peekSlot + " WHERE chr(get_byte(data, 0)) IN ('U', 'C')").value()
			s.expect(got == fmt.Sprint(writers*(updates+1)), "each change and each commit has a position, but there are %s", got)
		}, withSQL, coarse)
	}
}

// It may become large by its own rows, by later ones that are not published, or only by its name.
func TestLargeCommitIsSentInItsOrder(t *testing.T) {
	t.Parallel()
	const rows = 9
	for _, wholeWrites := range []int{0, rows / 2, rows + 2, 2*rows - 1} {
		script(t, func(s *stage) {
			c := s.connect(s.east)
			c.run("CREATE TABLE outbox (id int PRIMARY KEY); CREATE TABLE other (id int PRIMARY KEY); CREATE PUBLICATION p FOR TABLE outbox")
			c.run("SELECT slot_name FROM pg_create_logical_replication_slot('s', 'pgoutput')")
			s.east.process.cores.Gateway.Sizes.WholeWrites = wholeWrites
			const load = "INSERT INTO outbox SELECT %d - g FROM generate_series(1, 9) g; INSERT INTO other SELECT %[1]d - g FROM generate_series(1, 9) g"
			c.name("one message")
			c.run(load, 10)
			c.name("a block")
			c.run("BEGIN; "+load, 20)
			c.run("COMMIT")
			got := c.aside("SELECT string_agg(chr(get_byte(data, length(data) - 1)), '') FROM " + peekSlot + " WHERE get_byte(data, 0) = ascii('I')").value()
			s.expect(got == "987654321987654321", "above %d writes the rows come as they were inserted, not as %s", wholeWrites, got)
		}, withSQL, coarse)
	}
}

// A rewrite's copies cannot be told from insertions, so docs/replication.md promises none of them.
func TestRowsFromBeforeAnAttachAreSentUnlessRewritten(t *testing.T) {
	t.Parallel()
	const load, rewrite = "INSERT INTO staging VALUES (1), (2);", "ALTER TABLE staging ADD PRIMARY KEY (id);"
	const attach = "ALTER TABLE events ATTACH PARTITION staging DEFAULT;"
	for steps, want := range map[string]string{load + attach: "2", load + attach + rewrite: "2", load + rewrite + attach: "0", rewrite + load + attach: "0"} {
		script(t, func(s *stage) {
			c := s.connect(s.east)
			c.run("CREATE TABLE events (id int) PARTITION BY RANGE (id); CREATE PUBLICATION p FOR TABLE events")
			c.run("SELECT slot_name FROM pg_create_logical_replication_slot('s', 'pgoutput')")
			c.run("BEGIN; CREATE TABLE staging (id int); %s COMMIT", steps)
			got := c.aside("SELECT count(*) FROM " + peekSlot + " WHERE get_byte(data, 0) = ascii('I')").value()
			s.expect(got == want, "%s rows are sent, and not %s", want, got)
		}, withSQL)
	}
}

func TestLoadAfterTwoTruncationsFitsWithSeveralAdjudicators(t *testing.T) {
	t.Parallel()
	var evidence error
	script(t, func(s *stage) {
		c := s.connect(s.east)
		c.run("CREATE TABLE a (id int PRIMARY KEY, body text); CREATE TABLE b (id int PRIMARY KEY); CREATE PUBLICATION p FOR TABLE a, b")
		if err := c.aside("BEGIN; TRUNCATE b; TRUNCATE a; INSERT INTO a SELECT g, repeat('x', 1000000) FROM generate_series(1, 52) g; COMMIT").err; err != nil {
			s.expect(err.Code == pgerr.LimitExceeded, "only the limit stops it, and not %v", err)
			evidence = err
		}
	}, withSQL, spread)
	knownbug.Always(t, "second-copy-halves-a-load-under-spread", evidence)
}

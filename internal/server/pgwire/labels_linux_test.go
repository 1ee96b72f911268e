package pgwire_test

import (
	"bytes"
	"testing"
)

func TestStatementsWithEnumsAreCalls(t *testing.T) {
	n := startCalling(t, nil)
	c := connectPrepared(t, n)
	c.must("CREATE TABLE days (n int, m mood DEFAULT 'glad', id serial PRIMARY KEY)")
	c.must("Parse day: INSERT INTO days (n) VALUES (1)", "Sync")
	c.untilLooped(n, "Bind - day|Execute -|Sync")
	c.untilLooped(n, "Bind - glad|Execute -|Sync")
}

func TestPreparedLabelKeepsItsMeaningBesideAnAdjudicator(t *testing.T) {
	const swap = "ALTER TYPE mood RENAME VALUE 'glad' TO 'x'; ALTER TYPE mood RENAME VALUE 'sad' TO 'glad'; ALTER TYPE mood RENAME VALUE 'x' TO 'sad'"
	for way, n := range map[string]*node{"as a call": startCalling(t, nil), "as a rerun": start(t, true, withoutLoop)} {
		c := connectPrepared(t, n)
		c.must("Parse any: UPDATE moods SET m = m WHERE id = 1 AND m = ANY ('{glad}') RETURNING m::text", "Sync")
		for _, step := range []struct{ change, first string }{
			{"ALTER TYPE mood ADD VALUE 'dull'", "glad"}, {swap, "sad"}, {swap, "glad"},
			{"ALTER TYPE mood RENAME VALUE 'sad' TO 'blue'", "glad"}, {"ALTER TYPE mood RENAME VALUE 'glad' TO 'happy'", "happy"},
			{"ALTER TABLE moods ALTER m TYPE text; DROP TYPE mood", "glad"},
		} {
			connect(t, n.url).must(step.change)
			for i := range 10 {
				name := []string{"glad", "any"}[i%2]
				if got := c.raw("Bind - " + name + "|Execute -|Sync"); !bytes.Contains(got, []byte(step.first+"C")) {
					t.Errorf("%s, after %s, %q gave %q", way, step.change, name, got)
					break
				}
			}
		}
	}
}

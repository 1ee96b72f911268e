//go:build postgres

package sqltest

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"tidewater/internal/base/keys"
)

func TestRandomFrames(t *testing.T) {
	const schema = `CREATE TABLE w (id int PRIMARY KEY, part int, i int, n numeric, f float8, d date);
		INSERT INTO w SELECT k, k % 7 / 5, nullif(k * k % 11, 3), nullif(k * 7 % 13, 0) * 0.5, k % 9 / 2.0, date '2024-01-25' + nullif(k * 5 % 17, 1) FROM generate_series(1, 40) k`
	ours, theirs := seeminglyLarge(t, func(keys.Table) float64 { return 1000 }), postgres(t)
	ours.must(schema)
	theirs.must(schema)
	g := &generator{Rand: rand.New(rand.NewPCG(*seed, 1))}
	for range *statements / 8 {
		sql := g.framed()
		if got, want := strings.Join(ours.run(sql), "\n"), strings.Join(theirs.run(sql), "\n"); got != want {
			t.Fatalf("%s\ngot:  %s %s\nwant: %s %s", sql, got, ours.message, want, theirs.message)
		}
	}
}

// framed returns a query of the table w whose answer does not depend on the order of peers.
func (g *generator) framed() string {
	unit, key := pick(g, []string{"ROWS", "RANGE", "GROUPS"}), pick(g, []string{"id", "i", "n", "f", "d"})
	order := key + pick(g, []string{"", " DESC"}) + pick(g, []string{"", " NULLS FIRST", " NULLS LAST"})
	calls := []string{"count(*)", "sum(n)", "avg(i)", "min(d)", "max(id)", "sum(f)", "sum(id::int8) FILTER (WHERE i > 2)", "bit_xor(id)"}
	if unit == "ROWS" || key == "id" {
		calls = append(calls, "array_agg(id)", "first_value(id)", "last_value(id)", "nth_value(id, 3)")
	}
	if unit == "ROWS" {
		order += ", id"
	}
	edge := func(kind int) string {
		offset := fmt.Sprint(g.IntN(1 + g.IntN(12)))
		if unit == "RANGE" && key == "d" {
			offset = "'" + offset + " days'"
		}
		return []string{"UNBOUNDED PRECEDING", offset + " PRECEDING", "CURRENT ROW", offset + " FOLLOWING", "UNBOUNDED FOLLOWING"}[kind]
	}
	start := g.IntN(4)
	return fmt.Sprintf("SELECT id, %s OVER x, last_value(%s) OVER x FROM w WINDOW x AS (PARTITION BY part ORDER BY %s %s BETWEEN %s AND %s EXCLUDE %s) ORDER BY 1",
		strings.Join(calls, " OVER x, "), key, order, unit, edge(start), edge(max(start, 1+g.IntN(4))), pick(g, []string{"NO OTHERS", "CURRENT ROW", "GROUP", "TIES"}))
}

//go:build postgres

package sqltest

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"tidewater/internal/base/keys"
)

// Small tables are made to seem of any size, so that their queries take the plans of large ones.
func TestRandomReports(t *testing.T) {
	partitioned := strings.NewReplacer(
		"b boolean, d date);", `b boolean, d date) PARTITION BY RANGE (id);
			CREATE TABLE a1 PARTITION OF a FOR VALUES FROM (0) TO (4);
			CREATE TABLE a2 PARTITION OF a FOR VALUES FROM (4) TO (9);
			CREATE TABLE a3 PARTITION OF a DEFAULT;`,
		"t text, n numeric(6,2));", `t text, n numeric(6,2)) PARTITION BY LIST (i);
			CREATE TABLE c1 PARTITION OF c FOR VALUES IN (1, 2, 3, NULL);
			CREATE TABLE c2 PARTITION OF c DEFAULT;`).Replace(randomSchema)
	for name, schema := range map[string]string{"plain": randomSchema, "partitioned": partitioned} {
		t.Run(name, func(t *testing.T) {
			sizes := rand.New(rand.NewPCG(*seed, 1))
			ours := seeminglyLarge(t, func(keys.Table) float64 { return math.Pow(10, 1+5*sizes.Float64()) })
			pairWith(t, ours).agreeAtRandom(schema, *statements/8, (*generator).report)
		})
	}
}

// report returns a query that is likely to be summarized, or to use a union of indexes or a semi-join.
func (g *generator) report() string {
	if g.oneIn(3) {
		return g.read()
	}
	g.aliases = 0
	from, scope := g.from(nil, g.IntN(3))
	and := map[bool]string{true: " AND ", false: " WHERE "}
	switch t := pick(g, tables); g.IntN(4) {
	case 0:
		scope = qualified("o", t.columns)
		from = fmt.Sprintf(" FROM %s o WHERE (%s OR %s OR %s)", t.name, g.equality(scope), g.equality(scope), pick(g, []string{g.equality(scope), g.condition(scope, nil, 0)}))
	case 1:
		own := qualified("e", t.columns)
		key := pick(g, own)
		from += fmt.Sprintf("%s%sEXISTS (SELECT FROM %s e WHERE %s = %s AND %s)", and[hasWhere(from)], pick(g, []string{"", "NOT "}),
			t.name, key.name, g.leaf(scope, key.sort), g.condition(own, scope, 0))
	}
	var targets, keys, order []string
	for range g.IntN(3) {
		c := pick(g, scope)
		targets = append(targets, pick(g, []string{c.name, "coalesce(" + c.name + ", " + g.expr(scope, c.sort, 1) + ")"}))
		keys = append(keys, fmt.Sprint(len(targets)))
	}
	if keys != nil {
		from += " GROUP BY " + fmt.Sprintf(pick(g, []string{"%s", "%s", "%s", "ROLLUP (%s)", "CUBE (%s)", "GROUPING SETS (%s)"}), strings.Join(keys, ", "))
	}
	for range 1 + g.IntN(3) {
		sort := g.sort()
		targets = append(targets, g.expand(pick(g, aggregates[sort]), scope, sort, 1+g.IntN(3)))
	}
	if g.oneIn(6) {
		targets = append(targets, pick(g, []string{"percentile_disc(0.3)", "mode()", "dense_rank(NULL)"})+" WITHIN GROUP (ORDER BY "+pick(g, scope).name+")")
	}
	for i := range targets {
		order = append(order, fmt.Sprint(i+1))
	}
	query := "SELECT " + strings.Join(targets, ", ") + from
	// PostgreSQL 15 does not sort by the second of two like keys, although grouping sets make them differ.
	if len(keys) == 2 && targets[0] == targets[1] && strings.HasSuffix(from, ")") {
		query = "WITH sets AS MATERIALIZED (" + query + ") TABLE sets"
	}
	return query + " ORDER BY " + strings.Join(order, ", ")
}

func (g *generator) equality(scope []column) string {
	c := pick(g, scope)
	return c.name + " = " + g.constant(c.sort)
}

// hasWhere leaves out those of subqueries.
func hasWhere(from string) bool {
	depth := 0
	for i, c := range from {
		if depth += map[rune]int{'(': 1, ')': -1}[c]; depth == 0 && strings.HasPrefix(from[i:], " WHERE ") {
			return true
		}
	}
	return false
}

func TestRandomStatementsEachWay(t *testing.T) {
	for _, w := range append([]way{plainWay}, eagerWays...) {
		t.Run(w.name, func(t *testing.T) {
			t.Parallel()
			pairWith(t, w.connect(t)).agreeAtRandom(randomSchema, *statements/8, (*generator).report)
		})
	}
}

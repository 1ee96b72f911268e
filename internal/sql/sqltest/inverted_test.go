package sqltest

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func randomDocument(random *rand.Rand, depth int) string {
	var parts []string
	kind := random.IntN(3)
	if depth == 0 || kind == 0 {
		return []string{"1", "1.0", "2", `"1"`, "true", "null"}[random.IntN(6)]
	}
	for range random.IntN(4) {
		part := randomDocument(random, depth-1)
		if kind == 2 {
			part = fmt.Sprintf(`"%c": %s`, 'a'+random.IntN(3), part)
		}
		parts = append(parts, part)
	}
	return " [{"[kind:kind+1] + strings.Join(parts, ", ") + " ]}"[kind:kind+1]
}

func TestInvertedIndexFindsWhatAScanDoes(t *testing.T) {
	c, random := tidewater(t), rand.New(rand.NewPCG(1, 1))
	c.must("CREATE TABLE docs (id int PRIMARY KEY, doc jsonb)")
	for step := range 600 {
		if step == 200 {
			c.must("CREATE INDEX ON docs USING gin (doc)")
		}
		c.must(fmt.Sprintf("INSERT INTO docs VALUES (%d, '%s') ON CONFLICT (id) DO UPDATE SET doc = excluded.doc", random.IntN(300), randomDocument(random, 3)),
			fmt.Sprintf("DELETE FROM docs WHERE id = %d", random.IntN(1000)))
		const query = "SELECT id FROM docs WHERE (doc @> '%s') %s ORDER BY 1"
		part := randomDocument(random, 2)
		if got, want := c.run(fmt.Sprintf(query, part, "")), c.run(fmt.Sprintf(query, part, "IS TRUE")); !slices.Equal(got, want) {
			t.Fatalf("the index finds %v for %s, and a scan %v", got, part, want)
		}
	}
}

func TestExplainTellsWhichIndexesServe(t *testing.T) {
	c := tidewater(t)
	c.must("CREATE TABLE docs (day date, doc jsonb); CREATE INDEX by_doc ON docs USING gin (doc); CREATE INDEX by_day ON docs USING brin (day)")
	for condition, want := range map[string]string{
		`doc @> '{"a": 1}'`:                         "Index Scan using by_doc",
		"day = '2024-01-01'":                        "Index Without Entries: (by_day)",
		"ctid IN (SELECT ctid FROM docs LIMIT 100)": "Tid Scan on docs",
	} {
		if plan := strings.Join(c.run("EXPLAIN DELETE FROM docs WHERE "+condition), "\n"); !strings.Contains(plan, want) {
			t.Errorf("the plan for %s lacks %q:\n%s", condition, want, plan)
		}
	}
}

package sqltest

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/sql/parse"
)

// text returns the one value of a query.
func (c *client) text(sql string) (string, bool) {
	results, err := c.conn.Exec(c.t.Context(), sql).ReadAll()
	if err != nil {
		return "", false
	}
	return string(results[len(results)-1].Rows[0][0]), true
}

func rowsOf(answer []string) []string {
	other := func(line string) bool { return !strings.HasPrefix(line, "|") && !strings.HasPrefix(line, "ERROR") }
	return slices.Sorted(slices.Values(slices.DeleteFunc(answer, other)))
}

// Each query of the scripts is stored as a view, and each of their expressions as a default. What the catalogs show of
// those is what a dump has, and must give the same answer as the original.
func TestStoredAndShownDefinitionsKeepTheirMeaning(t *testing.T) {
	for _, name := range []string{"expressions.txt", "literals.txt", "reads.txt", "types.txt", "windows.txt"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := tidewater(t)
			for _, s := range readScript(t, "testdata/"+name) {
				statements, err := parse.Parse(s.sql)
				if err == nil && len(statements) == 1 && statements[0].Node.GetSelectStmt() != nil && c.conn.TxStatus() == 'I' {
					c.checkView(s.sql)
					if query := statements[0].Node.GetSelectStmt(); len(query.FromClause) == 0 {
						for _, target := range query.TargetList {
							c.checkDefault(target.GetResTarget().Val)
						}
					}
				}
				c.run(s.sql)
			}
		})
	}
}

// tried returns the rows or the error of some statements, in any order, and undoes them.
func (c *client) tried(sql string) []string {
	rows, message := rowsOf(c.run("BEGIN; "+sql)), c.message
	c.run("ROLLBACK")
	c.message = message
	return rows
}

func (c *client) checkView(query string) {
	want := c.tried(query)
	if strings.HasPrefix(strings.Join(want, ""), "ERROR") || !slices.Equal(want, c.tried(query)) {
		return
	}
	var names []string
	description, err := c.conn.Prepare(c.t.Context(), "", query, nil)
	if err != nil || len(description.Fields) == 0 {
		return
	}
	for i := range description.Fields {
		names = append(names, fmt.Sprint("c", i))
	}
	create := "CREATE VIEW probe (" + strings.Join(names, ", ") + ") AS "
	shown, ok := c.text("BEGIN; " + create + query + "\n; SET search_path = ''; SELECT pg_get_viewdef(oid) FROM pg_class WHERE relname = 'probe'")
	c.run("ROLLBACK")
	if !ok { // Not every query can be a view.
		return
	}
	for _, sql := range []string{create + query, "CREATE VIEW probe AS " + shown} {
		if got := c.tried(sql + "\n; SELECT " + strings.Join(names, ", ") + " FROM probe"); !slices.Equal(got, want) {
			c.t.Errorf("%s\n%s\ngot:  %s %s\nwant: %s", query, sql, got, c.message, want)
		}
	}
}

func (c *client) checkDefault(value *pg.Node) {
	written, err := parse.Deparse(value)
	if err != nil {
		return
	}
	create := "CREATE TABLE probe AS SELECT " + written + " AS c WITH NO DATA; ALTER TABLE probe ALTER c SET DEFAULT "
	shown, ok := c.text("BEGIN; " + create + "(" + written + "); SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'probe'::regclass UNION ALL SELECT 'NULL'")
	c.run("ROLLBACK")
	want := c.tried("SELECT " + written)
	if !ok || !slices.Equal(want, c.tried("SELECT "+written)) {
		return
	}
	for _, sql := range []string{"(" + written + ")", shown} {
		if got := c.tried(create + sql + "; INSERT INTO probe DEFAULT VALUES RETURNING c"); !slices.Equal(got, want) {
			c.t.Errorf("%s\n%s\ngot:  %s %s\nwant: %s", written, sql, got, c.message, want)
		}
	}
}

package sqltest

import (
	"fmt"
	"testing"
)

// PostgreSQL allows what is refused here, so no script can record it.

func TestViewKeepsTheColumnsThatItsAliasRenames(t *testing.T) {
	c := newServer(t).connect("tidewater", "tidewater")
	c.must("CREATE TABLE t (a int, b int, c int); INSERT INTO t VALUES (1, 2, 3); CREATE VIEW v AS SELECT second FROM t AS r (first, second)")
	c.gives("ALTER TABLE t DROP a", "ERROR 2BP01")
	c.must("ALTER TABLE t DROP c")
	c.gives("SELECT * FROM v", "| 2 |")
}

func TestFunctionIsCompiledForFewCollations(t *testing.T) {
	c := newServer(t).connect("tidewater", "tidewater")
	c.must("CREATE FUNCTION same(x text) RETURNS text LANGUAGE sql AS 'SELECT x'")
	call := func(i int) string {
		c.must(fmt.Sprintf("CREATE COLLATION c%d (provider = icu, locale = 'en')", i))
		return fmt.Sprintf("same('' COLLATE c%d) = ''", i)
	}
	query := "SELECT " + call(0)
	for i := 1; i < 32; i++ {
		query += " AND " + call(i)
	}
	c.gives(query, "| t |")
	c.gives(query+" AND "+call(32), "ERROR 54000")
}

func TestFunctionLeavesNoTableThatShouldBeDroppedOnCommit(t *testing.T) {
	s := newServer(t)
	s.connect("tidewater", "tidewater").must("CREATE FUNCTION scratch() RETURNS int LANGUAGE plpgsql AS " +
		"'BEGIN CREATE TEMP TABLE notes (a int) ON COMMIT DROP; RETURN 1; END'")
	c := s.connect("tidewater", "tidewater")
	c.gives("SELECT scratch()", "ERROR 0A000")
	c.must("CREATE TEMP TABLE lasting ()")
	c.gives("SELECT scratch()", "ERROR 0A000")
	c.must("CREATE TEMP TABLE passing () ON COMMIT DROP", "SELECT scratch()", "SELECT scratch()")
}

package check

import (
	"fmt"
	"math/rand/v2"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
)

// These attacks are by a role that has a schema of its own, which is emptied after each.

const resetSchema = "DROP SCHEMA IF EXISTS hostile CASCADE; CREATE SCHEMA hostile AUTHORIZATION " + tenant

func newName() string { return fmt.Sprint("hostile.x", rand.Int64()) }

// own has one connection at the first target send the queries that a function makes up, again and again.
func (s *assault) own(queries func(name string) []string) {
	s.sessions(s.targets[:1], tenant, 1, func(c *pgconn.PgConn) error { return send(c, queries(newName())...) })
}

// truncateMuch asks for a short commit that would take every store gigabytes to apply.
func truncateMuch(s *assault) {
	s.own(func(t string) []string {
		return []string{"CREATE TABLE " + t + " (k int PRIMARY KEY); DO $$ BEGIN FOR i IN 1..40000 LOOP TRUNCATE " + t + "; END LOOP; END $$"}
	})
}

// useUpTables takes ids, and a schema change for each hundred.
func useUpTables(s *assault) {
	s.own(func(t string) []string {
		return []string{strings.Repeat("CREATE TABLE "+t+" (k int); DROP TABLE "+t+"; ", 100)}
	})
}

// filterPaddedRows has an adjudicator try a long filter on rows of ten bytes, which are 10 MB when decoded.
func filterPaddedRows(s *assault) {
	s.sessions(s.targets[:1], tenant, 1, func(reader *pgconn.PgConn) error {
		writer, err := s.connect(s.targets[1], tenant)
		if err != nil {
			return err
		}
		defer writer.Close(s.ctx)
		t := newName()
		s.note(send(reader, "CREATE TABLE "+t+" (k int PRIMARY KEY, c char(10000000))",
			"BEGIN", "SELECT count(*) FROM "+t+" WHERE c = '0'"+strings.Repeat(" OR c = '1'", 300)))
		s.note(writer.Exec(s.ctx, "INSERT INTO "+t+" SELECT g, '' FROM generate_series(1, 2) g").Close())
		return send(reader, fmt.Sprintf("INSERT INTO hostile_rows VALUES ('%d', 0)", rand.Int64()), "COMMIT")
	})
}

// readPaddedRow stores a row of 2 KB that would be 3 GB in memory.
func readPaddedRow(s *assault) {
	var columns []string
	for i := range 300 {
		columns = append(columns, fmt.Sprintf("c%d bpchar", i))
	}
	s.own(func(t string) []string {
		return []string{"CREATE TABLE " + t + " (" + strings.Join(columns, ", ") + "); INSERT INTO " + t + " SELECT x" + strings.Repeat(", x", 299) +
			" FROM (SELECT ''::char(10000000) OFFSET 0) s (x); SELECT * FROM " + t}
	})
}

// commitPaddedRows asks for a commit of 20 KB that would be 10 GB to every reader of the changes.
func commitPaddedRows(s *assault) {
	s.own(func(t string) []string {
		return []string{"CREATE TABLE " + t + " (c char(10000000)); INSERT INTO " + t + " SELECT '' FROM generate_series(1, 1000)"}
	})
}

// compileFunctions has a large function compiled anew for one search path after another.
func compileFunctions(s *assault) {
	f := newName()
	s.sessions(s.targets[:1], tenant, 1, func(c *pgconn.PgConn) error {
		err := send(c, "CREATE OR REPLACE FUNCTION "+f+"(a int) RETURNS int LANGUAGE sql AS 'SELECT coalesce(a"+strings.Repeat(", a", 100_000)+")'")
		for i := 0; err == nil; i++ {
			s.note(nil)
			err = send(c, fmt.Sprintf("SET search_path = p%d", i), "SELECT "+f+"(1)")
		}
		return err
	})
}

// growCatalog fills its share of the catalog, which each of its changes of password then writes whole.
func growCatalog(s *assault) {
	s.own(func(f string) []string {
		return []string{"CREATE FUNCTION " + f + "() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 1; END --" + strings.Repeat("x", 1<<20) + "'", changePassword(tenant)}
	})
}

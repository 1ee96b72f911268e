package pgwire_test

import (
	"errors"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"tidewater/internal/sql/types"
)

func onBothPaths(t *testing.T, setUp string, test func(*pgconn.PgConn)) {
	for _, rerun := range []bool{false, true} {
		conn, err := pgconn.Connect(t.Context(), start(t, rerun, nil).url)
		if err == nil {
			err = conn.Exec(t.Context(), setUp).Close()
		}
		if err != nil {
			t.Fatal(err)
		}
		test(conn)
		conn.Close(t.Context())
	}
}

func TestParameterOfTypeVoidIsNoArgument(t *testing.T) {
	const setUp = `CREATE TABLE t (n int);
		CREATE FUNCTION f(a int) RETURNS int LANGUAGE sql AS 'INSERT INTO t VALUES (a + 1) RETURNING n'`
	onBothPaths(t, setUp, func(conn *pgconn.PgConn) {
		oids := []uint32{types.Void.OID, types.Int4.OID}
		for _, query := range []string{"select * from f($1, $2) as result", "select f($1, $2)"} {
			r := conn.ExecParams(t.Context(), query, [][]byte{nil, []byte("2")}, oids, nil, nil).Read()
			if r.Err != nil || len(r.Rows) != 1 || string(r.Rows[0][0]) != "3" {
				t.Errorf("%s gave %q and %v, want 3", query, r.Rows, r.Err)
			}
		}
	})
}

func TestErrorNamesItsTablesSchema(t *testing.T) {
	const setUp = `CREATE SCHEMA app; CREATE TABLE parent (id int PRIMARY KEY);
		CREATE TABLE app.t (id int PRIMARY KEY CHECK (id > 0), parent int REFERENCES parent)`
	onBothPaths(t, setUp, func(conn *pgconn.PgConn) {
		for query, want := range map[string]string{
			"INSERT INTO parent VALUES (NULL)":                                               "public",
			"INSERT INTO app.t VALUES (NULL)":                                                "app",
			"INSERT INTO app.t VALUES (0)":                                                   "app",
			"INSERT INTO app.t VALUES (1), (1)":                                              "app",
			"INSERT INTO app.t VALUES (1, 7)":                                                "app",
			"DO 'BEGIN INSERT INTO app.t VALUES (0); EXCEPTION WHEN OTHERS THEN RAISE; END'": "app",
			"DO $$BEGIN RAISE USING TABLE = 't'; END$$":                                      "",
		} {
			err := conn.Exec(t.Context(), query).Close()
			if e, ok := errors.AsType[*pgconn.PgError](err); !ok || e.SchemaName != want {
				t.Errorf("%s gave %#v, want the schema %q", query, err, want)
			}
		}
	})
}

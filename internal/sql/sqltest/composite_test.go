package sqltest

import (
	"fmt"
	"strings"
	"testing"

	"tidewater/internal/sql/fail"
)

func TestCompositeValuesComeFromClientsAndOutlastATemplate(t *testing.T) {
	s := newServer(t)
	admin := s.connect("tidewater", "tidewater")
	admin.must("CREATE DATABASE model")
	c := s.connect("tidewater", "model")
	c.must("CREATE TYPE side AS ENUM ('in', 'out'); CREATE TYPE flow AS (side side, went int); CREATE DOMAIN small AS int CHECK (VALUE < 9)",
		"CREATE TABLE move (id small, after flow)")
	insert := func(sql string, format int16, params ...[]byte) {
		fail.If(c.conn.ExecParams(t.Context(), sql, params, nil, []int16{format}, nil).Read().Err)
	}
	insert("INSERT INTO move VALUES (1, $1)", 0, []byte("(out,5)"))
	insert("INSERT INTO move VALUES (2, ($1, $2))", 0, []byte("in"), []byte("6"))
	inBinary := c.conn.ExecParams(t.Context(), "SELECT after FROM move WHERE id = 1", nil, nil, nil, []int16{1}).Read().Rows[0][0]
	insert("INSERT INTO move VALUES (3, $1)", 1, inBinary)
	fail.Must(c.conn.CopyFrom(t.Context(), strings.NewReader("4\t(in,7)\n"), "COPY move FROM STDIN"))
	if _, err := c.conn.CopyFrom(t.Context(), strings.NewReader("9\t(in,7)\n"), "COPY move FROM STDIN"); !strings.Contains(fmt.Sprint(err), "23514") {
		t.Errorf("COPY of a value outside its domain gave %v", err)
	}
	fail.If(c.conn.Close(t.Context()))

	admin.must("CREATE DATABASE copied TEMPLATE model")
	c = s.connect("tidewater", "copied")
	c.gives("SELECT string_agg(after::text, ' ' ORDER BY after, id) FROM move WHERE (after).side <= 'out'", "| (in,6) (in,7) (out,5) (out,5) |")
	c.gives("INSERT INTO move VALUES (9)", "ERROR 23514")
}

func TestIndexMayCallAFunctionOfADomainWhoseCheckIsNotImmutable(t *testing.T) {
	c := tidewater(t)
	c.must("CREATE DOMAIN past AS date CHECK (VALUE <= current_date); CREATE TABLE t (day date)",
		"CREATE FUNCTION week_on(day past) RETURNS date IMMUTABLE LANGUAGE sql AS 'SELECT day + 7'", "CREATE INDEX ON t (week_on(day))", "INSERT INTO t VALUES ('2020-01-01')")
	c.gives("INSERT INTO t VALUES ('9999-01-01')", "ERROR 23514")
}

package sqltest

import (
	"errors"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
)

// copied returns what COPY makes of some data in an empty table of one or two columns of text, or else its SQLSTATE.
func (c *client) copied(target, options, data string) string {
	c.must("CREATE TABLE IF NOT EXISTS loaded (n serial, a text, b text); DELETE FROM loaded")
	_, err := c.conn.CopyFrom(c.t.Context(), strings.NewReader(data), "COPY loaded ("+target+") FROM STDIN ("+options+")")
	if refusal, ok := errors.AsType[*pgconn.PgError](err); ok {
		return refusal.Code
	} else if err != nil {
		c.t.Fatal(err)
	}
	result := c.conn.ExecParams(c.t.Context(), "SELECT string_agg(concat_ws('/', coalesce(a, '∅'), b), '|' ORDER BY n) FROM loaded", nil, nil, nil, nil).Read()
	return string(result.Rows[0][0])
}

func TestLinesOfACopyEndAsTheFirstDoes(t *testing.T) {
	c := tidewater(t)
	for _, step := range []struct{ format, data, want string }{
		{"text", "1001\n10\r02\n", "22P04"},
		{"text", "a\r\nb\nc\r\n", "22P04"},
		{"text", "a\rb\r\n", "22P04"},
		{"text", "a\r\nb\r\n\\.\r\nc", "a|b"},
		{"text", "a\rb\r", "a|b"},
		{"text", "a\nb\\\rc\n", "a|b\rc"},
		{"text", "x\ny\\.\nz\n", "x|y"},
		{"text", "x\n\\.z\n", "22P04"},
		{"text", "x\\\\.\n", "x\\."},
		{"csv", "ok\nhello\rforged\n", "22P04"},
		{"csv", "ok\n\"hello\rquoted\"\n", "ok|hello\rquoted"},
		{"csv", "x\\.\n\\.z\n\\.\ny\n", "x\\.|\\.z"},
	} {
		if got := c.copied("a", "FORMAT "+step.format, step.data); got != step.want {
			t.Errorf("%q as %s gave %q, want %q", step.data, step.format, got, step.want)
		}
	}
}

func TestCopyLeavesOutTheRowsThatFailItsCondition(t *testing.T) {
	c := tidewater(t)
	c.must("CREATE TABLE stage (code text PRIMARY KEY, value int, least_value int DEFAULT 1)")
	tag, err := c.conn.CopyFrom(t.Context(), strings.NewReader("a,1\na,0\nb,\nc,3\n"), "COPY stage (code, value) FROM STDIN (FORMAT csv) WHERE value >= least_value")
	if err != nil || tag.RowsAffected() != 2 {
		t.Errorf("the COPY gave %q and %v, want 2 rows", tag, err)
	}
	c.gives("COPY stage FROM STDIN WHERE value IN (SELECT 1)", "ERROR 0A000")
	c.gives("COPY stage FROM STDIN WHERE missing", "ERROR 42703")
}

func TestCopyChecksEachRowBeforeItMakesTheNext(t *testing.T) {
	c := tidewater(t)
	c.must("CREATE TABLE drawn (id serial PRIMARY KEY, n int); ALTER TABLE drawn ADD CHECK (id = currval('drawn_id_seq'))",
		"CREATE TABLE noted (n int PRIMARY KEY CHECK (n::text = current_setting('app.n')))")
	for _, sql := range []string{"COPY drawn (n) FROM STDIN", "COPY noted FROM STDIN WHERE set_config('app.n', n::text, true) IS NOT NULL"} {
		if tag, err := c.conn.CopyFrom(t.Context(), strings.NewReader("1\n2\n3\n"), sql); err != nil || tag.RowsAffected() != 3 {
			t.Errorf("%s gave %q and %v, want 3 rows", sql, tag, err)
		}
	}
}

func TestCopyWantsTheHeaderThatItIsToMatch(t *testing.T) {
	if got := tidewater(t).copied("a", "FORMAT csv, HEADER MATCH", ""); got != "22P04" {
		t.Errorf("an empty file gave %q, want 22P04", got)
	}
}

package session

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"tidewater/internal/base/governor"
	"tidewater/internal/txn/txntest"
)

// exhaust takes all that a budget will give to the session's role.
func exhaust(s *Session, budget *governor.Budget) {
	for size := 1 << 30; size > 0; size /= 2 {
		for budget.Take(s.User(), size) == nil {
		}
	}
}

func allocatedBy(f func()) int {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	f()
	runtime.ReadMemStats(&after)
	return int(after.TotalAlloc - before.TotalAlloc)
}

// Each statement names one value of 10 MB a thousand times, and must be refused long before it has made 10 GB.
func TestOneValueCannotBeMultiplied(t *testing.T) {
	s, out := start(t, txntest.New(txntest.Options{}))
	list := "x" + strings.Repeat(", x", 999)
	var columns strings.Builder
	for i := range 1000 {
		fmt.Fprintf(&columns, "c%d text, ", i)
	}
	s.Query([]byte("CREATE TABLE wide (" + columns.String() + "id int)"))
	out.expect(t, "CREATE TABLE, I")
	const from = " FROM repeat('a', 10000000) x"
	for _, sql := range []string{
		"SELECT " + list + from,
		"COPY (SELECT " + list + from + ") TO STDOUT",
		"SELECT count(*) FROM (SELECT " + list + from + " UNION SELECT " + list + from + ") d",
		"INSERT INTO wide SELECT " + list + from,
		"SELECT ARRAY[" + list + "]::text IS NULL" + from,
		"SELECT to_jsonb(r) IS NULL FROM (SELECT " + list + from + ") r",
		"SELECT concat(" + strings.ReplaceAll(list[:297], "x", "x::bytea") + " x) IS NULL" + from,
		"DO $$DECLARE x text := repeat('a', 10000000); BEGIN RAISE NOTICE '" + strings.Repeat("% ", 1000) + "', " + list + "; END$$",
	} {
		allocated := allocatedBy(func() { s.Query([]byte(sql)) })
		if got := out.take(); !strings.HasSuffix(got, "54000, I") || allocated > 2<<30 || s.engine.Used() > 0 {
			t.Errorf("%.40s: %s, after allocating %d MiB, of which %d bytes are still counted", sql, got, allocated>>20, s.engine.Used())
		}
	}
}

func TestCopyCannotMultiplyItsInputByPadding(t *testing.T) {
	const columns = 150
	s, out := start(t, txntest.New(txntest.Options{}))
	var list strings.Builder
	for i := range columns {
		fmt.Fprintf(&list, ", c%d char(10485760)", i)
	}
	s.Query([]byte("CREATE TABLE wide (" + list.String()[1:] + ")"))
	out.expect(t, "CREATE TABLE, I")
	for format, data := range map[string]string{
		"text":   strings.Repeat("\t", columns-1) + "\n",
		"binary": "PGCOPY\n\xff\r\n\x00" + strings.Repeat("\x00", 9) + string([]byte{columns}) + strings.Repeat("\x00", 4*columns),
	} {
		s.Query([]byte("COPY wide FROM STDIN (FORMAT " + format + ")"))
		s.CopyData([]byte(data))
		allocated := allocatedBy(s.CopyDone)
		if got := out.take(); got != "54000, I" || allocated > 1<<30 {
			t.Errorf("as %s: %s, after allocating %d MiB", format, got, allocated>>20)
		}
	}
}

func TestWhatAConnectionKeepsIsCountedByItsNode(t *testing.T) {
	text := "'" + strings.Repeat("x", 10_000) + "'"
	for name, step := range map[string]func(s *Session, i int){
		"statements": func(s *Session, i int) { s.Query(fmt.Appendf(nil, "PREPARE p%d AS SELECT %d, %s", i, i, text)) },
		"cursors": func(s *Session, i int) {
			s.Query(fmt.Appendf(nil, "DECLARE c%d CURSOR FOR SELECT repeat('x', 50000)", i))
		},
		"held cursors": func(s *Session, i int) {
			s.Query(fmt.Appendf(nil, "DECLARE c%d CURSOR WITH HOLD FOR SELECT repeat('x', 50000)", i))
		},
		"savepoints": func(s *Session, i int) { s.Query(fmt.Appendf(nil, "SET a.b = %s; SAVEPOINT s", text)) },
		"settings":   func(s *Session, i int) { s.Query(fmt.Appendf(nil, "SET a.b%d = %s", i, text)) },
		"suspended": func(s *Session, i int) {
			portal := fmt.Append(nil, i)
			s.Parse(nil, []byte("SELECT generate_series(1, 100000)"), nil)
			s.Bind(portal, nil, nil, nil)
			s.Execute(portal, 1)
			s.Sync()
		},
	} {
		for _, full := range []bool{false, true} {
			s, out := start(t, txntest.New(txntest.Options{}))
			if full {
				exhaust(s, s.engine.kept)
			}
			before := s.engine.Used()
			s.Query([]byte("BEGIN"))
			for i := range 100 {
				step(s, i)
			}
			if refused := strings.Contains(out.take(), "53000"); refused != full || !full && s.engine.Used() < 500_000 {
				t.Errorf("%s: with %d bytes counted, refused: %v", name, s.engine.Used(), refused)
			}
			s.Query([]byte("ROLLBACK; DEALLOCATE ALL; PREPARE small AS SELECT FROM t; EXECUTE small"))
			out.expect(t, "ROLLBACK, DEALLOCATE ALL, PREPARE, SELECT 0, I")
			if s.Close(); s.engine.Used() != before {
				t.Errorf("%s: %d bytes were not given back", name, s.engine.Used()-before)
			}
		}
	}
}

func TestCursorsInOneMessageAreLimitedTogether(t *testing.T) {
	s, out := start(t, txntest.New(txntest.Options{}))
	query := "BEGIN;"
	for i := range 20 {
		query += fmt.Sprintf("DECLARE c%d CURSOR WITH HOLD FOR SELECT repeat('x', 1000000) FROM generate_series(1, 50);", i)
	}
	s.Query([]byte(query))
	out.expect(t, "BEGIN, DECLARE CURSOR, DECLARE CURSOR, 54000, E")
}

// These make their rows at the FETCH, and a message that writes must hold them back.
func TestPlainCursorsInOneMessageAreLimitedTogether(t *testing.T) {
	s, out := start(t, txntest.New(txntest.Options{}))
	query := "BEGIN; INSERT INTO t DEFAULT VALUES;"
	for i := range 20 {
		query += fmt.Sprintf("DECLARE c%d CURSOR FOR SELECT repeat('x', 1000000) FROM generate_series(1, 50); FETCH ALL c%[1]d;", i)
	}
	s.Query([]byte(query + "COMMIT"))
	out.expect(t, "BEGIN, INSERT 0 1, DECLARE CURSOR, FETCH 50, DECLARE CURSOR, 54000, E")
	if s.Query([]byte("ROLLBACK; SELECT FROM t")); s.engine.Used() > 0 {
		t.Errorf("%d bytes are still counted", s.engine.Used())
	}
	out.expect(t, "ROLLBACK, SELECT 0, I")
}

// Two statements that execute each other would overflow Go's stack, which ends the process.
func TestPreparedStatementsCannotExecuteEachOther(t *testing.T) {
	s, out := start(t, txntest.New(txntest.Options{}))
	s.Parse([]byte("a"), []byte("SET a.b = 1"), nil)
	s.Parse([]byte("b"), []byte("EXECUTE a"), nil)
	s.CloseStatement([]byte("a"))
	s.Parse([]byte("a"), []byte("EXECUTE b"), nil)
	s.Sync()
	s.Query([]byte("EXECUTE a"))
	out.expect(t, "I, 0A000, I")
}

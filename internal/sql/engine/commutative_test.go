package engine

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
	"tidewater/internal/sql/types"
	"tidewater/internal/txn"
)

const deltaSchema = `
	CREATE TABLE t (id int PRIMARY KEY, note text, x float8, small int2, n int, d numeric, j jsonb, day date, big bigint, last text);
	CREATE TABLE guarded (id numeric PRIMARY KEY, checked int CHECK (checked >= 0), indexed int UNIQUE, n int);
	INSERT INTO t VALUES (1, 'a', 1, 1, 1, 1, '1', '2000-01-01', 1, 'z');
	INSERT INTO guarded VALUES (1, 1, 1, 1);
	CREATE FUNCTION look_first() RETURNS void LANGUAGE plpgsql AS $$
	DECLARE seen int;
	BEGIN
		SELECT n INTO seen FROM t WHERE id = 1 FOR UPDATE;
		UPDATE t SET n = n + seen WHERE id = 1;
	END $$`

// watchedTx notes what an attempt does with the one row that it uses.
type watchedTx struct {
	txn.Tx
	uses              int
	was, wrote, delta []byte
	changed           keys.ColumnMask
	rows              string
}

func (w *watchedTx) Get(key keys.Key, mode txn.ReadMode) ([]byte, error) {
	return w.GetColumns(key, mode, nil, txn.Present)
}

func (w *watchedTx) GetColumns(key keys.Key, mode txn.ReadMode, use *txn.Use, asOf txn.Command) ([]byte, error) {
	value, err := w.Tx.GetColumns(key, mode, use, asOf)
	if key.Table() >= keys.FirstUserTable {
		w.uses, w.was = w.uses+1, value
	}
	return value, err
}

func (w *watchedTx) Write(op keys.Op, key keys.Key, value []byte) error {
	w.uses, w.wrote = w.uses+1, bytes.Clone(value)
	return w.Tx.Write(op, key, value)
}

func (w *watchedTx) Updated(changed keys.ColumnMask)      { w.changed = changed }
func (w *watchedTx) Commutative(_ keys.Key, delta []byte) { w.delta = delta }

func (db *database) watch(sql string) (*watchedTx, error) {
	tx := db.begin(txn.Serializable)
	defer tx.Rollback()
	w := &watchedTx{Tx: tx}
	var err error
	w.rows, err = db.runIn(w, sql)
	return w, err
}

// Each statement meets a change of each column. Its delta may be applied only where it did not look.
func TestDeltaIsNotAppliedOverWhatItsUpdateSaw(t *testing.T) {
	applied := 0
	for _, sql := range []string{
		"UPDATE t SET n = n + 1 WHERE id = 1 RETURNING n",
		"UPDATE t SET n = n + 1, last = note, d = d + big WHERE id = 1 RETURNING last, x, (SELECT j)",
		"UPDATE t SET n = n + 1, big = n WHERE id = 1",
		"UPDATE t SET n = n + 1, note = NULL WHERE id = 1 AND note = 'a' RETURNING note",
		"UPDATE t SET n = n + d WHERE id = 1",
		"UPDATE t SET d = d + x WHERE id = 1",
		"UPDATE t SET n = n + 1 WHERE id = 1 AND big > 0",
		"UPDATE t SET n = n + 1 WHERE id = 1 AND EXISTS (SELECT WHERE big > 0)",
		"UPDATE t SET n = n + 1 FROM (VALUES (1)) v(a) WHERE id = 1 AND a = big",
		"UPDATE t SET n = n + n WHERE id = 1",
		"UPDATE t SET n = n + (SELECT big) WHERE id = 1",
		"UPDATE t SET n = n + (SELECT n FROM t WHERE id = 1) WHERE id = 1",
		"UPDATE t SET n = big + 1 WHERE id = 1",
		"UPDATE t SET n = 5 - n WHERE id = 1",
		"UPDATE t SET n = n * 2 WHERE id = 1",
		"UPDATE t SET n = n + 0.5 WHERE id = 1",
		"UPDATE t SET big = (big + 1)::int2 WHERE id = 1",
		"UPDATE t SET big = big::int2 + 1 WHERE id = 1",
		"UPDATE t SET n = n + 1, note = note || 'b' WHERE id = 1",
		"UPDATE t SET (n, big) = (SELECT big, n) WHERE id = 1",
		"UPDATE t SET d = d + 1 WHERE id = 1",
		"UPDATE t SET day = day + 1 WHERE id = 1",
		"UPDATE t SET id = 1, n = n + 1 WHERE id = 1",
		"UPDATE guarded SET checked = checked + 1 WHERE id = 1",
		"UPDATE guarded SET indexed = indexed + 1 WHERE id = 1",
		"UPDATE guarded SET n = n + 1 WHERE id = 1 AND id::text = '1'",
		"SELECT n FROM t WHERE id = 1; UPDATE t SET n = n + 1 WHERE id = 1",
		"UPDATE t SET n = n + 1 WHERE id = 1; SELECT n FROM t WHERE id = 1",
		"SELECT look_first()",
	} {
		for _, change := range []string{
			"t SET note = NULL", "t SET x = 1e20", "t SET small = 7", "t SET n = -70000", "t SET d = 2.5", "t SET d = 2", "t SET j = '2'",
			"t SET day = '2001-01-01'", "t SET big = -40000", "t SET last = 'y'", "guarded SET checked = 5", "guarded SET indexed = 5", "guarded SET n = 5",
		} {
			db := newDatabase(t, deltaSchema)
			first, err := db.watch(sql)
			if err != nil || first.wrote == nil {
				t.Fatalf("%s wrote nothing, with %v", sql, err)
			}
			if first.delta == nil || first.uses != 2 {
				break
			}
			db.must("UPDATE " + change)
			again, err := db.watch(sql)
			value, _, ok := types.ApplyDelta(nil, first.delta, first.was, first.wrote, again.was)
			if ok && (err != nil || !bytes.Equal(value, again.wrote) || first.rows != again.rows) {
				t.Errorf("the delta of %s was applied over %s, which gives %x and %q, with %v", sql, change, again.wrote, again.rows, err)
			}
			if ok {
				applied++
			}
		}
	}
	if applied < 150 {
		t.Errorf("only %d deltas were applied", applied)
	}
}

func TestDeltaOfANumericGivesWhatRunningAgainWould(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow")
	}
	db, random := newDatabase(t, "CREATE TABLE t (id int PRIMARY KEY, free numeric, money numeric(4, 2), tens numeric(3, -1)); INSERT INTO t VALUES (1)"), rand.New(rand.NewPCG(1, 2))
	numbers := []string{"0", "0.00", "1", "-1", "0.005", "-0.005", "0.01", "-0.01", "1.50", "-1.50", "5", "-5", "45.25", "-45.25", "98.99", "-98.99", "0.015", "'NaN'", "NULL"}
	number := func() string { return numbers[random.IntN(len(numbers))] }
	for _, column := range []string{"free", "money", "tens"} {
		applied := 0
		for range 3000 {
			sql := "UPDATE t SET " + column + " = " + column + []string{" + ", " - "}[random.IntN(2)] + number() + " WHERE id = 1"
			db.must("UPDATE t SET " + column + " = " + number())
			first, err := db.watch(sql)
			if err != nil {
				continue
			}
			db.must("UPDATE t SET " + column + " = " + number())
			again, err := db.watch(sql)
			if value, _, ok := types.ApplyDelta(nil, first.delta, first.was, first.wrote, again.was); ok {
				if applied++; err != nil || !bytes.Equal(value, again.wrote) {
					t.Fatalf("%s made %x of %x, and then %x of %x with %v, but its delta gave %x", sql, first.wrote, first.was, again.wrote, again.was, err, value)
				}
			}
		}
		if applied < 30 {
			t.Errorf("the delta of %s was applied only %d times", column, applied)
		}
	}
}

func TestDeltaGivesWhatRunningAgainWould(t *testing.T) {
	db, random := newDatabase(t, deltaSchema), rand.New(rand.NewPCG(1, 2))
	oneOf := func(choices ...string) string { return choices[random.IntN(len(choices))] }
	shuffle := func() {
		db.must(fmt.Sprintf("UPDATE t SET note = %s, x = %s, small = %s, n = %s, d = %s, j = %s, big = %s, last = %s",
			oneOf("NULL", "''", "repeat('n', 200)"), oneOf("NULL", "0.5"), oneOf("NULL", "0", "7", "32767", "-32768"),
			oneOf("NULL", "-3", "900", "2147483647", "-2147483648"), oneOf("NULL", "1.50"), oneOf("NULL", "'[1]'"),
			oneOf("NULL", "-1", "0", "70000", "9223372036854775807", "-9223372036854775808"), oneOf("NULL", "'y'")))
	}
	const beyondBigint = "big = big - (-9223372036854775807 - 1)"
	for _, set := range []string{
		"n = n + 1", "n = 4 + n", "n = n - 2147483647", "n = n + 3000000000", "n = n + id", "small = small - 1", "small = small + 40000",
		"big = big + 9223372036854775807", beyondBigint, "big = big - 5, n = n + 5, note = 'b'",
		"last = NULL, x = 2, n = n + 0", "d = 2.5, j = DEFAULT",
	} {
		sql, applied := "UPDATE t SET "+set+" WHERE id = 1", 0
		for range 400 {
			shuffle()
			first, err := db.watch(sql)
			if err != nil {
				continue
			}
			shuffle()
			again, err := db.watch(sql)
			if first.delta == nil || first.uses != 2 {
				t.Fatalf("%s is not commutative", sql)
			}
			value, changed, ok := types.ApplyDelta([]byte("kept"), first.delta, first.was, first.wrote, again.was)
			if ok && err == nil && changed != again.changed {
				t.Fatalf("%s: its delta changed the columns %b, and running again %b", sql, changed, again.changed)
			}
			if ok && (err != nil || string(value) != "kept"+string(again.wrote)) {
				t.Fatalf("%s on %x gives %x and %v, but its delta gave %x", sql, again.was, again.wrote, err, value)
			} else if ok {
				applied++
			}
		}
		if (applied == 0) != (set == beyondBigint) {
			t.Errorf("the delta of %s was applied %d times", sql, applied)
		}
	}
}

func TestRowThatLacksAColumnTakesNoDelta(t *testing.T) {
	const sql = "UPDATE t SET n = n + 1 WHERE id = 1"
	db := newDatabase(t, deltaSchema+"; ALTER TABLE t ADD later int DEFAULT 5")
	w, err := db.watch(sql)
	if _, _, ok := types.ApplyDelta(nil, w.delta, w.was, w.wrote, w.was); ok || err != nil {
		t.Errorf("its delta was applied, or failed with %v", err)
	}
}

func TestDeltaOfAnotherFormatIsNotApplied(t *testing.T) {
	w, err := newDatabase(t, deltaSchema).watch("UPDATE t SET n = n + 1 WHERE id = 1")
	if err != nil {
		t.Fatal(err)
	}
	for later, want := range []bool{true, false} {
		delta := append([]byte{w.delta[0] + byte(later)}, w.delta[1:]...)
		if _, _, ok := types.ApplyDelta(nil, delta, w.was, w.wrote, w.was); ok != want {
			t.Errorf("with a delta of format %d, applied is %v", delta[0], ok)
		}
	}
}

func TestBoundedDeltaGivesWhatRunningAgainWould(t *testing.T) {
	db, random := newDatabase(t, `
		CREATE TABLE t (id int PRIMARY KEY, n int CHECK (n BETWEEN -3 AND 6), free int, d numeric(3, 1) CHECK (d > -2.5 AND 7 > d), e numeric(2, 0),
			tens numeric(3, -1), low int, CHECK (n > low));
		INSERT INTO t VALUES (1)`), rand.New(rand.NewPCG(1, 2))
	draw := func(table string) {
		if table == "plain" {
			db.must(fmt.Sprintf("UPDATE plain SET n = %d", random.IntN(10)-3))
			return
		}
		db.must(fmt.Sprintf("UPDATE t SET n = %d, free = %d, d = %d / 10.0, e = %d, tens = %d, low = -4",
			random.IntN(10)-3, random.IntN(10)-3, random.IntN(94)-24, random.IntN(8), random.IntN(50)))
	}
	db.must("CREATE TABLE plain (id int PRIMARY KEY, n int CHECK (n BETWEEN -3 AND 6)); INSERT INTO plain VALUES (1)")
	for sql, commutes := range map[string]bool{
		"plain SET n = n + 2 WHERE": true, "plain SET n = n - 2 WHERE": true, "t SET d = d - 0.7 WHERE": true, "t SET d = d + 0.75 WHERE": true,
		"t SET free = free - 2 WHERE free >= 2 AND": true, "t SET free = free - 1 WHERE free > 0 AND": true,
		"t SET free = free + 2 WHERE free + 2 < 5 AND": true, "t SET free = free - id WHERE id <= free AND": true,
		"t SET free = free - id WHERE id < free AND": true, "t SET free = free + id WHERE free > id AND": false,
		"t SET e = e + 0.4 WHERE e + 0.4 <= 5 AND": true, "t SET e = e - 1.4 WHERE e - 1.4 >= 2 AND": true,
		"t SET tens = tens + 14 WHERE tens + 14 <= 32 AND": false, "t SET free = free + 1 WHERE free <> 3 AND": false,
		"t SET free = free + 1 WHERE free + 2 < 5 AND": false, "t SET n = n - 1 WHERE": false, "t SET low = low + 1 WHERE": false,
	} {
		table, sql, moved, bounded := strings.Fields(sql)[0], "UPDATE "+sql+" id = 1", 0, false
		for range 80 {
			draw(table)
			first, err := db.watch(sql)
			if err != nil || first.delta == nil {
				continue
			}
			bounded = first.delta[0] == byte(wire.Format12)
			draw(table)
			again, err := db.watch(sql)
			value, _, ok := types.ApplyDelta(nil, first.delta, first.was, first.wrote, again.was)
			if ok && (err != nil || !bytes.Equal(value, again.wrote)) {
				t.Fatalf("%s on %x gives %x and %v, but its delta gave %x", sql, again.was, again.wrote, err, value)
			} else if ok {
				moved++
			}
		}
		if bounded != commutes || commutes && moved < 5 {
			t.Errorf("the delta of %s was applied %d times, and bounded is %v", sql, moved, bounded)
		}
	}
}

package engine

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/advisory"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/sequence"
	"tidewater/internal/txn"
)

var typedSeeds = flag.Int("typed-seeds", 12, "how many random schemas TestTypedProgramsDoWhatClosuresDo tries")

// trace is a Tx and an Env that write down all that a statement does with them.
type trace struct {
	txn.Tx
	testEnv
	log   strings.Builder
	draws uint64
}

func (t *trace) note(words ...any) { fmt.Fprintln(&t.log, words...) }

func (t *trace) Get(key keys.Key, mode txn.ReadMode) ([]byte, error) {
	return t.GetColumns(key, mode, nil, txn.Present)
}

func (t *trace) GetColumns(key keys.Key, mode txn.ReadMode, use *txn.Use, asOf txn.Command) ([]byte, error) {
	if t.note("get", key, mode, asOf); use != nil {
		t.note("uses", use.Columns)
	}
	return t.Tx.GetColumns(key, mode, use, asOf)
}

func (t *trace) Scan(span keys.Span, opts txn.ScanOptions, visit func(keys.Key, []byte) (bool, error)) error {
	t.note("scan", span, opts.Mode, opts.AsOf)
	return t.Tx.Scan(span, opts, visit)
}

func (t *trace) Write(op keys.Op, key keys.Key, value []byte) error {
	t.note("write", op, key, value)
	return t.Tx.Write(op, key, value)
}

func (t *trace) Updated(changed keys.ColumnMask)        { t.note("changed", changed); t.Tx.Updated(changed) }
func (t *trace) RollbackTo(point txn.Savepoint)         { t.note("back to", point); t.Tx.RollbackTo(point) }
func (t *trace) Commutative(key keys.Key, delta []byte) { t.note("delta", key, delta) }
func (t *trace) Padded(bytes int) error                 { t.note("padded", bytes); return nil }
func (t *trace) Prefetch(list []keys.Key) error         { t.note("prefetch", list); return nil }
func (t *trace) Rely(definitions []keys.Definition)     { t.note("rely", definitions) }
func (t *trace) AdmitWriter(table advisory.Name) error  { t.note("admit", table); return nil }
func (t *trace) Notice(_ string, notice *pgerr.Error)   { t.note("notice", notice) }
func (t *trace) TransactionTime() int64                 { return 1e18 }
func (t *trace) RowTime() int64                         { return 1e18 }
func (t *trace) Random() uint64                         { t.draws++; return t.draws * 0x9e3779b97f4a7c15 }

func (t *trace) Nextval(*catalog.Sequence, sequence.Source) (int64, error) {
	return int64(t.Random() >> 40), nil
}

// traced runs a statement with an engine, and commits it if told to and it succeeds.
func (db *database) traced(e *Engine, sql string, draws uint64, commit bool) (string, error) {
	tx := db.begin(txn.Serializable)
	defer tx.Rollback()
	t, x := &trace{Tx: tx, draws: draws}, e.NewExecutor()
	if err := x.Begin(t, t); err != nil {
		db.t.Fatal(err)
	}
	t.log.Reset() // One engine may have had to read the catalog.
	p, err := x.Plan(db.query(sql))
	if err == nil {
		var tag Tag
		sink := textSink{columns: p.Columns}
		tag, err = x.Run(p, nil, &sink)
		t.note(sink.rows, tag)
	}
	if err != nil {
		t.note(fmt.Sprintf("%#v", *pgerr.From(err)))
	} else if commit {
		err = tx.Commit()
	}
	return t.log.String(), err
}

func TestTypedProgramsDoWhatClosuresDo(t *testing.T) {
	outcomes, wrote := map[pgerr.Code]int{}, 0
	for seed := range uint64(*typedSeeds) {
		g, closures := &inventor{Rand: rand.New(rand.NewPCG(seed, 0))}, New()
		closures.UseShortcuts(exec.UsualShortcuts().Without(exec.TypedPrograms))
		schema := g.schema()
		db := newDatabase(t, schema)
		for i := range uint64(150) {
			if i == 100 { // The rows so far then lack a column.
				db.must("ALTER TABLE t0 ADD later int DEFAULT 7; ALTER TABLE t1 ADD later text")
			}
			sql := g.request(i < 25)
			want, _ := db.traced(closures, sql, i<<20, false)
			got, err := db.traced(db.engine, sql, i<<20, true)
			if got != want || codeOf(err) == pgerr.Internal {
				t.Fatalf("seed %d:\n%s\n%s\ntyped:\n%s\nclosures:\n%s", seed, schema, sql, got, want)
			}
			if outcomes[codeOf(err)]++; err == nil && strings.Contains(got, "changed") {
				wrote++
			}
		}
	}
	if t.Log(outcomes, wrote); wrote < 3**typedSeeds {
		t.Errorf("only %d statements updated a row", wrote)
	}
}

func TestExplainTellsWhatIsTyped(t *testing.T) {
	db := newDatabase(t, ferrolink(t)+"CREATE FUNCTION total(bigint) RETURNS numeric LANGUAGE sql AS 'SELECT sum(amount) FROM entries WHERE card_id = $1'")
	for sql, want := range map[string]string{
		"SELECT tap(1, 2, 3)": "Flat: yes\nTyped: yes\nTyped in tap: 7 of 7 statements",
		"SELECT price FROM gates g LEFT JOIN fares f ON f.id = fare_id WHERE g.id = 1": "Typed: yes",
		"INSERT INTO accounts VALUES (1) ON CONFLICT (id) DO UPDATE SET balance = 1":   "Typed: yes",
		"SELECT relname FROM pg_class":        "Flat: no, since it reads the catalog\nTyped: no, since it may have several rows\nNeeds a watchdog beside the adjudicator, for: pg_catalog.pg_class",
		"SELECT total(1)":                     "Typed in total: 0 of 1 statements\n  Not typed: SELECT sum(amount) FROM entries WHERE ca..., since it does more than read and write rows by their keys",
		"DELETE FROM cards WHERE balance = 0": "Typed: no, since it may have several rows",
		"SELECT kind ~ 'a+' FROM entries WHERE card_id = 1 AND request_id = 1": "Needs a watchdog beside the adjudicator, for: ~",
	} {
		if got := db.must("EXPLAIN VERBOSE " + sql); !strings.HasSuffix(got, want) {
			t.Errorf("%s gave\n%s", sql, got)
		}
	}
}

// A NULL settles the branch, but not the AND or the OR, whose other terms may act.
func TestConditionGoesOnAfterANull(t *testing.T) {
	db := newDatabase(t, `CREATE TABLE calls (n int);
		CREATE FUNCTION counted() RETURNS boolean LANGUAGE sql AS 'INSERT INTO calls VALUES (1) RETURNING true';
		DO 'DECLARE unknown boolean; BEGIN IF unknown AND counted() THEN RETURN; ELSIF NOT (unknown OR counted()) THEN RETURN; END IF; END'`)
	db.expect("SELECT count(*) FROM calls", "2")
}

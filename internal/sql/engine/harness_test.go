package engine

import (
	"cmp"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/advisory"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/monitor"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/types"
	"tidewater/internal/txn"
	"tidewater/internal/txn/txntest"
)

type testEnv struct{ exec.Env }

func (testEnv) TransactionTime() int64         { return time.Now().UnixNano() }
func (testEnv) StatementTime() int64           { return time.Now().UnixNano() }
func (testEnv) ClockTime() int64               { return time.Now().UnixNano() }
func (testEnv) RowTime() int64                 { return time.Now().UnixNano() }
func (testEnv) Zone() *time.Location           { return nil }
func (testEnv) Random() uint64                 { return rand.Uint64() }
func (testEnv) User() string                   { return "tidewater" }
func (testEnv) UserOID() uint32                { return 0 }
func (testEnv) Scope() Scope                   { return DefaultScope }
func (testEnv) Expect(*parse.Statement)        {}
func (testEnv) ISOIntervals() bool             { return false }
func (testEnv) Cluster() *monitor.Reader       { return nil }
func (testEnv) Backend(uint32) (Backend, bool) { return Backend{}, false }
func (testEnv) Role() string                   { return "" }
func (testEnv) Trusted() bool                  { return true }
func (testEnv) Configure(_ string, value types.Value, _ bool) (string, error) {
	return value.Text(), nil
}
func (testEnv) Setting(string) (string, bool)                          { return "", false }
func (testEnv) PrivilegedSetting(string) bool                          { return false }
func (testEnv) HasOpenQueryOf(uint32) bool                             { return false }
func (testEnv) TempSchema() string                                     { return "" }
func (testEnv) Settings() []exec.Setting                               { return nil }
func (testEnv) Notice(string, *pgerr.Error)                            {}
func (testEnv) Outcome(string, *catalog.Role) (clock.Timestamp, error) { return 0, nil }
func (testEnv) Last() txn.Summary                                      { return txn.Summary{} }
func (testEnv) ReadOnly() bool                                         { return false }
func (testEnv) InBlock() bool                                          { return false }
func (testEnv) AdmitWriter(advisory.Name) error                        { return nil }
func (testEnv) NewestPartitions(uint32) ([]uint32, error)              { return nil, nil }
func (testEnv) AwaitLoaders([]advisory.Name) error                     { return nil }

var public = catalog.Namespace{Database: catalog.DefaultDatabaseOID, Schema: catalog.PublicSchema}

// database is an engine over rows in memory.
type database struct {
	t testing.TB
	*txntest.Database
	engine *Engine
}

func newDatabase(t testing.TB, setup string) *database {
	db := &database{t, txntest.New(txntest.Options{}), New()}
	db.must(setup)
	return db
}

// textSink keeps rows as psql -At shows them.
type textSink struct {
	columns []Column
	rows    []string
}

func (s *textSink) Row(values []types.Value) error {
	cells := make([]string, len(values))
	for i, v := range values {
		if !v.IsNull() {
			cells[i] = string(types.AppendText(nil, s.columns[i].Type, v, nil))
		}
	}
	s.rows = append(s.rows, strings.Join(cells, "|"))
	return nil
}

// runIn runs statements in tx, and returns the rows of the last.
func (db *database) runIn(tx txn.Tx, sql string) (string, error) {
	statements, err := parse.Parse(sql)
	if err != nil {
		return "", err
	}
	x := db.engine.NewExecutor()
	if err := x.Begin(tx, testEnv{}); err != nil {
		return "", err
	}
	var sink textSink
	for _, statement := range statements {
		p, err := x.Plan(NewQuery(statement, nil))
		if err != nil {
			return "", err
		}
		sink = textSink{columns: p.Columns}
		if _, err := x.Run(p, nil, &sink); err != nil {
			return "", err
		}
	}
	return strings.Join(sink.rows, "\n"), nil
}

func (db *database) begin(isolation txn.Isolation) txn.Open {
	tx, err := db.NewSession().Begin(db.t.Context(), txn.Options{Isolation: isolation})
	if err != nil {
		db.t.Fatal(err)
	}
	return tx
}

// run runs statements as one transaction.
func (db *database) run(sql string) (string, error) {
	tx := db.begin(txn.Serializable)
	defer tx.Rollback()
	rows, err := db.runIn(tx, sql)
	if x := db.engine.NewExecutor(); err == nil {
		err = cmp.Or(x.Begin(tx, testEnv{}), x.WriteJournal())
	}
	if err == nil {
		err = tx.Commit()
	}
	return rows, err
}

func (db *database) must(sql string) string {
	db.t.Helper()
	rows, err := db.run(sql)
	if err != nil {
		db.t.Fatalf("%s: %v", sql, err)
	}
	return rows
}

func (db *database) expect(sql, want string) {
	db.t.Helper()
	if got := db.must(sql); got != want {
		db.t.Errorf("%s\ngot:\n%s\nwant:\n%s", sql, got, want)
	}
}

func codeOf(err error) pgerr.Code {
	if err == nil {
		return ""
	}
	return pgerr.From(err).Code
}

func (db *database) query(sql string) *Query {
	statement, err := parse.One(sql)
	if err != nil {
		db.t.Fatal(err)
	}
	return NewQuery(statement, nil)
}

func (testEnv) CheckSetting(name, value string) (Setting, error) {
	return Setting{Name: name, Value: value}, nil
}

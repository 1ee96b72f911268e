package session

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater/internal/adjudicator"
	"tidewater/internal/adjudicator/lock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
	"tidewater/internal/base/wire"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/types"
	stores "tidewater/internal/storage/store"
	"tidewater/internal/txn"
	"tidewater/internal/txn/txntest"
)

// request is a transaction of prepared statements, with the schema and the rows that it meets.
type request struct {
	name       string
	files      []string
	setup      string
	statements []bound
}

type bound struct {
	text string
	args []argument
}

type argument struct {
	typ  types.Type
	text string
}

func ints(t types.Type, texts ...string) (args []argument) {
	for _, text := range texts {
		args = append(args, argument{t, text})
	}
	return args
}

func firstIntegers(count int) argument {
	array, _ := types.ArrayOf(types.Int8)
	text := "{1"
	for n := 2; n <= count; n++ {
		text += fmt.Sprint(",", n)
	}
	return argument{array, text + "}"}
}

func uuidOf(digit string) argument { return argument{types.UUID, strings.Repeat(digit, 32)} }

var requests = []request{
	{"tap", []string{"schema.sql"}, `
		INSERT INTO cards VALUES (7000000, 50000); INSERT INTO accounts VALUES (3, 123456789);
		INSERT INTO fares VALUES (2, 120); INSERT INTO gates VALUES (4000, 2, 3)`,
		[]bound{{"SELECT tap($1, $2, $3)", append(ints(types.Int8, "1099511627776", "7000000"), argument{types.Int4, "4000"})}}},
	{"pay", []string{"payments/wallets.sql", "payments/schema.sql"},
		`INSERT INTO wallets SELECT repeat(g::text, 32)::uuid, 'owner ' || g, 2000, 0 FROM generate_series(1, 3) g`,
		[]bound{{"SELECT * FROM pay($1, $2, $3, $4, $5, $6)",
			[]argument{uuidOf("9"), {types.Text, "order-3k2j4h5g6f7d8"}, uuidOf("1"), uuidOf("2"), uuidOf("3"), {types.Numeric, "12.34"}}}}},
	{"edit", []string{"batches/schema.sql"}, `INSERT INTO items VALUES (77, 3, 10, 1, '{"edited": 4, "colour": "green", "sizes": [1, 2, 3]}')`,
		[]bound{{"SELECT edit_item($1, $2, $3)", ints(types.Int8, "123456", "77", "5")}}},
	{"batch", []string{"batches/schema.sql"}, `INSERT INTO items SELECT g, g, 10, 1,
		'{"name": "item 1234", "tags": ["tag 1", "tag 2"], "size": {"width": 100, "height": 20}, "edited": 0, "batched": 0}' FROM generate_series(1, 200) g`,
		[]bound{{`UPDATE items SET score = score + $2, version = version + 1, updated_at = now(),
			attributes = jsonb_set(attributes, '{batched}', to_jsonb((attributes ->> 'batched')::bigint + $2)) WHERE id = ANY ($1) RETURNING id`,
			[]argument{firstIntegers(200), {types.Int8, "5"}}}}},
	{"drain", []string{"batches/schema.sql"}, `INSERT INTO outbox SELECT g, '{"request": 123456, "item": 77, "version": 5}' FROM generate_series(1, 200) g`,
		[]bound{{"DELETE FROM outbox WHERE id IN (SELECT id FROM outbox ORDER BY id LIMIT 200 FOR UPDATE SKIP LOCKED) RETURNING payload ->> 'item'", nil}}},
	{"move", []string{"tenants/schema.sql"}, `INSERT INTO pools VALUES (1, 1, 100000), (2, 1, 100000)`,
		[]bound{{"SELECT move_credit($1, $2, 1, $3, 1, $4)", ints(types.Int8, "123456", "2", "1", "50")}}},
	{"pipeline", nil, `
		CREATE TABLE accounts (id bigint PRIMARY KEY, owner text NOT NULL, balance bigint NOT NULL, note text, changed timestamptz);
		CREATE TABLE history (id bigint PRIMARY KEY, account bigint REFERENCES accounts, delta bigint, at timestamptz DEFAULT now());
		CREATE INDEX ON history (account);
		INSERT INTO accounts VALUES (70000, 'some owner', 100, 'a note of some length')`,
		[]bound{
			{"UPDATE accounts SET balance = balance + $1, changed = now() WHERE id = $2", ints(types.Int8, "5", "70000")},
			{"SELECT balance FROM accounts WHERE id = $1", ints(types.Int8, "70000")},
			{"INSERT INTO history VALUES ($1, $2, $3)", ints(types.Int8, "123456", "70000", "5")},
		}},
}

// recording is an adjudicator.Source that answers from a Tx at first, and from then on gives the same answers in turn, at no cost.
type recording struct {
	adjudicator.Source
	tx                  txn.Tx
	values              []recent.Row
	pages               []stores.Page
	nextValue, nextPage int
}

func (s *recording) Get(key keys.Key) []byte {
	if s.nextValue++; s.nextValue > len(s.values) || !bytes.Equal(s.values[s.nextValue-1].Key, key) {
		s.values = append(s.values[:s.nextValue-1], recent.Row{Key: bytes.Clone(key), Value: fail.Must(s.tx.Get(key, txn.Plain))})
	}
	return s.values[s.nextValue-1].Value
}

func (s *recording) Scan(q *stores.Scan, _ []byte) stores.Page {
	if s.nextPage++; s.nextPage > len(s.pages) {
		var page stores.Page
		fail.If(s.tx.Scan(q.Span, txn.ScanOptions{Reverse: q.Reverse}, func(key keys.Key, value []byte) (bool, error) {
			page.Rows = append(page.Rows, recent.Row{Key: key, Value: value})
			return true, nil
		}))
		s.pages = append(s.pages, page)
	}
	return s.pages[s.nextPage-1]
}

func (s *recording) Find(key keys.Key, _ uint64) []byte { return s.Get(key) }

func (s *recording) Peek(key keys.Key) []byte { return s.Get(key) }
func (*recording) Taken(lock.Lock) bool       { return false }
func (*recording) Rely(keys.Definition)       {}
func (*recording) Missed() bool               { return false }

// beside returns the request's whole work beside an adjudicator, from the bytes of its arguments to those of its writes and its
// answer: as a rerun, and as a call. The call is nil if the request needs a preamble.
func (q request) beside(t testing.TB, e *Engine) (rerun, call func() *adjudicator.Result, listKeys func(*keys.List)) {
	var program []byte
	source, inner := new(recording), e.NewRerun()
	db := txntest.New(txntest.Options{Rerun: func(tx txn.Tx, encoded, buf []byte) ([]byte, bool, error) {
		program = bytes.Clone(encoded)
		return inner(tx, encoded, buf)
	}})
	out := new(listener)
	s := fail.Must(NewEngine().NewSession(Options{Database: db, Output: out, Login: Login{User: "tidewater", Trusted: true}}))
	t.Cleanup(s.Close)
	for _, file := range q.files {
		s.Query(fail.Must(os.ReadFile("../../harness/workload/" + file)))
	}
	s.Query([]byte(q.setup))
	source.tx = fail.Must(db.NewSession().Begin(t.Context(), txn.Options{}))
	for _, st := range q.statements {
		var params []Param
		for _, a := range st.args {
			params = append(params, Param{types.AppendBinary(nil, a.typ, fail.Must(types.ParseText(a.typ, a.text, nil))), true})
		}
		s.Parse(nil, []byte(st.text), nil)
		s.Bind(nil, nil, params, Formats{1})
		s.Execute(nil, 0)
	}
	s.Sync()

	if words := out.take(); program == nil {
		t.Fatal(words)
	}

	c := wire.Encoder([]byte{0, 0})
	wire.Int(&c, new(wire.Format9))
	wire.String(&c, new(string))
	wrapped, runner := append(c.Buffer(), program...), txn.NewRunner(inner)
	var result adjudicator.Result
	rerun = func() *adjudicator.Result {
		source.nextValue, source.nextPage = 0, 0
		result = runner(source, wrapped, adjudicator.Allowance{Work: adjudicator.MaxWork})
		return &result
	}

	opened, arguments := e.RoutineOf(program)
	if opened == nil {
		return rerun, nil, nil
	}
	rows := &recording{tx: source.tx}
	opened.(*routine).tx.Elapsed = func() time.Duration { return 0 }
	opened.Run(&recording{tx: source.tx}, 1, arguments, adjudicator.MaxWork)
	return rerun, func() *adjudicator.Result {
		rows.nextValue, rows.nextPage = 0, 0
		return opened.Run(rows, 1, arguments, adjudicator.MaxWork)
	}, func(l *keys.List) { opened.Keys(arguments, l) }
}

func TestCallGivesWhatARerunDoes(t *testing.T) {
	for _, q := range requests {
		rerun, call, listKeys := q.beside(t, NewEngine())
		if call == nil {
			continue
		}
		want, got, listed := rerun(), call(), &keys.List{Room: 64}
		if listKeys(listed); len(listed.Keys) < 2 && !slices.Contains([]string{"move", "edit", "batch", "drain"}, q.name) {
			t.Errorf("%s lists %d keys", q.name, len(listed.Keys))
		}
		for _, r := range []*adjudicator.Result{want, got} {
			if r != nil { // Writes are in the order in which their keys were first recorded.
				slices.SortFunc(r.Writes, func(a, b keys.Write) int { return bytes.Compare(a.Key, b.Key) })
			}
		}
		if got == nil || got.Flat == (q.name == "batch" || q.name == "drain") || len(want.Writes) < 2 || fmt.Sprint(got.Writes, got.Locked, got.Answer) != fmt.Sprint(want.Writes, want.Locked, want.Answer) {
			t.Errorf("%s as a call gave %+v, and as a rerun %+v", q.name, got, want)
		}
	}
}

func BenchmarkRerun(b *testing.B) {
	for _, q := range requests {
		rerun, call, _ := q.beside(b, NewEngine())
		b.Run(q.name+"-rerun", func(b *testing.B) { timeBest(b, rerun) })
		closures := NewEngine()
		closures.UseOnlyClosures()
		untyped, _, _ := q.beside(b, closures)
		b.Run(q.name+"-closures", func(b *testing.B) { timeBest(b, untyped) })
		if call != nil {
			b.Run(q.name+"-call", func(b *testing.B) { timeBest(b, call) })
		}
	}
}

// timeBest also reports the best of many short stretches, which on a shared machine tells more than their mean.
func timeBest(b *testing.B, run func() *adjudicator.Result) {
	b.ReportAllocs()
	const stretch = 100
	best := time.Hour
	for done := 0; done < b.N; done += stretch {
		began := time.Now()
		for range stretch {
			if r := run(); r == nil || len(r.Writes) < 2 {
				b.Fatalf("the result was %+v", r)
			}
		}
		best = min(best, time.Since(began))
	}
	b.ReportMetric(float64(run().Work), "counted-ns/op")
	b.ReportMetric(float64(best)/stretch, "best-ns/op")
}

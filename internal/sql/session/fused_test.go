package session

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidewater/internal/adjudicator"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/shortcut"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/types"
	"tidewater/internal/txn"
	"tidewater/internal/txn/txntest"
)

const shopSchema = `
	CREATE TABLE customers (id bigint PRIMARY KEY, name text UNIQUE, credit bigint CHECK (credit >= 0), spent numeric(12, 2) DEFAULT 0);
	CREATE TABLE carts (id int PRIMARY KEY, note text, customer bigint, open boolean);
	CREATE TABLE sales (cart int, number bigint, amount int NOT NULL, at timestamptz DEFAULT now(), PRIMARY KEY (cart, number));
	CREATE INDEX ON sales (amount);
	INSERT INTO customers VALUES (1, '1', 2), (2, '2', 1000), (300, NULL, NULL);
	INSERT INTO carts VALUES (1, 'a', 1, true), (2, NULL, 2, true), (300, 'b', 300, NULL);
	INSERT INTO sales VALUES (1, 2, 2);
	CREATE FUNCTION sell(c int, n bigint, price int) RETURNS void LANGUAGE plpgsql AS $$ DECLARE buyer bigint; BEGIN
		SELECT customer INTO buyer FROM carts WHERE id = c FOR SHARE;
		IF NOT FOUND THEN RETURN; END IF;
		UPDATE customers SET credit = credit - price, spent = spent + price WHERE id = buyer;
		INSERT INTO sales VALUES (c, n, price);
	END $$;
	CREATE FUNCTION credit_of(bigint) RETURNS bigint LANGUAGE sql STABLE AS 'SELECT credit FROM customers WHERE id = $1';
	CREATE FUNCTION close_cart(c int, OUT buyer bigint, OUT was boolean) LANGUAGE plpgsql AS $$ BEGIN
		SELECT customer, open INTO buyer, was FROM carts WHERE id = c;
		UPDATE carts SET open = false WHERE id = c;
	END $$;
	CREATE FUNCTION lend(a bigint, b bigint, n bigint) RETURNS bigint LANGUAGE plpgsql AS $$ DECLARE had bigint; BEGIN
		SELECT credit INTO STRICT had FROM customers WHERE id = a FOR UPDATE;
		IF n > 1 THEN UPDATE customers SET credit = credit + n WHERE id = b; END IF;
		IF n = 1 THEN SELECT credit INTO had FROM customers WHERE id = b; END IF;
		UPDATE customers SET credit = credit + 1 WHERE id = a;
		SELECT credit + had INTO had FROM customers WHERE id = b;
		RETURN had;
	END $$`

// shopCall is some prepared statements, each with the types of its parameters.
type shopCall []struct {
	text   string
	params []types.Type
}

var shopCalls = []shopCall{
	{{"SELECT sell($1, $2, $3)", []types.Type{types.Int4, types.Int8, types.Int4}}},
	{{"SELECT lend($1, $2, $3)", []types.Type{types.Int8, types.Int8, types.Int8}}},
	{{"UPDATE customers SET credit = credit * $2 WHERE id = $1 RETURNING credit, credit > 5", []types.Type{types.Int8, types.Int8}}},
	{{"UPDATE customers SET name = $2 WHERE name = $1 RETURNING id, name, spent", []types.Type{types.Text, types.Text}}},
	{{"UPDATE carts SET note = $2 WHERE id = $1 RETURNING note, md5(note)::uuid", []types.Type{types.Int2, types.Text}}},
	{{"UPDATE customers SET spent = $2 WHERE id = $1", []types.Type{types.Int8, types.Numeric}}},
	{
		{"SELECT * FROM close_cart($1)", []types.Type{types.Int4}},
		{"UPDATE customers SET credit = least(credit, $2) WHERE id = $1", []types.Type{types.Int8, types.Int8}},
		{"SELECT credit_of($1)", []types.Type{types.Int8}},
	},
}

// shop is a database on which calls are made up, and never committed.
type shop struct {
	*rand.Rand
	db      *txntest.Database
	session *Session
	program []byte
	// limit is that of each Execute.
	limit int
	// neighbour has the arguments of the calls that are listed before and after the next. If that misleads, the list follows their rows.
	neighbour []byte
	misleads  bool
}

func newShop(t *testing.T) *shop {
	s, rerun := &shop{Rand: rand.New(rand.NewPCG(1, 2))}, NewEngine().NewRerun()
	s.db = txntest.New(txntest.Options{Rerun: func(tx txn.Tx, encoded, buf []byte) ([]byte, bool, error) {
		s.program = bytes.Clone(encoded)
		return rerun(tx, encoded, buf)
	}})
	s.session, _ = join(t, s.db)
	s.session.Query([]byte(shopSchema))
	return s
}

// routine returns one for the call that was sent last.
func (s *shop) routine(mode shortcut.Mode) *routine {
	e := NewEngine()
	e.shortcuts = shortcut.New(shortcut.Modes{shortcut.FlatPrograms: shortcut.Forced, shortcut.FusedPrograms: mode}, 0)
	opened, _ := e.RoutineOf(s.program)
	r := opened.(*routine)
	r.tx.Elapsed = func() time.Duration { return 0 }
	return r
}

// send has the call made with 1 for every parameter.
func (s *shop) send(call shopCall) {
	for _, statement := range call {
		var oids []uint32
		for _, typ := range statement.params {
			oids = append(oids, typ.OID)
		}
		s.session.Parse(nil, []byte(statement.text), oids)
		s.session.Bind(nil, nil, slices.Repeat([]Param{{Data: []byte("1")}}, len(oids)), nil)
		s.session.Execute(nil, s.limit)
	}
	s.session.Sync()
}

// arguments makes some up, in either format. A few are NULL, or malformed.
func (s *shop) arguments(call shopCall) []byte {
	encoded := make([]byte, timeBytes)
	for _, statement := range call {
		var params []Param
		for _, typ := range statement.params {
			text := []string{"1", "2", "1", "2", "300", "0", "-1", "2147483647"}[s.IntN(8)]
			if typ == types.Int2 {
				text = text[:min(len(text), 4)]
			}
			param := Param{types.AppendBinary(nil, typ, fail.Must(types.ParseText(typ, text, nil))), true}
			switch s.IntN(16) {
			case 0, 1:
				param = Param{Data: []byte(text)}
			case 2:
				param.Data = nil
			case 3:
				param.Data = append(param.Data, '0')
			}
			params = append(params, param)
		}
		formats := []Formats{nil, {1}, {1}, {0}, {1, 0}}[s.IntN(5)]
		encoded = appendString(encoded, []byte(appendArguments(nil, params, formats)))
	}
	if s.IntN(20) == 0 {
		return append(encoded, 0)[:s.IntN(len(encoded)+2)]
	}
	return encoded
}

// run returns all that a commit would have, or "".
func (s *shop) run(t *testing.T, r *routine, arguments []byte) (outcome string, fused bool) {
	tx := fail.Must(s.db.NewSession().Begin(t.Context(), txn.Options{}))
	defer tx.Rollback()
	result := r.Run(s.list(r, arguments, clocked{&newestRows{tx: tx}}), 1, arguments, adjudicator.MaxWork)
	switch {
	case result != nil && result.Ending == adjudicator.Unprepared:
		result.Prepare()
		return s.run(t, r, arguments)
	case result == nil || result.Ending != adjudicator.Finished:
		return "", false
	}
	return fmt.Sprint(result.Answer, result.Writes, result.Hashes, result.Locked, result.Deltas), result.Fused
}

// listing is an adjudicator.Listing, which counts the rows that are found by it.
type listing struct {
	clocked
	keys.List
	first, end, found int
}

func (l *listing) Listed() (_ *keys.List, first, end int) { return &l.List, l.first, l.end }

func (l *listing) FindListed(at int) []byte {
	l.found++
	return l.Get(l.Keys[at])
}

// list makes the waves of a call and its neighbours.
func (s *shop) list(r *routine, arguments []byte, rows clocked) *listing {
	l := &listing{clocked: rows, List: keys.List{Room: 64}}
	r.Keys(s.neighbour, &l.List)
	l.first = len(l.Keys)
	r.Keys(arguments, &l.List)
	l.end = len(l.Keys)
	r.Keys(s.neighbour, &l.List)
	for at := 0; at < len(l.Keys); at++ {
		value, origin := rows.Get(l.Keys[at]), l.Notes[at].Origin
		if s.misleads {
			value = rows.Get(l.Keys[0])
		}
		switch l.Notes[at].Led = len(l.Keys); {
		case origin == nil || value == nil:
		case origin.Owner != nil && len(value) >= keys.HeaderLen:
			l.Add(value, origin.Owner)
		case origin.Lead != nil:
			origin.Lead.Follow(value, &l.List)
		}
	}
	l.Hash()
	return l
}

type clocked struct{ *newestRows }

func (clocked) Clock(began int64) int64 { return began }

func TestFusedCallsGiveWhatFlatOnesDo(t *testing.T) {
	const calls = 400
	for i, call := range slices.Repeat(shopCalls, 3) {
		s := newShop(t)
		s.limit = i / len(shopCalls)
		s.send(call)
		fused, flat, count := s.routine(shortcut.Forced), s.routine(shortcut.Off), 0
		for range calls {
			arguments := s.arguments(call)
			s.neighbour, s.misleads = s.arguments(call), s.IntN(3) == 0
			fused.fused.wariness = wariness{} // One that rests lists nothing.
			got, wasFused := s.run(t, fused, arguments)
			if want, _ := s.run(t, flat, arguments); got != want {
				t.Fatalf("%s, with %x:\nfused: %s\nflat:  %s", call[0].text, arguments, got, want)
			}
			if wasFused {
				count++
			}
		}
		if count < calls/8 {
			t.Errorf("%s: only %d of %d calls were fused", call[0].text, count, calls)
		}
	}
}

func TestFusedCallListsTheRowsThatOthersLeadTo(t *testing.T) {
	s, call := newShop(t), shopCalls[0]
	s.send(call)
	r, arguments := s.routine(shortcut.Forced), make([]byte, timeBytes)
	two := func(typ types.Type) Param { return Param{types.AppendBinary(nil, typ, types.NewInt(2)), true} }
	arguments = appendString(arguments, []byte(appendArguments(nil, []Param{two(types.Int4), two(types.Int8), two(types.Int4)}, nil)))
	s.run(t, r, arguments)
	s.run(t, r, arguments)

	l := s.list(r, arguments, clocked{&newestRows{tx: fail.Must(s.db.NewSession().Begin(t.Context(), txn.Options{}))}})
	result := r.Run(l, 1, arguments, adjudicator.MaxWork)
	if l.end != 2 || len(l.Keys) != 3 || !bytes.Equal(l.Keys[2], result.Writes[0].Key) || !bytes.Equal(l.Keys[1], result.Writes[1].Key) {
		t.Errorf("the waves have %x and %x, and the call writes %x", l.Keys[:l.end], l.Keys[l.end:], result.Writes)
	}
	if l.found != len(l.Keys) {
		t.Errorf("the run took %d of its %d keys from the list", l.found, len(l.Keys))
	}
}

func TestFusedCallFailsAtACastWhoseResultIsWidened(t *testing.T) {
	s := newShop(t)
	s.send(shopCall{{"UPDATE sales SET amount = $1::smallint WHERE cart = 1 AND number = 2", []types.Type{types.Int8}}})
	r := s.routine(shortcut.Forced)
	set := func(amount string) (string, bool) {
		return s.run(t, r, appendString(make([]byte, timeBytes), []byte(appendArguments(nil, []Param{{Data: []byte(amount)}}, nil))))
	}
	set("1")
	if _, fused := set("1"); !fused {
		t.Error("the call was not fused")
	}
	if outcome, _ := set("40000"); outcome != "" {
		t.Errorf("the call gave %s", outcome)
	}
}

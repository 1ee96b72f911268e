package txn

import (
	"context"
	"encoding/binary"
	"math"
	"runtime"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"tidewater/internal/base/actor/actortest"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/governor"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/recent"
	"tidewater/internal/base/wire"
	"tidewater/internal/storage/store"
)

// uniform is a session whose snapshot has the same value under every key, and nothing in any span.
type uniform struct {
	*session
	value []byte
}

func (u uniform) fill(rows []recent.Row) error {
	for i := range rows {
		rows[i].Value = u.value
	}
	return nil
}

func (u uniform) fillWithin(rows []recent.Row, _ int) error { return u.fill(rows) }

func (uniform) scan(*store.Scan, []byte) (store.Page, error) { return store.Page{}, nil }

func newTestGateway(t *testing.T) *Gateway {
	return NewGateway(actortest.NewEnv(t), cluster.NewBoard(cluster.Process{Node: "east-1"}, clock.System()), nil, nil, NewParker)
}

func beginUniform(g *Gateway, role string, value []byte) *session {
	s := g.newSession()
	s.opts.Role = role
	s.attempt.reset(uniform{s, value})
	return s
}

func numberedKey(n, size int) keys.Key {
	return keys.Append(nil, keys.FirstUserTable, binary.BigEndian.AppendUint32(make([]byte, size), uint32(n)))
}

func TestReadsOfAnySizeMakeABoundedRequest(t *testing.T) {
	large := make([]byte, 1<<20)
	scan := func(s *session, span keys.Span, opts ScanOptions) error {
		span.Table = keys.FirstUserTable
		return s.Scan(span, opts, func(keys.Key, []byte) (bool, error) { return true, nil })
	}
	get := func(s *session, key keys.Key) error { _, err := s.Get(key, Plain); return err }
	for name, c := range map[string]struct {
		count int
		value []byte
		read  func(s *session, n int) error
	}{
		"many keys":    {2 * maxReadKeys, nil, func(s *session, n int) error { return get(s, numberedKey(n, 0)) }},
		"long keys":    {20_000, nil, func(s *session, n int) error { return get(s, numberedKey(n, 8000)) }},
		"large values": {2000, large, func(s *session, n int) error { return get(s, numberedKey(n, 0)) }},
		"wide spans":   {maxSpans, nil, func(s *session, n int) error { return scan(s, keys.Span{Start: numberedKey(n, 0)}, ScanOptions{}) }},
		"long edges":   {200, nil, func(s *session, _ int) error { return scan(s, keys.Span{Start: large, Narrow: true}, ScanOptions{}) }},
		"long filters": {200, nil, func(s *session, _ int) error { return scan(s, keys.Span{Narrow: true}, ScanOptions{Filter: large}) }},
	} {
		g := newTestGateway(t)
		s := beginUniform(g, "reader", c.value)
		for n := range c.count {
			if err := c.read(s, n); err != nil {
				t.Fatalf("%s: read %d: %v", name, n, err)
			}
		}
		request := s.request(Serializable, nil)
		if size := len(wire.Append(nil, request)); size > 8<<20 || len(request.Accesses) > maxReadKeys || len(request.Spans) > 2000 {
			t.Errorf("%s: the request has %d keys and %d spans in %d MiB", name, len(request.Accesses), len(request.Spans), size>>20)
		}
		// What it has not recorded must still be checked.
		if last := request.Spans[len(request.Spans)-1]; !last.Bare || !last.Span.Contains(numberedKey(0, 0)) || last.Span.Narrow {
			t.Errorf("%s: the last span is not the whole table", name)
		}
		if used := g.memory.Used(); used > 160<<20 {
			t.Errorf("%s: the transaction keeps %d MiB", name, used>>20)
		}
		if s.attempt.reset(s); g.memory.Used() != 0 {
			t.Errorf("%s: %d bytes were not given back", name, g.memory.Used())
		}
	}
}

func TestOneRoleCannotTakeAllTheMemoryForTransactions(t *testing.T) {
	g, value := newTestGateway(t), make([]byte, 100<<20)
	read := func(role string, value []byte) pgerr.Code {
		if _, err := beginUniform(g, role, value).Get(numberedKey(0, 0), Plain); err != nil {
			return pgerr.From(err).Code
		}
		return ""
	}
	open := 0
	for ; open < 100 && read("greedy", value) == ""; open++ {
	}
	if code := read("greedy", value); code != pgerr.Overloaded || open*len(value) > nodeMemory {
		t.Errorf("after %d large transactions the next gave %q", open, code)
	}
	if other, small := read("modest", value), read("greedy", value[:1000]); other != "" || small != "" {
		t.Errorf("another role then got %q, and a small transaction %q", other, small)
	}
}

// napper is a Parker for a session that only sleeps. It calls meanwhile once for each sleep.
type napper struct {
	env       *actortest.Env
	meanwhile func()
}

func (napper) Unpark() {}

func (n napper) Park(context.Context) bool {
	n.env.Time = n.env.Take()[0].(*sleepCall).until
	n.meanwhile()
	return true
}

func TestLargeRequestsGoOneAtATimeAndSmallOnesPass(t *testing.T) {
	g, naps := newTestGateway(t), 0
	prepare := func(rows int, meanwhile func()) *session {
		s := beginUniform(g, "loader", nil)
		s.ctx, s.parker = t.Context(), napper{g.env.(*actortest.Env), meanwhile}
		for n := range rows {
			s.Write(keys.Insert, numberedKey(n, 0), []byte{1})
		}
		return s
	}
	nap := func() { naps++ }
	first, err := prepare(100_000, nap).makeWay()
	if _, smallErr := prepare(1000, nap).makeWay(); err != nil || smallErr != nil || naps > 0 {
		t.Fatalf("a large request and a small one got %v and %v, and slept %d times", err, smallErr, naps)
	}
	if _, err := prepare(100_000, nap).makeWay(); err == nil || pgerr.From(err).Code != pgerr.Overloaded {
		t.Errorf("one that never had room got %v", err)
	}
	if _, err := prepare(100_000, func() { g.bulk.Return("loader", first) }).makeWay(); err != nil {
		t.Errorf("one that waited for the first got %v", err)
	}
}

func TestBareNamesAreBoundedAndPaced(t *testing.T) {
	names, now := nameQuotas{roles: map[string]nameQuota{}}, time.Hour
	const cost = 1000
	flood := func(role string, length time.Duration) (spent int) {
		for end := now + length; now < end; {
			wait, ok := names.spend(role, cost, now, time.Second)
			if now += wait; ok {
				spent += cost
			} else {
				now += 10 * time.Millisecond
			}
		}
		return spent
	}
	if spent := flood("hostile", time.Second); spent > namePace.Burst+namePace.PerSecond+cost {
		t.Errorf("it wrote %d bytes in its first second", spent)
	}
	if spent := flood("hostile", time.Hour); spent > nameAllowance.Burst+3600*nameAllowance.PerSecond {
		t.Errorf("it wrote %d bytes in an hour", spent)
	}
	if spent := flood("other", time.Second); spent < namePace.PerSecond {
		t.Errorf("another role could then write only %d bytes", spent)
	}
	flood("busy", time.Minute)
	names.earn("busy", cost, now)
	for range nameReward {
		if _, ok := names.spend("busy", cost, now, time.Second); !ok {
			t.Fatal("a write did not earn its bare names")
		}
	}
}

func TestNotificationsWithoutAWriteAreBoundedAndPaced(t *testing.T) {
	g := newTestGateway(t)
	env := g.env.(*actortest.Env)
	send := func(role string, count int, others ...keys.Key) pgerr.Code {
		s := beginUniform(g, role, nil)
		s.ctx, s.parker = t.Context(), napper{env, func() {}}
		for n := range count {
			s.Write(keys.Delete, numberedKey(n, 20).In(keys.NotificationTable), nil)
		}
		for _, key := range others {
			s.Write(keys.Insert, key, []byte{1})
		}
		weight, err := s.makeWay()
		if g.bulk.Return(role, weight); err != nil {
			return pgerr.From(err).Code
		}
		return ""
	}
	if bare, beside := send("hostile", 100_000), send("loader", 100_000, numberedKey(0, 0)); bare != pgerr.LimitExceeded || beside != "" {
		t.Errorf("100,000 notifications got %q alone, and %q beside a write", bare, beside)
	}
	began := env.Time
	for range 10 {
		if code := send("hostile", 20_000); code != "" {
			t.Fatalf("20,000 notifications got %q", code)
		}
	}
	flooded := env.Time
	if code := send("other", 20_000); flooded-began < 7*time.Second || code != "" || env.Time != flooded {
		t.Errorf("200,000 took %v, and another role's then got %q after %v", flooded-began, code, env.Time-flooded)
	}
}

func TestNotificationsBesideAWriteArePacedAsRowsAre(t *testing.T) {
	g := newTestGateway(t)
	env := g.env.(*actortest.Env)
	const took = 400 * time.Millisecond
	var waited time.Duration
	for range 2 {
		s := beginUniform(g, "hostile", nil)
		s.ctx, s.parker = t.Context(), napper{env, func() {}}
		s.Write(keys.Insert, numberedKey(0, 0), []byte{1})
		for n := range 40_000 {
			s.Write(keys.Delete, numberedKey(n, 20).In(keys.NotificationTable), nil)
		}
		began := env.Time
		weight, err := s.makeWay()
		if err != nil {
			t.Fatal(err)
		}
		waited = env.Time - began
		env.Time += took
		s.giveWay(weight, began+waited)
	}
	if waited < took {
		t.Errorf("the second commit waited %v", waited)
	}
}

func TestARoleWithManyPinsDisplacesOnlyItsOwn(t *testing.T) {
	var many []int64
	for second := range int64(3 * maxPins) {
		many = append(many, 100+second, 100+second)
	}
	pins := rankPins(map[string][]int64{"hostile": slices.Clone(many), "backup": {7}, "report": {100}})
	for _, want := range []cluster.Pin{{Second: 7}, {Second: 100}, {Second: many[len(many)-1]}} {
		if len(pins) != maxPins || !slices.Contains(pins, want) {
			t.Errorf("there are %d pins, and %v should be among them", len(pins), want)
		}
	}
}

func TestDeltasAreCountedInTheirRequest(t *testing.T) {
	for name, c := range map[string]struct{ rows, old, delta int }{
		"long deltas":      {rows: 4000, old: 8, delta: 1600},
		"large old values": {rows: 100, old: 1 << 20, delta: 2},
	} {
		s := beginUniform(newTestGateway(t), "app", make([]byte, c.old))
		s.oneMessage = true
		for n := range c.rows {
			key := numberedKey(n, 0)
			if _, err := s.Get(key, Plain); err != nil {
				t.Fatal(err)
			}
			if err := s.Write(keys.Update, key, []byte("cleared")); err != nil {
				t.Fatal(err)
			}
			s.Commutative(key, make([]byte, c.delta))
		}
		if size := len(wire.Append(nil, s.request(Serializable, nil))); size > 3*s.requestBytes() || size > 16<<20 {
			t.Errorf("%s: a request of %d bytes counts as %d", name, size, s.requestBytes())
		}
	}
}

// fill writes rows, each with some index entries, until it is refused or has written enough. It returns how many it wrote.
func fill(s *session, rows, indexes int) (int, error) {
	for n := range rows {
		table := keys.FirstUserTable
		for range 1 + indexes {
			if err := s.Write(keys.Insert, numberedKey(n, 0).In(table), nil); err != nil {
				return n, err
			}
			table, _ = table.Sibling()
		}
	}
	return rows, nil
}

func TestOnlyIndexesTakeACommitBeyondTheUsualLimit(t *testing.T) {
	for _, c := range []struct{ indexes, want int }{{0, maxUsualWrites}, {2, maxIndexedRows}, {14, maxWholeWrites / 15}} {
		s := beginUniform(newTestGateway(t), "loader", nil)
		wrote, err := fill(s, maxWholeWrites, c.indexes)
		if wrote != c.want || err == nil || pgerr.From(err).Code != pgerr.LimitExceeded {
			t.Errorf("with %d indexes it wrote %d rows, and got %v", c.indexes, wrote, err)
		}
	}
}

func TestBulkLoadMayPassTheUsualLimit(t *testing.T) {
	s := beginUniform(newTestGateway(t), "tidewater", nil)
	s.opts.Bulk = true
	if wrote, err := fill(s, maxUsualWrites+1, 0); err != nil {
		t.Errorf("it wrote %d rows, and got %v", wrote, err)
	}
}

// An update of 100,000 primary keys takes all the room for rows, and its transaction may still change those.
func TestKeysThatAreWrittenAgainNeedNoRoom(t *testing.T) {
	s := beginUniform(newTestGateway(t), "loader", nil)
	if _, err := fill(s, maxIndexedRows, 2); err != nil {
		t.Fatal(err)
	}
	for _, op := range []keys.Op{keys.Update, keys.Delete} {
		if err := s.Write(op, numberedKey(0, 0).In(keys.FirstUserTable), nil); err != nil {
			t.Error(err)
		}
	}
}

func TestPaddingOfACommitIsBounded(t *testing.T) {
	s := beginUniform(newTestGateway(t), "loader", nil)
	for range 100_000 {
		if err := s.Padded(10_000); err != nil {
			t.Fatal(err)
		}
	}
	if err := s.Padded(100 << 20); err == nil || pgerr.From(err).Code != pgerr.LimitExceeded {
		t.Errorf("over a gibibyte of spaces gave %v", err)
	}
}

func TestRoleRestsAfterAHeavyCommit(t *testing.T) {
	g := newTestGateway(t)
	env := g.env.(*actortest.Env)
	const took = 400 * time.Millisecond
	commit := func(role string, rows int) (waited time.Duration) {
		s := beginUniform(g, role, nil)
		defer s.attempt.reset(s)
		s.ctx, s.parker = t.Context(), napper{env, func() {}}
		if _, err := fill(s, rows, 0); err != nil {
			t.Fatal(err)
		}
		began := env.Time
		weight, err := s.makeWay()
		if err != nil {
			t.Fatal(err)
		}
		waited, sent := env.Time-began, env.Time
		if rows > 10_000 {
			env.Time += took
		}
		s.giveWay(weight, sent)
		return waited
	}
	first, modest, second, other := commit("loader", 40_000), commit("loader", 10_000), commit("loader", 40_000), commit("other", 40_000)
	if first != 0 || modest != 0 || second < took || second > 2*took || other != 0 {
		t.Errorf("they waited %v, %v, %v and %v", first, modest, second, other)
	}
	beginUniform(g, "gate", nil).noteRole()
	commit("loader", 40_000)
	if waited := commit("loader", 40_000); waited < 5*took {
		t.Errorf("beside another role it waited %v", waited)
	}
}

func TestWideRowIsNotKeptAboveTheLimitOfTheHeap(t *testing.T) {
	runtime.GC()
	before := debug.SetMemoryLimit(1 << 10)
	governor.LimitHeap()
	debug.SetMemoryLimit(before)
	defer func() {
		debug.SetMemoryLimit(math.MaxInt64 - 1)
		governor.LimitHeap()
		debug.SetMemoryLimit(before)
	}()
	g, key := newTestGateway(t), keys.Append(nil, keys.FirstUserTable, []byte("terms"))
	if _, err := beginUniform(g, "app", make([]byte, 100<<10)).Get(key, Plain); err != nil {
		t.Errorf("a small statement gets %v", err)
	}
	if _, err := beginUniform(g, "app", make([]byte, 1<<20)).Get(key, Plain); err == nil || pgerr.From(err).Code != pgerr.Overloaded {
		t.Errorf("a reader of a wide row gets %v", err)
	}
}

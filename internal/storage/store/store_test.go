package store

import (
	"bytes"
	"log/slog"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/base/actor/actortest"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
)

const testTable = keys.FirstUserTable

// rig is a Store on the real Engine, and a record of what it should hold at each timestamp.
type rig struct {
	*Store
	t      *testing.T
	env    *actortest.Env
	fs     *vfs.MemFS
	random *rand.Rand
	states map[clock.Timestamp]map[string]recent.Row
	// damaged says that the test harms the files on purpose.
	damaged bool
}

func newRig(t *testing.T) *rig {
	r := &rig{t: t, env: actortest.NewEnv(t), random: rand.New(rand.NewPCG(1, 2)), states: map[clock.Timestamp]map[string]recent.Row{0: {}}}
	r.boot(vfs.NewCrashableMem())
	return r
}

func (r *rig) boot(fs *vfs.MemFS) { r.bootOn(fs, fs) }

// bootOn opens the store through a wrapper of the disk.
func (r *rig) bootOn(fs *vfs.MemFS, wrapper vfs.FS) {
	engine, err := OpenEngine(wrapper, "store", 1<<20, slog.New(slog.DiscardHandler))
	if err != nil {
		r.t.Fatal(err)
	}
	s, err := Open(r.env, engine, time.Hour)
	if err != nil {
		r.t.Fatal(err)
	}
	r.Store, r.fs = s, fs
	r.t.Cleanup(func() {
		if err := engine.Damage(); err != nil && !r.damaged {
			r.t.Error(err)
		}
		s.Close()
		if err := engine.Close(); err != nil {
			r.t.Errorf("something is still open: %v", err)
		}
	})
}

func testKey(n int) keys.Key { return keys.Append(nil, testTable, []byte{byte(n)}) }

// commit lets some time pass, and then applies writes.
func (r *rig) commit(after time.Duration, view *cluster.View, writes ...keys.Write) clock.Timestamp {
	state, at := maps.Clone(r.states[r.Frontier()]), r.Frontier().Add(after)
	for _, w := range writes {
		state[string(w.Key)] = recent.Row{Key: w.Key, Version: at, Value: w.Value}
	}
	r.states[at] = state
	r.env.Time += after
	r.Advance(at, func(apply func(clock.Timestamp, []keys.Write)) { apply(at, writes) })
	r.Tend(view)
	return at
}

func (r *rig) commitAny() clock.Timestamp {
	w := keys.Write{Key: testKey(r.random.IntN(40)), Value: [][]byte{nil, {}, {byte(len(r.states))}}[r.random.IntN(3)]}
	return r.commit(200*time.Millisecond, &cluster.View{}, w)
}

// check compares a read and a scan, in pages, with the record.
func (r *rig) check(at clock.Timestamp) {
	r.t.Helper()
	same := func(a, b recent.Row) bool {
		return a.Version == b.Version && bytes.Equal(a.Value, b.Value) && (a.Value == nil) == (b.Value == nil)
	}
	key := testKey(r.random.IntN(40))
	if got, refusal := r.Get(key, at); refusal != Answered || !same(got, r.states[at][string(key)]) {
		r.t.Fatalf("%x at %d is %v (refusal %d), want %v", key, at, got, refusal, r.states[at][string(key)])
	}
	whole := Scan{
		Span:    keys.Span{Table: testTable, Start: []byte{byte(r.random.IntN(20))}, End: []byte{byte(15 + r.random.IntN(30))}},
		Buckets: keys.All, Reverse: r.random.IntN(2) == 0, Limit: 1 + r.random.IntN(12), Since: clock.Timestamp(r.random.IntN(2)) * at / 2,
	}
	var got []recent.Row
	for q, more := whole, true; more; {
		page, refusal := r.Scan(&q, at)
		if refusal != Answered {
			r.t.Fatalf("a scan at %d got refusal %d", at, refusal)
		}
		got, more = append(got, page.Rows...), page.More
		_, q.Span = q.Split(page.Edge)
	}
	want := whole.Sort(slices.DeleteFunc(slices.Collect(maps.Values(r.states[at])), func(row recent.Row) bool {
		return !whole.Span.Contains(row.Key) || row.Version <= whole.Since || whole.Since == 0 && row.Value == nil
	}))
	if !slices.EqualFunc(got, want, same) {
		r.t.Fatalf("%+v at %d gives\n%v, want\n%v", whole, at, got, want)
	}
}

func (r *rig) expect(key keys.Key, at clock.Timestamp, want Refusal) recent.Row {
	r.t.Helper()
	row, refusal := r.Get(key, at)
	if refusal != want {
		r.t.Fatalf("a read of %x at %d got refusal %d, want %d", key, at, refusal, want)
	}
	return row
}

func TestReadsAreExactAtEveryRecentTimestamp(t *testing.T) {
	r := newRig(t)
	var stamps []clock.Timestamp
	for range 300 {
		// The disk is often some layers behind.
		if stamps = append(stamps, r.commitAny()); r.random.IntN(8) == 0 {
			r.env.Settle()
		} else if r.random.IntN(8) == 0 {
			r.FlushSoon()
		}
		r.check(stamps[max(len(stamps)-1-r.random.IntN(15), 0)])
	}
	r.env.Settle()
	r.expect(testKey(1), r.Frontier()+1, Behind)
	r.expect(testKey(1), stamps[0], TooOld)
}

// Three buckets have 1,500 rows each, which are taken from both ends.
func TestScansOfQueuesAreExact(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow")
	}
	r := newRig(t)
	change := func(from, to int, value []byte) (writes []keys.Write) {
		for n := 3 * from; n < 3*to; n++ {
			writes = append(writes, keys.Write{Key: append(testKey(18+n%3), byte(n/3>>8), byte(n/3)), Value: value})
		}
		return writes
	}
	r.commit(time.Second, &cluster.View{}, change(0, 1500, []byte{1})...)
	for taken := 0; taken < 750; taken += 75 {
		at := r.commit(700*time.Millisecond, &cluster.View{}, slices.Concat(change(taken, taken+75, nil), change(1425-taken, 1500-taken, nil))...)
		r.env.Settle()
		for range 12 {
			r.check(at)
		}
	}
	if len(r.layers[len(r.layers)-2].base.graveyards.ends) == 0 {
		t.Error("no run of deleted rows was noted")
	}
}

// A page that a snapshot remembers must show neither later writes, nor what an earlier reader did to it.
func TestRepeatedScansAreExact(t *testing.T) {
	r := newRig(t)
	q := Scan{Span: keys.Span{Table: testTable}, Buckets: keys.All, Limit: 40}
	remembered := 0
	for range 100 {
		at := r.commitAny()
		r.env.Settle()
		want := q.Sort(slices.DeleteFunc(slices.Collect(maps.Values(r.states[at])), func(row recent.Row) bool { return row.Value == nil }))
		for range 3 {
			page, _ := r.Scan(&q, at)
			if !reflect.DeepEqual(page.Rows, want) && len(page.Rows)+len(want) > 0 {
				t.Fatalf("at %d the scan gives\n%v, want\n%v", at, page.Rows, want)
			}
			clear(page.Rows)
		}
		layers, _ := r.find(at, keys.All)
		remembered += len(layers[0].base.pages.kept)
	}
	if remembered == 0 {
		t.Error("no page was remembered")
	}
}

func TestPowerLossLeavesAStoreThatIsMerelyBehind(t *testing.T) {
	r := newRig(t)
	for range 4 {
		for i := range 30 {
			if r.commitAny(); i == 10 {
				r.FlushSoon()
			}
			r.env.Settle()
		}
		promised, reached := r.Status().Flushed, r.Frontier()
		r.boot(r.fs.CrashClone(vfs.CrashCloneCfg{}))
		if promised == 0 || r.Frontier() < promised || r.Frontier() >= reached {
			t.Fatalf("the store is back at %d; it had reached %d, and promised %d", r.Frontier(), reached, promised)
		}
		for range 20 {
			r.check(r.Frontier())
		}
	}
}

func TestPinKeepsASnapshot(t *testing.T) {
	r := newRig(t)
	at := r.commitAny()
	pinned := &cluster.View{Peers: []cluster.Peer{{Status: &cluster.Status{Pins: cluster.Pins{{Second: cluster.PinOf(at)}}}}}}
	for n := range 40 {
		r.commit(5*time.Second, pinned, keys.Write{Key: testKey(n), Value: []byte("later")})
		r.env.Settle()
		r.check(at)
	}
	r.commitAny()
	r.expect(testKey(1), at, TooOld)
}

func TestBucketThatIsGivenUpIsNotServedUntilCopied(t *testing.T) {
	r, key := newRig(t), testKey(1)
	before := r.commit(time.Second, &cluster.View{}, keys.Write{Key: key, Value: []byte("old")})
	rest := keys.All
	rest.Remove(key.Bucket())
	r.commitAny()
	r.Hold(rest)
	r.expect(key, r.commitAny(), NotHere)
	r.Hold(keys.All)
	r.env.Settle()
	r.expect(key, r.commitAny(), NotHere)
	if row := r.expect(key, before, Answered); string(row.Value) != "old" || r.Status().Complete != rest {
		t.Errorf("the old snapshot has %q, and the complete buckets are %x", row.Value, r.Status().Complete)
	}
}

func TestTombstonesNamesAndDroppedTablesGo(t *testing.T) {
	r, view := newRig(t), &cluster.View{}
	name, doomed := keys.Append(nil, keys.NameTable, []byte("n")), keys.Append(nil, testTable+1, nil)
	pass := func(d time.Duration) clock.Timestamp {
		for range 3 {
			r.commit(d/3, view)
			r.FlushSoon()
			r.env.Settle()
		}
		return r.Frontier()
	}
	r.commit(time.Second, view, keys.Write{Key: testKey(1)}, keys.Write{Key: testKey(2)}, keys.Write{Key: name, Value: []byte{1}}, keys.Write{Key: doomed, Value: []byte{1}})
	if at := pass(5 * time.Minute); r.expect(testKey(1), at, Answered).Version == 0 {
		t.Error("a tombstone has gone while a transaction may still need it")
	}
	r.commit(time.Second, view, keys.Write{Key: testKey(2), Value: []byte("back")}, keys.Write{Key: keys.Dropped(testTable + 1), Value: []byte{}})
	for _, c := range []struct {
		after time.Duration
		key   keys.Key
		kept  bool
	}{{time.Minute, doomed, false}, {10 * time.Minute, testKey(1), false}, {time.Minute, name, true}, {time.Hour, name, false}, {time.Minute, testKey(2), true}} {
		at := pass(c.after)
		if row := r.expect(c.key, at, Answered); (row.Value != nil) != c.kept || !c.kept && row.Version != horizon(at) {
			t.Errorf("%x is %v at %v", c.key, row, r.Frontier().Sub(0))
		}
	}
}

func TestLeapOfTimeHidesNoDeletionAndTakesNoName(t *testing.T) {
	r, view := newRig(t), &cluster.View{}
	name := keys.Append(nil, keys.NameTable, []byte("n"))
	before := r.commit(time.Second, view, keys.Write{Key: testKey(1), Value: []byte{1}}, keys.Write{Key: name, Value: []byte{1}})
	r.commit(time.Second, view, keys.Write{Key: testKey(1)})
	for range 3 {
		r.Advance(r.Frontier().Add(100*time.Hour), func(func(clock.Timestamp, []keys.Write)) {})
		r.FlushSoon()
		r.env.Settle()
	}
	if row := r.expect(testKey(1), r.Frontier(), Answered); row.Version <= before {
		t.Errorf("a row that was deleted after %d seems unchanged since %d", before, row.Version)
	}
	since := Scan{Span: keys.Span{Table: testTable}, Buckets: keys.All, Limit: 10, Since: before}
	if page, refusal := r.Scan(&since, r.Frontier()); refusal != TooOld {
		t.Errorf("a scan for changes from behind the horizon gives %v", page)
	}
	if r.expect(name, r.Frontier(), Answered).Value == nil {
		t.Error("a name has gone after seconds of running time")
	}
}

func TestRunningTimeOutlastsARestart(t *testing.T) {
	r, name := newRig(t), keys.Append(nil, keys.NameTable, []byte("n"))
	r.commit(time.Second, &cluster.View{}, keys.Write{Key: name, Value: []byte{1}})
	r.FlushSoon()
	for _, kept := range []bool{true, false} {
		for range 4 {
			r.commit(10*time.Minute, &cluster.View{})
			r.FlushSoon()
			r.env.Settle()
			r.Tend(&cluster.View{})
			r.env.Settle()
		}
		if row := r.expect(name, r.Frontier(), Answered); (row.Value != nil) != kept {
			t.Errorf("after running for %v the name is %v", r.running(), row)
		}
		r.env.Time += 5 * time.Hour // The node is down meanwhile.
		r.boot(r.fs.CrashClone(vfs.CrashCloneCfg{}))
	}
}

func TestFastClockTakesNoNameEarly(t *testing.T) {
	for what, c := range map[string]struct{ own, cluster time.Duration }{
		"this node's, by far": {3 * time.Minute, time.Minute},
		"all, by a fifth":     {72 * time.Second, 72 * time.Second},
	} {
		r, name := newRig(t), keys.Append(nil, keys.NameTable, []byte("n"))
		r.commit(time.Second, &cluster.View{}, keys.Write{Key: name, Value: []byte{1}})
		for minute := range 80 {
			r.FlushSoon()
			r.env.Settle()
			r.Tend(&cluster.View{})
			r.env.Settle()
			if kept := r.expect(name, r.Frontier(), Answered).Value != nil; minute <= 60 && !kept || minute == 79 && kept {
				t.Fatalf("with %s: after %d minutes the name is kept: %v", what, minute, kept)
			}
			r.env.Time += c.own - c.cluster
			r.commit(c.cluster, &cluster.View{})
		}
	}
}

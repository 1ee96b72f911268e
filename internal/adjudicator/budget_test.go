package adjudicator

import (
	"slices"
	"testing"
	"time"

	"tidewater/internal/adjudicator/conflict"
	"tidewater/internal/adjudicator/lock"
	"tidewater/internal/base/actor"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
	"tidewater/internal/storage/store"
	"tidewater/internal/transport"
)

// costing makes the bench's reruns take the work that cost gives for a request's number, and returns the
// work done so far.
func (b *bench) costing(cost func(n int) Result) (total *time.Duration) {
	run, total := b.reruns.Run, new(time.Duration)
	b.reruns.Run = func(source Source, program []byte, allowed Allowance) Result {
		wanted := cost(int(program[0]))
		result := wanted
		if wanted.Work > allowed.Work && wanted.Ending == Finished {
			result.Ending, result.Work = OutOfWork, allowed.Work
		} else if wanted.Ending == Finished {
			result.Writes = run(source, program, allowed).Writes
		}
		*total += result.Work
		return result
	}
	return total
}

func ownRow(n int) Access { return rewrite(keys.Append(nil, keys.FirstUserTable, []byte{byte(n)}), 1) }

func TestCostlyRerunsDelayOthersByOneTurnAtMost(t *testing.T) {
	const crowd, cheap, otherClient = 200, 200, 201
	b := newBench(t)
	total := b.costing(func(n int) Result {
		switch n {
		case cheap:
			return Result{Work: cheapWork}
		case otherClient:
			return Result{Work: MaxWork, Client: 2}
		}
		return Result{Work: MaxWork, Client: 1}
	})
	for n := range otherClient + 1 {
		b.send(ownRow(n))
	}
	for turn := 0; len(b.order) < len(b.sent); turn++ {
		before := *total
		wait := b.Flush()
		switch {
		case turn == 0 && !slices.Contains(b.order, cheap):
			t.Fatal("a cheap rerun waited for costly ones")
		case turn == 3 && !slices.Contains(b.order, otherClient):
			t.Fatal("a costly rerun waited for all those of another client")
		case turn > 0 && *total-before > turnWork+MaxWork:
			t.Fatalf("turn %d took %v", turn, *total-before)
		case wait > 0 && len(b.order) < len(b.sent):
			t.Fatal("the adjudicator rests while reruns wait")
		case turn > crowd+2:
			t.Fatalf("only %d reruns have finished", len(b.order))
		}
	}
	if got := b.Counters.Commits.Load(); got != uint64(len(b.sent)) {
		t.Errorf("%d of %d committed", got, len(b.sent))
	}
}

func TestARerunThatNeverFitsGoesBackToItsGateway(t *testing.T) {
	for _, never := range []Result{{Work: MaxWork + 1}, {Ending: Stopped, Work: maxTime}} {
		b := newBench(t)
		total := b.costing(func(int) Result { return never })
		b.submit(ownRow(0))
		b.runFor(time.Second)
		if b.Counters.Commits.Load() != 0 || b.Counters.Conflicts.Load() != 1 || *total > maxStops*maxTime {
			t.Errorf("%+v: %d commits and %d verdicts, after %v", never, b.Counters.Commits.Load(), b.Counters.Conflicts.Load(), *total)
		}
	}
}

// sendRequest sends the bench's nth request.
func (b *bench) sendRequest(n uint64, r Request) {
	r.ID, r.Ticket, r.Timeout = n, n, time.Minute
	stream := transport.Stream{Out: wire.Encoder(nil)}
	Submit(&stream, &r)
	b.Handle(b.gateway, &transport.Packet{Epoch: 1, From: actor.Gateway, To: b.board.Self.Boot, Seq: n, Data: stream.Out.Buffer()})
}

// filtering makes the bench's filters take some work to say that a row does not match, and returns the work done so far.
func (b *bench) filtering(each time.Duration) (total *time.Duration) {
	total = new(time.Duration)
	b.reruns.Compile = func(_ []byte, spent *time.Duration) Match {
		return func(keys.Key, []byte) bool {
			*spent, *total = *spent+each, *total+each
			return false
		}
	}
	return total
}

func TestCostlyFiltersDelayOthersByOneTurnAtMost(t *testing.T) {
	const crowd, writes = 50, 100
	for each, want := range map[time.Duration]uint64{maxFilterWork / 2 / writes: crowd, 2 * maxFilterWork / writes: 0} {
		b := newBench(t)
		total, before := b.filtering(each), b.term.last
		for n := range writes {
			b.submit(ownRow(n))
		}
		for n := range uint64(crowd) {
			b.sendRequest(writes+n, Request{Checked: before, Spans: []SpanRead{{Span: keys.Span{Table: keys.FirstUserTable}, Filter: []byte{1}}}})
		}
		if most := turnWork + maxFilterWork + crowd*(cheapWork+each); *total > most {
			t.Errorf("the checks took %v at once, and not %v", *total, most)
		}
		b.runFor(time.Second)
		if commits, conflicts := b.Counters.Commits.Load()-writes, b.Counters.Conflicts.Load(); commits != want || commits+conflicts != crowd {
			t.Errorf("with matches of %v, %d committed and %d conflicted", each, commits, conflicts)
		}
	}
}

func TestCachedRangeThatCostsMuchToKeepIsDropped(t *testing.T) {
	const each = 8 * time.Microsecond
	b := newBench(t)
	total, q := b.filtering(each), &store.Scan{Span: keys.Span{Table: keys.FirstUserTable}}
	b.term.addRange(&spanItem{Predicate: conflict.Predicate{Span: q.Span}, fetched: true, current: true}, q, []byte{1})
	for n := range 10_000 {
		b.term.rangeCache.apply(keys.Write{Key: numbered(n), Value: []byte{1}})
	}
	if cache := &b.term.rangeCache; *total > maxFilterWork/2+each || cache.find(q, []byte{1}) != nil || cache.count != 0 {
		t.Errorf("its filter took %v of one commit, and %d ranges are cached", *total, cache.count)
	}
}

func TestFiltersOfReservationsShareABoundInEachTurn(t *testing.T) {
	const each = 8 * time.Microsecond
	b := newBench(t)
	total := b.filtering(each)
	locks := []lock.Lock{{Span: &conflict.Predicate{Span: keys.Span{Table: keys.FirstUserTable}}, Filter: []byte{1}}}
	b.term.adopt(locks)
	write := lock.ForWrite(keys.Write{Key: numbered(0), Value: []byte{1}})
	for tries := 0; !locks[0].Excludes(&write) && tries < 100_000; tries++ {
	}
	if *total > maxLockWork+each {
		t.Errorf("they took %v of one turn", *total)
	}
	if b.Flush(); locks[0].Excludes(&write) {
		t.Error("in the next turn, a reservation keeps out a row that it does not match")
	}
}

func TestQueueThatIsFarBehindStaysOneCachedRange(t *testing.T) {
	b, whole := newBench(t), keys.Span{Table: keys.FirstUserTable}
	q := &store.Scan{Span: whole}
	for page := range 2 * maxPerScope {
		edge := []byte{byte(page + 1)}
		known, rest := q.Split(edge)
		b.term.addRange(&spanItem{Predicate: conflict.Predicate{Span: known}, fetched: true, current: true}, q, nil)
		if w := b.term.rangeCache.find(&store.Scan{Span: whole}, nil); !slices.Equal(w.span.End, edge) || b.term.rangeCache.count != 1 {
			t.Fatalf("after page %d there are %d ranges, and the first ends at %x", page, b.term.rangeCache.count, w.span.End)
		}
		q.Span = rest
	}
}

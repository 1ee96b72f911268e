package reservation

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidewater/internal/adjudicator/conflict"
	"tidewater/internal/adjudicator/lock"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
)

const (
	tick  = 10 * time.Millisecond
	lease = time.Second
)

func rowKey(row int) keys.Key { return keys.Append(nil, keys.FirstUserTable, []byte{byte(row)}) }

func forWriting(row int) lock.Lock { return lock.Lock{Mode: lock.Exclusive, Key: rowKey(row)} }

func forReading(from, to int) lock.Lock {
	return lock.Lock{Span: &conflict.Predicate{Span: keys.Span{Table: keys.FirstUserTable, Start: []byte{byte(from)}, End: []byte{byte(to)}}}}
}

// bench plays the adjudicator. A client keeps what it is granted for holdFor, and a commit takes no time.
type bench struct {
	Queue
	t            *testing.T
	now, holdFor time.Duration
	tickets      uint64
	commits      []*Request
	// grantedAt has each reservation's grant, and longest is the longest wait of a commit.
	grantedAt map[*Request]time.Duration
	granted   []*Request
	longest   time.Duration
	// written is when a commit last ended, and asked when that was last looked at for each request.
	written time.Duration
	asked   map[*Request]time.Duration
}

// write is a commit's Subject.
type write struct {
	writes []keys.Write
	since  time.Duration
}

func newBench(t *testing.T, holdFor time.Duration) *bench {
	return &bench{t: t, now: time.Hour, holdFor: holdFor, grantedAt: map[*Request]time.Duration{}, asked: map[*Request]time.Duration{}}
}

func (b *bench) request(locks ...lock.Lock) *Request {
	b.tickets++
	return b.requestOf(Client{Ticket: b.tickets}, locks...)
}

func (b *bench) requestOf(by Client, locks ...lock.Lock) *Request {
	r := &Request{Client: by, Age: clock.Timestamp(by.Ticket), Locks: locks}
	b.Enqueue(r, b.now)
	b.serve()
	return r
}

func (b *bench) commit(rows ...int) {
	w := &write{since: b.now}
	for _, row := range rows {
		w.writes = append(w.writes, keys.Write{Key: rowKey(row)})
	}
	c := &Request{Subject: w}
	b.commits = append(b.commits, c)
	b.try(c)
}

func (b *bench) try(c *Request) {
	w := c.Subject.(*write)
	if o, blocked := b.Obstacle(c.Client, w.writes, nil); blocked {
		var locks []lock.Lock
		for _, write := range w.writes {
			locks = append(locks, lock.ForWrite(write))
		}
		b.Block(c, locks, o, b.now)
		return
	}
	b.Done(c, false, b.now)
	b.written = b.now
	b.commits, b.longest = slices.DeleteFunc(b.commits, func(other *Request) bool { return other == c }), max(b.longest, b.now-w.since)
}

func (b *bench) serve() {
	for r := b.Next(b.now); r != nil; r = b.Next(b.now) {
		switch r.State() {
		case Granted:
			if b.grantedAt[r], b.granted = b.now, append(b.granted, r); !r.Explicit {
				b.StartLease(r, b.now, lease)
			}
		case Passing:
			b.try(r)
		case Deadlocked:
			if len(b.clients[r.Client].requests) == 1 {
				b.t.Fatal("a client with one request is in a deadlock")
			}
		}
	}
	if err := b.Check(b.commits); err != nil {
		b.t.Fatal(err)
	}
}

func (b *bench) step() {
	b.now += tick
	b.granted = slices.DeleteFunc(b.granted, func(r *Request) bool {
		if b.now >= b.grantedAt[r]+b.holdFor {
			b.Release(r.Client, b.now)
		}
		return r.State() != Granted
	})
	b.Tick(b.now, func(r *Request, _ []*lock.Lock) bool {
		since := b.asked[r]
		b.asked[r] = b.now
		return b.written > since
	})
	b.serve()
}

func TestEverybodyIsServedAndWritersInOrder(t *testing.T) {
	const rows, holdFor = 8, 100 * time.Millisecond
	for seed := range uint64(20) {
		r, b := rand.New(rand.NewPCG(seed, 0)), newBench(t, holdFor)
		var requests []*Request
		for range 500 {
			switch from := r.IntN(rows); r.IntN(12) {
			case 0:
				requests = append(requests, b.request(forWriting(from), forWriting(r.IntN(rows))))
			case 1:
				requests = append(requests, b.request(forReading(from, from+1+r.IntN(rows)), forWriting(r.IntN(4*rows))))
			case 2, 3, 4, 5:
				b.commit(from, r.IntN(rows), r.IntN(rows))
			}
			b.step()
		}
		for end := b.now + time.Minute; len(b.clients) > 0 && b.now < end; {
			b.step()
		}
		if len(b.grantedAt) != len(requests) || len(b.commits) > 0 || b.longest > 4*holdFor {
			t.Fatalf("seed %d: %d of %d requests were granted, and a commit waited %v", seed, len(b.grantedAt), len(requests), b.longest)
		}
		for i, younger := range requests {
			for _, older := range requests[:i] {
				written := older.Locks[len(older.Locks)-1]
				if b.grantedAt[younger] < b.grantedAt[older] && slices.ContainsFunc(younger.Locks, func(l lock.Lock) bool { return l.Excludes(&written) }) {
					t.Fatalf("seed %d: request %d passed %d, which writes one of its keys", seed, younger.Age, older.Age)
				}
			}
		}
	}
}

// There is always a request in line, and commits come to row 1 at a steady rate.
func TestShareOfTheTime(t *testing.T) {
	const holdFor, length = 100 * time.Millisecond, time.Minute
	for name, c := range map[string]struct {
		lock        lock.Lock
		commitEvery time.Duration
		least, most float64
	}{
		"a warm row":            {forWriting(1), 50 * time.Millisecond, 0.99, 1},
		"a hot row":             {forWriting(1), time.Millisecond, 0.19, 0.22},
		"a quiet predicate":     {forReading(0, 9), 2 * time.Second, 0.99, 1},
		"a busy predicate":      {forReading(0, 9), 50 * time.Millisecond, 0.19, 0.25},
		"beside the busy range": {forReading(2, 9), time.Millisecond, 0.99, 1},
	} {
		b := newBench(t, holdFor)
		var last *Request
		for start, next := b.now, b.now; b.now < start+length; b.step() {
			for last == nil || last.State() == Granted {
				last = b.request(c.lock, forWriting(100))
			}
			for ; next <= b.now; next += c.commitEvery {
				b.commit(1)
			}
		}
		if share := float64(len(b.grantedAt)-1) * float64(holdFor) / float64(length); share < c.least || share > c.most {
			t.Errorf("%s was reserved for %.3f of the time, and not %v to %v", name, share, c.least, c.most)
		}
	}
}

// Otherwise a client that may only read a table could keep all who lock its rows in line for many seconds.
func TestRestingReaderHoldsUpNobody(t *testing.T) {
	b := newBench(t, lease)
	b.request(forReading(0, 9))
	for b.Count(Granted) > 0 {
		b.commit(1)
		b.step()
	}
	report, writer, narrow := b.request(forReading(0, 9)), b.request(forWriting(1)), b.request(forReading(2, 3))
	if report.State() != Resting || writer.State() != Granted || narrow.State() != Granted {
		t.Errorf("the report is %v, a writer %v, and a reader of other rows %v", report.State(), writer.State(), narrow.State())
	}
}

func TestRestEndsWhenTheWritersHaveGone(t *testing.T) {
	b := newBench(t, lease)
	b.request(forReading(0, 9))
	for b.Count(Granted) > 0 {
		b.commit(1)
		b.step()
	}
	report, since := b.request(forReading(0, 9)), b.now
	for ; b.now < since+2*time.Second; b.step() {
		b.commit(1)
	}
	if report.State() != Resting {
		t.Fatalf("beside its writers the report is %v", report.State())
	}
	for since = b.now; report.State() == Resting; {
		b.step()
	}
	if rested := b.now - since; rested > 2*idleAfter+tick {
		t.Errorf("it rested for %v after the last write", rested)
	}
}

// In a chain each request writes a row that the next one reads, so all are Draining, and are granted one after another.
// Two chains never change hands at the same moment.
func TestCommitDoesNotWaitForChainsOfReservations(t *testing.T) {
	const length, holdFor = 24, 900 * time.Millisecond
	for _, after := range []time.Duration{0, 5 * time.Second} {
		b := newBench(t, holdFor)
		var rows []int
		for _, first := range []int{0, 100} {
			for row := first; row < first+length; row++ {
				b.request(forReading(row, row+1), forWriting(row+1))
				rows = append(rows, row+1)
			}
			for range 3 {
				b.step()
			}
		}
		if b.Count(Draining) != 2*(length-1) {
			t.Fatalf("%d are draining", b.Count(Draining))
		}
		for end := b.now + after; b.now < end; {
			b.step()
		}
		for b.commit(rows...); len(b.clients) > 0; {
			b.step()
		}
		if b.longest > 2*holdFor {
			t.Errorf("a commit that came after %v waited for %v", after, b.longest)
		}
	}
}

// Two requests are at the head of their lines, each behind a reservation of a row that it only reads. The commit comes after all four.
func TestCommitWaitsOnlyForReservationsInForce(t *testing.T) {
	const holdFor = 900 * time.Millisecond
	b := newBench(t, holdFor)
	for _, row := range []int{0, 10} {
		b.request(forWriting(row))
		b.request(forReading(row, row+1), forWriting(row+1))
		b.step()
	}
	for b.commit(10, 1); len(b.clients) > 0; {
		b.step()
	}
	if b.longest > holdFor {
		t.Errorf("the commit waited for %v", b.longest)
	}
}

// The holder of row 2 comes to wait behind an older request for rows 1 to 3, which only later finds row 2 in its way.
func TestRequestThatHoldsNothingIsNoVictim(t *testing.T) {
	b := newBench(t, time.Hour)
	b.tickets = 10
	first, holder := b.request(forWriting(1)), b.request(forWriting(2))
	older := b.requestOf(Client{Ticket: 1}, forWriting(1), forWriting(2), forWriting(3))
	more := b.requestOf(holder.Client, forWriting(3))
	b.Release(first.Client, b.now)
	if b.serve(); more.State() != Granted || older.State() != Queued {
		t.Errorf("the holder's second request is %v, and the older one %v", more.State(), older.State())
	}
}

// A request for other rows of the range, or with a filter that nothing meets, finds no writers of its own.
func TestIdleReaderForgivesNoDebtOfOthers(t *testing.T) {
	b := newBench(t, lease)
	b.request(forReading(0, 9))
	for b.Count(Granted) > 0 {
		b.commit(1)
		b.step()
	}
	for idle := b.request(forReading(1, 2)); idle.State() == Resting; {
		b.step()
	}
	if report := b.request(forReading(0, 9)); report.State() != Resting {
		t.Errorf("the next report is %v", report.State())
	}
}

func TestRetryIsNotRefusedARowForWhichOthersAwaitIt(t *testing.T) {
	b, row := newBench(t, lease), forWriting(1)
	retry := b.request(row)
	other := &Request{Client: Client{Ticket: 100}, Locks: []lock.Lock{row}, Explicit: true}
	b.Try(other, b.now)
	if b.serve(); other.State() != Draining || b.Taken(retry.Client, &row) || !b.Taken(Client{Ticket: 101}, &row) {
		t.Errorf("one that tries the row is %v, and for the retry it is taken: %v", other.State(), b.Taken(retry.Client, &row))
	}
}

// Ten clients have each reserved a thousand scans of the table, whose filters no write meets.
func TestWriteDoesNotVisitEverySpanAroundIt(t *testing.T) {
	const spans, rows = 1000, 200
	b, visits := newBench(t, lease), 0
	for range 10 {
		var locks []lock.Lock
		for range spans {
			l := forReading(0, 255)
			l.Span.Match = func(keys.Key, []byte) bool { visits++; return false }
			locks = append(locks, l)
		}
		b.request(locks...)
	}
	var writes []keys.Write
	for row := range rows {
		writes = append(writes, keys.Write{Key: rowKey(row), Value: []byte{1}})
	}
	if _, blocked := b.Obstacle(Client{}, writes, nil); blocked || visits > rows*spans/10 {
		t.Errorf("a commit of %d rows has visited %d spans, and is blocked: %v", rows, visits, blocked)
	}
	b.Seize(&Request{Client: Client{Ticket: 99}, Locks: []lock.Lock{forWriting(rows - 1)}}, b.now)
	b.serve()
	if _, blocked := b.Obstacle(Client{}, writes, nil); !blocked {
		t.Error("it passes a row that is reserved for writing")
	}
}

// A commit waits for a client's lock and for the rows that the client locks next, however late it does so.
func TestHolderPassesThoseWhoWaitForIt(t *testing.T) {
	b, holder := newBench(t, time.Hour), Client{Ticket: 1}
	for row := range 10 {
		r := &Request{Client: holder, Explicit: true, Locks: []lock.Lock{forWriting(row)}}
		b.Enqueue(r, b.now)
		if b.serve(); row == 0 {
			b.commit(0, 1, 2, 3, 4, 5, 6, 7, 8, 9)
		}
		for end := b.now + lease; b.now < end; {
			b.step()
		}
		if r.State() != Granted || len(b.commits) == 0 {
			t.Fatalf("its request for row %d is %v, and %d commits wait", row, r.State(), len(b.commits))
		}
	}
	b.Release(holder, b.now)
	if b.serve(); len(b.commits) > 0 {
		t.Error("the commit waits on")
	}
}

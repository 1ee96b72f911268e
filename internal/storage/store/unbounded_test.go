package store

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
	"tidewater/internal/base/staged"
)

// stepCounter counts how often the iterators of a snapshot move on.
type stepCounter struct {
	Snapshot
	steps int
}

func (c *stepCounter) Iterate(start, end []byte) (Iterator, error) {
	it, err := c.Snapshot.Iterate(start, end)
	return countedSteps{it, &c.steps}, err
}

type countedSteps struct {
	Iterator
	steps *int
}

func (it countedSteps) Next() bool {
	*it.steps++
	return it.Iterator.Next()
}

// Only the last job of a queue waits. The others have been deleted, but for any at its head that have failed.
func TestPollsPassDeletedRowsBehindALiveOneOnlyOnce(t *testing.T) {
	const jobs = 5000
	stepsOfThirdPoll := func(failed int) int {
		r := newRig(t)
		var inserts, deletes []keys.Write
		for n := range jobs {
			key := append(testKey(1), byte(n>>8), byte(n))
			inserts, deletes = append(inserts, keys.Write{Key: key, Value: []byte{1}}), append(deletes, keys.Write{Key: key})
		}
		r.commit(time.Second, &cluster.View{}, inserts...)
		r.commit(time.Second, &cluster.View{}, deletes[failed:jobs-1]...)
		r.flush()
		b := r.open().base
		counter := &stepCounter{Snapshot: b.Snapshot}
		b.Snapshot = counter
		span := keys.Span{Table: testTable, Start: []byte{1}, End: []byte{2}, Narrow: true, Bucket: testKey(1).Bucket()}
		for range 3 {
			counter.steps = 0
			if page, err := scanBase(b, &Scan{Span: span, Buckets: span.Buckets(), Limit: 10}); err != nil || len(page.Rows) != failed+1 {
				t.Fatalf("a poll behind %d failed jobs finds %d rows (%v)", failed, len(page.Rows), err)
			}
		}
		return counter.steps
	}
	if steps := stepsOfThirdPoll(0); steps > jobs/10 {
		t.Fatalf("with no failed job, the third poll takes %d steps", steps)
	}
	if steps := stepsOfThirdPoll(1); steps > jobs/10 {
		t.Errorf("the third poll takes %d steps for two rows", steps)
	}
}

// The store's replacement is filled through one overlay for each link.
func TestDamagedStoreKeepsNoMoreLinksThanASoundOne(t *testing.T) {
	r := filledRig(t)
	r.fail(errors.New("a block that lies beside no piece is bad"))
	r.linkBesideSoundStore(maxLinks + 50)
	if links := r.written.links(); links > maxReplayedLinks {
		t.Errorf("it has %d links", links)
	}
}

func TestBadBlockAmongOldVersionsStopsNoMove(t *testing.T) {
	r := quietRig(t)
	r.commit(time.Second, &cluster.View{}, keys.Write{Key: partitionKey(testKey(1).Bucket(), testTable, nil), Value: make([]byte, 64<<10)},
		keys.Write{Key: testKey(1), Value: make([]byte, 256<<10)})
	r.flush()
	r.harm(func(data []byte) []byte {
		data[len(data)/2] ^= 0x10
		return data
	})
	r.Get(testKey(1), r.Frontier())
	if r.linkBesideSoundStore(3 * maxReplayedLinks); r.written.links() > maxReplayedLinks {
		t.Errorf("it has %d links", r.written.links())
	}
	at := r.commit(2*time.Second, &cluster.View{}, keys.Write{Key: testKey(1), Value: []byte("later")})
	r.flush()
	if _, err := r.writer.move(movedAtOnce, 0, 0); err != nil || len(r.writer.staging.links) > 0 {
		t.Fatalf("%d links cannot be moved (%v)", len(r.writer.staging.links), err)
	}
	r.commit(2*time.Second, &cluster.View{})
	if r.flush(); r.expect(testKey(1), r.Frontier(), Answered).Version != at {
		t.Error("a move has undone a later write")
	}
}

func TestStoreThatCannotMoveItsLinksIsCopiedFromAnother(t *testing.T) {
	r := filledRig(t)
	r.harm(func(data []byte) []byte {
		data[len(data)/2] ^= 0x10
		return data
	})
	r.Scan(&Scan{Span: keys.Span{Table: testTable}, Buckets: keys.All, Limit: 100}, r.Frontier())
	view := r.linkBesideSoundStore(3 * maxReplayedLinks)
	board := cluster.NewBoard(view.Peers[0].Process, nil)
	board.View.Store(view)
	if source := NewCopier(r.env, board, r.Store).source(new(bucketCopy)); !r.writer.stuck || source != &view.Peers[1] {
		t.Errorf("with %d links it copies from %v", r.written.links(), source.Node)
	}
}

func (r *rig) linkBesideSoundStore(links int) *cluster.View {
	if !r.Mend() {
		r.t.Fatal("the store has not found its damage")
	}
	view := &cluster.View{Epoch: new(cluster.Epoch), Peers: []cluster.Peer{
		{Process: cluster.Process{Node: "self"}, Alive: true, Status: new(cluster.Status)},
		{Process: cluster.Process{Node: "other"}, Alive: true, Status: &cluster.Status{Store: cluster.StoreStatus{Complete: keys.All, Durable: keys.All}}},
	}}
	for n := 0; n < links && !r.Backlogged(); n++ {
		id := staged.NewID(1, r.Frontier(), 0)
		var b staged.Builder
		b.Add(keys.Write{Op: keys.Update, Key: testKey(1), Value: []byte{byte(n)}})
		key, piece := b.Finish(id)
		for _, w := range []keys.Write{{Op: keys.Insert, Key: key, Value: piece}, (&staged.Link{ID: id, Pieces: 1, Tables: []staged.Table{{ID: testTable}}}).Write()} {
			r.commit(time.Second, view, w)
			r.env.Settle()
			r.flush()
			r.Mend()
		}
	}
	return view
}

func TestScansThroughGraveyardsMissNoRow(t *testing.T) {
	const jobs = 600
	r, random := newRig(t), rand.New(rand.NewPCG(1, 2))
	keyOf := func(n int) keys.Key { return append(testKey(1), byte(n>>8), byte(n)) }
	var live [jobs]bool
	for round := range 60 {
		var writes []keys.Write
		for n := range jobs {
			if round == 0 || random.IntN(4) == 0 {
				w := keys.Write{Key: keyOf(n)}
				if live[n] = random.IntN(70) == 0; live[n] {
					w.Value = []byte{1}
				}
				writes = append(writes, w)
			}
		}
		r.commit(time.Second, &cluster.View{}, writes...)
		r.flush()
		for range 40 {
			from, to := random.IntN(3)*100, jobs-random.IntN(jobs/2)
			span := keys.Span{Table: testTable, Start: keyOf(from).Columns(), End: keyOf(to).Columns(), Narrow: true, Bucket: testKey(1).Bucket()}
			q := Scan{Span: span, Buckets: span.Buckets(), Limit: 1 + random.IntN(12), Reverse: random.IntN(2) == 0}
			var want []keys.Key
			for n := from; n < to; n++ {
				if live[n] {
					want = append(want, keyOf(n))
				}
			}
			if q.Reverse {
				slices.Reverse(want)
			}
			page, err := scanBase(r.open().base, &q)
			same := func(row recent.Row, key keys.Key) bool { return slices.Equal(row.Key, key) }
			if want = want[:min(len(want), q.Limit)]; err != nil || !slices.EqualFunc(page.Rows, want, same) {
				t.Fatalf("round %d: %+v finds %v (%v), not %v", round, q, page.Rows, err, want)
			}
		}
	}
}

func TestExpiryKeepsUpWithAnyRate(t *testing.T) {
	const rate = maxExpired + 1000
	engine, q := newRig(t).writer.engine, expiryQueue{prefix: namePrefix}
	for now := range int64(2) {
		batch, snapshot := engine.NewBatch(), engine.Snapshot()
		for n := range rate {
			q.add(batch, now, append(testKey(1), byte(n>>16), byte(n>>8), byte(n)), make([]byte, headerLen))
		}
		if err := errors.Join(q.sweep(snapshot, batch, now), snapshot.Close(), batch.Commit()); err != nil {
			t.Fatal(err)
		}
	}
	snapshot := engine.Snapshot()
	defer snapshot.Close()
	it, err := snapshot.Iterate(q.key(0, nil), q.key(1, nil))
	if err != nil {
		t.Fatal(err)
	}
	defer it.Close()
	if it.First() {
		t.Error("fewer rows expire in a layer than are added")
	}
}

func TestReadsDoNotEachWaitForALinkThatIsStuck(t *testing.T) {
	r := filledRig(t)
	link := staged.Link{ID: staged.NewID(1, r.Frontier(), 0), Tables: []staged.Table{{ID: testTable}}}
	at, server := r.commit(time.Second, &cluster.View{}, link.Write()), NewServer(r.env, r.Store)
	for range 2 {
		server.Handle(cluster.Process{}, &getRequest{at: at, gets: []get{{key: testKey(1), at: at}}})
		r.env.Time += 2 * maxParked
	}
	if len(server.parked) != 1 {
		t.Errorf("%d reads wait, where only the first should", len(server.parked))
	}
	r.env.Settle()
}

func TestChoresLeaveADisksLastRoom(t *testing.T) {
	r := filledRig(t)
	space := cluster.MeasureSpace(400<<20, 8<<20, 0, 0)
	view := &cluster.View{Epoch: new(cluster.Epoch), Peers: []cluster.Peer{
		{Process: cluster.Process{Node: "self"}, Alive: true, Status: &cluster.Status{Space: space}},
		{Process: cluster.Process{Node: "other"}, Alive: true, Status: &cluster.Status{Store: cluster.StoreStatus{Complete: keys.All}}},
	}}
	r.commit(time.Second, view, (&staged.Link{ID: staged.NewID(1, r.Frontier(), 0)}).Write())
	if r.env.Settle(); len(r.writer.staging.links) != 1 {
		t.Error("a link was moved")
	}
	board := cluster.NewBoard(view.Peers[0].Process, nil)
	board.View.Store(view)
	board.Space.Store(&space)
	r.Hold(keys.Set{})
	r.Hold(keys.All)
	r.env.Settle()
	r.env.Take()
	if NewCopier(r.env, board, r.Store).Flush(); len(r.env.Take()) > 0 {
		t.Error("rows were asked for")
	}
}

func TestDroppingATableReleasesItsOutvotedRows(t *testing.T) {
	r := filledRig(t)
	r.Quarantine([]Range{RangeOfKey(testKey(1))}, r.Frontier())
	self := cluster.Process{Node: "self"}
	board := cluster.NewBoard(self, nil)
	board.View.Store(&cluster.View{Epoch: new(cluster.Epoch), Peers: []cluster.Peer{{Process: self, Alive: true, Status: new(cluster.Status)}}})
	copier, server := NewCopier(r.env, board, r.Store), NewServer(r.env, r.Store)
	isMendedAlone := func() bool {
		for range 150 {
			r.commit(200*time.Millisecond, &cluster.View{})
			r.Mend()
			copier.Flush()
			r.env.Settle()
			for _, m := range r.env.Take() {
				_ = copier.Handle(m) || server.Handle(self, m)
			}
		}
		return !r.Status().Damaged
	}
	if isMendedAlone() {
		t.Fatal("the store has copied its own outvoted row")
	}
	r.commit(time.Second, &cluster.View{}, keys.Write{Key: keys.Dropped(testTable), Value: []byte{}})
	if !isMendedAlone() {
		t.Error("the store waits for the rows of a dropped table")
	}
}

func TestFewLinksWaitForRoom(t *testing.T) {
	r := filledRig(t)
	view := &cluster.View{Epoch: new(cluster.Epoch), Peers: []cluster.Peer{
		{Process: cluster.Process{Node: "self"}, Alive: true, Status: &cluster.Status{Space: cluster.MeasureSpace(400<<20, 8<<20, 0, 0)}},
	}}
	for range 2 * keptForRoom {
		r.commit(time.Second, view, (&staged.Link{ID: staged.NewID(1, r.Frontier(), 0)}).Write())
		r.env.Settle()
	}
	if links := r.Status().Unmoved; links > keptForRoom+2 {
		t.Errorf("%d links wait", links)
	}
}

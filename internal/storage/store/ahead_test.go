package store

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
	"tidewater/internal/transport"
)

func TestScanFetchesEachWideRowOnce(t *testing.T) {
	const rows = 30
	r := newRig(t)
	var writes []keys.Write
	for n := range rows {
		writes = append(writes, keys.Write{Key: testKey(n), Value: bytes.Repeat([]byte{byte(n)}, maxPageBytes)})
	}
	at := r.commit(time.Second, &cluster.View{}, writes...)
	var shares [3]keys.Set
	for bucket := range keys.All.Each() {
		shares[bucket%3].Add(bucket)
	}
	for _, reverse := range []bool{false, true} {
		q := Scan{Span: keys.Span{Table: testTable}, Buckets: keys.All, Reverse: reverse, Limit: 100}
		var got []recent.Row
		fetched := 0
		for more := true; more; {
			var pages []Page
			for _, share := range shares {
				asked := q
				if asked.Buckets = share.Intersect(q.Unread(at)); !asked.Buckets.Empty() {
					page, _ := r.Scan(&asked, at)
					if page.Buckets, fetched = asked.Buckets, fetched+len(page.Rows); len(page.Rows) > 2 {
						t.Errorf("a page has %d MiB", page.Size()>>20)
					}
					pages = append(pages, page)
				}
			}
			page := q.Continue(pages)
			got, more = append(got, page.Rows...), page.More
			_, q.Span = q.Split(page.Edge)
		}
		if reverse {
			slices.Reverse(got)
		}
		if !slices.EqualFunc(got, writes, func(r recent.Row, w keys.Write) bool { return bytes.Equal(r.Value, w.Value) }) || fetched != rows {
			t.Errorf("a scan of %d rows gave %d, or the wrong ones, and fetched %d", rows, len(got), fetched)
		}
	}
}

func TestReadWaitsForALargePageThatIsArriving(t *testing.T) {
	const patience, size = 9 * time.Second, 40 * LeastRate
	for name, c := range map[string]struct {
		announced        bool
		arrivesFor, ends time.Duration
	}{
		"the page arrives":            {true, 30 * time.Second, 0},
		"it stops arriving":           {true, 20 * time.Second, 25 * time.Second},
		"it is too slow":              {true, time.Hour, 45 * time.Second},
		"somebody else's is arriving": {false, time.Hour, 10 * time.Second},
	} {
		r := newRig(t)
		self, far := cluster.Process{Node: "east-1"}, cluster.Process{Node: "west-1"}
		board := cluster.NewBoard(self, clock.System())
		board.View.Store(&cluster.View{Epoch: &cluster.Epoch{}, Peers: []cluster.Peer{
			{Process: self, Site: "east", Alive: true, Status: new(cluster.Status)},
			{Process: far, Site: "west", Alive: true, Status: &cluster.Status{Store: cluster.StoreStatus{Complete: keys.All}}},
		}})
		client, began, ended := NewClient(r.env, board, actor.Gateway), r.env.Time, time.Duration(0)
		read := &Read{Deadline: began + patience, Scan: &Scan{Buckets: keys.All, Limit: 1}, Done: func() { ended = r.env.Time - began }}
		client.Start(read)
		id := r.env.Take()[0].(*scanRequest).id
		if c.announced {
			client.Handle(far, &pageNotice{id, size})
		}
		for ; ended == 0 && r.env.Time < began+time.Minute; r.env.Time += 100 * time.Millisecond {
			if r.env.Time < began+c.arrivesFor {
				client.Handle(self, &transport.Trickling{Node: far.Node})
			} else if c.ends == 0 {
				client.Handle(far, &scanReply{id: id})
			}
			client.Flush(r.env.Time)
		}
		if refused := errors.Is(read.Err, ErrUnavailable); ended == 0 || refused != (c.ends != 0) || refused && ended > c.ends {
			t.Errorf("if %s, the read ends after %v with %v", name, ended, read.Err)
		}
	}
}

func TestPagesOfManyTablesHaveEveryRowOnce(t *testing.T) {
	r := newRig(t)
	var tables []keys.Table
	var want []keys.Write
	for table := testTable; table < testTable+40; table++ {
		tables = append(tables, table)
		for n := range r.random.IntN(3) * r.random.IntN(9) {
			key := keys.Key(partitionKey(7, table, []byte{byte(n)}))
			want = append(want, keys.Write{Key: key, Value: key})
		}
	}
	r.commit(time.Second, &cluster.View{}, want[:len(want)/2]...)
	r.flush()
	at := r.commit(time.Second, &cluster.View{}, want[len(want)/2:]...)
	for _, limit := range []int{1, 2, 3, 8, 1000} {
		q := &Scan{Span: keys.Span{Table: tables[0]}, Then: tables[1:], Limit: limit}
		q.Buckets.Add(7)
		var got []recent.Row
		for pages := 1; ; pages++ {
			page, _ := r.Scan(q, at)
			if got, page.Buckets = append(got, page.Rows...), q.Buckets; !page.More {
				break
			} else if pages > len(want)/limit {
				t.Fatalf("%d rows take more than %d pages of %d", len(want), pages, limit)
			}
			q = q.Rest(&page)
		}
		if !slices.EqualFunc(got, want, func(r recent.Row, w keys.Write) bool { return bytes.Equal(r.Key, w.Key) }) {
			t.Errorf("in pages of %d, it gave %d rows of %d, or the wrong ones", limit, len(got), len(want))
		}
	}
}

package store

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"tidewater/internal/base/budget"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
)

// The source has endless buckets, and time is made up. A chunk takes a round trip, and its bytes at 200 MB a second.
func TestCopiesShareABudgetThatGivesWay(t *testing.T) {
	const target = 50
	for name, c := range map[string]struct {
		buckets int
		rtt     time.Duration
		least   int
	}{"one bucket": {1, 0, target}, "many": {40, 0, target}, "one from another site": {1, 70 * time.Millisecond, target},
		"one from the farthest": {1, 150 * time.Millisecond, target}, "many from there": {40, 150 * time.Millisecond, target}} {
		r := newRig(t)
		var wanted keys.Set
		for bucket := range c.buckets {
			wanted.Add(keys.Bucket(bucket))
		}
		r.Hold(keys.Set{})
		r.Hold(wanted)
		peers := []cluster.Peer{eastern("self", keys.Set{}, keys.Set{}), eastern("source", keys.All, keys.Set{})}
		peers[1].RTT = c.rtt
		board := cluster.NewBoard(peers[0].Process, nil)
		board.View.Store(&cluster.View{Epoch: new(cluster.Epoch), Peers: peers})
		copier, value := NewCopier(r.env, board, r.Store), make([]byte, maxInFlight)
		arrivals, late := map[*copyRequest]time.Duration{}, false
		megabytesIn := func(length time.Duration) (bytes int) {
			for end := r.env.Time + length; r.env.Time < end; r.env.Time += time.Millisecond {
				if copier.Flush(); r.env.Time%budget.ReviewEvery < time.Millisecond {
					board.Budget.Review(late, true)
				}
				for _, m := range r.env.Take() {
					request := m.(*copyRequest)
					arrivals[request] = r.env.Time + c.rtt + time.Duration(request.size)*5
				}
				for m, at := range arrivals {
					if at <= r.env.Time {
						delete(arrivals, m)
						// Every chunk has the same row, so that only the first takes room.
						row := recent.Row{Key: binary.BigEndian.AppendUint32([]byte{byte(m.bucket)}, uint32(testTable)), Version: 1, Value: value[:m.size]}
						copier.Handle(&copyReply{id: m.id, rows: []recent.Row{row}, more: true})
						bytes += m.size
					}
				}
				r.env.Settle()
			}
			return bytes / 1e6
		}
		expect := func(when string, after time.Duration, least, most int) {
			megabytesIn(after)
			if got := megabytesIn(time.Second); got < least || got > most {
				t.Errorf("%s, %s: %d MB a second, want %d to %d", name, when, got, least, most)
			}
		}
		expect("on time", 4*time.Second, c.least, 76)
		late = true
		expect("late", time.Second, 7, 10)
		late = false
		expect("on time again", 4*time.Second, c.least, 76)
	}
}

// The first train is late, so the same is asked for again. A row has gone meanwhile, and the second train's chunks end at other keys.
func TestTrainsOfChunksThatCrossLeaveNoGap(t *testing.T) {
	source, r := newRig(t), newRig(t)
	var wanted keys.Set
	wanted.Add(0)
	var writes []keys.Write
	for n := uint32(0); len(writes) < 24; n++ {
		if key := keys.Append(nil, testTable, binary.BigEndian.AppendUint32(nil, n)); key.Bucket() == 0 {
			writes = append(writes, keys.Write{Op: keys.Insert, Key: key, Value: make([]byte, maxChunkBytes/4)})
		}
	}
	source.commit(time.Second, &cluster.View{}, writes...)
	r.Hold(keys.Set{})
	r.commit(time.Second, &cluster.View{})
	r.Hold(wanted)
	peers := []cluster.Peer{eastern("self", keys.Set{}, keys.Set{}), eastern("source", keys.All, keys.Set{})}
	peers[1].RTT = time.Second
	board := cluster.NewBoard(peers[0].Process, nil)
	board.View.Store(&cluster.View{Epoch: new(cluster.Epoch), Peers: peers})
	copier := NewCopier(r.env, board, r.Store)
	copier.budget.size = maxInFlight
	answer := func(request copyRequest) []any {
		request.atLeast = source.Frontier()
		source.serveCopy("self", &request)
		source.env.Settle()
		return slices.Clone(source.env.Take())
	}

	copier.Flush()
	request := *r.env.Take()[0].(*copyRequest)
	first, deletion := answer(request), keys.Write{Op: keys.Delete, Key: writes[0].Key}
	source.commit(time.Second, &cluster.View{}, deletion)
	r.commit(time.Second, &cluster.View{}, deletion)
	second := answer(request)
	if len(first) < 6 {
		t.Fatalf("one request has brought %d chunks", len(first))
	}
	for _, chunk := range slices.Concat(first[:1], second, first[1:]) {
		copier.Handle(chunk)
	}
	for range 3 {
		r.commit(time.Second, &cluster.View{})
		r.flush()
	}
	for _, w := range writes[1:] {
		if r.expect(w.Key, r.Frontier(), Answered).Value == nil {
			t.Errorf("row %x is missing", w.Key)
		}
	}
}

// The disk's report stays as it was, as it does for a while on a real node.
func TestCopyReservesItsRoom(t *testing.T) {
	const reserve, room, scratch = 80 << 20, 3 << 20, 2 << 20
	r := newRig(t)
	r.Hold(keys.Set{})
	r.Hold(keys.All)
	peers := []cluster.Peer{eastern("self", keys.Set{}, keys.Set{}), eastern("source", keys.All, keys.Set{})}
	board := cluster.NewBoard(peers[0].Process, nil)
	board.View.Store(&cluster.View{Epoch: new(cluster.Epoch), Peers: peers})
	board.Space.Store(&cluster.Space{Level: cluster.SpaceCritical, Reserve: reserve, Left: reserve/8 + room})
	copier := NewCopier(r.env, board, r.Store)
	written := func() int {
		for end := r.env.Time + time.Second; r.env.Time < end; r.env.Time += 10 * time.Millisecond {
			copier.Flush()
			for _, m := range slices.Clone(r.env.Take()) {
				m := m.(*copyRequest)
				key := partitionKey(m.bucket, testTable, binary.BigEndian.AppendUint64(nil, uint64(r.env.Time)))
				copier.Handle(&copyReply{id: m.id, rows: []recent.Row{{Key: key, Version: 1, Value: make([]byte, minChunkBytes)}}, more: true})
			}
			r.env.Settle()
		}
		snapshot := r.writer.engine.Snapshot()
		defer snapshot.Close()
		it, err := snapshot.Iterate([]byte{0}, []byte{copiesAtOnce})
		if err != nil {
			t.Fatal(err)
		}
		defer it.Close()
		bytes := 0
		for ok := it.First(); ok; ok = it.Next() {
			bytes += len(it.Value())
		}
		return bytes
	}
	board.NoteWritten(scratch, r.env.Time)
	first := written()
	if first == 0 || first > room-scratch {
		t.Errorf("it has written %d KiB where %d were free", first>>10, (room-scratch)>>10)
	}
	board.Space.Store(new(cluster.Space))
	if r.env.Time += copyTimeout; written() < first+room {
		t.Error("it does not go on once there is room")
	}
}

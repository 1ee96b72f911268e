package adjudicator

import (
	"slices"

	"tidewater/internal/base/cacheline"
	"tidewater/internal/base/wire"
	"tidewater/internal/transport"
)

// To decode a request and make a transaction of it needs nothing of the term, and is a quarter of the work. So when
// packets come faster than they are decided, another thread unpacks the later ones while the first are being decided.
// They are admitted in the order of their coming, whoever has unpacked them.

const (
	// A group has up to largestGroup times the bytes for which the other thread is woken.
	largestGroup = 4
	// maxSpare covers a batch, and two groups of small requests.
	maxSpare = 8 * heavyBatch
)

type arriving struct {
	// Packets gather until the next Flush, or until there is no room for more.
	gathering, unpacking group
	spare                spares
	unpacker             unpacker
}

type group struct {
	arrivals []arrival
	bytes    int
	helped   bool
}

// arrival is some records from a gateway. The first may have been unpacked, and data has the rest.
type arrival struct {
	gateway  *transport.Stream
	unpacked []unpacked
	data     []byte
}

// unpacked has a transaction and what it points to, so that all can be asked for at once.
type unpacked struct {
	*txn
	encoded []byte
}

// unpacker is what the other thread keeps to itself.
type unpacker struct {
	_       [cacheline.Size]byte
	request Request
	spare   spares
	// independent tells the pool that no packet waits for another.
	independent [][]int32
	_           [cacheline.Size]byte
}

// spares are transactions that have ended, whose memory serves new ones.
type spares []*txn

// take returns one. If they may be in another thread's cache, it asks for the next.
func (s *spares) take(shared bool) *txn {
	n := len(*s)
	if n == 0 {
		return new(txn)
	}
	x := (*s)[n-1]
	if *s = (*s)[:n-1]; shared && n > 3 {
		cacheline.ReclaimOne((*s)[n-4])
		(*s)[n-2].reclaim()
	}
	return x
}

func (x *txn) reclaim() {
	cacheline.Reclaim(x.items)
	cacheline.Reclaim(x.writes)
	cacheline.Reclaim(x.deltas)
	cacheline.Reclaim(x.relies)
}

func (t *term) readGateway(gateway *transport.Stream, data []byte) {
	t.readRecords(data, func(kind record, c *wire.Codec) { t.fromGateway(gateway, kind, c) })
}

func (t *term) arrive(gateway *transport.Stream, data []byte) {
	if t.reruns.Threads.Unpacker == nil || len(data) == 0 {
		t.readGateway(gateway, data)
		return
	}
	g := &t.gathering
	g.arrivals = slices.Grow(g.arrivals, 1)[:len(g.arrivals)+1]
	a := &g.arrivals[len(g.arrivals)-1]
	a.gateway, a.data = gateway, data
	if g.bytes += len(data); g.bytes >= largestGroup*t.reruns.Threads.LeastBytes {
		t.shift(true)
	}
}

// takeArrivals admits what has come. If that is much, it leaves the last group for the next Flush, which it asks for at once.
func (t *term) takeArrivals() {
	help := t.gathering.bytes > 0 && t.gathering.bytes >= t.reruns.Threads.LeastBytes
	if t.shift(help); !help {
		t.shift(false)
	}
}

// shift passes on what has gathered, to the other thread if it should help, and meanwhile admits what was passed on before.
func (t *term) shift(help bool) {
	ready, next := t.unpacking, t.gathering
	for i := 0; ready.helped && i < len(ready.arrivals); i++ {
		t.reruns.Threads.Unpacker.Await(i)
	}
	if next.helped = help; help {
		t.Counters.HelpedBytes.Add(uint64(next.bytes))
		t.mostThreads = max(t.mostThreads, 2)
		t.startUnpacker(next.arrivals)
	}
	for i := range ready.arrivals {
		a := &ready.arrivals[i]
		t.admitAll(a.unpacked)
		t.readGateway(a.gateway, a.data)
		clear(a.unpacked)
		*a = arrival{unpacked: a.unpacked[:0]}
	}
	t.unpacking, t.gathering = next, group{arrivals: ready.arrivals[:0]}
}

func (t *term) startUnpacker(arrivals []arrival) {
	u, pool := &t.unpacker, t.reruns.Threads.Unpacker
	// The adjudicator's own thread keeps the spares that it has used last.
	if given := min(len(t.spare)-lightBatch, maxSpare-len(u.spare)); given > 0 {
		u.spare, t.spare = append(u.spare, t.spare[:given]...), slices.Delete(t.spare, 0, given)
	}
	u.independent = zeroed(u.independent, len(arrivals))
	pool.Start(2, u.independent, func(thread, task int) {
		if thread == 0 {
			t.unpackAll(&arrivals[task], &t.request, &t.spare)
		} else {
			t.unpackAll(&arrivals[task], &u.request, &u.spare)
		}
	})
	pool.Release(len(arrivals))
}

// unpackAll goes as far as there are ordinary requests. r and spare are its thread's.
func (t *term) unpackAll(a *arrival, r *Request, spare *spares) {
	data, list := a.data, a.unpacked
	for c := wire.Decoder(data); c.More(); data = c.Buffer() {
		var kind record
		if wire.Int(&c, &kind); kind != requestRecord {
			break
		}
		if r.Fields(&c); c.Err() != nil || r.Preload.Number != 0 {
			break
		}
		list = append(list, unpacked{t.unpack(spare.take(true), a.gateway, r), data[:len(data)-len(c.Buffer())]})
	}
	a.data, a.unpacked = data, list
}

func (t *term) admitAll(list []unpacked) {
	const near, far = 2, 5
	for i, next := range list {
		if i+far < len(list) {
			cacheline.ReclaimOne(list[i+far].txn)
		}
		if i+near < len(list) {
			list[i+near].reclaim()
			cacheline.PrefetchSlice(list[i+near].encoded, len(list[i+near].encoded))
		}
		t.admitUnpacked(next.txn)
		t.advanceAll()
	}
}

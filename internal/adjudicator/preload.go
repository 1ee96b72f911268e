package adjudicator

import (
	"slices"
	"unsafe"

	"tidewater/internal/adjudicator/conflict"
	"tidewater/internal/base/actor"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
	"tidewater/internal/base/wire"
	"tidewater/internal/storage/commitlog"
	"tidewater/internal/transport"
)

// The keys of a large request come ahead of it, so that the requests behind it wait neither for the link, nor for
// the decoding. Most of its check, too, is made in slices between their decisions. What is left for the moment of
// its own is to check it against the last few milliseconds, and to copy its writes to the log.

// EncodeAccesses returns the data of a request's Preload.
func EncodeAccesses(accesses []Access, sizeHint int) []byte {
	c := wire.Encoder(make([]byte, 0, sizeHint))
	wire.Slice(&c, &accesses)
	return c.Buffer()
}

// preloaded is what can be made of a request before it comes.
type preloaded struct {
	accesses []Access
	// room is a txn with the memory for them. To get so much takes longer than to check them.
	room *txn
	// indexed has its writes as the history keeps them, but for their timestamp.
	indexed *recent.Writes

	// The rest is set when the request has come. The first passed of its keys have had no write from the
	// request's Checked through began.
	gateway *transport.Stream
	request Request
	began   clock.Timestamp
	passed  int
}

func (p *preloaded) prepare(data []byte) error {
	c := wire.Decoder(data)
	wire.Slice(&c, &p.accesses)
	p.room = &txn{writes: touched[keys.Write](len(p.accesses))}
	p.room.items = touched[item](roomForItems(len(p.accesses)))
	if c.Err() != nil {
		return c.Err()
	}
	p.indexed = recent.New(nil)
	p.indexed.Reserve(len(p.accesses), len(data))
	for i := range p.accesses {
		if a := &p.accesses[i]; a.Op != 0 {
			p.indexed.AddChange(a.Key, a.Key.Hash(), 0, a.New, a.Changed)
		}
	}
	return nil
}

// touched returns an empty slice whose pages the kernel has already supplied.
func touched[T any](capacity int) []T {
	room := make([]T, capacity)
	clear(room)
	return room[:0]
}

func (p *preloaded) size() int {
	return p.indexed.Size() + len(p.accesses)*int(unsafe.Sizeof(Access{})+unsafe.Sizeof(keys.Write{})) + cap(p.room.items)*int(unsafe.Sizeof(item{}))
}

func (a *Adjudicator) takePreload(m *transport.Preload) {
	p := new(preloaded)
	var err error
	a.env.Background(actor.Reads, func() { err = p.prepare(m.Data) }, func() {
		if err == nil {
			a.preloads.Keep(a.env, actor.Adjudicator, m, p, len(m.Data)+p.size())
		}
	})
}

// admitPreloaded is admit for a request that has a Preload. If that is gone, its gateway submits it again.
func (t *term) admitPreloaded(gateway *transport.Stream, r *Request) {
	p, ok := t.preloads.Take(r.Preload)
	if !ok {
		write(gateway, verdictRecord, &Verdict{ID: r.ID, Ruling: TooOld, MinTS: r.Checked + 1})
		return
	}
	// The stream's Request is reused for the next, and this one has to last.
	p.gateway, p.request, p.began, *r = gateway, *r, t.last, Request{}
	p.request.Accesses, p.request.preloaded = p.accesses, p
	t.prechecking = append(t.prechecking, p)
}

// precheck takes the oldest large request one slice further, and admits it at the end.
func (t *term) precheck() {
	p := t.prechecking[0]
	if t.passesSlice(p) && p.passed < len(p.accesses) {
		return
	}
	t.prechecking, t.spare = slices.Delete(t.prechecking, 0, 1), append(t.spare, p.room)
	t.admit(p.gateway, &p.request)
}

// passesSlice reports false if it is no use to go on. Only a lone adjudicator has every write that is stamped,
// and so can rule one out in advance. A request that can be run again needs the writes themselves.
func (t *term) passesSlice(p *preloaded) bool {
	if len(t.peers) > 1 || p.request.Program != nil {
		return false
	}
	const parts, mostKeys = 32, 4096 // about a millisecond
	for end := min(p.passed+min(len(p.accesses)/parts+1, mostKeys), len(p.accesses)); p.passed < end; p.passed++ {
		a := &p.accesses[p.passed]
		newer, verdict := t.history.CheckKey(a.Key, a.Key.Hash(), p.request.Checked, a.Used)
		if verdict != conflict.Commit || newer.Version != 0 {
			return false
		}
	}
	return true
}

// handTo gives the request's transaction what has been done for it.
func (p *preloaded) handTo(x *txn) {
	x.indexed = p.indexed
	for i := range p.passed {
		x.items[i].checked = p.began
	}
}

// roomForItems leaves some for definitions, and for what a rerun reads.
func roomForItems(accesses int) int { return accesses + min(accesses/2, 1024) }

// logLarge puts a large commit in the log's entry and in the history. It gets their memory at once, which would
// otherwise be copied dozens of times as it grows.
func (t *term) logLarge(x *txn, c commitlog.Commit) {
	const framing = 8 // of a write: its op and two lengths
	size := keys.SizeOf(c.Writes)
	t.entry = wire.Encoder(slices.Grow(t.entry.Buffer(), size+framing*len(c.Writes)))
	c.Fields(&t.entry)
	if x.indexed != nil && x.attempt == intact {
		t.history.Adopt(x.indexed, c.Timestamp)
		return
	}
	t.history.Reserve(len(c.Writes), size)
	for _, w := range c.Writes {
		t.history.Add(w, c.Timestamp)
	}
}

package adjudicator

import (
	"slices"
	"sort"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/pacer"
)

// A gateway paces what it sends, but cannot know what a call or a rerun will put in the log. So wide results have a window here,
// in which they stay until this node's frontier has passed them. A call that finds no room is sent back, to its gateway's window.
// A request waits: it has conflicted, so its retries would have to take turns. This only schedules. See journal/answers.md.

const (
	// A result is wide if its answer has over narrowAnswer, or it logs over narrowBytes that no gateway has seen. An order with its lines has less.
	narrowAnswer    = 4 << 10
	narrowBytes     = 16 << 10
	leastWideWindow = 512 << 10
	// A result leaves the window after countedFor, since this node's store may be all that is behind.
	countedFor = time.Second
	// A request goes back to its gateway after maxRoomWait, while that has time to retry it.
	maxRoomWait = 4 * time.Second
)

// wideWindow has the wide results that are on their way to the other sites.
type wideWindow struct {
	pacer.Window
	flying []flight
	// line is in the order of roomWait.since.
	line []*txn
}

// flight is some wide results, which were logged at one time and have timestamps up to last.
type flight struct {
	bytes  int
	last   clock.Timestamp
	logged time.Duration
}

// roomWait is what a request has needed of the window, and since when. It is zero for one that has never been in line.
type roomWait struct {
	bytes int
	since time.Duration
}

// wideBytes returns what a result takes of the window, given the writes that its request has brought.
func (r *Result) wideBytes(written int, brought []keys.Write) int {
	if len(r.Answer)+written <= narrowAnswer {
		return 0
	}
	if size := len(r.Answer) + max(written-writtenBytes(brought), 0); size > narrowBytes || len(r.Answer) > narrowAnswer {
		return size
	}
	return 0
}

// affordsCall reports whether a call's result may go into the log without the core's word, and if so pays for it.
func (th *thread) affordsCall(r *Result) bool {
	written := writtenBytes(r.Writes)
	return !IsLargeAnswer(r.Answer, written) && th.takeRoom(r.wideBytes(written, nil))
}

// takeRoom takes from the thread's share of what is free. It changes nothing but the thread.
func (th *thread) takeRoom(size int) bool {
	if size == 0 {
		return true
	}
	w := &th.t.wide
	if len(w.line) > 0 || w.Bytes+(th.wideBytes+size)*len(th.t.threads) > w.Size {
		return false
	}
	th.wideBytes += size
	return true
}

// affords reports whether a rerun's commit may go into the log now, and if so pays for it. If not, the transaction is put in line or is run no more.
func (t *term) affords(x *txn, r *Result) bool {
	written := writtenBytes(r.Writes)
	if x.wasCall && IsLargeAnswer(r.Answer, written) {
		x.stopReruns()
		return false
	}
	w, size := &t.wide, r.wideBytes(written, x.writes)
	if size == 0 {
		return true
	}
	hasWaited := x.roomWait.bytes > 0
	if taken := t.takenByThreads(); (hasWaited || len(w.line) == 0) && (w.Bytes+taken == 0 || w.Bytes+taken+size <= w.Size) {
		t.threads[0].wideBytes += size
		return true
	}
	if w.NoteWaiting(1); x.wasCall {
		x.stopReruns()
		return false
	}
	if x.roomWait.bytes = size; !hasWaited {
		x.roomWait.since = t.env.Now()
	}
	t.letGo(x)
	x.fetching++ // It waits as it would for a store, but holds nothing meanwhile.
	place := sort.Search(len(w.line), func(i int) bool { return w.line[i].roomWait.since > x.roomWait.since })
	w.line = slices.Insert(w.line, place, x)
	return false
}

func (t *term) takenByThreads() (size int) {
	for _, th := range t.threads {
		size += th.wideBytes
	}
	return size
}

// flushWide counts the wide results that have been logged since the last time, forgets those that have arrived, and resumes the requests that there is room for.
func (t *term) flushWide(now time.Duration) {
	w := &t.wide
	if size := t.takenByThreads(); size > 0 {
		w.flying, w.Bytes = append(w.flying, flight{size, t.last, now}), w.Bytes+size
		for _, th := range t.threads {
			th.wideBytes = 0
		}
	}
	if len(w.flying) > 0 {
		t.landFlights(now)
	}
	for resumed := 0; len(w.line) > 0; takeFirst(&w.line) {
		switch x := w.line[0]; {
		case x.state == ended:
		case w.Bytes+resumed == 0 || w.Bytes+resumed+x.roomWait.bytes <= w.Size:
			resumed += x.roomWait.bytes
		case now >= x.roomWait.since+maxRoomWait:
			x.stopReruns()
		default:
			w.NoteWaiting(len(w.line))
			return
		}
		t.resume(w.line[0])
	}
}

func (t *term) landFlights(now time.Duration) {
	w, frontier := &t.wide, t.board.Store.Load().Frontier
	for ; len(w.flying) > 0; w.flying = w.flying[1:] {
		f := w.flying[0]
		switch {
		case f.last <= frontier:
			w.Adapt(f.bytes, f.logged, w.Congested || pacer.SiteIsBehind(t.board.View.Load(), frontier), now)
		case now >= f.logged+countedFor:
			w.Halve()
		default:
			return
		}
		w.Bytes -= f.bytes
	}
}

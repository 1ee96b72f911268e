package conflict

import (
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/recent"
	"tidewater/internal/storage/commitlog"
)

// Calls are never checked. So while nearly all commits are calls, hardly anybody reads the history, and yet to index their writes would
// take a seventh of the deciding thread. The history may therefore trail: it notes the tables that a commit has written, and keeps its
// bytes. Another goroutine indexes those, some thousands at a time. A look-up in a table that has been written first catches up,
// so no answer depends on how far that goroutine has come. See journal/fused-programs.md.

const (
	// After a look-up has had to catch up, others are likely to follow, and each commit is best indexed at once for eagerFor.
	eagerFor = 100 * time.Millisecond
	// Fewer bytes than WorthHandingOff are indexed sooner than a goroutine is woken.
	WorthHandingOff = 16 << 10
	// maxTrailed bounds the bytes that a look-up may have to index, beside as many that have been handed off.
	maxTrailed = 1 << 20
)

// trail has the commits that are newer than all in the generations.
type trail struct {
	// commits are encoded, in pieces of the log's entries that have bytes in all. newest is the timestamp of the last.
	commits [][]byte
	bytes   int
	newest  clock.Timestamp
	// handed is nil, or comes before those, and may be changing the last generation.
	handed *backlog
	// asked says that a look-up has caught up since Age was last called, and eager that one did so lately.
	asked, eager bool
	eagerUntil   time.Duration
}

// backlog is some commits, and the writes that they are to be added to.
type backlog struct {
	commits [][]byte
	into    *recent.Writes
	indexed sync.Once
	// underWay says that some goroutine has begun that, and has yet to end.
	underWay atomic.Bool
}

// index is safe for concurrent use. It returns once they have been added, by this call or another.
func (b *backlog) index() {
	b.indexed.Do(func() {
		b.underWay.Store(true)
		defer b.underWay.Store(false)
		var in commitlog.Reader
		for _, piece := range b.commits {
			for in.Reset(piece); in.Next(); {
				for i := range in.Commit.Writes {
					w := &in.Commit.Writes[i]
					b.into.AddLater(w.Key, w.Key.Hash(), in.Commit.Timestamp, w.Value, w.Changed)
				}
			}
		}
		b.into.Settle()
	})
}

// isBeingIndexed reports whether takeBack would wait for another goroutine. On a full machine that may have no processor for
// many milliseconds, so what can be put off is.
func (t *trail) isBeingIndexed() bool { return t.handed != nil && t.handed.underWay.Load() }

// GainsByTrailing reports whether Trail is likely to cost less than AddHashed.
func (h *History) GainsByTrailing() bool { return !h.trail.asked && !h.trail.eager }

// IsTrailing reports whether a look-up may have to catch up.
func (h *History) IsTrailing() bool { return len(h.trail.commits) > 0 || h.trail.handed != nil }

// Trail remembers the writes of the newest commit, given its encoding, which must never change. It reports false, and does nothing,
// if it has no room for that.
func (h *History) Trail(c *commitlog.Commit, encoded []byte) bool {
	if h.trail.bytes+len(encoded) > maxTrailed {
		return false
	}
	for i := range c.Writes {
		h.noteTable(&c.Writes[i], c.Timestamp)
	}
	if len(c.Writes) > 0 {
		h.trail.add(encoded, c.Timestamp)
	}
	return true
}

func (t *trail) add(encoded []byte, ts clock.Timestamp) {
	t.bytes, t.newest = t.bytes+len(encoded), ts
	if len(t.commits) > 0 {
		last := &t.commits[len(t.commits)-1]
		if rest := (*last)[len(*last):cap(*last)]; len(rest) >= len(encoded) && &rest[0] == &encoded[0] {
			*last = (*last)[:len(*last)+len(encoded)]
			return
		}
	}
	t.commits = append(t.commits, encoded)
}

// HandOff returns work that indexes the commits which trail, or nil if those have fewer than so many bytes. It then indexes them itself.
// Any goroutine may do that work, at any time or never. While one is at it, HandOff does nothing.
func (h *History) HandOff(leastBytes int) (work func()) {
	if h.trail.isBeingIndexed() {
		return nil
	}
	bytes := h.trail.bytes
	b := h.detach()
	if b == nil || bytes < leastBytes {
		h.takeBack()
		return nil
	}
	return b.index
}

// detach gives the last generation to a backlog of the commits that trail. It returns nil if there are none.
func (h *History) detach() *backlog {
	t := &h.trail
	if h.takeBack(); len(t.commits) == 0 {
		return nil
	}
	g := &h.generations[len(h.generations)-1]
	t.handed, g.newest = &backlog{commits: t.commits, into: g.writes}, max(g.newest, t.newest)
	t.commits, t.bytes = make([][]byte, 0, len(t.commits)), 0
	return t.handed
}

// takeBack makes sure that no other goroutine has the last generation.
func (h *History) takeBack() {
	if t := &h.trail; t.handed != nil {
		t.handed.index()
		t.handed = nil
	}
}

// catchUp puts all commits in the generations.
func (h *History) catchUp() {
	if h.IsTrailing() {
		h.detach()
		h.takeBack()
	}
}

// lookUp returns the generations, with all commits in them.
func (h *History) lookUp() []generation {
	if h.IsTrailing() {
		h.trail.asked = true
		h.catchUp()
	}
	return h.generations
}

func (t *trail) age(now time.Duration) {
	if t.asked {
		t.asked, t.eagerUntil = false, now+eagerFor
	}
	t.eager = now < t.eagerUntil
}

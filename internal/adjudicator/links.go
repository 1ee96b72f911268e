package adjudicator

import (
	"bytes"
	"math/bits"
	"slices"

	"tidewater/internal/base/keys"
)

// A request names the keys of its first attempt, and its rerun nearly always has the same. So each key is linked to
// its last earlier writer in the batch. A transaction is run when those are done, and reads what they wrote.
// Links are a forecast, on which nothing rests but speed.

// link belongs to one item of a transaction.
type link struct {
	// prev is the link of the last earlier writer of the key, or nil. followed says that this one is some other's prev.
	prev     *link
	followed bool
	// written says that the batch is expected to have written the key by the time that this transaction is decided.
	// Then value is the last that it wrote, and changed has what all of its writes changed.
	written bool
	value   []byte
	changed keys.ColumnMask
}

// linker is reused from batch to batch.
type linker struct {
	// links has those of each transaction, which lie in room.
	links [][]link
	room  []link
	// writers is an open-addressed table of the last writer of each key.
	writers []writer
	// after has, for each transaction, those that it follows, and depth the length of the longest such chain.
	after [][]int32
	depth []int32
}

// writer is an item of a transaction, by their places. Its tag is a part of the key's hash, and never 0.
type writer struct {
	tag        uint32
	task, item uint16
}

// link gives each transaction its links, and returns the length of the longest chain.
func (l *linker) link(batch []*txn) (longest int) {
	items := 0
	for i := range batch {
		items += len(batch[i].items)
	}
	l.links, l.room, l.writers = l.links[:0], zeroed(l.room, items), zeroed(l.writers, 1<<bits.Len(uint(items+items/2)))
	l.after, l.depth = slices.Grow(l.after[:0], len(batch))[:len(batch)], zeroed(l.depth, len(batch))
	free := l.room
	for task, x := range batch {
		after := l.after[task][:0]
		l.links, free = append(l.links, free[:len(x.items)]), free[len(x.items):]
		for i := range x.items {
			item := &x.items[i]
			if item.unchecked {
				continue
			}
			last := l.lastWriter(batch, item)
			if last.tag != 0 && int(last.task) != task {
				prev := &l.links[last.task][last.item]
				l.links[task][i].prev, prev.followed = prev, true
				after, l.depth[task] = append(after, int32(last.task)), max(l.depth[task], l.depth[last.task])
			}
			if item.exclusive {
				*last = writer{tagOf(item.hash), uint16(task), uint16(i)}
			}
		}
		l.depth[task]++
		l.after[task], longest = after, max(longest, int(l.depth[task]))
	}
	return longest
}

func tagOf(hash uint64) uint32 { return uint32(hash>>32) | 1 }

// lastWriter returns the place of an item's key in the table, which is empty if it has had no writer.
func (l *linker) lastWriter(batch []*txn, item *item) *writer {
	for i, mask := item.hash, uint64(len(l.writers)-1); ; i++ {
		w := &l.writers[i&mask]
		if w.tag == 0 || w.tag == tagOf(item.hash) && bytes.Equal(batch[w.task].items[w.item].key, item.key) {
			return w
		}
	}
}

func zeroed[T any](list []T, n int) []T {
	list = slices.Grow(list[:0], n)[:n]
	clear(list)
	return list
}

// follow takes in what the earlier transactions are expected to write, and returns what that will make of the first attempt.
func (s *speculation) follow() attemptState {
	attempt := s.x.attempt
	for i := range s.links {
		l, item := &s.links[i], &s.x.items[i]
		if l.prev == nil || !l.prev.written {
			continue
		}
		l.written, l.value, l.changed = true, l.prev.value, l.prev.changed
		if item.used.Meets(l.changed) {
			attempt = max(attempt, item.afterConflict(l.value))
		}
	}
	return attempt
}

// value returns what an item is expected to hold at the transaction's turn.
func (s *speculation) value(i int) []byte {
	if i < len(s.links) && s.links[i].written {
		return s.links[i].value
	}
	return s.x.items[i].value
}

// publish tells those who follow the transaction what it is expected to write.
func (s *speculation) publish(writes []keys.Write) {
	for i := range s.links {
		l, key := &s.links[i], s.x.items[i].key
		if !l.followed {
			continue
		}
		at := slices.IndexFunc(writes, func(w keys.Write) bool { return bytes.Equal(w.Key, key) })
		if at < 0 {
			continue
		}
		changed := writes[at].Changed
		if l.written {
			changed = changed.Union(l.changed)
		}
		l.written, l.value, l.changed = true, writes[at].Value, changed
	}
}

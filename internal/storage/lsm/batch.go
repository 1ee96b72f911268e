package lsm

import (
	"bytes"
	"cmp"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Batch is a set of changes, of which the later override the earlier. It copies its arguments. It is cheapest
// if most keys come in order.
type Batch struct {
	db   *DB
	data []byte
	// rising are changes whose keys came in order, and strays the rest.
	rising, strays []change
	ranges         []deletedRange
	lost           []span
	writer         *tableWriter
	// removals counts the changes of which removes is true.
	removals int
}

// change is a key and its value in Batch.data, where later ones lie further on. A deletion's valueLen is -1.
type change struct {
	at               int
	keyLen, valueLen int32
}

type deletedRange struct {
	span
	// at is where the next change begins.
	at int
}

// maxReused bounds the data of a batch whose memory serves the next.
const maxReused = 64 << 20

// NewBatch returns an empty batch.
func (db *DB) NewBatch() *Batch {
	if b := db.spareBatch.Swap(nil); b != nil {
		return b
	}
	return &Batch{db: db, writer: db.newTableWriter(vfs.WriteCategoryUnspecified)}
}

// Set gives a key, which is not empty, a value.
func (b *Batch) Set(key, value []byte) { b.add(key, value, len(value)) }

// Delete removes a key.
func (b *Batch) Delete(key []byte) { b.add(key, nil, -1) }

// DeleteRange removes the keys in [start, end). That costs later reads nothing.
func (b *Batch) DeleteRange(start, end []byte) {
	if bytes.Compare(start, end) < 0 {
		b.ranges = append(b.ranges, deletedRange{span{append([]byte{}, start...), bytes.Clone(end)}, len(b.data)})
	}
}

// Lose records that nobody knows what [start, end) holds, so that a read which reaches it fails as at a bad block.
// Such spans must come in order, and the batch must have no key in them.
func (b *Batch) Lose(start, end []byte) {
	if bytes.Compare(start, end) < 0 {
		b.lost = append(b.lost, span{append([]byte{}, start...), bytes.Clone(end)})
	}
}

// lostBefore reports whether a lost span that has no slice yet lies before a key.
func (b *Batch) lostBefore(key []byte) bool {
	return len(b.lost) > 0 && bytes.Compare(b.lost[0].start, key) < 0
}

// takeLost returns the slice for the first lost span.
func (b *Batch) takeLost() slice {
	s := slice{table: &table{files: b.db.files, number: b.db.lastTable.Add(1), content: []byte{}}, start: b.lost[0].start, end: b.lost[0].end}
	b.lost = b.lost[1:]
	return s
}

func (b *Batch) key(c change) []byte { return b.data[c.at : c.at+int(c.keyLen)] }

func (b *Batch) add(key, value []byte, valueLen int) {
	c := change{len(b.data), int32(len(key)), int32(valueLen)}
	last := len(b.rising) - 1
	rises := last < 0 || bytes.Compare(b.key(b.rising[last]), key) < 0
	b.data = append(b.data, key...)
	b.data = append(b.data, value...)
	if b.removes(c) {
		b.removals++
	}
	if rises {
		b.rising = append(b.rising, c)
	} else {
		// Either may be the one that is out of place. Taking both keeps one high key from making strays of all that follow.
		b.rising, b.strays = b.rising[:last], append(b.strays, b.rising[last], c)
	}
}

// sorted returns each key's last change, in order, unless a later range has deleted it.
func (b *Batch) sorted() []change {
	compare := func(x, y change) int {
		if order := bytes.Compare(b.key(x), b.key(y)); order != 0 {
			return order
		}
		return cmp.Compare(y.at, x.at)
	}
	slices.SortFunc(b.strays, compare)
	strays := slices.CompactFunc(b.strays, func(x, y change) bool { return bytes.Equal(b.key(x), b.key(y)) })
	// The strays are merged in from the end. Of two changes to a key only the later stays.
	left := len(b.rising)
	b.rising = append(b.rising, strays...)
	all, first := b.rising, len(b.rising)
	for _, c := range slices.Backward(strays) {
		above := b.firstAbove(all[:left], b.key(c))
		first -= copy(all[first-(left-above):], all[above:left])
		if left = above; left > 0 && bytes.Equal(b.key(all[left-1]), b.key(c)) {
			if left--; all[left].at > c.at {
				c = all[left]
			}
		}
		first--
		all[first] = c
	}
	if first > left {
		copy(all[first-left:], all[:left])
	}
	return b.withoutRanges(all[first-left:])
}

// firstAbove returns the place of the first change whose key is above another. It is quick if that is near the end.
func (b *Batch) firstAbove(rising []change, key []byte) int {
	isAbove := func(i int) bool { return bytes.Compare(b.key(rising[i]), key) > 0 }
	step := 1
	for step <= len(rising) && isAbove(len(rising)-step) {
		step *= 2
	}
	from, to := max(len(rising)-step+1, 0), len(rising)-step/2
	return from + sort.Search(to-from, func(i int) bool { return isAbove(from + i) })
}

func (b *Batch) withoutRanges(changes []change) []change {
	if len(b.ranges) == 0 {
		return changes
	}
	const gone = -2
	for _, r := range b.ranges {
		i := sort.Search(len(changes), func(i int) bool { return bytes.Compare(b.key(changes[i]), r.start) >= 0 })
		for ; i < len(changes) && bytes.Compare(b.key(changes[i]), r.end) < 0; i++ {
			if changes[i].at < r.at {
				changes[i].valueLen = gone
			}
		}
	}
	return slices.DeleteFunc(changes, func(c change) bool { return c.valueLen == gone })
}

// spans returns the union of the deleted ranges.
func (b *Batch) spans() (spans []span) {
	slices.SortFunc(b.ranges, func(x, y deletedRange) int { return bytes.Compare(x.start, y.start) })
	for _, r := range b.ranges {
		switch last := len(spans) - 1; {
		case last < 0 || bytes.Compare(spans[last].end, r.start) < 0:
			spans = append(spans, r.span)
		case bytes.Compare(spans[last].end, r.end) < 0:
			spans[last].end = r.end
		}
	}
	return spans
}

// write returns the slices of the batch's run.
func (b *Batch) write(changes []change) (written []slice, _ error) {
	w := b.writer
	var e entry
	for i, c := range changes {
		key := b.key(c)
		for b.lostBefore(key) {
			written = append(written, b.takeLost())
		}
		// If the key lacks the prefix of the one before, no part that the two share is one.
		common := commonPrefix(e.key, key)
		if e.prefix == 0 || common < int(e.prefix) {
			e.prefix = uint8(b.db.Prefix(key, common))
		}
		if e.key, e.value = key, nil; c.valueLen >= 0 {
			e.value = b.data[c.at+int(c.keyLen):][:c.valueLen]
		}
		if w.add(&e, common); !w.full() && i < len(changes)-1 && (len(b.lost) == 0 || !b.lostBefore(b.key(changes[i+1]))) {
			continue
		}
		s, err := w.finish()
		if err != nil {
			return nil, err // The next Open removes the tables.
		}
		written = append(written, s)
		b.db.Counters.Written.Add(uint64(s.size))
	}
	for len(b.lost) > 0 {
		written = append(written, b.takeLost())
	}
	return written, nil
}

// Append is Commit for a DB that is being loaded in order: it has had no Commit, and the batch has no key below its End.
// All such batches make one run, so nothing is merged.
func (b *Batch) Append() error {
	written, err := b.write(b.sorted())
	if err != nil {
		return err
	}
	b.db.edit(func(runs []*run) []*run {
		if len(runs) > 0 {
			written = slices.Concat(runs[0].slices, written)
		}
		return slices.Replace(runs, 0, min(len(runs), 1), newRun(written, new(standing)))
	}, nil)
	return nil
}

// Commit makes the batch the newest run. It is on disk after the next Flush. The batch must not be used again.
func (b *Batch) Commit() error {
	changes := b.sorted()
	written, err := b.write(changes)
	if err != nil {
		b.db.Report(err)
		return err
	}
	spans, garbage := b.spans(), b.garbage(changes)
	b.db.edit(func(runs []*run) []*run {
		for i := 0; len(spans) > 0 && i < len(runs); i++ {
			runs[i] = runs[i].without(spans)
		}
		return slices.Insert(runs, 0, newRun(written, &standing{garbage: garbage}))
	}, spans)
	b.db.afterCommit(garbage, len(spans) > 0)
	if cap(b.data) <= maxReused {
		b.data, b.rising, b.strays, b.ranges, b.removals = b.data[:0], b.rising[:0], b.strays[:0], nil, 0
		b.db.spareBatch.Store(b)
	}
	return nil
}

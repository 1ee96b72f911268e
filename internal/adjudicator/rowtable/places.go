package rowtable

import (
	"runtime"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/prefetch"
)

// A batch's keys are looked for together, before its calls run. Each is given a keys.Place, by which its reads and its write
// come to the record with no search. That is only a hint: whoever uses it compares the key, and searches after all if that fails.

// A keys.Place has a record's place below placeBits, and above them the low bits of the count of recycled segments.
// Until that count changes, a record still begins there, though it may be vacant.
const (
	placeBits = 40
	// No place has these bits, since it is aligned.
	noRecord, someRecord keys.Place = 1, 2
)

// usualRecord is how many of a record's bytes are asked for.
const usualRecord = 3 * headerLen

func (t *Table) placeAt(place int) keys.Place {
	return t.recycled<<placeBits | keys.Place(place) | someRecord
}

// placeOf returns the place that a hint gives, and whether a record still begins there.
func (t *Table) placeOf(hint keys.Place) (place int, valid bool) {
	place = int(hint & (1<<placeBits - alignment))
	return place, hint == t.placeAt(place)
}

// rowAt returns the record that a hint gives, if that has a key's row and nothing is unusual. Otherwise it returns nil.
func (t *Table) rowAt(key keys.Key, hint keys.Place) record {
	place, valid := t.placeOf(hint)
	if !valid || len(t.voided) > 0 || !t.isSound() {
		return nil
	}
	if r := t.record(place); len(r) >= headerLen && r.kind() == present && r.asOf() <= t.through && r.hasKey(key) {
		return r
	}
	return nil
}

// ValueAt is Get for a key whose Place gives its row. It returns nil for any other, which is then for GetAt.
func (t *Table) ValueAt(key keys.Key, hint keys.Place) []byte {
	r := t.rowAt(key, hint)
	if len(r) < headerLen {
		return nil
	}
	r.use()
	return r.value()
}

// applyQuickly is apply for the two usual writes to a table of the users': a row that fits in the record that it has, and a new one that
// no directory can list. It does nothing for any other, and reports false.
func (t *Table) applyQuickly(w *keys.Write, hash uint64, hint keys.Place) bool {
	switch table := w.Key.Table(); {
	case w.Value == nil || table < keys.FirstUserTable || table > keys.LastLoneTable || len(w.Key)+len(w.Value) > t.maxRow:
		return false
	case w.Op == keys.Insert:
		return t.directories.of(table) == nil && t.insertQuickly(written, hash, w.Key, w.Value, t.through)
	}
	if hint == 0 {
		if place, found := t.index.likelyPlace(hash); found {
			hint = t.placeAt(place)
		}
	}
	r := t.rowAt(w.Key, hint)
	if len(r) < headerLen || !r.fits(len(w.Value)) {
		return false
	}
	r.set(t.through, present, w.Value)
	r.use()
	return true
}

// Warm reads what look-ups of some keys will, so that the processor waits for all those cache misses at once.
func (t *Table) Warm(hashes []uint64) {
	var lines prefetch.Queue
	t.warmIndex(hashes)
	for _, hash := range hashes {
		if place, found := t.index.likelyPlace(hash); found {
			prefetch.Add(&lines, &t.arena[place])
			prefetch.AddAfter(&lines, &t.arena[place], usualRecord-1)
		}
	}
	lines.Flush()
}

// Seek is Warm for a list's keys from one on, whose Places it notes. Those that have no record have their filters warmed.
// The Places last until the next batch.
func (t *Table) Seek(l *keys.List, from int, lines *prefetch.Queue) {
	hashes, notes := l.Hashes[from:], l.Notes[from:len(l.Hashes)]
	t.warmIndex(hashes)
	for i, hash := range hashes {
		if place, found := t.index.likelyPlace(hash); found {
			notes[i].Place = t.placeAt(place)
			prefetch.Add(lines, &t.arena[place])
			prefetch.AddAfter(lines, &t.arena[place], usualRecord-1)
		} else {
			notes[i].Place = noRecord
			t.WarmFilter(l.Keys[from+i], lines)
		}
	}
	lines.Flush()
}

// WarmFilter is Warm for the filter of a key's table, if that has one.
func (t *Table) WarmFilter(key keys.Key, lines *prefetch.Queue) { t.filters.warm(key, false, lines) }

func (t *Table) warmIndex(hashes []uint64) {
	sum := uint64(0)
	for _, hash := range hashes {
		sum += uint64(t.index.first(hash))
	}
	runtime.KeepAlive(sum) // The compiler would otherwise drop the reads.
}

// Glance returns the value at a Place, if there is any. It may be out of date or another key's, so it serves only for a hint.
func (t *Table) Glance(hint keys.Place) []byte {
	if place, valid := t.placeOf(hint); valid {
		return t.record(place).value()
	}
	return nil
}

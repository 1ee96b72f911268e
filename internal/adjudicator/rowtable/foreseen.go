package rowtable

import (
	"tidewater/internal/base/keys"
	"tidewater/internal/base/prefetch"
)

// Foreseen has what is known of some writes before they are applied, for a caller who has not read their rows.
// Hashes and Places are for ApplyHashed, and have an element for each write.
type Foreseen struct {
	Hashes []uint64
	Places []keys.Place
	// old has the numbers of those that are no inserts.
	old   []int32
	lines prefetch.Queue
}

// Reset begins the next batch.
func (f *Foreseen) Reset() { f.Hashes, f.Places, f.old = f.Hashes[:0], f.Places[:0], f.old[:0] }

// Foresee adds writes to a batch, and asks for their slots and filters.
func (t *Table) Foresee(f *Foreseen, writes []keys.Write) {
	for i := range writes {
		w, hash := &writes[i], writes[i].Key.Hash()
		prefetch.Add(&f.lines, t.index.home(hash))
		if t.WarmInsert(w, &f.lines); w.Op != keys.Insert {
			f.old = append(f.old, int32(len(f.Hashes)))
		}
		f.Hashes, f.Places = append(f.Hashes, hash), append(f.Places, 0)
	}
}

// SeekForeseen ends a batch. It notes the Places of the rows that are to be changed, and asks for their records.
func (t *Table) SeekForeseen(f *Foreseen) {
	f.lines.Flush()
	for _, i := range f.old {
		if place, found := t.index.likelyPlace(f.Hashes[i]); found {
			f.Places[i] = t.placeAt(place)
			prefetch.Add(&f.lines, &t.arena[place])
			prefetch.AddAfter(&f.lines, &t.arena[place], usualRecord-1)
		}
	}
	f.lines.Flush()
}

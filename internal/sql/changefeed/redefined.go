package changefeed

import (
	"slices"
	"sort"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
)

// Redefinition is a commit's net effect on a table that is there before and after it.
type Redefinition struct {
	// After has the last name of the table, and the last columns that the rows of Before had.
	Before, After *catalog.Table
}

// fate is what one commit does to a table, under all the ids that the table has meanwhile.
type fate struct {
	// first is its id at the start of the commit, and last the latest of which the commit tells anything.
	first, last      *table
	isNew, isRemoved bool
}

func isRedefinition(w keys.Write) bool {
	_, is := w.Key.Redefinition()
	return is
}

// fatesIn returns those of the tables that some writes redefine, in order and by OID.
func (r *Reader) fatesIn(writes []keys.Write) (all []*fate, byOID map[uint32]*fate) {
	byOID = map[uint32]*fate{}
	for _, w := range writes {
		if note, is := w.Key.Redefinition(); is && note.Kind != keys.Ordered && note.Kind != keys.FoundEmpty {
			t := r.table(note.Table)
			if r.Run.Tick(); t == nil || t.Database != r.database {
				continue
			}
			if byOID[t.OID] == nil {
				byOID[t.OID] = &fate{first: t, last: t, isNew: note.OfNewTable}
				all = append(all, byOID[t.OID])
			}
			switch f := byOID[t.OID]; note.Kind {
			case keys.Removed:
				f.isRemoved = true
			case keys.Rekeyed:
				f.first = r.table(t.Predecessor)
			}
		}
	}
	for _, w := range writes {
		if t := r.table(tableOf(w)); w.Key.Table() == keys.EmptiedTable && t != nil && byOID[t.OID] != nil {
			if f := byOID[t.OID]; t.ID < f.first.ID {
				f.first = t
			} else if t.ID > f.last.ID {
				f.last = t
			}
		}
	}
	return all, byOID
}

// redefine visits a commit's drops, and then its Redefinitions. They come before its rows, which may be those of
// another table that has taken a name.
func (k *walk) redefine() bool {
	var all []*fate
	all, k.fates = k.fatesIn(k.commit.Writes)
	all, at := slices.DeleteFunc(all, func(f *fate) bool { return f.isNew }), k.commit.Timestamp
	for _, f := range all {
		if f.isRemoved && !k.visit(Change{Table: exec.NewTable(k.definedAt(f.first, at-1)), Write: keys.Write{Op: keys.Delete, Key: keys.Emptied(f.first.ID)}}) {
			return false
		}
	}
	for _, f := range all {
		if f.isRemoved || k.Redefined == nil {
			continue
		}
		after := k.definedAt(f.first, at)
		if f.last.Predecessor == f.first.ID {
			after = k.definedAt(f.last, at)
		}
		if !k.Redefined(Redefinition{k.definedAt(f.first, at-1), k.underLastName(after)}) {
			return false
		}
	}
	return true
}

// underLastName returns a copy of a definition that the commit has redefined.
func (k *walk) underLastName(t *catalog.Table) *catalog.Table {
	named, last := *t, k.defined(k.fates[t.OID].last.ID)
	named.Namespace, named.Name = last.Namespace, last.Name
	return &named
}

// shownAs returns the definition with which to visit a table's changes. All of a commit go by the name that it leaves.
func (k *walk) shownAs(t *definition) *exec.Table {
	if f := k.fates[t.OID]; f == nil || t.ID >= f.last.ID {
		return t.Table
	}
	if k.renamed == nil || k.renamed.ID != t.ID {
		k.renamed = exec.NewTable(k.underLastName(t.Table.Table))
	}
	return k.renamed
}

// definedAt is asOf, for any timestamp.
func (r *Reader) definedAt(t *table, at clock.Timestamp) *catalog.Table {
	if n := r.renamingsBy(t, at); n < t.Renamings {
		return r.before(t, n)
	}
	return t.Table.Table
}

// renamingsBy counts those of a table up to a timestamp.
func (r *Reader) renamingsBy(t *table, at clock.Timestamp) int {
	return sort.Search(t.Renamings, func(n int) bool { return r.renamedAt(t, n) > at })
}

package changefeed

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"tidewater/internal/base/keys"
	"tidewater/internal/sql/catalog"
)

// A row is an heir if it gets a unique value that some row had before the commit. A subscriber can apply that only after the
// other row's change, and after a swap no order of the net changes would do. So a table with heirs is sent by its steps.
//
// A commit of format 9 has none. There an heir's update goes as a deletion and an insertion, but for one in each table, which
// can come after all other updates.

// heirs has the hashes of their keys, which take little room.
type heirs map[keys.Table]map[uint64]struct{}

// noteHeirs goes by the entries of unique indexes. One that has been updated was there before, and has its new row's key.
func (k *walk) noteHeirs(writes []keys.Write) {
	for _, w := range writes {
		id := w.Key.Table()
		if k.Run.Tick(); w.Op != keys.Update {
			continue
		}
		own := k.defined(id)
		if own != nil && own.byOp && (own.redefined || k.scope == partOfCommit) && k.shows(own, id) {
			k.heirsOf(id) // All entries of a rebuilt index are new, so they show no heir. Steps do no harm if there is none.
		}
		if own != nil || k.scope == partOfCommit || len(w.Value) < keys.HeaderLen {
			continue
		}
		t := k.defined(keys.Key(w.Value).Table())
		// 0.1.0 kept no definition for an index that it dropped or rebuilt, so one that is unknown counts as unique.
		isPlain := func(x *catalog.Index) bool { return (x.ID == id || x.Progress == id) && !x.Unique }
		if t == nil || !k.shows(t, t.ID) || slices.ContainsFunc(t.indexes, isPlain) {
			continue
		}
		k.heirsOf(t.ID)[xxhash.Sum64(w.Value)] = struct{}{}
	}
}

// passesValues reports whether a unique value may have gone from one row to another. From format 11 such a commit has a journal,
// unless its transaction began before that.
func (k walk) passesValues(writes []keys.Write) bool {
	k.noteHeirs(writes)
	for _, known := range k.heirs {
		if len(known) > 0 {
			return true
		}
	}
	return slices.ContainsFunc(writes, isStep)
}

// heirsOf has a table sent by its steps, and returns those of its heirs that are known.
func (k *walk) heirsOf(id keys.Table) map[uint64]struct{} {
	if k.heirs == nil {
		k.heirs = heirs{}
	}
	if k.heirs[id] == nil {
		k.heirs[id] = map[uint64]struct{}{}
	}
	return k.heirs[id]
}

// splitHeirs returns the writes with the updates replaced that steps do not put in order: those of rows that were deleted and inserted anew,
// and of heirs that have no steps. If the writes are a whole commit without steps, each table's first is put last instead.
func (k *walk) splitHeirs(writes []keys.Write, whole bool) []keys.Write {
	if k.heirs == nil {
		return writes
	}
	var split, last []keys.Write
	for _, w := range writes {
		id := w.Key.Table()
		switch {
		case w.Op != keys.Update || k.heirs[id] == nil || k.staysUpdate(w.Key):
			split = append(split, w)
		case !k.MaySplit(k.defined(id).Table),
			whole && !k.steps.tables[id] && !slices.ContainsFunc(last, func(other keys.Write) bool { return other.Key.Table() == id }):
			last = append(last, w)
		default:
			split = append(split, keys.Write{Op: keys.Delete, Key: w.Key}, keys.Write{Op: keys.Insert, Key: w.Key, Value: w.Value})
		}
	}
	return append(split, last...)
}

// staysUpdate is asked of each row whose net change is an update, before any step is sent. It lets the steps of those that stay so be sent.
func (k *walk) staysUpdate(key keys.Key) bool {
	id := idOf(key)
	row, stepped := k.steps.rows[id]
	if !stepped {
		_, heir := k.heirs[key.Table()][xxhash.Sum64(key)]
		return !heir
	}
	if row.state == unsent {
		// A large commit's old rows can be read only in the order of their keys, which is not that of the steps.
		if row.state = awaited; k.commit.Staged != nil && k.defined(key.Table()).LogsOldRows() {
			row.value = k.steps.sent.put(k.Run, k.old.of(k.Reader, k.commit, key))
		}
		k.steps.rows[id] = row
	}
	return row.state != reborn
}

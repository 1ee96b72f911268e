package changefeed

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"tidewater/internal/base/keys"
	"tidewater/internal/sql/catalog"
)

// A row is an heir if it gets a unique value that some row had before the commit. A subscriber can apply that only after the
// other row's change. The log does not tell which row that was, and after a swap no order would do. So an heir's update goes
// as a deletion and an insertion, but for one in each table, which can come after all other updates.

// heirs has the hashes of their keys, which take little room. To mistake another row for one does no harm.
type heirs map[uint64]struct{}

// noteHeirs goes by the entries of unique indexes. One that has been updated was there before, and has its new row's key.
func (k *walk) noteHeirs(writes []keys.Write) {
	for _, w := range writes {
		id := w.Key.Table()
		if k.Run.Tick(); w.Op != keys.Update || len(w.Value) < keys.HeaderLen || k.table(id) != nil {
			continue
		}
		t := k.table(keys.Key(w.Value).Table())
		if t == nil || !slices.ContainsFunc(t.Indexes, func(x *catalog.Index) bool { return x.ID == id && x.Unique }) {
			continue
		}
		if k.heirs == nil {
			k.heirs = heirs{}
		}
		k.heirs[xxhash.Sum64(w.Value)] = struct{}{}
	}
}

// splitHeirs returns the writes with heirs' updates replaced. If they are a whole commit, each table's first is put last instead.
func (k *walk) splitHeirs(writes []keys.Write, whole bool) []keys.Write {
	if k.heirs == nil {
		return writes
	}
	var split, last []keys.Write
	for _, w := range writes {
		_, heir := k.heirs[xxhash.Sum64(w.Key)]
		switch t := k.table(w.Key.Table()); {
		case !heir || w.Op != keys.Update || t == nil:
			split = append(split, w)
		case !k.MaySplit(k.asOf(t, k.commit.Timestamp)),
			whole && !slices.ContainsFunc(last, func(other keys.Write) bool { return other.Key.Table() == t.ID }):
			last = append(last, w)
		default:
			split = append(split, keys.Write{Op: keys.Delete, Key: w.Key}, keys.Write{Op: keys.Insert, Key: w.Key, Value: w.Value})
		}
	}
	return append(split, last...)
}

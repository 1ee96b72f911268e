package rowtable

import (
	"slices"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/staged"
)

// A table is never shown the values of a large commit, only its keys. Their records are void from that commit on. To remove
// millions at once would stop all commits, so each look-up passes over a void record until a sweep has removed them all [R12, R14].

// voided is a large commit whose keys may still have records from before it.
type voided struct {
	*staged.Keys
	at clock.Timestamp
	// swept counts the pieces whose records are gone.
	swept int
}

// Stage shows the table the writes of a piece. Filters take the keys at once, which does no harm if the piece is never linked.
func (t *Table) Stage(writes []keys.Write) {
	for i := range writes {
		if w := &writes[i]; w.Value != nil {
			t.filters.add(w.Key, w.Op == keys.Insert)
		}
	}
}

// Link follows the Apply of a large commit, all of whose pieces the table has been shown, from a timestamp on.
// It drops the filters that were begun too late to have seen them all, and returns those.
func (t *Table) Link(link *staged.Link, written *staged.Keys, firstPiece clock.Timestamp) (dropped []FilterID) {
	t.voided, t.horizon = append(t.voided, voided{Keys: written, at: t.through}), t.through
	for _, table := range link.Tables {
		t.directories.drop(table.ID)
		for _, f := range t.filters.of(table.ID) {
			if f.since >= firstPiece {
				t.filters.drop(f)
				dropped = append(dropped, f.FilterID)
			}
		}
	}
	return dropped
}

// isVoid reports whether a large commit has written a key above a timestamp.
func (t *Table) isVoid(key keys.Key, asOf clock.Timestamp) bool {
	for i := len(t.voided) - 1; i >= 0 && t.voided[i].at > asOf; i-- {
		if t.voided[i].Has(key) {
			return true
		}
	}
	return false
}

// Sweep removes the void records of about so many keys.
func (t *Table) Sweep(count int) {
	for count > 0 && len(t.voided) > 0 {
		v := &t.voided[0]
		if v.swept == len(v.Digests()) {
			t.voided = slices.Delete(t.voided, 0, 1)
			continue
		}
		hashes := v.Digests()[v.swept].Hashes
		t.Warm(hashes)
		for _, hash := range hashes {
			t.removeOlder(hash, v.at)
		}
		count, v.swept = count-len(hashes), v.swept+1
	}
}

// removeOlder removes the records from before a timestamp whose keys have a hash.
func (t *Table) removeOlder(hash uint64, than clock.Timestamp) {
	slots, tag := t.index.part(hash).slots, tagOf(hash)
	for i, mask := tag, uint64(len(slots)-1); slots[i&mask] != 0; i++ {
		if s := slots[i&mask]; s.tag() == tag {
			if r := t.record(s.place()); r.asOf() < than && r.key().Hash() == hash {
				t.remove(hash, s.place())
				t.removeOlder(hash, than) // The slots have moved.
				return
			}
		}
	}
}

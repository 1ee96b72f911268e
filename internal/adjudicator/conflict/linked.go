package conflict

import (
	"slices"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/staged"
)

// Of a large commit the history has only the keys. So it does not cover a read of one of those from before that commit, and
// the read's gateway then asks the stores, as it does for any that is too old [R4, R14].

// linked is a large commit.
type linked struct {
	*staged.Keys
	at clock.Timestamp
}

// Link remembers the staged keys of a commit, whose other writes have just been added.
func (h *History) Link(link *staged.Link, written *staged.Keys, ts clock.Timestamp) {
	h.linked = append(h.linked, linked{written, ts})
	for _, table := range link.Tables {
		if *h.lastWrite(table.ID) = ts; table.Changed == keys.Whole {
			*h.deleted.of(table.ID) = ts
		}
	}
}

// linkedAbove reports whether a large commit above asOf passes a test.
func (h *History) linkedAbove(asOf clock.Timestamp, test func(*staged.Keys) bool) bool {
	for i := len(h.linked) - 1; i >= 0 && h.linked[i].at > asOf; i-- {
		if test(h.linked[i].Keys) {
			return true
		}
	}
	return false
}

func (h *History) keyLinkedAbove(key keys.Key, asOf clock.Timestamp) bool {
	return len(h.linked) > 0 && h.linkedAbove(asOf, func(k *staged.Keys) bool { return k.Has(key) })
}

// CoversKey reports whether every write of a key above asOf is remembered.
func (h *History) CoversKey(key keys.Key, asOf clock.Timestamp) bool {
	return h.Covers(key.Bucket(), key.Table(), asOf) && !h.keyLinkedAbove(key, asOf)
}

// CoversSpan is CoversKey for all keys of a span.
func (h *History) CoversSpan(span keys.Span, asOf clock.Timestamp) bool {
	return h.CoversAll(span.Buckets(), span.Table, asOf) && !h.linkedAbove(asOf, func(k *staged.Keys) bool { return k.Within(span) != nil })
}

// CoveredFrom returns the least timestamp from which every read is covered.
func (h *History) CoveredFrom() clock.Timestamp { return max(h.horizon, h.LastLink()) }

// LastLink returns the timestamp of the last large commit that is remembered, or 0.
func (h *History) LastLink() clock.Timestamp {
	if len(h.linked) == 0 {
		return 0
	}
	return h.linked[len(h.linked)-1].at
}

// CheckPiece checks the keys of a piece, which are known to be unwritten up to asOf.
func (h *History) CheckPiece(writes []keys.Write, asOf clock.Timestamp) Verdict {
	first := writes[0].Key
	if h.Untouched(first.Table(), asOf) {
		return Commit
	}
	for i := range writes {
		if _, written := h.Newer(writes[i].Key, writes[i].Key.Hash(), asOf); written {
			return Conflict
		}
	}
	if h.LastLink() > asOf {
		if piece := staged.NewDigest(writes); h.linkedAbove(asOf, func(k *staged.Keys) bool { return k.Meets(piece) }) {
			return Conflict
		}
	}
	if !h.Covers(first.Bucket(), first.Table(), asOf) {
		return TooOld
	}
	return Commit
}

// forgetLinks forgets the large commits that the horizon has passed.
func (h *History) forgetLinks() {
	for len(h.linked) > 0 && h.linked[0].at <= h.horizon {
		for partition := range h.linked[0].Partitions() {
			h.forgotten[partition] = max(h.forgotten[partition], h.linked[0].at)
		}
		h.linked = slices.Delete(h.linked, 0, 1)
	}
}

package txn

import "tidewater/internal/base/keys"

// Use says which parts of its rows' values a read uses. It must not change. A nil Use is all of them.
type Use struct {
	Parts keys.Parts
	// Changed returns the parts in which two values of a row differ. An adjudicator is told that by each
	// writer, but a store keeps only values. It may be nil if Parts is NoParts.
	Changed func(was, is []byte) keys.Parts
}

// Existence is the Use of a read that learns only whether its row is there.
var Existence = &Use{Parts: keys.NoParts}

func (u *Use) parts() keys.Parts {
	if u == nil {
		return keys.Whole
	}
	return u.Parts
}

// usage is what all of an attempt's reads have used of one row.
type usage struct {
	// used is valid once the row has been read, and guardedUse once it has been read other than Plain.
	used, guardedUse keys.Parts
	changed          func(was, is []byte) keys.Parts
}

// noteRead records that the attempt has used the snapshot's value of the row.
func (r *row) noteRead(mode ReadMode, use *Use) {
	if st := mode.strength(); st == keyShare {
		use, r.lock = Existence, max(r.lock, st)
	} else if st != unlocked {
		use, r.lock = nil, max(r.lock, st)
	}
	r.skimmedBy = nil
	if !r.read {
		r.read, r.used = true, keys.NoParts
	}
	if r.used = r.used.Union(use.parts()); use != nil && use.Changed != nil {
		r.changed = use.Changed
	}
	if mode == Plain {
		return
	}
	if !r.guarded {
		r.guarded, r.guardedUse = true, keys.NoParts
	}
	r.guardedUse = r.guardedUse.Union(use.parts())
}

// checked reports whether a level checks the row.
func (r *row) checked(isolation Isolation) bool {
	return r.op != 0 || r.guarded || r.read && isolation == Serializable
}

// checkedParts returns the parts of the row that must be unchanged at a level.
func (r *row) checkedParts(isolation Isolation) keys.Parts {
	switch {
	case r.op != 0:
		return keys.Whole
	case isolation == Serializable:
		return r.used
	}
	return r.guardedUse
}

package txn

import "tidewater/internal/base/keys"

// Use says which columns of its rows a read uses. It must not change. A nil Use is all of them.
type Use struct {
	Columns keys.ColumnMask
	// Changed returns the columns in which two values of a row differ. An adjudicator is told that by each
	// writer, but a store keeps only values. It may be nil if Columns is NoColumns.
	Changed func(was, is []byte) keys.ColumnMask
	// Fields are exactly those of the Columns in a Layout. Both may be left out of a read that is not a client's.
	Fields keys.FieldSet
	Layout Layout
	// OfTarget says that the read finds rows to write, and takes their columns along whether or not the statement looks at them.
	OfTarget bool
}

// Existence is the Use of a read that learns only whether its row is there.
var Existence = &Use{Columns: keys.NoColumns}

func (u *Use) columns() keys.ColumnMask {
	if u == nil {
		return keys.Whole
	}
	return u.Columns
}

// usage is what all of an attempt's reads have used of one row.
type usage struct {
	// used is valid once the row has been read, and guardedUse once it has been read other than Plain.
	used, guardedUse keys.ColumnMask
	changed          func(was, is []byte) keys.ColumnMask
}

// noteRead records that the attempt has used the snapshot's value of the row. A lock only adds to what a Plain read records.
func (r *row) noteRead(mode ReadMode, use *Use) {
	if r.lock = max(r.lock, mode.strength()); mode.strength() > keyShare {
		use = nil
	}
	r.skimmedBy = nil
	if !r.read {
		r.read, r.used = true, keys.NoColumns
	}
	if r.used = r.used.Union(use.columns()); use != nil && use.Changed != nil {
		r.changed = use.Changed
	}
	if mode == Plain {
		return
	}
	if !r.guarded {
		r.guarded, r.guardedUse = true, keys.NoColumns
	}
	if mode != ForKeyShare { // That lock lets others change the columns, so it guards only the row's being there.
		r.guardedUse = r.guardedUse.Union(use.columns())
	}
}

// checked reports whether a level checks the row.
func (r *row) checked(isolation Isolation) bool {
	return r.op != 0 || r.guarded || r.read && isolation == Serializable
}

// checkedColumns returns the columns of the row that must be unchanged at a level.
func (r *row) checkedColumns(isolation Isolation) keys.ColumnMask {
	switch {
	case r.op != 0:
		return keys.Whole
	case isolation == Serializable:
		return r.used
	}
	return r.guardedUse
}

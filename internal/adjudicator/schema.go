package adjudicator

import (
	"slices"

	"tidewater/internal/base/keys"
)

// Every transaction relies on a few definitions, and they hardly ever change. So they are left as
// bare numbers, and become keys to hold and check only while the schema is changing. Each coordinator
// checks them for itself, since a schema change holds its keys at all of them [R9].

// expand makes keys of the transaction's definitions if they may have to be checked, and reports
// whether there were new ones.
func (t *term) expand(x *txn) bool {
	calm := t.intents.altering == 0 && t.history.Untouched(keys.SchemaTable, x.checked)
	if x.expanded == len(x.relies) || calm {
		return false
	}
	for _, d := range x.relies[x.expanded:] {
		if !d.IsProvisional() {
			t.addItem(x, d.Key(), x.checked)
		}
	}
	x.expanded = len(x.relies)
	return true
}

// schemaChanged reports whether something has changed that the transaction was planned for.
func (x *txn) schemaChanged() bool {
	for i := range x.items {
		if item := &x.items[i]; item.version > item.asOf && item.key.Table() == keys.SchemaTable {
			return true
		}
	}
	return false
}

// replans reports whether a rerun would have the newest schema, and not its gateway's. That is so if
// all that it reads is checked, the catalog included, as for a schema change.
func (x *txn) replans() bool {
	return x.program != nil && !slices.ContainsFunc(x.items, func(item item) bool { return item.unchecked })
}

// Rely implements Source.
func (s *source) Rely(d keys.Definition) {
	if !slices.Contains(s.x.relies, d) {
		s.x.relies = append(s.x.relies, d)
	}
}

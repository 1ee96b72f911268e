package exec

import (
	"slices"

	"tidewater/internal/base/keys"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/txn"
)

// Copy runs a query that only reads, and whose rows go into one table, given by its OID: a new one, or a materialized view. See txn/copies.go.
func (r *Run) Copy(into uint32, query func()) {
	v := r.Tx.Surveyor()
	if v == nil {
		query()
		return
	}
	v.Copying(query)
	p := r.Pending()
	p.Copies = &List[uint32]{Head: into, Tail: p.Copies}
	r.SetPending(p, 0)
}

// exemptCopies spares their reads the check, if the transaction only adds objects, or else only refreshes older views.
func (r *Run) exemptCopies(targets []uint32, committed, present *catalog.Catalog) {
	refreshed := slices.DeleteFunc(slices.Clone(targets), func(oid uint32) bool { return committed.TableByOID(oid) == nil })
	if len(refreshed) > 0 && len(refreshed) < len(targets) || !present.OnlyAdds(committed, refreshed) {
		return
	}
	tables := txn.Tables{FirstNew: committed.NextID, Refreshed: map[keys.Table]bool{}}
	for _, oid := range refreshed {
		for _, id := range committed.TableByOID(oid).IDs() {
			tables.Refreshed[id] = true
		}
	}
	r.Check(r.Tx.Surveyor().ExemptCopies(tables))
}
